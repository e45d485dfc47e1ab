// What the readable memory nodes held when it was taken, judged by the consensus rules and without
// any replica. Batches are numbered from 0.
//
// Thread: one, except that calls for different nodes may run concurrently.
#pragma once

#include <functional>
#include <map>

#include "history/node_source.h"
#include "learner/quorum_rules.h"

namespace fenceline::history {

class ClusterSnapshot {
 public:
  using ValueVisitor = std::function<Result<>(ByteView)>;

  // One epoch's part of the history: `prefix` of the log that `opening` starts.
  struct UntrimmedLog {
    memory::LogPrefix prefix;
    learner::Opening opening;
  };

  // Fails if no node is readable.
  [[nodiscard]] static Result<ClusterSnapshot> take(const SourceOptions& options);

  // The same for sources that are already open, indexed by node identifier.
  [[nodiscard]] static Result<ClusterSnapshot> create(const config::ClusterConfig& config,
                                                      std::vector<Result<NodeSource>> sources);

  [[nodiscard]] const config::ClusterConfig& get_config() const { return config_; }
  // The same with the membership that wrote the untrimmed logs, which can be a former one.
  [[nodiscard]] const config::ClusterConfig& get_log_config() const { return log_config_; }
  // These are indexed by node identifier. An unreadable node has an empty view.
  [[nodiscard]] const std::vector<Result<NodeSource>>& get_sources() const { return sources_; }
  [[nodiscard]] const std::vector<learner::NodeView>& get_views() const { return views_; }

  // That of all readable nodes. A node in an earlier generation counts as unreadable, but supplies
  // the checkpoints and batches of the shared prefix.
  [[nodiscard]] const config::SignedGeneration& get_generation() const;
  [[nodiscard]] const memory::Checkpoint& get_newest_checkpoint() const;
  // What the readable nodes prove to be decided.
  [[nodiscard]] uint64_t get_decided_batch_count() const { return decided_batch_count_; }
  // The decided batches and the preserved tail: the history that the next epoch would continue.
  // If sealed nodes leave it incomplete, it is the longest history that survives on any node.
  [[nodiscard]] uint64_t get_preserved_batch_count() const { return preserved_batch_count_; }
  // Whether the preserved history includes every acknowledged order. That takes a memory majority
  // that has lost nothing, and is not NodeSource::may_be_outdated.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  // The untrimmed logs of the preserved history, by ascending epoch.
  [[nodiscard]] const std::vector<UntrimmedLog>& get_untrimmed_logs() const {
    return untrimmed_logs_;
  }

  // Removes the part of the preserved tail that an intact majority proves undecided. The cluster
  // can still drop that part, and report its orders as refused.
  void remove_undecided_tail();

  // The node must be readable.
  [[nodiscard]] NodeReader& get_reader(size_t node) { return sources_[node]->reader; }
  // Each of these reads from whichever of `nodes` holds the data. If none does, the error is
  // kOutOfRetention if more nodes have removed the data than have failed to read it, and kNotFound
  // if no node ever stored it.
  [[nodiscard]] Result<LoadedCheckpoint> read_checkpoint(memory::CheckpointSelector selector,
                                                         uint64_t value,
                                                         learner::NodeSet nodes = kAllNodes);
  [[nodiscard]] Result<> visit_batches(uint64_t first_batch, uint64_t end_batch,
                                       const ValueVisitor& visit,
                                       learner::NodeSet nodes = kAllNodes);
  // Fails if the registers were trimmed after the snapshot was taken.
  [[nodiscard]] Result<> visit_registers(const memory::LogPrefix& prefix, uint64_t first_index,
                                         const ValueVisitor& visit);

 private:
  static constexpr learner::NodeSet kAllNodes{UINT64_MAX};
  using RunReader = std::function<Result<memory::PackedRegisters>(size_t node, uint64_t first)>;

  explicit ClusterSnapshot(config::ClusterConfig config) : config_(std::move(config)) {}

  [[nodiscard]] Result<> set_sources(std::vector<Result<NodeSource>> sources);
  [[nodiscard]] Result<> check_openings();
  [[nodiscard]] Result<> check_tail(learner::LogView& log);
  void choose_history();
  void set_history_end(const learner::Position& end);
  // Null if `node` is unreadable in every generation.
  [[nodiscard]] NodeReader* find_reader(size_t node);
  [[nodiscard]] uint64_t get_shared_batch_count(const NodeReader& reader) const;
  [[nodiscard]] Result<> visit_runs(uint64_t first, uint64_t end, learner::NodeSet nodes,
                                    const RunReader& read_run, const ValueVisitor& visit);
  [[nodiscard]] Result<memory::PackedRegisters> read_batch_run(size_t node, uint64_t first_batch,
                                                               uint64_t end_batch);
  [[nodiscard]] Result<memory::PackedRegisters> read_register_run(size_t node,
                                                                  const memory::LogPrefix& prefix,
                                                                  uint64_t first_index);

  config::ClusterConfig config_;
  config::ClusterConfig log_config_;
  std::vector<Result<NodeSource>> sources_;
  // By node identifier.
  std::map<size_t, NodeReader> earlier_generation_readers_;
  std::vector<learner::NodeView> views_;
  uint64_t decided_batch_count_ = 0;
  uint64_t preserved_batch_count_ = 0;
  // Every order that was acknowledged before the snapshot precedes this position.
  learner::Position acknowledged_end_;
  bool is_complete_ = false;
  std::vector<UntrimmedLog> untrimmed_logs_;
};

}  // namespace fenceline::history
