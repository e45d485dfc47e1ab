// A copy of the decided history outside the memory nodes: a mirror or an archive.
//
// Thread: one at a time. The functions block.
#pragma once

#include "archive/objects.h"
#include "history/node_reader.h"
#include "memory/protocol/history_summary.h"

namespace fenceline::history {

class ExternalSource {
 public:
  virtual ~ExternalSource() = default;

  // What the source held when it was opened. The other functions take only batch counts within it.
  // An archive states one range, so a missing object shows as an error of read_batches.
  [[nodiscard]] virtual const memory::HistorySummary& get_summary() const = 0;
  // The last checkpoint with at most `max_batch_count` batches.
  [[nodiscard]] virtual Result<LoadedCheckpoint> read_checkpoint(uint64_t max_batch_count) = 0;
  // Returns at least one batch. The result is valid until the next call.
  [[nodiscard]] virtual Result<memory::PackedRegisters> read_batches(uint64_t first_batch,
                                                                     uint64_t end_batch) = 0;
  // The position before `batch` in the history that this source holds.
  [[nodiscard]] virtual Result<archive::Position> read_position(uint64_t batch) = 0;
  // Fails if a request was left without a reply, so that its error says nothing about the data.
  [[nodiscard]] virtual Result<> get_link_status() const = 0;
};

[[nodiscard]] Result<std::unique_ptr<ExternalSource>> open_mirror_source(
    std::unique_ptr<NodeLink> link);
// Opens the archive's latest generation.
[[nodiscard]] Result<std::unique_ptr<ExternalSource>> open_archive_source(
    const config::ClusterConfig& config, const std::string& location);

}  // namespace fenceline::history
