// The decided history that the memory nodes of all generations, the mirrors and the archives hold
// together after a loss. It is the history of the highest generation; a source of an earlier one
// supplies the shared prefix.
//
// Invariant: a batch counts as surviving only if it was read, after all batches since a checkpoint,
// and either hashes to the next checkpoint or is proven decided.
// Thread: one. The functions block.
#pragma once

#include <functional>

#include "config/lost_history.h"
#include "history/batch_source.h"
#include "history/node_source.h"
#include "history/source_inventory.h"
#include "history/unproven_tail.h"

namespace fenceline::history {

inline constexpr std::string_view kAbandonedCheckpointMessage =
    "its checkpoint is not in the surviving history; move its data directory away";

// Whether the checkpoint of `node` is in the history of `generation`.
[[nodiscard]] bool can_enter_generation(const NodeSource& node,
                                        const config::Generation& generation);

// The checkpoint intervals that were read and matched their digests, each with the sources that
// supplied it. It lets a second SurvivingHistory of the same sources omit those reads.
using VerifiedIntervals = std::set<std::tuple<uint64_t, crypto::Digest, crypto::Digest>>;

class SurvivingHistory final : public BatchSource {
 public:
  // Consecutive untrimmed batches.
  struct LogTail {
    std::vector<Bytes> decided;
    std::vector<Bytes> undecided;
  };
  // Returns the batches from `first_batch` on that `nodes`, which are in one generation, hold.
  using TailReader = std::function<Result<LogTail>(learner::NodeSet nodes, uint64_t first_batch)>;

  // The batches from the checkpoint at `first_batch` up to `end_batch`.
  struct CopyRange {
    uint64_t first_batch = 0;
    uint64_t end_batch = 0;
  };

  struct Ranges {
    std::vector<config::LostRange> lost;
    // What no node could serve to its peers, so that the operator must copy it. Ascending.
    std::vector<CopyRange> copies;
    // The orders that a node stores at the start of a lost range.
    std::vector<UnprovenTail> unproven_tails;
    // Whether a lost range has batches that neither retention nor a generation has given up.
    bool has_new_loss = false;
    // Fails if a source's read error may have hidden batches of a lost range.
    Result<> read_status;
    // Fails if a source holds a part of a lost range, which no node can take from the operator.
    Result<> copy_status;
  };

  // Everything but the nodes must outlive the SurvivingHistory.
  struct Sources {
    // That of `nodes`.
    const config::ClusterConfig& config;
    // These are indexed by node identifier. A promotion's generation runs on `standby_nodes`, which
    // can hold the copy of an interrupted command. Any other runs on `nodes`.
    NodeSources nodes;
    NodeSources standby_nodes;
    SourceInventory& inventory;
    VerifiedIntervals& verified_intervals;
    // Whether the mirrors and archives supply only what precedes the nodes' newest checkpoint.
    bool is_end_on_nodes = false;
  };

  explicit SurvivingHistory(Sources sources);

  // `nodes`, and then `standby_nodes`.
  [[nodiscard]] const NodeSources& get_sources() const { return sources_; }
  [[nodiscard]] SourceInventory& get_inventory() { return inventory_; }
  // The highest generation of `nodes`.
  [[nodiscard]] uint64_t get_node_generation_number() const { return node_generation_number_; }
  [[nodiscard]] const config::SignedGeneration& get_generation() const { return generation_; }
  // That of the nodes. Its state may be unreadable.
  [[nodiscard]] const memory::Checkpoint& get_newest_checkpoint() const {
    return newest_checkpoint_;
  }

  [[nodiscard]] LoadedCheckpoint read_checkpoint(uint64_t max_batch_count) override;
  // The checkpoint at `batch_count`, which read_checkpoint or find_ranges has returned. Fails if it
  // has become unreadable.
  [[nodiscard]] Result<LoadedCheckpoint> reload_checkpoint(uint64_t batch_count);
  // Visits the batches below the nodes' checkpoints, those of the mirrors and archives, and those
  // that find_ranges has kept.
  [[nodiscard]] Result<> visit_batches(uint64_t first_batch, uint64_t end_batch,
                                       const BatchVisitor& visit) override;
  // The nodes of `generation` whose untrimmed logs can continue the first `batch_count` batches.
  [[nodiscard]] learner::NodeSet select_tail_nodes(uint64_t generation, uint64_t batch_count) const;
  // Fails unless a majority of the nodes that are to run `next` can enter it.
  [[nodiscard]] Result<> check_member_majority(const config::Generation& next) const;
  // Reads every batch before `end`, except those that the standby's mirrors hold in a promotion.
  // `next` decides which nodes can serve their batches afterwards.
  [[nodiscard]] Result<Ranges> find_ranges(const memory::Checkpoint& end,
                                           const config::Generation& next,
                                           const TailReader& read_tail, bool should_keep_unproven);
  // Whether some batch below `end_batch` is on no node, although the nodes still wait to mirror it.
  // A batch behind an I/O error counts if `can_skip_unreadable_data`; otherwise the result is that
  // error.
  [[nodiscard]] Result<bool> has_lost_batch(uint64_t end_batch, bool can_skip_unreadable_data);
  // The last slot of this history that a retention rule has removed from any node, or 0.
  // Without a node, the site's mirrors show it.
  [[nodiscard]] uint64_t read_last_expired_slot();

