#include <algorithm>

#include "migration/log_format_1.h"

namespace fenceline::migration::log_format_1 {
namespace {

using namespace session;

constexpr std::string_view kDigestDomain = "fenceline session digest v1";
constexpr std::string_view kEntryDomain = "fenceline entry v1";
constexpr size_t kMaxCheckedSignatures = 16;
constexpr Duration kMaxTimestampStep = std::chrono::seconds(10);

enum class StoredKind : uint8_t {
  kOrders,
  kBarrier,
  kOpenSession,
  kCloseSession,
  kRegistryChange,
  kReadBarrier,
  kOrderNumberGap,
  kMaxValue = kOrderNumberGap
};

struct StoredEntry {
  StoredKind kind = StoredKind::kOrders;
  ClientId client;
  uint64_t session = 0;
  uint64_t sequence = 0;
  uint16_t order_count = 0;
  ByteView payload;
  std::optional<crypto::Signature> signature;
  FENCELINE_FIELDS(kind, client, session, sequence, order_count, payload, signature)
};

struct SessionOpening {
  Nonce nonce{};
  std::optional<uint64_t> signed_through_term;
  FENCELINE_FIELDS(nonce, signed_through_term)
};

bool is_well_formed(const StoredEntry& entry) {
  const size_t size = entry.payload.size();
  if (size > kMaxEntryPayloadBytes ||
      (entry.order_count > 0) != (entry.kind == StoredKind::kOrders)) {
    return false;
  }
  switch (entry.kind) {
    case StoredKind::kOrders:
      return entry.order_count <= kMaxOrdersPerEntry && entry.order_count <= size;
    case StoredKind::kBarrier:
    case StoredKind::kReadBarrier:
      return size == sizeof(Nonce);
    case StoredKind::kOrderNumberGap:
      return size == sizeof(uint32_t);
    case StoredKind::kOpenSession:
      return entry.sequence == 0 && wire::decode<SessionOpening>(entry.payload).has_value();
    case StoredKind::kCloseSession:
      return size == 0 || size == sizeof(uint64_t);
    case StoredKind::kRegistryChange:
      return true;
  }
  return false;
}

// A barrier becomes a gap of no order numbers.
EntryKind convert_kind(StoredKind kind) {
  switch (kind) {
    case StoredKind::kOrders:
      return EntryKind::kOrders;
    case StoredKind::kOpenSession:
      return EntryKind::kMove;
    case StoredKind::kCloseSession:
      return EntryKind::kCloseSession;
    default:
      return EntryKind::kOrderNumberGap;
  }
}

class BatchApplier {
 public:
  BatchApplier(const config::ClusterConfig& config, uint64_t term, LogState& state,
               StateObserver& observer)
      : config_(config), term_(term), state_(state), observer_(observer) {}

  void apply_entry(const StoredEntry& entry) {
    if (entry.kind == StoredKind::kRegistryChange) {
      const auto change = state_.decode_next_change(entry.payload);
      if (change && check_signature([&] { return change->is_authentic(config_); })) {
        state_.apply_registry_change(*change, observer_);
      }
    } else if (entry.kind != StoredKind::kReadBarrier &&
               entry.client.value < state_.clients.size() && accept_session_entry(entry)) {
      apply_session_entry(entry);
    }
  }

 private:
  template <typename Verify>
  bool check_signature(const Verify& verify) {
    if (state_.invalid_signature_term == term_ || signature_count_ == kMaxCheckedSignatures) {
      return false;
    }
    ++signature_count_;
    const bool is_valid = verify();
    if (!is_valid) {
      state_.invalid_signature_term = term_;
    }
    return is_valid;
  }

  bool accept_session_entry(const StoredEntry& entry) {
    const ClientState& client = state_.clients[entry.client.value];
    const bool is_opening = entry.kind == StoredKind::kOpenSession;
    const bool is_next = is_opening ? client.can_open_session(entry.session)
                                    : client.has_open_session(entry.session) &&
                                          entry.sequence == client.last_entry.sequence + 1;
    const bool requires_signature = is_opening || entry.kind == StoredKind::kCloseSession ||
                                    client.signed_through_term >= term_;
    const auto verify = [&] {
      const Bytes statement =
          wire::encode(config_.id, entry.kind, entry.client, entry.session, entry.sequence,
                       entry.order_count, crypto::compute_digest(entry.payload));
      return entry.signature &&
             crypto::verify_signature(client.key, kEntryDomain, statement, *entry.signature);
    };
    return is_next && (!requires_signature || check_signature(verify));
  }

  void apply_session_entry(const StoredEntry& entry) {
    ClientState& client = state_.clients.edit_state(entry.client);
    if (entry.kind == StoredKind::kOpenSession) {
      open_session(entry, client);
    }
    const crypto::Digest digest =
        crypto::Hasher()
            .update(wire::encode(client.digest, entry.order_count, entry.kind))
            .update(entry.payload)
            .finish();
    state_.append_entry({.kind = convert_kind(entry.kind),
                         .client = entry.client,
                         .order_count = entry.order_count,
                         .payload = entry.payload},
                        entry.session, digest, observer_);
    // A version 1 checkpoint does not locate the last kOrders entry.
    client.series.last_entry = state_.last_entry;
    OrderNumberBound& bound = client.series.bound;
    if (entry.kind == StoredKind::kOrderNumberGap) {
      bound = {bound.max_value + wire::decode<uint32_t>(entry.payload).value_or(0), false};
    } else if (entry.kind == StoredKind::kCloseSession) {
      if (const auto last_order_number = wire::decode<uint64_t>(entry.payload)) {
        bound = {*last_order_number, true};
      }
      state_.close_session(entry.client, CloseCause::kClosedByClient, observer_);
    }
  }

  void open_session(const StoredEntry& entry, ClientState& client) {
    const auto opening = wire::decode<SessionOpening>(entry.payload).value_or(SessionOpening{});
    state_.open_session(entry.client, observer_);
    client.binding = {.session_nonce = opening.nonce,
                      .last_entry_before_move = client.series.last_entry};
    client.signed_through_term = std::min(opening.signed_through_term, std::optional(term_));
    client.digest = crypto::compute_digest(
        wire::encode(to_byte_view(kDigestDomain), config_.id, entry.client, entry.session));
  }

  const config::ClusterConfig& config_;
  uint64_t term_;
  LogState& state_;
  StateObserver& observer_;
  size_t signature_count_ = 0;
};

}  // namespace

void apply_batch(const config::ClusterConfig& config, uint64_t term, ByteView batch,
                 LogState& state, StateObserver& observer) {
  wire::Reader reader(batch.subspan(1));
  WallTime timestamp;
  if (!reader.read(timestamp)) {
    return;
  }
  std::vector<StoredEntry> entries;
  while (!reader.is_at_end()) {
    if (!reader.read(entries.emplace_back()) || !is_well_formed(entries.back())) {
      return;
    }
  }
  WallTime& time = state.clock.time;
  if (timestamp > time) {
    time = time == WallTime{} ? timestamp : time + std::min(timestamp - time, kMaxTimestampStep);
  }
  BatchApplier applier(config, term, state, observer);
  for (const StoredEntry& entry : entries) {
    applier.apply_entry(entry);
  }
}

}  // namespace fenceline::migration::log_format_1
