// Decides where this node's history starts, from the operator's rule and from what its peers hold.
//
// Invariant: the node keeps or mirrors all history that the rule keeps and one peer can supply.
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"
#include "memory/rejoin/peer_table.h"

namespace fenceline::memory {

class RetentionService {
 public:
  RetentionService(NodeContext& context, const PeerTable& peers)
      : context_(context), peers_(peers) {}

  // Moves the origin of the history, in either direction.
  void update_origin();
  // Removes what the stored rule does not keep. A waiting node calls it only when the operator
  // confirms that rule.
  void expire_history();

  [[nodiscard]] RetentionEstimate estimate_retention(const RetentionRule& rule) const;
  [[nodiscard]] bool can_retain_more() const;
  // Whether the node may give up the batches below `end_batch` after every peer has failed to
  // supply the last of them. `is_stored` means that the node has a suspect copy.
  [[nodiscard]] bool may_abandon_history(uint64_t end_batch, bool is_stored) const;

 private:
  using Statuses = std::vector<const PeerStatus*>;

  void update_log_time();
  // Whether this node's rule explains where the sender's history starts.
  [[nodiscard]] bool is_at_same_limit(const PeerStatus& status) const;
  // Of the peers of this generation whose status is recent and not from before the current rule.
  [[nodiscard]] Statuses list_statuses() const;
  // The batch below which retention has removed the history of q of `statuses`.
  [[nodiscard]] uint64_t find_majority_origin(Statuses statuses) const;

  NodeContext& context_;
  const PeerTable& peers_;
  // The timestamp of the installed checkpoint, and when this process first saw it.
  WallTime checkpoint_timestamp_;
  TimePoint checkpoint_time_ = context_.host.get_time();
  WallTime log_time_;
};

}  // namespace fenceline::memory
