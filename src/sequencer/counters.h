// The sequencer's event counters.
// Thread: the core thread.
#pragma once

#include <array>
#include <bitset>

#include "base/ids.h"
#include "base/latency_histogram.h"

namespace fenceline::sequencer {

struct Counters {
  uint64_t fast_path_orders = 0;
  uint64_t backup_path_orders = 0;
  // Batches by memory round trips: 1, 2, and 3 or more.
  std::array<uint64_t, 3> commits{};
  // From the creation of each of this replica's bundles to its decision.
  LatencyHistogram commit_latency;

  uint64_t awaited_acknowledgments = 0;
  uint64_t relayed_acknowledgments = 0;
  // Entries with the MACs of a witness quorum, of which their client rejects too many.
  uint64_t rejected_acknowledgments = 0;
  uint64_t forwarded_status_queries = 0;
  uint64_t relayed_statuses = 0;
  // Indexed by the ReplicaMask of the replicas whose MACs a client has rejected.
  std::bitset<1U << kMaxNodeCount> rejected_mac_sets;
  // Of clients that have waited for kMaxIdleDuration; see ClientWaitMeter.
  uint64_t stalled_submissions = 0;
  uint64_t resent_submissions = 0;
  uint64_t relayed_bundles = 0;
  uint64_t forwarded_bundles = 0;
  uint64_t answered_queries = 0;
  uint64_t history_replays = 0;
  uint64_t history_batch_reads = 0;
  uint64_t rejected_frames = 0;

  uint64_t refused_sequence_gap = 0;
  uint64_t refused_revoked_key = 0;
  uint64_t refused_queue_full = 0;
  uint64_t throttled_entries = 0;

  uint64_t detected_invalid_signatures = 0;
  uint64_t detected_forged_bundles = 0;
  uint64_t detected_malformed_batches = 0;
  uint64_t detected_censorship = 0;
  uint64_t detected_clock_skew = 0;

  void record_rejected_macs(size_t replicas) {
    rejected_mac_sets[replicas % rejected_mac_sets.size()] = true;
  }
  void collect_metrics(Metrics& metrics) const;
};

}  // namespace fenceline::sequencer
