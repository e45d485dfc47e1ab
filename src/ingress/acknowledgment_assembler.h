// Collects the replicas' MACs for the entries of this ingress, and sends each entry's client one
// Acknowledgment as soon as a witness quorum is present. MACs may precede the local decision.
//
// Limits: a ring of the newest entries, and as many early MACs per peer. A client whose entry has
// left the ring moves its session, and then asks for attestations.
// Thread: the core thread.
#pragma once

#include <deque>
#include <functional>

#include "sequencer/peer_protocol.h"
#include "sequencer/replica_context.h"

namespace fenceline::ingress {

// A power of two from 4,096 to 131,072 that grows with the checkpoint interval.
[[nodiscard]] size_t compute_assembler_capacity(const config::Tuning& tuning);

class AcknowledgmentAssembler {
 public:
  // `capacity` is a power of two.
  AcknowledgmentAssembler(const sequencer::ReplicaContext& context, size_t capacity);

  // Sends the client's further acknowledgments on `link`, without the MACs of `excluded_replicas`.
  void set_destination(ClientId client, wire::LinkId link, session::ReplicaMask excluded_replicas);
  // `get_interval` gives Acknowledgment::submission_interval_us for a client.
  void set_interval_source(std::function<Duration(ClientId)> get_interval) {
    get_submission_interval_ = std::move(get_interval);
  }

  void add_entry(const session::EntryRecord& record, const crypto::Mac& own_mac,
                 wire::CausalPath path);
  // Returns false if `run` is malformed.
  [[nodiscard]] bool add_mac_run(ReplicaId peer, const sequencer::MacRun& run);
  // Call after each batch.
  void apply_early_macs();
  // `peer` sends no further MAC for an entry up to `entry_count`.
  void record_progress(ReplicaId peer, uint64_t entry_count);
  // The next link of `peer` may belong to another process or key, which reports its own progress.
  void reset_progress(ReplicaId peer) { peers_[peer.value].entry_count = 0; }

  // Acknowledges again what is applied of `submission`, which has `entry_count` entries.
  void repeat_acknowledgments(ClientId client, const session::Submission& submission,
                              size_t entry_count);

  // Whether the newest entry still waits for the MACs of a witness quorum.
  [[nodiscard]] bool is_waiting_for_macs() const { return has_incomplete_entries(1); }
  // The fast path waits for no follower, so an ingress could outrun the MACs and overwrite its
  // ring.
  [[nodiscard]] bool is_backlogged() const { return has_incomplete_entries(entries_.size() / 4); }

 private:
  struct AppliedEntry {
    session::EntryReference reference;
    WallTime timestamp;
    // The index of the client's previous entry since its move; 0 for the move.
    uint64_t previous_index = 0;
    uint32_t move_number = 0;
    session::DigestTag digest_tag = 0;
    ClientId client;
    session::ReplicaMask replicas = 0;
    wire::CausalPath path;
    bool is_move = false;
    bool is_acknowledged = false;
  };

  struct Destination {
    wire::LinkId link;
    uint64_t last_index = 0;
    session::ReplicaMask excluded_replicas = 0;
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

  // An index counts the entries of this ingress from 1.
  [[nodiscard]] uint64_t get_first_index() const {
    return std::max<uint64_t>(end_index_, entries_.size() + 1) - entries_.size();
  }
  [[nodiscard]] size_t get_offset(uint64_t index) const { return index & (entries_.size() - 1); }
  [[nodiscard]] uint64_t get_entry_number(uint64_t index) const {
    return entries_[get_offset(index)].reference.position.number;
  }
  crypto::Mac* get_macs(uint64_t index) { return &macs_[get_offset(index) * peers_.size()]; }
  // The first index whose entry number is at least `entry_number`.
  [[nodiscard]] uint64_t find_index(uint64_t entry_number) const;
  [[nodiscard]] bool has_incomplete_entries(size_t entry_count) const;
  void apply_macs(ReplicaId peer, const sequencer::MacRun& run);
  void send_if_complete(uint64_t index);

  const sequencer::ReplicaContext& context_;
  int witness_quorum_;
  // Indexed by replica.
  std::vector<Peer> peers_;
  std::vector<AppliedEntry> entries_;
  std::vector<crypto::Mac> macs_;
  uint64_t end_index_ = 1;
  std::vector<Destination> destinations_;
  std::function<Duration(ClientId)> get_submission_interval_;
};

}  // namespace fenceline::ingress
