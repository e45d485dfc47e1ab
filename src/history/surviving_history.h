// The decided history that the memory nodes of all generations hold together, for accept-loss. It
// is the history of the highest generation; a node of an earlier one supplies the shared prefix.
//
// Invariant: a batch counts as surviving only if it was read, after all batches since a checkpoint,
// and either hashes to the next checkpoint or is proven decided.
// Thread: one. The functions block.
#pragma once

#include <functional>

#include "config/lost_history.h"
#include "history/batch_source.h"
#include "history/node_source.h"
#include "history/standby_history.h"

namespace fenceline::history {

// Whether the checkpoint of `node` is in the history of `generation`.
[[nodiscard]] bool can_enter_generation(const NodeSource& node,
                                        const config::Generation& generation);

class SurvivingHistory final : public BatchSource {
 public:
  // Returns the untrimmed batches from `first_batch` on that `nodes`, which are in one generation,
  // prove decided.
  using TailReader =
      std::function<Result<std::vector<Bytes>>(learner::NodeSet nodes, uint64_t first_batch)>;

  // The batches from a checkpoint up to `end_batch`.
  struct CopyRange {
    LoadedCheckpoint base;
    uint64_t end_batch = 0;
  };

  struct Ranges {
    std::vector<config::LostRange> lost;
    // What no node could serve to its peers, so that the operator must copy it. Ascending.
    std::vector<CopyRange> copies;
    // Fails if a disk's I/O error may have hidden batches of a lost range.
    Result<> read_status;
  };

  // `sources` is indexed by node identifier. `config` must outlive this object.
  SurvivingHistory(const config::ClusterConfig& config, std::vector<Result<NodeSource>> sources);

  // After a promotion, the nodes copy older history from the mirrors of their site. What `mirrors`
  // holds is then not lost for find_ranges and has_lost_batch.
  void add_site_mirrors(StandbyHistory& mirrors);

  [[nodiscard]] const std::vector<Result<NodeSource>>& get_sources() const { return sources_; }
  [[nodiscard]] const config::SignedGeneration& get_generation() const { return generation_; }
  // Its state may be unreadable.
  [[nodiscard]] const memory::Checkpoint& get_newest_checkpoint() const {
    return newest_checkpoint_;
  }

  [[nodiscard]] LoadedCheckpoint read_checkpoint(uint64_t max_batch_count) override;
  // Visits the batches below the nodes' checkpoints, and those that find_ranges has kept.
  [[nodiscard]] Result<> visit_batches(uint64_t first_batch, uint64_t end_batch,
                                       const BatchVisitor& visit) override;
  // The nodes of `generation` whose untrimmed logs can continue the first `batch_count` batches.
  [[nodiscard]] learner::NodeSet select_tail_nodes(uint64_t generation, uint64_t batch_count) const;
  // Reads every batch before `end`. `next` decides which nodes can serve their batches afterwards.
  [[nodiscard]] Result<Ranges> find_ranges(const memory::Checkpoint& end,
                                           const config::Generation& next,
                                           const TailReader& read_tail);
  // Whether some batch below `end_batch` is on no node, although the nodes still wait to mirror it.
  // A batch behind an I/O error counts if `can_skip_unreadable_data`; otherwise the result is that
  // error.
  [[nodiscard]] Result<bool> has_lost_batch(uint64_t end_batch, bool can_skip_unreadable_data);
  // The last slot of this history that a retention rule has removed from any node, or 0.
  [[nodiscard]] uint64_t read_last_expired_slot();

 private:
  // The batches of one node's untrimmed log, which can be undecided.
  struct UntrimmedLog {
    size_t node = 0;
    learner::Opening opening;
    uint64_t first_batch = 0;
    uint64_t end_batch = 0;
  };

  struct KnownCheckpoint {
    memory::Checkpoint checkpoint;
    // The nodes that can read it.
    learner::NodeSet holders;
  };

  // How much of one checkpoint interval survives.
  struct IntervalPrefix {
    uint64_t end_batch = 0;
    bool is_copy_required = false;
  };

  [[nodiscard]] uint64_t get_shared_batch_count(size_t node) const;
  // The end of the longest prefix that one voting node holds without a known gap.
  [[nodiscard]] uint64_t find_complete_batch_count() const;
  // Whether the nodes stop mirroring `batch`, by the rule of memory::RetentionService.
  [[nodiscard]] bool is_expired(uint64_t batch);
  // The end of the longest untrimmed log that holds `batch` on a node that can still trim it, or 0.
  [[nodiscard]] uint64_t find_untrimmed_end(uint64_t batch) const;
  // Fills `checkpoints_` and `checkpoint_errors_` at the first call.
  void list_checkpoints();
  // Unless `can_copy`, only the trimmed batches of `members` count.
  [[nodiscard]] IntervalPrefix read_interval(const memory::Checkpoint& start,
                                             const memory::Checkpoint& end,
                                             learner::NodeSet members, bool can_copy,
                                             const TailReader& read_tail);
  // These return the end of the consecutive batches that they can read, at most `end_batch`.
  [[nodiscard]] uint64_t read_trimmed_prefix(uint64_t first_batch, uint64_t end_batch,
                                             learner::NodeSet nodes);
  [[nodiscard]] uint64_t read_decided_prefix(uint64_t first_batch, uint64_t end_batch,
                                             const TailReader& read_tail);
  // Fails if the checkpoint at `batch_count` has become unreadable.
  [[nodiscard]] Result<LoadedCheckpoint> reload_checkpoint(uint64_t batch_count);
  // Replays the batches from `start` up to `end_batch`.
  [[nodiscard]] Result<uint64_t> compute_last_slot(const memory::Checkpoint& start,
                                                   uint64_t end_batch);
  [[nodiscard]] bool verify_interval(const memory::Checkpoint& start, const memory::Checkpoint& end,
                                     learner::NodeSet nodes, std::span<const UntrimmedLog> logs);
  // These return at least one batch. The result is valid until the next read.
  [[nodiscard]] Result<memory::PackedRegisters> read_trimmed_run(uint64_t first_batch,
                                                                 uint64_t end_batch,
                                                                 learner::NodeSet nodes);
  [[nodiscard]] std::optional<ByteView> read_untrimmed_batch(uint64_t batch,
                                                             std::span<const UntrimmedLog> logs,
                                                             size_t preferred_index);
  void record_error(size_t node, const Error& error);

  const config::ClusterConfig& config_;
  std::vector<Result<NodeSource>> sources_;
  learner::NodeSet readable_nodes_;
  config::SignedGeneration generation_;
  memory::Checkpoint newest_checkpoint_;
  // These are by batch count: the readable checkpoints with the empty history, and the I/O errors
  // that hide other ones.
  std::map<uint64_t, KnownCheckpoint> checkpoints_;
  std::map<uint64_t, Result<>> checkpoint_errors_;
  // The batches that no mirror of the site holds.
  std::vector<config::LostRange> unmirrored_ranges_{{{}, {UINT64_MAX, UINT64_MAX}}};
  // By descending epoch.
  std::vector<UntrimmedLog> logs_;
  // By number: the surviving batches that only `logs_` hold. The nodes' windows bound their size.
  std::map<uint64_t, Bytes> untrimmed_batches_;
  // Reads stay with this node, whose seek hints make the next one cheap, until it fails.
  size_t current_node_ = 0;
  Result<> read_status_;
};

}  // namespace fenceline::history