 private:
  // Indexed like `sources_`, with one bit for all mirrors and archives.
  static constexpr size_t kInventoryBit = size_t{2} * kMaxNodeCount;
  using SourceSet = std::bitset<kInventoryBit + 1>;

  // The batches of one node's untrimmed log, which can be undecided.
  struct UntrimmedLog {
    size_t node = 0;
    learner::Opening opening;
    uint64_t first_batch = 0;
    uint64_t end_batch = 0;
  };

  struct KnownCheckpoint {
    memory::Checkpoint checkpoint;
    // The sources that can read it.
    SourceSet holders;
  };

  // How much of one checkpoint interval survives.
  struct IntervalPrefix {
    uint64_t end_batch = 0;
    bool is_copy_required = false;
    // The undecided batches that follow.
    std::vector<Bytes> undecided;
  };

  [[nodiscard]] bool is_promotion() const { return first_member_ > 0; }
  // Whether one of `nodes` has a checkpoint in this history.
  [[nodiscard]] bool has_node_history() const;
  [[nodiscard]] SourceSet select_members(const config::Generation& next) const;
  // The first batch that the generation needs. Retention or `restore --from` has removed the
  // earlier ones, which stay where they are.
  [[nodiscard]] uint64_t find_first_required_batch();
  [[nodiscard]] bool is_unmirrored(uint64_t first_batch, uint64_t end_batch) const;
  [[nodiscard]] uint64_t get_shared_batch_count(size_t node) const;
  // The end of the longest prefix that one voting node holds without a known gap.
  [[nodiscard]] uint64_t find_complete_batch_count() const;
  // Whether the nodes stop mirroring `batch`, by the rule of memory::RetentionService.
  [[nodiscard]] bool is_expired(uint64_t batch);
  // The end of the longest untrimmed log that holds `batch` on a node that can still trim it, or 0.
  [[nodiscard]] uint64_t find_untrimmed_end(uint64_t batch) const;
  // Fills `checkpoints_` and `checkpoint_errors_` at the first call.
  void list_checkpoints();
  void list_node_checkpoints(size_t node, uint64_t first_batch, uint64_t end_batch);
  // Adds a checkpoint of a mirror or an archive that lies between the two batch counts, if any.
  [[nodiscard]] bool split_interval(uint64_t first_batch, uint64_t end_batch);
  // Reads an interval that `members` do not hold whole. It copies from `sources`, if any.
  [[nodiscard]] IntervalPrefix read_interval(const memory::Checkpoint& start,
                                             const memory::Checkpoint& end, SourceSet members,
                                             SourceSet sources, const TailReader& read_tail);
  // The end of the consecutive batches that it can read, at most `end_batch`.
  [[nodiscard]] uint64_t read_trimmed_prefix(uint64_t first_batch, uint64_t end_batch,
                                             SourceSet sources);
  [[nodiscard]] IntervalPrefix read_untrimmed_prefix(uint64_t first_batch, uint64_t end_batch,
                                                     const TailReader& read_tail);
  // The longest run of batches from `first_batch` on in a node's retired logs.
  [[nodiscard]] std::vector<Bytes> read_retired_batches(uint64_t first_batch, uint64_t end_batch);
  // Adds the rest of the interval, after `prefix`, to `ranges`. Kept unproven batches extend
  // `prefix`.
  [[nodiscard]] Result<> add_lost_range(const memory::Checkpoint& start,
                                        const memory::Checkpoint& end, bool should_keep_unproven,
                                        IntervalPrefix& prefix, Ranges& ranges);
  [[nodiscard]] bool verify_interval(const memory::Checkpoint& start, const memory::Checkpoint& end,
                                     SourceSet sources, std::span<const UntrimmedLog> logs);
  // These return at least one batch. The result is valid until the next read.
  [[nodiscard]] Result<memory::PackedRegisters> read_trimmed_run(uint64_t first_batch,
                                                                 uint64_t end_batch,
                                                                 SourceSet sources);
  [[nodiscard]] std::optional<ByteView> read_untrimmed_batch(uint64_t batch,
                                                             std::span<const UntrimmedLog> logs,
                                                             size_t preferred_index);
  void record_error(size_t node, const Error& error);

  const config::ClusterConfig& config_;
  NodeSources sources_;
  SourceInventory& inventory_;
  VerifiedIntervals& verified_intervals_;
  // The number of `nodes`, and the index of the first node that is to run the next generation.
  size_t node_count_ = 0;
  size_t first_member_ = 0;
  SourceSet readable_nodes_;
  config::SignedGeneration generation_;
  uint64_t node_generation_number_ = 0;
  memory::Checkpoint newest_checkpoint_;
  // These are by batch count: the known readable checkpoints with the empty history, and the errors
  // that hide other ones.
  std::map<uint64_t, KnownCheckpoint> checkpoints_;
  std::map<uint64_t, Result<>> checkpoint_errors_;
  // The batches that no mirror of the site holds.
  std::vector<config::LostRange> unmirrored_ranges_;
  // By descending epoch.
  std::vector<UntrimmedLog> logs_;
  // By number: the surviving batches that only `logs_` hold. The nodes' windows bound their size.
  std::map<uint64_t, Bytes> untrimmed_batches_;
  // Reads stay with this node, whose seek hints make the next one cheap, until it fails.
  size_t current_node_ = 0;
  Result<> read_status_;
};

}  // namespace fenceline::history
