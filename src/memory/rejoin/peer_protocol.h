// Messages between memory nodes. Each node dials every peer. On that link it receives the peer's
// status, and mirrors with the ordinary reads of protocol.h.
//
// Thread: any; these are values.
#pragma once

#include <algorithm>

#include "memory/records.h"

namespace fenceline::memory {

// Sent on a new link, periodically, and when the sender's voting state or rejoin counts change.
struct PeerStatus {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 32;
  // Rises with each round of statuses that the sender's process sends.
  uint64_t sequence = 0;
  // The last `sequence` that the sender has from the receiver, and that process's incarnation.
  uint64_t acknowledged_sequence = 0;
  Incarnation acknowledged_incarnation;
  Incarnation incarnation;
  GenerationState generation;
  ControlState control;
  // The sender was formatted and has not heard that it ran before.
  bool is_first_start = false;
  // As in NodeContext.
  bool is_store_unconfirmed = false;
  // Its disk fails or hangs. A full disk still serves its history.
  bool has_failed_disk = false;
  LogPrefix trim_point;
  // The batches in the history at `trim_point`.
  uint64_t batch_count = 0;
  // The sender durably holds every retained batch below `trim_point`.
  bool has_all_batches = false;
  // The checkpoint at which its retained history starts.
  Interval origin;
  // As in IndexAnnotations.
  uint64_t expired_batch_count = 0;
  // Its retention rule keeps nothing before `origin`.
  bool is_at_retention_limit = false;
  std::vector<DecidedRange> unresolved_ranges;
  // The gaps in the sender's history.
  std::vector<BatchRange> missing_batches;
  std::vector<BatchRange> suspect_batches;
  // The disk space that the receiver's `missing_batches` take on the sender.
  uint64_t receiver_missing_bytes = 0;
  // The highest trim point that the receiver's disk is known to have held.
  LogPrefix receiver_trim_point;
  // As in NodeContext.
  bool has_site_permission = false;
  FENCELINE_FIELDS(sequence, acknowledged_sequence, acknowledged_incarnation, incarnation,
                   generation, control, is_first_start, is_store_unconfirmed, has_failed_disk,
                   trim_point, batch_count, has_all_batches, origin, expired_batch_count,
                   is_at_retention_limit, unresolved_ranges, missing_batches, suspect_batches,
                   receiver_missing_bytes, receiver_trim_point, since<7>(has_site_permission))

  // Whether the sender's history has an intact copy of `batch`, as far as it knows.
  [[nodiscard]] bool holds_batch(uint64_t batch) const {
    const auto contains_batch = [&](BatchRange batches) { return batches.contains(batch); };
    return contains_batch({origin.batch_count, batch_count}) &&
           std::ranges::none_of(missing_batches, contains_batch) &&
           std::ranges::none_of(suspect_batches, contains_batch);
  }

  // Whether the sender's epoch counts toward a peer's rejoin.
  [[nodiscard]] bool is_active() const { return !control.is_waiting && !is_store_unconfirmed; }

  // A node says that it restarted from then until it is healthy.
  [[nodiscard]] bool has_restarted() const {
    return control.is_waiting ? !is_first_start : control.restart_epoch.has_value();
  }
};

using PeerMessage = std::variant<PeerStatus, CheckpointReply, HistoryReply>;

}  // namespace fenceline::memory
