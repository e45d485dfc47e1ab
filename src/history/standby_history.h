// The decided history that the mirrors of a standby site hold together, for promote.
//
// Invariant: it returns only checkpoints and batches of get_generation(). A mirror of an earlier
// generation supplies the shared prefix.
// Thread: one. The functions block.
#pragma once

#include <map>

#include "history/batch_source.h"
#include "memory/protocol/history_summary.h"

namespace fenceline::history {

// Asks a mirror what it holds, which binds `link` to the mirror's generation.
[[nodiscard]] Result<memory::HistorySummary> read_history_summary(NodeLink& link);
// The batches before `end` that are in no range of `stored`.
[[nodiscard]] std::vector<config::LostRange> list_gaps(std::vector<memory::StoredRange> stored,
                                                       config::SurvivingOrigin end);

class StandbyHistory final : public BatchSource {
 public:
  void add_mirror(MirrorId id, Result<std::unique_ptr<NodeLink>> link);
  // Asks each mirror what it holds now. One that fails takes no further part.
  void read_summaries();
  // One line for each mirror that has failed.
  [[nodiscard]] std::vector<std::string> list_failures() const;
  // The same, with each line indented after a line break.
  [[nodiscard]] std::string describe_failures() const;
  [[nodiscard]] size_t count_mirrors() const;

  // The latest generation of a mirror.
  [[nodiscard]] config::SignedGeneration find_latest_generation() const;
  void set_generation(const config::SignedGeneration& generation) { generation_ = generation; }
  [[nodiscard]] const config::SignedGeneration& get_generation() const { return generation_; }

  // The end of the longest copy.
  [[nodiscard]] uint64_t get_batch_count() const;
  // The batches before the checkpoint `end` that neither a mirror nor `stored` holds.
  [[nodiscard]] std::vector<config::LostRange> list_missing_ranges(
      config::SurvivingOrigin end, std::vector<memory::StoredRange> stored = {}) const;

  [[nodiscard]] LoadedCheckpoint read_checkpoint(uint64_t max_batch_count) override;
  [[nodiscard]] Result<> visit_batches(uint64_t first_batch, uint64_t end_batch,
                                       const BatchVisitor& visit) override;

 private:
  struct Mirror {
    // `reader` owns it.
    NodeLink* link = nullptr;
    NodeReader reader;
    memory::HistorySummary summary;
  };

  // Returns at least one batch. The result is valid until the next read.
  [[nodiscard]] Result<memory::PackedRegisters> read_run(uint64_t first_batch, uint64_t end_batch);

  std::map<MirrorId, Mirror> mirrors_;
  std::map<MirrorId, Error> failures_;
  config::SignedGeneration generation_;
};

}  // namespace fenceline::history
