// The additions of the test-only next release: a wire field, a kind of entry and a disk record.
// edits.toml calls them, and the counters let a test see that each was used.
//
// Thread: any.
#pragma once

#include <atomic>

#include "memory/records.h"
#include "sequencer/peer_protocol.h"
#include "storage/store.h"

namespace fenceline::next_release {

inline constexpr FormatLevel kFormat = 9;

inline std::atomic<uint64_t> received_field_count = 0;
inline std::atomic<uint64_t> applied_entry_count = 0;
inline std::atomic<uint64_t> written_record_count = 0;
inline std::atomic<uint64_t> read_record_count = 0;

inline void collect_metrics(Metrics& metrics) {
  metrics.add_counter("next_release_received_fields_total", received_field_count);
  metrics.add_counter("next_release_applied_entries_total", applied_entry_count);
  metrics.add_counter("next_release_written_records_total", written_record_count);
  metrics.add_counter("next_release_read_records_total", read_record_count);
}

inline constexpr uint32_t kStatusMarker = 0x08080808;

// The new field comes first, so a peer that takes the wrong format misreads every other one.
struct PeerStatus {
  static constexpr wire::MessageType kType = sequencer::PeerStatus::kType;
  sequencer::PeerStatus earlier_fields;
  uint32_t marker = 0;
  FENCELINE_FIELDS(since<kFormat>(marker), earlier_fields)
};

inline std::optional<sequencer::PeerMessage> decode_peer_message(ByteView frame,
                                                                 FormatLevel format) {
  if (frame.empty() || frame.front() != PeerStatus::kType) {
    return wire::decode_message<sequencer::PeerMessage>(frame, format);
  }
  const std::optional<PeerStatus> status = wire::decode<PeerStatus>(frame.subspan(1), format);
  if (!status) {
    return std::nullopt;
  }
  received_field_count += status->marker == kStatusMarker ? 1 : 0;
  return status->earlier_fields;
}

// It replaces kRegistryChange.
inline constexpr auto kOperatorCommand =
    static_cast<session::EntryKind>(static_cast<int>(session::EntryKind::kMaxValue) + 1);

inline bool is_well_formed(const session::Entry& entry, FormatLevel format) {
  return entry.kind == kOperatorCommand && format >= kFormat && entry.order_count == 0;
}

inline session::EntryKind select_change_kind(FormatLevel format) {
  return format >= kFormat ? kOperatorCommand : session::EntryKind::kRegistryChange;
}

// The record follows each snapshot. It is the next alternative of memory::NodeRecord.
inline Bytes encode_snapshot_record() {
  return wire::encode(kFormat, static_cast<uint8_t>(std::variant_size_v<memory::NodeRecord>));
}

inline void append_snapshot_record(storage::Store& store) {
  if (store.get_format() >= kFormat &&
      store.append({encode_snapshot_record()}, storage::AppendPriority::kNormal)) {
    ++written_record_count;
  }
}

// Returns a record without effect for the new one, and `earlier_record` for any other.
inline std::optional<memory::NodeRecord> decode_snapshot_record(
    ByteView bytes, std::optional<memory::NodeRecord> earlier_record) {
  if (earlier_record || !std::ranges::equal(bytes, encode_snapshot_record())) {
    return earlier_record;
  }
  ++read_record_count;
  return memory::CheckpointPartRecord{};
}

}  // namespace fenceline::next_release
