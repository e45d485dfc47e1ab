#include "storage/checksum.h"

#include <xxhash.h>
#ifdef __x86_64__
// Redirects the functions to versions that select AVX2 or AVX-512 at run time.
#include <xxh_x86dispatch.h>
#endif

namespace fenceline::storage {

uint64_t compute_xxh3(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace fenceline::storage
