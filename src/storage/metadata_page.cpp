#include "storage/metadata_page.h"

#include "base/check.h"
#include "storage/checksum.h"
#include "storage/disk.h"

namespace fenceline::storage {

MetadataPage::MetadataPage(ByteView bytes)
    : bytes_(std::make_shared<const Bytes>(copy_bytes(bytes))), checksum_(compute_xxh3(bytes)) {
  FENCELINE_CHECK(bytes.size() <= kPageBytes);
}

}  // namespace fenceline::storage
