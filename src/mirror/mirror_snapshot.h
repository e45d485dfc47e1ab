// The metadata of a mirror's store. Its first byte is its format.
//
// Thread: any; this is a value.
#pragma once

#include "memory/records.h"

namespace fenceline::mirror {

struct MirrorSnapshot {
  // The snapshot reflects exactly the records below this position.
  storage::Position position = 0;
  // The store's bytes below this position are counted in some Interval::disk_bytes.
  storage::Position accounted_position = 0;
  config::SignedGeneration generation;
  std::vector<memory::Interval> intervals;
  // The batches after the newest checkpoint.
  std::vector<memory::Extent> tail;
  // As MirrorStore::get_fence.
  uint32_t fence = 0;
  FENCELINE_FIELDS(position, accounted_position, generation, intervals, tail, fence)
};

}  // namespace fenceline::mirror
