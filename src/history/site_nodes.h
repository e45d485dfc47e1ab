// The operator's links to the memory nodes of one site, for promote.
//
// Thread: one. The functions block.
#pragma once

#include "history/generation_copy.h"

namespace fenceline::history {

[[nodiscard]] inline const memory::GenerationState& get_generation_state(const NodeSource& node) {
  return node.reader.get_generation_report().generation;
}
[[nodiscard]] inline bool is_sealed(const NodeSource& node) {
  return get_generation_state(node).min_next_number > get_generation_state(node).get_number();
}

class SiteNodes {
 public:
  // Reads the view of each node. The arguments must outlive this object.
  SiteNodes(const config::ClusterConfig& config, const LinkOpener& open_link,
            const TaskRunner& run_tasks);

  [[nodiscard]] const NodeSources& get_nodes() const { return nodes_; }
  [[nodiscard]] NodeReader& get_reader(size_t node) { return nodes_[node]->reader; }
  [[nodiscard]] Result<> require_majority() const;

  // A node for which `step` fails takes no further part.
  void run_step(const std::function<Result<>(NodeSource&)>& step);
  // It refers to this object.
  [[nodiscard]] StepRunner get_step_runner();
  // Fails unless a majority remains.
  [[nodiscard]] Result<> command_majority(const memory::OperatorRequest& request);

  // Reads the remaining nodes again. A sealed node counts with the permission table with which it
  // last voted, so the snapshot of a sealed majority is complete and ends at its recovery base.
  // With `must_be_sealed`, it omits the other nodes, which can still change. A node that times out
  // takes no further part.
  [[nodiscard]] Result<ClusterSnapshot> take_snapshot(bool must_be_sealed);

 private:
  [[nodiscard]] Result<NodeSource> open_node(size_t index) const;

  const config::ClusterConfig& config_;
  const LinkOpener& open_link_;
  const TaskRunner& run_tasks_;
  NodeSources nodes_;
};

}  // namespace fenceline::history
