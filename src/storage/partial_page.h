// The partial-page file makes the records of the log's last page durable before that page is full,
// so that small commits, such as heartbeats, share a page of the log and yet never rewrite one.
// It has two slots of one page. Each sector, even of an empty slot, has its own checksum, which
// tells a torn write from damage.
//
// Invariant: writes alternate between the slots, so the latest committed version is never in
// flight. Recovery moves that version into the log and clears the file.
// Thread: the store's. The functions that take a Disk block.
#pragma once

#include "storage/disk.h"
#include "storage/record.h"

namespace fenceline::storage {

inline constexpr const char* kPartialPageFileName = "partial-page";
inline constexpr size_t kPartialPageSlotCount = 2;
// The next commit of an idle node, with its trailer, still fits the same page of the log.
inline constexpr size_t kMaxPartialPageBytes = kPageBytes - kSectorBytes;

// Replaces `slot` with the encoding of `records`, which start at the page boundary `begin`.
void encode_partial_page(Bytes& slot, Position begin, ByteView records, uint64_t salt);

struct PartialPage {
  Position begin = 0;
  Bytes records;

  [[nodiscard]] Position get_end() const { return begin + records.size(); }
};

struct LoadedPartialPage {
  // Empty if no slot is complete.
  PartialPage newest;
  // The file is missing or short, or a sector fails its checksum. A newer version can be lost.
  bool is_damaged = false;
};

// See StoreOptions for `should_skip_unreadable_data`.
[[nodiscard]] Result<LoadedPartialPage> load_partial_page(Disk& disk, uint64_t salt,
                                                          bool should_skip_unreadable_data = false);
// Clears the file, or creates it if it is short or not among `files`.
[[nodiscard]] Result<> reset_partial_page_file(Disk& disk, const FileSizes& files, uint64_t salt);
[[nodiscard]] Result<> copy_partial_page_file(Disk& source, Disk& destination);

}  // namespace fenceline::storage
