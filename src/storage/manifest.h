// The manifest: the root of a store. It names the segments that exist and holds the metadata.
// Each copy is a file that starts with the root, which locates the metadata pages behind it. A copy
// is intact if all of them are.
//
// Invariant: its two copies are overwritten one after the other, so one is always intact, and an
// update counts only once both hold it, so damage to one copy never rolls an update back.
// Thread: the store's. load_manifest and store_manifest block.
#pragma once

#include <optional>
#include <vector>

#include "storage/layout.h"
#include "storage/store.h"

namespace fenceline::storage {

// A part of the log that a recovery abandoned: damage, or the rest of the page in which the log
// ended. Replay skips both; a read skips only the latter.
struct LogGap {
  Position begin = 0;
  Position end = 0;
  FENCELINE_FIELDS(begin, end)

  [[nodiscard]] bool is_padding() const { return end - begin < kPageBytes; }
};

struct PageEntry {
  // The page's offset in both copies, in units of kPageBytes. 0 until encode_manifest_root.
  uint32_t slot = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
  MetadataPage page;
  FENCELINE_FIELDS(slot, size, checksum)
};

struct Manifest {
  // Ascends with every write.
  uint64_t sequence = 0;
  config::ClusterId cluster_id{};
  MemoryNodeId node;
  LogLayout layout;
  DiskCondition condition = DiskCondition::kEmpty;
  // The identifier that this disk's mark holds; 0 for none.
  uint64_t mark_identifier = 0;
  // The segments [first_segment, end_segment) exist.
  uint64_t first_segment = 0;
  uint64_t end_segment = 0;
  // A lower bound of the log's durable position.
  Position durable_position = 0;
  Position replay_position = 0;
  // In ascending order.
  std::vector<LogGap> gaps;
  Bytes metadata;
  // False until the first recovery.
  bool has_partial_page_file = false;
  // Whether commits were reported before their sync, so that only the mark's ring may hold them.
  // Format versions 1 and 2 do not state it.
  std::optional<bool> may_lack_commits;
  // The metadata refers to no copy file from this number on.
  uint64_t next_copy_number = 0;
  // Of the last process. Format versions 1 and 2 do not state it.
  std::optional<uint64_t> key_version;
  // The latest values that `mark_identifier` had before.
  std::vector<uint64_t> former_mark_identifiers;
  std::vector<PageEntry> pages;
  // See Store::get_format. The envelope holds it.
  FormatLevel format = wire::get_oldest_format();
  FENCELINE_FIELDS(sequence, cluster_id, node, layout, condition, mark_identifier, first_segment,
                   end_segment, durable_position, replay_position, gaps, metadata,
                   since<2>(has_partial_page_file), since<3>(may_lack_commits),
                   since<3>(next_copy_number), since<3>(key_version),
                   since<4>(former_mark_identifiers), since<7>(pages))

  [[nodiscard]] Position get_first_position() const { return first_segment * layout.segment_bytes; }
  [[nodiscard]] Position get_allocated_end() const { return end_segment * layout.segment_bytes; }
  // The end of the padding that starts at `position`, or `position` if there is none.
  [[nodiscard]] Position skip_padding(Position position) const;
  [[nodiscard]] std::vector<MetadataPage> list_pages() const;
  // A page that the manifest already has keeps its slot.
  void replace_pages(std::vector<MetadataPage> new_pages);
  // The size with which each copy is created. Updates that fit need no free space.
  [[nodiscard]] uint64_t get_reserved_bytes() const {
    return layout.get_scaled_size(64, SIZE_MAX) + kPageBytes;
  }
};

// First moves each page that has no slot behind the root to the lowest free one.
[[nodiscard]] Bytes encode_manifest_root(Manifest& manifest);
// The whole contents of a copy.
[[nodiscard]] Bytes encode_manifest(Manifest manifest);
// Fails as decode_envelope does, and with kCorrupt for fields that contradict each other or a
// damaged page.
[[nodiscard]] Result<Manifest> decode_manifest(ByteView input);

// The format of the manifest copy `input`, or nullopt if it is damaged or of a later release.
[[nodiscard]] std::optional<uint32_t> find_manifest_format(ByteView input);

struct LoadedManifest {
  Manifest manifest;
  size_t copy_index = 0;
};

// Returns the newest intact copy among `files`, or nullopt if there is none. Fails if a copy that
// cannot be read may be the only intact one.
[[nodiscard]] Result<std::optional<LoadedManifest>> load_manifest(Disk& disk,
                                                                  const FileSizes& files);
// Copies each manifest among `files` to NAME.damaged-N. It holds the salt of the existing records.
[[nodiscard]] Result<> preserve_manifests(Disk& disk, const FileSizes& files);
// Writes both copies, the one at `loaded.copy_index` last, and recreates missing or short files.
[[nodiscard]] Result<> store_manifest(Disk& disk, const FileSizes& files,
                                      const LoadedManifest& loaded);

}  // namespace fenceline::storage
