// A sector table follows the log bytes in a segment's file, and holds a checksum of each of their
// sectors. It lets the file be recycled as a later segment without zeroing: a sector that still
// matches the table is stale, and recovery reads it as zeros (journal/segment-recycling.md).
//
// Invariant: a table is written only after its whole segment is durable. A recycled file therefore
// keeps the table of its former segment for as long as the log can end in it.
// Thread: the store's.
#pragma once

#include <optional>

#include "storage/layout.h"

namespace fenceline::storage {

[[nodiscard]] DiskRequest make_table_read_request(const LogLayout& layout, uint64_t segment);

class SectorTable {
 public:
  // Returns nullopt if `bytes` is not a complete table of a store with `layout`.
  [[nodiscard]] static std::optional<SectorTable> decode(const LogLayout& layout, Bytes bytes);

  // The segment whose contents the table describes.
  [[nodiscard]] uint64_t get_segment() const;
  // Zeroes each sector of `bytes` that matches the table. `bytes` starts at `offset` in the file,
  // which is a multiple of kSectorBytes.
  void erase_matching_sectors(uint64_t offset, MutableByteView bytes) const;

 private:
  explicit SectorTable(Bytes bytes) : bytes_(std::move(bytes)) {}

  Bytes bytes_;
};

// Writes the table of each segment that this process has written from its start. A segment whose
// table is missing, for that reason or because the write failed, is removed instead of recycled.
class SectorTableWriter {
 public:
  SectorTableWriter(Disk& disk, const LogLayout& layout) : disk_(disk), layout_(layout) {}

  // Takes the whole pages `bytes` at `position` once they are durable, in log order.
  void add_pages(Position position, ByteView bytes);

 private:
  void submit_table();

  Disk& disk_;
  LogLayout layout_;
  // Empty until the log reaches the start of a segment.
  Bytes open_table_;
  // The table of `closed_segment_`, which waits for its write.
  Bytes closed_table_;
  std::optional<uint64_t> closed_segment_;
  bool is_write_in_flight_ = false;
};

}  // namespace fenceline::storage
