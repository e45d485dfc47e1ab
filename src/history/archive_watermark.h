// What the memory nodes know of an archive's end. Nothing in the archive shows that its newest
// objects were deleted, but its hold on the nodes states how far it has reached.
//
// Thread: any. The functions block.
#pragma once

#include "history/archive_walk.h"

namespace fenceline::history {

// The highest hold for the archive of any mirror that writes to `location`, or nullopt if there is
// none. Call it before the archive is opened. Fails if no node states its holds.
[[nodiscard]] Result<std::optional<memory::ArchiveHold>> read_archive_watermark(
    const std::filesystem::path& cluster_directory, const config::ClusterConfig& config,
    const std::string& location);

// Fails with kCorrupt if the archive, which was opened with `options`, ends before `watermark`.
[[nodiscard]] Result<> check_archive_end(const archive::ArchiveReader& reader,
                                         const ArchiveOptions& options,
                                         const memory::ArchiveHold& watermark);

}  // namespace fenceline::history
