// Collects trim requests, and installs a checkpoint once a witness quorum has signed it and one of
// the signers has supplied its state.
//
// Invariant: one checkpoint is in progress at a time, and newer ones do not displace it, so a
// steady stream of checkpoints cannot starve the trim.
// Thread: the memory node's.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "memory/regions/checkpoint_installer.h"
#include "memory/rejoin/peer_table.h"

namespace fenceline::memory {

class TrimService {
 public:
  // How long a trim waits for writes in flight to reach it. Trimming past the end of the log makes
  // the node mirror a whole interval.
  static constexpr Duration kLogTimeout = std::chrono::milliseconds(100);
  // How long the first signer has to supply the state before the next is asked too. Each further
  // request waits this much longer.
  static constexpr Duration kStateTimeout = std::chrono::milliseconds(50);

  TrimService(NodeContext& context, const PeerTable& peers);

  // Returns false if the request is malformed.
  [[nodiscard]] bool handle_trim(wire::LinkId link, ReplicaId replica, const TrimRequest& request);
  void handle_state(wire::LinkId link, const StateReply& reply);
  // Forgets the requests made with a key that the operator has replaced.
  void forget_requests(ReplicaId replica) { votes_[replica.value].clear(); }

  TimePoint poll();
  void collect_metrics(Metrics& metrics) const;

 private:
  struct Vote {
    ReplicaId replica;
    wire::LinkId link;
    TrimRequest request;
    // Signatures are checked once, and only when enough requests agree.
    std::optional<bool> is_authentic;
  };
  struct PendingTrim {
    CertifiedCheckpoint certified;
    TimePoint log_deadline;
    TimePoint next_request_time;
    size_t request_count = 0;
    // Only these links' replies are hashed, one for each request.
    std::vector<wire::LinkId> asked_links;
    // For each, a StoredCheckpoint with what it has sent of the state, and without its size.
    std::map<wire::LinkId, Bytes> partial_states;
  };

  [[nodiscard]] std::vector<Vote*> find_votes(const Checkpoint& checkpoint);
  [[nodiscard]] bool verify_vote(Vote& vote);
  [[nodiscard]] std::optional<CertifiedCheckpoint> certify_checkpoint(Vote& vote);
  void schedule_selection();
  void select_checkpoint();
  [[nodiscard]] bool is_log_arriving(const LogPrefix& prefix) const;
  [[nodiscard]] bool may_lose_log(const LogPrefix& prefix) const;
  // Returns false if no signer is left to ask.
  [[nodiscard]] bool request_state(PendingTrim& trim);
  TimePoint poll_installer();
  void end_trim();

  NodeContext& context_;
  const PeerTable& peers_;
  // Indexed by replica. The oldest is dropped at kMaxPendingTrims.
  std::vector<std::deque<Vote>> votes_;
  TimePoint selection_time_ = kNoDeadline;
  std::optional<PendingTrim> pending_;
  // Set once a signer has supplied a state for pending_.
  std::optional<CheckpointInstaller> installer_;
  Bytes installer_buffer_;
  uint64_t trim_count_ = 0;
  uint64_t bad_signature_count_ = 0;
  uint64_t bad_state_count_ = 0;
};

}  // namespace fenceline::memory
