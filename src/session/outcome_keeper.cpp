#include "session/outcome_keeper.h"

namespace fenceline::session {
namespace {

// Outcomes fill a checkpoint to 14 MiB at most, with the fields that do not grow with the clients.
constexpr size_t kMaxStateBytes = 14 * kMiB - 64 * kKiB;
constexpr size_t kRunEndBytes = sizeof(RunEnd);

// An entry of orders that follows another, while its ClientState implies all other fields.
struct AttachedOrders {
  crypto::Digest previous_digest{};
  EntryPosition previous_position;
  WallTime timestamp;
  uint16_t order_count = 0;
  ByteView payload;
  FENCELINE_FIELDS(previous_digest, previous_position, timestamp, order_count, payload)
};

// The encoding of LastOutcomes::last_orders.
struct EncodedOrders {
  std::variant<AttachedOrders, EntryRecord> orders;
  std::optional<uint64_t> batch_count;
  FENCELINE_FIELDS(orders, batch_count)
};
constexpr uint8_t kAttachedIndex = 0;
constexpr uint8_t kDetachedIndex = 1;

size_t get_slot_bytes(size_t slot_count) { return slot_count * sizeof(uint64_t); }

size_t get_outcome_bytes(const LastOutcomes& outcomes) {
  return get_slot_bytes(outcomes.last_slots.size()) + (outcomes.run_end ? kRunEndBytes : 0) +
         outcomes.last_orders.size();
}

}  // namespace

void OutcomeKeeper::update_budget(ClientTable& clients, size_t other_bytes) {
  const size_t budget_bytes =
      kMaxStateBytes - std::min(kMaxStateBytes, clients.size() * kMaxClientBytes + other_bytes);
  size_t used_bytes = 0;
  for (ClientId id; id.value < clients.size(); ++id.value) {
    const size_t size_bytes = get_outcome_bytes(clients[id.value].outcomes);
    if (used_bytes + size_bytes > budget_bytes) {
      clients.edit_state(id).outcomes = {};
    } else {
      used_bytes += size_bytes;
    }
  }
  free_bytes_ = budget_bytes - used_bytes;
}

bool OutcomeKeeper::resize_allocation(size_t old_bytes, size_t new_bytes) {
  if (new_bytes > free_bytes_ + old_bytes) {
    return false;
  }
  free_bytes_ = free_bytes_ + old_bytes - new_bytes;
  return true;
}

template <typename Record>
void OutcomeKeeper::store_last_orders(LastOutcomes& outcomes, uint8_t index, const Record& record,
                                      std::optional<uint64_t> batch_count) {
  const size_t size_bytes = wire::get_encoded_size(index, record, batch_count);
  if (!resize_allocation(outcomes.last_orders.size(), size_bytes)) {
    free_bytes_ += outcomes.last_orders.size();
    outcomes.last_orders.clear();
    return;
  }
  outcomes.last_orders.resize(size_bytes);
  wire::Writer(outcomes.last_orders).write(index, record, batch_count);
}

[[gnu::flatten]] void OutcomeKeeper::record_entry(ClientState& client, const EntryRecord& record,
                                                  uint16_t outcome_count, uint64_t batch_count) {
  record_slot(client.outcomes, record.get_last_slot(), outcome_count);
  const bool is_large = record.payload.size() > kMaxKeptPayloadBytes;
  const ByteView payload = is_large ? ByteView() : record.payload;
  const auto payload_batch = is_large ? std::optional(batch_count) : std::nullopt;
  if (record.kind != EntryKind::kOrders) {
    detach_last_orders(record.client, client);
  } else if (record.series.last_entry == record.previous.position) {
    store_last_orders(client.outcomes, kAttachedIndex,
                      AttachedOrders{record.previous_digest, record.previous.position,
                                     record.timestamp, record.order_count, payload},
                      payload_batch);
  } else {
    EntryRecord detached = record;
    detached.payload = payload;
    store_last_orders(client.outcomes, kDetachedIndex, detached, payload_batch);
  }
}

void OutcomeKeeper::record_slot(LastOutcomes& outcomes, uint64_t last_slot,
                                uint16_t outcome_count) {
  std::vector<uint64_t>& slots = outcomes.last_slots;
  if (outcomes.run_end) {
    free_bytes_ += kRunEndBytes + get_slot_bytes(slots.size());
    outcomes.run_end.reset();
    slots.clear();
  }
  size_t slot_count = std::min<size_t>(slots.size() + 1, outcome_count);
  if (!resize_allocation(get_slot_bytes(slots.size()), get_slot_bytes(slot_count))) {
    slot_count = slots.size();
  }
  if (slot_count > 0) {
    slots.erase(slots.begin(), slots.end() - static_cast<ptrdiff_t>(slot_count - 1));
    slots.push_back(last_slot);
  }
}

void OutcomeKeeper::detach_last_orders(ClientId id, ClientState& client) {
  if (client.outcomes.last_orders.empty() ||
      client.outcomes.last_orders.front() != kAttachedIndex) {
    return;
  }
  if (std::optional<KeptOrders> kept = find_kept_orders(id, client)) {
    const Bytes payload = copy_bytes(kept->record.payload);
    kept->record.payload = payload;
    store_last_orders(client.outcomes, kDetachedIndex, kept->record, kept->batch_count);
  }
}

void OutcomeKeeper::end_run(ClientId id, ClientState& client) {
  detach_last_orders(id, client);
  LastOutcomes& outcomes = client.outcomes;
  if (outcomes.run_end) {
    return;
  }
  if (resize_allocation(0, kRunEndBytes)) {
    outcomes.run_end = {client.last_entry.session, client.last_entry.sequence, client.digest};
  } else {
    free_bytes_ += get_slot_bytes(outcomes.last_slots.size());
    outcomes.last_slots.clear();
  }
}

std::optional<Attestations> find_last_attestations(const ClientState& client,
                                                   const AttestationQuery& query) {
  const std::vector<uint64_t>& slots = client.outcomes.last_slots;
  const RunEnd end = client.outcomes.run_end.value_or(
      RunEnd{client.last_entry.session, client.last_entry.sequence, client.digest});
  // Only moves follow `end`.
  if (std::tie(query.session, query.first_sequence) > std::tie(end.session, end.sequence)) {
    return Attestations{};
  }
  const uint64_t count = end.sequence - query.first_sequence + 1;
  if (query.session != end.session || count > query.count || count > slots.size()) {
    return std::nullopt;
  }
  Attestations attestations;
  for (const uint64_t last_slot : std::span(slots).last(count)) {
    attestations.values.push_back({query.first_sequence + attestations.values.size(), last_slot});
  }
  attestations.values.back().digest = end.digest;
  return attestations;
}

std::optional<KeptOrders> find_kept_orders(ClientId id, const ClientState& client) {
  const auto kept = wire::decode<EncodedOrders>(client.outcomes.last_orders);
  if (!kept) {
    return std::nullopt;
  }
  const auto* orders = std::get_if<AttachedOrders>(&kept->orders);
  if (orders == nullptr) {
    return KeptOrders{std::get<EntryRecord>(kept->orders), kept->batch_count};
  }
  const EntryReference& entry = client.last_entry;
  const EntryRecord record{
      .entry = entry,
      .client = id,
      .order_count = orders->order_count,
      .timestamp = orders->timestamp,
      .previous_digest = orders->previous_digest,
      .digest = client.digest,
      .previous = {entry.session, entry.sequence - 1, orders->previous_position},
      .series = {orders->previous_position,
                 {client.series.bound.max_value - orders->order_count, /*is_exact=*/false}},
      .binding = client.binding,
      .client_key = client.key,
      .payload = orders->payload};
  return KeptOrders{record, kept->batch_count};
}

}  // namespace fenceline::session
