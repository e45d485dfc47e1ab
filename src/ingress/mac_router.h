// Passes the applied entries of this ingress, and the peers' MACs for them, to the shards that
// acknowledge them. It does no work for a single MAC: a *segment* is a run of consecutive entries
// of one shard, and each MacRun is cut at the segments. MACs may precede the local decision.
//
// Limits: the segments of the newest entries that one shard's ring holds, and as many early MACs
// per peer.
// Thread: the core thread.
#pragma once

#include <deque>

#include "ingress/shard_protocol.h"
#include "sequencer/peer_protocol.h"
#include "sequencer/replica_context.h"

namespace fenceline::ingress {

class MacRouter {
 public:
  MacRouter(const sequencer::ReplicaContext& context, size_t shard_count, size_t ring_capacity);

  // `run` is the same for all entries until send_entries.
  void add_entry(uint32_t shard_index, const AppliedRun& run, const session::EntryRecord& record);
  // Sends the entries that were added since the last call.
  void send_entries();
  // Returns false if `run` is malformed.
  [[nodiscard]] bool add_mac_run(ReplicaId peer, const sequencer::MacRun& run);
  // Call after each batch.
  void route_early_macs();
  // `peer` sends no further MAC for an entry up to `entry_count`.
  void record_progress(ReplicaId peer, uint64_t entry_count);
  // The next link of `peer` may belong to another process or key, which reports its own progress.
  void reset_progress(ReplicaId peer) { peers_[peer.value].entry_count = 0; }

  // The progress of `replica`; UINT64_MAX for this one.
  [[nodiscard]] uint64_t get_entry_count(ReplicaId replica) const {
    return peers_[replica.value].entry_count;
  }
  // Whether the newest entry still waits for the MACs of a witness quorum.
  [[nodiscard]] bool is_waiting_for_macs() const { return count_incomplete_entries() > 0; }
  // For how long the oldest such entry has waited since its decision, or 0.
  [[nodiscard]] Duration get_mac_delay() const;
  // The fast path waits for no follower, so an ingress could outrun the MACs and overwrite a ring.
  [[nodiscard]] bool is_backlogged() const {
    return count_incomplete_entries() >= ring_capacity_ / 4;
  }

 private:
  struct Segment {
    uint64_t first_entry_number = 0;
    // The index of its first entry in its shard.
    uint64_t first_index = 0;
    // The entries of all earlier segments.
    uint64_t preceding_count = 0;
    uint32_t entry_count = 0;
    uint32_t shard_index = 0;
    TimePoint decision_time;

    [[nodiscard]] uint64_t get_end_number() const { return first_entry_number + entry_count; }
  };

  struct EarlyRun {
    wire::CausalPath path;
    uint64_t first_entry_number = 0;
    Bytes macs;
  };

  struct Peer {
    uint64_t entry_count = 0;
    std::deque<EarlyRun> early_runs;
    size_t early_bytes = 0;
  };

  // The position of the first segment that has an entry of at least `entry_number`.
  [[nodiscard]] size_t find_segment(uint64_t entry_number) const;
  // The entries up to this number have the MACs of a witness quorum.
  [[nodiscard]] uint64_t get_complete_count() const;
  [[nodiscard]] uint64_t count_incomplete_entries() const;
  void route_macs(ReplicaId peer, const sequencer::MacRun& run);

  const sequencer::ReplicaContext& context_;
  size_t ring_capacity_;
  // Indexed by replica.
  std::vector<Peer> peers_;
  // Indexed by shard: the index of its next entry.
  std::vector<uint64_t> next_indexes_;
  std::deque<Segment> segments_;
  uint64_t sent_entry_count_ = 0;
  // These three describe the segment that is not yet sent.
  Segment open_segment_;
  AppliedRun open_run_;
  std::vector<AppliedEntry> open_entries_;
};

}  // namespace fenceline::ingress
