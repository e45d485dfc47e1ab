// The checksum of everything in a store: XXH3-64, with the widest vector instructions of this CPU.
//
// Thread: any; the function is pure.
#pragma once

#include "base/bytes.h"

namespace fenceline::storage {

[[nodiscard]] uint64_t compute_xxh3(ByteView bytes, uint64_t seed = 0);

}  // namespace fenceline::storage
