// An immutable part of a store's metadata. The store writes only the pages that its previous
// metadata lacked, so an update costs what has changed.
//
// Thread: the store's.
#pragma once

#include <memory>

#include "base/bytes.h"

namespace fenceline::storage {

class MetadataPage {
 public:
  MetadataPage() = default;
  // `bytes` are at most kPageBytes.
  explicit MetadataPage(ByteView bytes);

  [[nodiscard]] ByteView get_bytes() const { return *bytes_; }
  // Identifies the contents.
  [[nodiscard]] uint64_t get_checksum() const { return checksum_; }

 private:
  std::shared_ptr<const Bytes> bytes_;
  uint64_t checksum_ = 0;
};

}  // namespace fenceline::storage
