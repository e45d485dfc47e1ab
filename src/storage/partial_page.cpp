#include "storage/partial_page.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/error.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

constexpr size_t kFileBytes = kPartialPageSlotCount * kPageBytes;
constexpr size_t kSectorsPerSlot = kPageBytes / kSectorBytes;
constexpr size_t kFragmentBytes = kMaxPartialPageBytes / kSectorsPerSlot;

// A sector is one record. Its payload is this, and then zeros.
struct SectorContents {
  // The log range of the whole slot, which identifies the write.
  Position begin = 0;
  Position end = 0;
  ByteView fragment;
  FENCELINE_FIELDS(begin, end, fragment)
};

// Returns an empty page for a torn or unused slot, and nullopt for a damaged one.
std::optional<PartialPage> decode_slot(ByteView slot, uint64_t salt) {
  PartialPage page;
  Position end = 0;
  bool is_torn = false;
  for (size_t index = 0; index < kSectorsPerSlot; ++index) {
    const ByteView sector = slot.subspan(index * kSectorBytes, kSectorBytes);
    const std::optional<Record> record = decode_record(sector, index, salt);
    SectorContents contents;
    if (!record || !wire::Reader(record->payload).read(contents)) {
      return std::nullopt;
    }
    is_torn |= index > 0 && contents.end != end;
    page.begin = contents.begin;
    end = contents.end;
    append_bytes(page.records, contents.fragment);
  }
  return is_torn ? PartialPage{} : page;
}

}  // namespace

void encode_partial_page(Bytes& slot, Position begin, ByteView records, uint64_t salt) {
  FENCELINE_CHECK(records.size() <= kMaxPartialPageBytes);
  const Position end = begin + records.size();
  slot.clear();
  for (size_t index = 0; index < kSectorsPerSlot; ++index) {
    const ByteView fragment = records.first(std::min(records.size(), kFragmentBytes));
    records = records.subspan(fragment.size());
    std::array<uint8_t, kSectorBytes - kRecordHeaderBytes> payload{};
    wire::Writer(payload).write(SectorContents{begin, end, fragment});
    append_record(slot, {payload}, index, salt);
  }
}

Result<LoadedPartialPage> load_partial_page(Disk& disk, uint64_t salt,
                                            bool should_skip_unreadable_data) {
  const Result<Bytes> file =
      disk.execute({DiskOperation::kRead, kPartialPageFileName, 0, kFileBytes});
  if (!file && !is_missing_file(file.error()) && !should_skip_unreadable_data) {
    return tl::make_unexpected(file.error());
  }
  if (!file || file->size() < kFileBytes) {
    return LoadedPartialPage{.is_damaged = true};
  }
  LoadedPartialPage loaded;
  for (size_t offset = 0; offset < kFileBytes; offset += kPageBytes) {
    std::optional<PartialPage> page = decode_slot(ByteView(*file).subspan(offset), salt);
    if (!page) {
      loaded.is_damaged = true;
    } else if (page->get_end() > loaded.newest.get_end()) {
      loaded.newest = std::move(*page);
    }
  }
  return loaded;
}

Result<> reset_partial_page_file(Disk& disk, const FileSizes& files, uint64_t salt) {
  const auto file = files.find(kPartialPageFileName);
  // An overwrite succeeds on a full disk too.
  const DiskOperation operation = file != files.end() && file->second >= kFileBytes
                                      ? DiskOperation::kWrite
                                      : DiskOperation::kCreate;
  Bytes slot;
  encode_partial_page(slot, 0, {}, salt);
  Bytes contents;
  while (contents.size() < kFileBytes) {
    append_bytes(contents, slot);
  }
  FENCELINE_RETURN_IF_ERROR(
      disk.execute({operation, kPartialPageFileName, 0, kFileBytes, contents}));
  return {};
}

Result<> copy_partial_page_file(Disk& source, Disk& destination) {
  Result<Bytes> contents =
      source.execute({DiskOperation::kRead, kPartialPageFileName, 0, kFileBytes});
  FENCELINE_RETURN_IF_ERROR(contents);
  contents->resize(kFileBytes);
  FENCELINE_RETURN_IF_ERROR(destination.execute(
      {DiskOperation::kCreate, kPartialPageFileName, 0, kFileBytes, *contents}));
  return {};
}

}  // namespace fenceline::storage
