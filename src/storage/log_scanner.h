// Blocking access to the log, for recovery and replay.
//
// Thread: the store's, before it serves requests.
#pragma once

#include <functional>

#include "storage/manifest.h"

namespace fenceline::storage {

// What lies between the first invalid record and the end of the allocated segments.
struct LogTail {
  // Only zeros follow this position.
  Position written_end = 0;
  // False if a segment is missing, truncated or unreadable.
  bool is_readable = true;
  // An interrupted write explains the invalid record: part of it is still zeros, and no later
  // trailer states that it was durable.
  bool is_torn_or_empty = true;
};

class LogScanner {
 public:
  LogScanner(Disk& disk, const Manifest& manifest) : disk_(disk), manifest_(manifest) {}

  // Visits the data records from `begin` on, skipping the manifest's gaps. Returns the position of
  // the first invalid record. `visit` may be empty.
  [[nodiscard]] Result<Position> scan_records(Position begin,
                                              const std::function<void(const Record&)>& visit = {});
  [[nodiscard]] Result<LogTail> inspect_tail(Position begin);
  // Replaces the log bytes at `begin`, with no alignment requirement.
  [[nodiscard]] Result<> overwrite_bytes(Position begin, ByteView bytes);
  // Reads within one segment. The result is short at the segment's end and at damage.
  [[nodiscard]] Result<Bytes> read_bytes(Position begin, size_t size);

 private:
  [[nodiscard]] Position skip_gaps(Position position) const;
  [[nodiscard]] Result<bool> has_unwritten_part(Position record_position);

  Disk& disk_;
  const Manifest& manifest_;
};

}  // namespace fenceline::storage
