// Blocking access to the log, for recovery and replay.
//
// Thread: the store's, before it serves requests.
#pragma once

#include <functional>

#include "storage/manifest.h"
#include "storage/sector_table.h"

namespace fenceline::storage {

// What lies between the first invalid record and the end of the allocated segments.
struct LogTail {
  // Only zeros and stale sectors follow this position.
  Position written_end = 0;
  // False if a segment is missing, truncated or unreadable.
  bool is_readable = true;
  // An interrupted write explains the invalid record: part of it is still zeros or stale, and no
  // later trailer states that it was durable.
  bool is_torn_or_empty = true;
};

class LogScanner {
 public:
  // See StoreOptions for `should_skip_unreadable_data`.
  LogScanner(Disk& disk, const Manifest& manifest, bool should_skip_unreadable_data = false)
      : disk_(disk),
        manifest_(manifest),
        should_skip_unreadable_data_(should_skip_unreadable_data) {}

  // Visits the data records from `begin` on, skipping the manifest's gaps. Returns the position of
  // the first invalid record. `visit` may be empty.
  [[nodiscard]] Result<Position> scan_records(Position begin,
                                              const std::function<void(const Record&)>& visit = {});
  [[nodiscard]] Result<LogTail> inspect_tail(Position begin);
  // Replaces the log bytes at `begin`, with no alignment requirement. A stale sector that they
  // cover in part is filled up with zeros.
  [[nodiscard]] Result<> overwrite_bytes(Position begin, ByteView bytes);
  // Reads within one segment. The result is short at the segment's end and at damage.
  [[nodiscard]] Result<Bytes> read_bytes(Position begin, size_t size);

 private:
  [[nodiscard]] Position skip_gaps(Position position) const;
  // The distance from `position` to the next gap that can hold an unreadable page.
  [[nodiscard]] uint64_t measure_undamaged_bytes(Position position) const;
  [[nodiscard]] Bytes read_until_failure(Position begin, Position end);
  // As read_bytes, with zeros in place of the stale sectors of a recycled segment.
  [[nodiscard]] Result<Bytes> read_written_bytes(Position begin, size_t size);
  // Returns null unless the file of `segment` has the table of a former segment.
  [[nodiscard]] Result<const SectorTable*> find_stale_table(uint64_t segment);
  [[nodiscard]] Result<bool> has_unwritten_part(Position record_position);

  Disk& disk_;
  const Manifest& manifest_;
  bool should_skip_unreadable_data_;
  std::map<uint64_t, std::optional<SectorTable>> stale_tables_;
};

}  // namespace fenceline::storage
