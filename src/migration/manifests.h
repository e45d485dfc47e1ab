// What the manifests of store formats 1 and 2 leave unstated.
//
// Thread: any.
#pragma once

#include <algorithm>

#include "storage/manifest.h"

namespace fenceline::migration {

// A directory that format 1 formatted holds a manifest, which a copy can put beside later segments.
[[nodiscard]] inline bool is_overwritten(const storage::Manifest& manifest,
                                         const storage::FileSizes& files) {
  return manifest.condition == storage::DiskCondition::kFormatted && manifest.sequence == 0 &&
         std::ranges::any_of(files, [&](const auto& file) {
           return storage::parse_segment_file_name(file.first) >= manifest.end_segment;
         });
}

}  // namespace fenceline::migration
