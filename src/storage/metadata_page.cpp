#include "storage/metadata_page.h"

#include <xxhash.h>

#include "base/check.h"
#include "storage/disk.h"

namespace fenceline::storage {

MetadataPage::MetadataPage(ByteView bytes)
    : bytes_(std::make_shared<const Bytes>(copy_bytes(bytes))),
      checksum_(XXH3_64bits(bytes.data(), bytes.size())) {
  FENCELINE_CHECK(bytes.size() <= kPageBytes);
}

}  // namespace fenceline::storage
