#include "sequencer/batch_builder.h"

#include "sequencer/per_client.h"
#include "session/session_crypto.h"

namespace fenceline::sequencer {

BatchBuilder::BatchBuilder(const ReplicaContext& context, uint64_t term)
    : context_(context), term_(term), proposed_positions_(context.state.get_clients().size()) {}

EntryStatus BatchBuilder::classify_entry(const Entry& entry) const {
  const ClientState* client = context_.state.find_client(entry.client);
  if (client == nullptr || !client->is_registered) {
    return EntryStatus::kObsolete;
  }
  SessionPosition position{client->last_entry.session, client->last_entry.sequence};
  if (entry.client.value < proposed_positions_.size()) {
    position = std::max(position, proposed_positions_[entry.client.value]);
  }
  const auto [session, sequence] = position;
  if (entry.kind == EntryKind::kOpenSession) {
    if (entry.session <= session) {
      return EntryStatus::kObsolete;
    }
    return entry.session == session + 1 ? EntryStatus::kNextWithSignature : EntryStatus::kAfterGap;
  }
  if (entry.session != session || !client->has_open_session(session) ||
      entry.sequence <= sequence) {
    return EntryStatus::kObsolete;
  }
  if (entry.sequence != sequence + 1) {
    return EntryStatus::kAfterGap;
  }
  return client->requires_signature(entry.kind, term_) ? EntryStatus::kNextWithSignature
                                                       : EntryStatus::kNext;
}

void BatchBuilder::start_batch(WallTime timestamp) {
  batch_.clear();
  wire::append_encoded(batch_, BatchHeader{.timestamp = timestamp});
  entry_count_ = 0;
  signature_count_ = 0;
  path_ = {};
}

bool BatchBuilder::has_room(size_t encoded_size) const {
  const config::Tuning& tuning = context_.config.tuning;
  return entry_count_ < tuning.max_batch_entries &&
         batch_.size() + encoded_size <= tuning.max_batch_bytes;
}

bool BatchBuilder::has_room_for_signature() const {
  return signature_count_ < kMaxSignaturesPerBatch;
}

void BatchBuilder::append_entry(const Entry& entry, ByteView encoded, wire::CausalPath path) {
  append_bytes(batch_, encoded);
  ++entry_count_;
  path_ = path_.join(path);
  get_or_create(proposed_positions_, entry.client) = {entry.session, entry.sequence};
}

void BatchBuilder::append_signed_entry(const Entry& entry, ByteView encoded,
                                       wire::CausalPath path) {
  const ClientState& client = context_.state.get_clients()[entry.client.value];
  if (!verify_entry_signature(client.key, context_.config.id, entry)) {
    ++context_.counters.refused_invalid_signature;
    return;
  }
  ++signature_count_;
  append_entry(entry, encoded, path);
}

void BatchBuilder::append_sessionless_entry(ByteView encoded) {
  append_bytes(batch_, encoded);
  ++entry_count_;
}

void BatchBuilder::append_registry_change(const config::SignedRegistryChange& change) {
  const Bytes payload = wire::encode(change);
  append_sessionless_entry(
      wire::encode(Entry{.kind = EntryKind::kRegistryChange, .payload = payload}));
  proposed_registry_number_ = change.statement.number;
}

}  // namespace fenceline::sequencer
