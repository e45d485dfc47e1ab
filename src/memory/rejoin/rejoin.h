// Decides when a node that cannot prove its disk current may vote, and when it is healthy again.
//
//   waiting -> voting       first start: all peers, or q voting ones, have never met the node
//   waiting -> abstaining   q voting peers have stored its rejoin count and shown their epochs
//   waiting -> unverified   the same with q intact peers, after a site restart, from a synced disk
//   abstaining -> unverified   after a site restart, from a synced disk
//   any of these -> voting  from a synced disk, which the operator states was not rolled back
//                           and, if it is a copy, has no original left
//   any     -> healthy      it holds a checkpoint above its restart epoch and all history below
//
// An unverified node votes, but a read set that includes it needs q + 1 members: see plan_recovery.
//
// Invariants: no transition depends on a timeout or on a peer's silence. Without the operator, the
// node ends a wait only by sealing every epoch whose fence it may have helped to complete.
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"
#include "memory/rejoin/peer_table.h"

namespace fenceline::memory {

class Rejoin {
 public:
  // Puts the node in the waiting state unless its store is current.
  Rejoin(NodeContext& context, const PeerTable& peers);

  // Makes the transition that the peers' statuses and the history allow, if any.
  void advance_state();
  // The operator's VoteFromDisk. Succeeds without effect on a node that votes.
  [[nodiscard]] Result<> force_vote(const VoteFromDisk& command);

  [[nodiscard]] bool is_first_start() const { return is_first_start_; }
  void collect_metrics(Metrics& metrics) const;

 private:
  using PeerPredicate = bool (*)(const Peer&);

  void advance_first_start();
  void record_met_nodes();
  [[nodiscard]] bool is_disk_rolled_back() const;
  void record_rollback();
  [[nodiscard]] bool has_peer_majority(PeerPredicate predicate) const;
  // Returns true once q peers that satisfy `is_witness` have stored this rejoin.
  [[nodiscard]] bool collect_witnesses(PeerPredicate is_witness);
  // Raises the node's rejoin count above every one that the peers know of another store.
  void announce_rejoin();
  [[nodiscard]] bool is_site_restart() const;
  [[nodiscard]] bool has_recovered() const;
  // Enters the highest epoch of the peers, and refuses writes up to and including it.
  void fence_known_epochs(ControlState& control) const;
  void start_abstention();
  bool vote_from_disk(DiskTrust trust);
  void report_unusable_disk();
  void become_healthy();
  // Stores `control` as that of a node that is not waiting. Returns false if the disk is full.
  bool commit_transition(ControlState control, std::string_view description);

  NodeContext& context_;
  const PeerTable& peers_;
  LogPrefix initial_trim_point_ = context_.state.get_trim_point();
  bool is_first_start_ = false;
  bool has_reported_loss_ = false;
  // The rejoin count that this process has announced in its current wait.
  std::optional<uint32_t> announced_count_;
  uint64_t abstention_count_ = 0;
  uint64_t disk_vote_count_ = 0;
};

}  // namespace fenceline::memory
