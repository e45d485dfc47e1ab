// Reads the decided batches that the mirrors and their archives hold beyond the memory nodes, for
// accept-loss.
//
// Limit: the result is in RAM. A longer history has to be restored from the archive.
// Thread: any. The function blocks.
#pragma once

#include "archive/objects.h"

namespace fenceline::history {

inline constexpr size_t kMaxMirroredTailBytes = 512 * kMiB;

// Returns the batches of `generation` after `start`. It passes each mirror or archive that it
// cannot read to `report_failure`, and continues without it, unless a mirror has shown that it
// holds later batches than the result.
[[nodiscard]] Result<std::vector<Bytes>> read_mirrored_tail(
    const config::ClusterConfig& config, const crypto::PrivateKey& operator_key,
    const config::SignedGeneration& generation, archive::Position start,
    const std::function<void(const std::string&)>& report_failure);

}  // namespace fenceline::history
