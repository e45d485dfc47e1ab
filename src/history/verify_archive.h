// Replays an archive or a backup, and checks every digest, checkpoint and signature in it. It needs
// no secret key.
//
// Thread: that of the reader. The function blocks.
#pragma once

#include "history/archive_walk.h"
#include "history/operator_log.h"

namespace fenceline::history {

struct VerifiedArchive {
  uint64_t first_slot = 0;
  uint64_t last_slot = 0;
  // A witness quorum has signed the history up to this slot. Later batches await a checkpoint.
  uint64_t last_signed_slot = 0;
  archive::Position end;
  // Those that the operator has accepted, as far as the archive lacks them.
  std::vector<config::LostRange> lost_ranges;
  // After each, the replay continued at the next checkpoint.
  std::vector<Error> problems;
};

// Starts as find_archive_start does. Fails if the store cannot be read.
[[nodiscard]] Result<VerifiedArchive> verify_archive(archive::ArchiveReader& reader,
                                                     const config::ClusterConfig& config,
                                                     uint64_t from_slot,
                                                     const OperatorLog& log = {});

}  // namespace fenceline::history
