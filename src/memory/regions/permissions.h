// The legal changes of a node's permission table.
//
// Invariants: the term rises only to the w-th highest request; only the term's leader raises the
// round; a grant stays with the incarnation that claimed it first. A change that the disk cannot
// store is not made, and apply_requests retries it.
// Thread: the memory node's.
#pragma once

#include <optional>
#include <vector>

#include "memory/node_context.h"

namespace fenceline::memory {

class Permissions {
 public:
  explicit Permissions(NodeContext& context);

  // The request counts until `link` closes. A running replica repeats it on its next link.
  void request_term(wire::LinkId link, ReplicaId replica, const TermRequest& request);
  void remove_link(wire::LinkId link);
  // Returns false if `replica` does not lead the term or the incarnation is 0.
  [[nodiscard]] bool request_fence(ReplicaId replica, const FenceRequest& request);
  // Forgets the requests made with a key that the operator has replaced.
  void forget_requests(ReplicaId replica);
  // Makes the changes that are due.
  void apply_requests();
  void publish_health(const PublishedHealth& health) {
    health_version_ += std::exchange(health_, health) != health ? 1 : 0;
  }

  // With `is_withheld`, the table is that of a waiting node.
  [[nodiscard]] PermissionTable make_table(bool is_withheld) const;
  [[nodiscard]] Incarnation get_incarnation() const { return incarnation_; }
  // Positive. Rises whenever make_table's result may have changed.
  [[nodiscard]] uint64_t get_table_version() const {
    return (context_.is_withheld() ? 1 : 2) + health_version_ +
           context_.state.get_published_control_version() + context_.state.get_disk_full_version() +
           context_.state.get_history().get_version();
  }
  void collect_metrics(Metrics& metrics) const;

 private:
  // The rounds granted since the term or the trim point last changed.
  struct RoundBudget {
    uint64_t term = 0;
    LogPrefix trim_point;
    uint32_t used_count = 0;
  };

  [[nodiscard]] uint64_t compute_due_term() const;
  // Applies the leader's pending fence to `control`, if it is legal now.
  [[nodiscard]] bool grant_round(ControlState& control);

  NodeContext& context_;
  Incarnation incarnation_;
  // Both are indexed by replica.
  // Indexed by replica. They are not stored: a replica repeats its request on each new link.
  std::vector<uint64_t> requested_terms_;
  std::vector<wire::LinkId> request_links_;
  std::vector<std::optional<FenceRequest>> fences_;
  RoundBudget round_budget_;
  PublishedHealth health_;
  uint64_t health_version_ = 0;
  uint64_t limited_round_count_ = 0;
};

}  // namespace fenceline::memory
