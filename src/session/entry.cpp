#include "session/entry.h"

#include "wire/codec.h"

namespace fenceline::sequencer {

void OrderNumberBound::apply_entry(const Entry& entry) {
  if (entry.kind == EntryKind::kOrders) {
    *this = {max_value + entry.order_count, false};
  } else if (entry.kind == EntryKind::kOrderNumberGap) {
    *this = {max_value + wire::decode<uint32_t>(entry.payload).value_or(0), false};
  } else if (entry.kind == EntryKind::kCloseSession && !entry.payload.empty()) {
    *this = {wire::decode<uint64_t>(entry.payload).value_or(0), true};
  }
}

bool is_well_formed(const Entry& entry) {
  if (entry.payload.size() > kMaxEntryPayloadBytes ||
      (entry.order_count > 0) != (entry.kind == EntryKind::kOrders)) {
    return false;
  }
  switch (entry.kind) {
    case EntryKind::kOrders:
      // An order has at least one byte, so the number of slots is bounded by the size of the log.
      return entry.order_count <= kMaxOrdersPerEntry && entry.order_count <= entry.payload.size();
    case EntryKind::kBarrier:
    case EntryKind::kReadBarrier:
      return entry.payload.size() == sizeof(Nonce);
    case EntryKind::kOrderNumberGap:
      return entry.payload.size() == sizeof(uint32_t);
    case EntryKind::kOpenSession:
      return entry.sequence == 0 && wire::decode<SessionOpening>(entry.payload).has_value();
    case EntryKind::kCloseSession:
      return entry.payload.empty() || entry.payload.size() == sizeof(uint64_t);
    case EntryKind::kRegistryChange:
      return true;
  }
  return false;
}

bool decode_entries(ByteView run, std::vector<Entry>& entries) {
  entries.clear();
  wire::Reader reader(run);
  while (!reader.is_at_end()) {
    Entry& entry = entries.emplace_back();
    if (!reader.read(entry) || !is_well_formed(entry)) {
      entries.clear();
      return false;
    }
  }
  return true;
}

std::optional<BatchHeader> decode_batch(ByteView batch, std::vector<Entry>& entries) {
  entries.clear();
  wire::Reader reader(batch);
  BatchHeader header;
  if (!reader.read(header) || header.version != kBatchFormatVersion ||
      !decode_entries(reader.get_remaining(), entries)) {
    return std::nullopt;
  }
  return header;
}

}  // namespace fenceline::sequencer
