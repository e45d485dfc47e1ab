// The decided history that the memory nodes of all generations hold together, for accept-loss. It
// is the history of the highest generation; a node of an earlier one supplies the shared prefix.
//
// Invariant: a batch counts as surviving only if it was read, and hashed to a later checkpoint.
// Thread: one. The functions block.
#pragma once

#include <functional>

#include "history/node_source.h"

namespace fenceline::history {

// Whether the checkpoint of `node` is in the history of `generation`.
[[nodiscard]] bool can_enter_generation(const NodeSource& node,
                                        const config::Generation& generation);

class SurvivingHistory {
 public:
  using BatchVisitor = std::function<Result<>(ByteView)>;

  struct Range {
    // The oldest checkpoint after which every batch survives.
    memory::Checkpoint origin;
    // The nodes can mirror the batches before this checkpoint from each other. The operator must
    // copy the later ones.
    LoadedCheckpoint base;
    // Whether only that copy gives some batch to a node that can serve it.
    bool is_copy_required = false;
    // Fails if a disk's I/O error may have hidden batches before `origin`.
    Result<> read_status;
  };

  // `sources` is indexed by node identifier.
  explicit SurvivingHistory(std::vector<Result<NodeSource>> sources);

  [[nodiscard]] const std::vector<Result<NodeSource>>& get_sources() const { return sources_; }
  [[nodiscard]] const config::SignedGeneration& get_generation() const { return generation_; }
  // Its state may be unreadable.
  [[nodiscard]] const memory::Checkpoint& get_newest_checkpoint() const {
    return newest_checkpoint_;
  }

  // The newest readable checkpoint up to `max_batch_count`, or else the empty history.
  [[nodiscard]] LoadedCheckpoint read_checkpoint(uint64_t max_batch_count);
  // Visits the batches below the nodes' checkpoints, and those that find_range has verified.
  [[nodiscard]] Result<> visit_batches(uint64_t first_batch, uint64_t end_batch,
                                       const BatchVisitor& visit);
  // Reads every batch before `end`, back to the first that is lost. `next` decides which nodes can
  // serve their batches afterwards.
  [[nodiscard]] Range find_range(LoadedCheckpoint end, const config::Generation& next);
  // Whether no node holds some batch that fewer than `majority` nodes have given up. A batch
  // behind an I/O error counts only if `can_skip_unreadable_data`.
  [[nodiscard]] bool has_lost_batch(size_t majority, bool can_skip_unreadable_data);

 private:
  // The batches of one node's untrimmed log, which can be undecided.
  struct UntrimmedLog {
    size_t node = 0;
    consensus::Opening opening;
    uint64_t first_batch = 0;
    uint64_t end_batch = 0;
  };

  [[nodiscard]] uint64_t get_shared_batch_count(size_t node) const;
  [[nodiscard]] LoadedCheckpoint find_checkpoint(uint64_t max_batch_count,
                                                 consensus::NodeSet nodes);
  [[nodiscard]] std::optional<LoadedCheckpoint> find_previous_checkpoint(
      const memory::Checkpoint& end, consensus::NodeSet nodes, std::span<const UntrimmedLog> logs);
  [[nodiscard]] bool verify_interval(const memory::Checkpoint& start, const memory::Checkpoint& end,
                                     consensus::NodeSet nodes, std::span<const UntrimmedLog> logs);
  // These return at least one batch. The result is valid until the next read.
  [[nodiscard]] Result<memory::PackedRegisters> read_trimmed_run(uint64_t first_batch,
                                                                 uint64_t end_batch,
                                                                 consensus::NodeSet nodes);
  [[nodiscard]] std::optional<ByteView> read_untrimmed_batch(uint64_t batch,
                                                             std::span<const UntrimmedLog> logs,
                                                             size_t preferred_index);
  void record_error(size_t node, const Error& error);

  std::vector<Result<NodeSource>> sources_;
  consensus::NodeSet readable_nodes_;
  config::SignedGeneration generation_;
  memory::Checkpoint newest_checkpoint_;
  // By descending epoch.
  std::vector<UntrimmedLog> logs_;
  // By number: the verified batches that only `logs_` hold. The nodes' windows bound their size.
  std::map<uint64_t, Bytes> untrimmed_batches_;
  // Reads stay with this node, whose seek hints make the next one cheap, until it fails.
  size_t current_node_ = 0;
  Result<> read_status_;
};

}  // namespace fenceline::history
