// Every mirror and archive in cluster.toml, with the history that each holds, for a generation that
// starts after a loss.
//
// Invariant: unknown is not empty. A source that cannot be read fails check_end_known or
// check_all_read, unless the operator has given it up. The reads return only checkpoints and
// batches of the history that select_history names.
// Thread: one. The functions block.
#pragma once

#include <set>

#include "history/external_source.h"
#include "history/server_access.h"

namespace fenceline::history {

// The sources that the operator gives up.
struct SkippedSources {
  // By mirror identifier.
  std::set<uint32_t> mirrors;
  std::set<uint32_t> archives;
  // All mirrors and archives. A promotion still reads those of the standby's mirrors that answer.
  bool are_all_skipped = false;
};

struct InventoryOptions {
  // That of the site which starts the generation.
  const config::ClusterConfig& config;
  const SkippedSources& skipped;
  bool is_promotion = false;
  const LinkOpener& open_link;
  const TaskRunner& run_tasks;
};

class SourceInventory {
 public:
  // Opens the sources concurrently.
  explicit SourceInventory(const InventoryOptions& options);

  // Fails if a source that is not given up may hold later history than the others. A mirror
  // answers for its archive only if it has listed that archive, and holds the end that it found.
  [[nodiscard]] Result<> check_end_known() const;
  // Fails if any source that is not given up is unread.
  [[nodiscard]] Result<> check_all_read() const;
  // Fails if a source has stopped answering since it was opened.
  [[nodiscard]] Result<> check_links() const;
  // The names of the sources that are given up and unread.
  [[nodiscard]] std::vector<std::string> list_skipped_sources() const;

  // The latest generation of any source.
  [[nodiscard]] config::SignedGeneration find_latest_generation() const;
  // Names the sources of `generation`, with the flags that give them up.
  [[nodiscard]] std::string describe_sources(uint64_t generation) const;
  // For each readable archive with a checkpoint after batch 0, the lowest hold that marks its
  // location as used. `config` is that of the InventoryOptions.
  [[nodiscard]] std::vector<memory::ArchiveHold> list_archive_starts(
      const config::ClusterConfig& config) const;
  // Restricts the following functions to the first `end_batch` batches of `generation`.
  void select_history(const config::Generation& generation, uint64_t end_batch);

  // The batches that no mirror of the site holds; the last range has no end. The nodes of a
  // promoted site copy the others by themselves.
  [[nodiscard]] std::vector<config::LostRange> list_unmirrored_ranges() const;
  // The batch at which the memory nodes' history started, as a mirror of the site without an
  // upstream or a limit shows it, or 0.
  [[nodiscard]] uint64_t find_cluster_start_batch() const;
  // The last slot that the memory nodes' retention rule has removed from a mirror of the site, or
  // 0.
  [[nodiscard]] uint64_t find_last_expired_slot() const;
  // The last checkpoint with at most `max_batch_count` batches, or else the empty history. Fails if
  // a source that may have a later one fails to read it.
  [[nodiscard]] Result<LoadedCheckpoint> read_checkpoint(uint64_t max_batch_count);
  // Returns at least one batch. Fails with kNotFound if no source states that it holds
  // `first_batch`. The result is valid until the next read.
  [[nodiscard]] Result<memory::PackedRegisters> read_batches(uint64_t first_batch,
                                                             uint64_t end_batch);
  // The end of the longest copy.
  [[nodiscard]] uint64_t get_batch_count() const;
  // Fails if a source that holds the batch after `position` has other batches before it.
  [[nodiscard]] Result<> check_junction(const archive::Position& position);
  // Fails if a source holds a later generation than the selected history, more than its
  // `batch_count` batches, or other batches. `read_position` returns a position in that history.
  [[nodiscard]] Result<> check_contained(
      uint64_t batch_count,
      const std::function<Result<archive::Position>(uint64_t)>& read_position);
  // What read_batches has returned from archives.
  [[nodiscard]] uint64_t get_archive_byte_count() const { return archive_byte_count_; }

 private:
  struct Entry {
    MirrorId id;
    bool is_archive = false;
    bool is_site_mirror = false;
    // It has neither an upstream mirror nor a limit of its own.
    bool keeps_cluster_history = false;
    bool is_skipped = false;
    Result<std::unique_ptr<ExternalSource>> source;
    // The source's batches from this one on are not in the selected history.
    config::SurvivingOrigin shared_end;
    // It is an unread archive that ends no later than its mirror.
    bool is_answered_by_mirror = false;

    [[nodiscard]] std::string get_name() const;
    [[nodiscard]] std::string get_flag() const;
    [[nodiscard]] bool holds_batch(uint64_t batch) const;
    // One line of an error message.
    [[nodiscard]] std::string describe_error(const Error& error) const;
  };

  [[nodiscard]] Result<> check_entries(const std::function<bool(const Entry&)>& is_required) const;

  // The mirrors precede the archives.
  std::vector<Entry> entries_;
  uint64_t generation_number_ = 0;
  uint64_t archive_byte_count_ = 0;
};

}  // namespace fenceline::history
