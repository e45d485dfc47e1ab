// Decrypts the decided orders of a period, from an archive or from the memory nodes. It reads from
// the last checkpoint before the period to the first order after it, in constant memory.
//
// Thread: any. The function blocks.
#pragma once

#include "fenceline/subscriber_types.h"
#include "history/archive_walk.h"
#include "history/node_source.h"

namespace fenceline::history {

struct ExportOptions {
  SourceOptions source;
  // With an empty location the memory nodes are read, and a mirror's archive for what they lack.
  ArchiveOptions archive;
  std::optional<uint32_t> client_id;
  // Both bounds are inclusive.
  std::optional<WallTime> since_time;
  std::optional<WallTime> until_time;
};

struct ExportSummary {
  // The first slot that was read.
  uint64_t first_slot = 0;
  // Absent if the history reaches beyond `until_time`.
  std::optional<WallTime> end_time;
  // As ClusterSnapshot::is_complete, if the memory nodes were read. A minority can also hold
  // orders that a later generation has abandoned.
  bool is_complete = true;
  // Those that were skipped.
  std::vector<config::LostRange> lost_ranges;
};

// It receives the generation of the history, and can end the export with an error.
using OrderWriter = std::function<Result<>(const DeliveredOrder&, uint64_t generation)>;

// Fails with kOutOfRetention if the period starts before the stored history, and with an
// archive's error if that archive may hold orders that the nodes lack.
[[nodiscard]] Result<ExportSummary> export_orders(const ExportOptions& options,
                                                  const OrderWriter& write_order);

}  // namespace fenceline::history
