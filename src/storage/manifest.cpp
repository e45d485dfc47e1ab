#include "storage/manifest.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>

#include "base/error.h"
#include "storage/envelope.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

constexpr std::string_view kEnvelopeName = "manifest";
// Keeps arithmetic on positions far from overflow.
constexpr Position kMaxPosition = Position{1} << 60;

bool is_consistent(const Manifest& manifest) {
  const uint64_t segment_bytes = manifest.layout.segment_bytes;
  if (segment_bytes == 0 || segment_bytes % kPageBytes != 0 ||
      manifest.end_segment >= kMaxPosition / segment_bytes ||
      manifest.first_segment > manifest.end_segment) {
    return false;
  }
  const Position end = manifest.get_allocated_end();
  return manifest.get_first_position() <= manifest.replay_position &&
         manifest.replay_position <= end && manifest.durable_position <= end &&
         std::all_of(manifest.gaps.begin(), manifest.gaps.end(),
                     [end](const LogGap& gap) { return gap.begin <= gap.end && gap.end <= end; });
}

}  // namespace

Position Manifest::skip_padding(Position position) const {
  const auto gap = std::ranges::lower_bound(gaps, position, {}, &LogGap::begin);
  return gap != gaps.end() && gap->begin == position && gap->is_padding() ? gap->end : position;
}

std::vector<MetadataPage> Manifest::list_pages() const {
  std::vector<MetadataPage> result(pages.size());
  std::ranges::transform(pages, result.begin(), &PageEntry::page);
  return result;
}

void Manifest::replace_pages(std::vector<MetadataPage> new_pages) {
  absl::flat_hash_map<uint64_t, uint32_t> slots(pages.size());
  for (const PageEntry& entry : pages) {
    slots[entry.checksum] = entry.slot;
  }
  pages.clear();
  for (MetadataPage& page : new_pages) {
    pages.push_back({std::exchange(slots[page.get_checksum()], 0),
                     static_cast<uint32_t>(page.get_bytes().size()), page.get_checksum(),
                     std::move(page)});
  }
}

Bytes encode_manifest_root(Manifest& manifest) {
  const auto encode_root = [&] {
    return encode_envelope(kEnvelopeName, wire::encode(wire::InFormat{manifest.format, manifest}),
                           manifest.format);
  };
  Bytes root = encode_root();
  const size_t first_slot = root.size() / kPageBytes;
  const auto lacks_slot = [&](const PageEntry& entry) { return entry.slot < first_slot; };
  if (std::ranges::none_of(manifest.pages, lacks_slot)) {
    return root;
  }
  std::vector<bool> is_used(first_slot + manifest.pages.size());
  for (const PageEntry& entry : manifest.pages) {
    if (entry.slot < is_used.size()) {
      is_used[entry.slot] = true;
    }
  }
  size_t slot = first_slot;
  for (PageEntry& entry : manifest.pages) {
    if (lacks_slot(entry)) {
      while (is_used[slot]) {
        ++slot;
      }
      entry.slot = slot++;
    }
  }
  return encode_root();
}

Bytes encode_manifest(Manifest manifest) {
  Bytes encoded = encode_manifest_root(manifest);
  for (const PageEntry& entry : manifest.pages) {
    encoded.resize(std::max(encoded.size(), (entry.slot + 1) * kPageBytes));
    std::ranges::copy(entry.page.get_bytes(), encoded.begin() + entry.slot * kPageBytes);
  }
  return encoded;
}

Result<Manifest> decode_manifest(ByteView input) {
  const Result<Envelope> envelope = decode_envelope(kEnvelopeName, input);
  FENCELINE_RETURN_IF_ERROR(envelope);
  std::optional<Manifest> manifest = wire::decode<Manifest>(envelope->contents, envelope->version);
  if (!manifest || !is_consistent(*manifest)) {
    return make_error(ErrorCode::kCorrupt, "the manifest is malformed");
  }
  manifest->format = std::max<FormatLevel>(manifest->format, envelope->version);
  for (PageEntry& entry : manifest->pages) {
    const size_t offset = entry.slot * kPageBytes;
    const bool is_present = entry.size <= kPageBytes && offset + entry.size <= input.size();
    if (is_present) {
      entry.page = MetadataPage(input.subspan(offset, entry.size));
    }
    if (!is_present || entry.page.get_checksum() != entry.checksum) {
      return make_error(ErrorCode::kCorrupt, "page {} of the manifest is missing or damaged",
                        entry.slot);
    }
  }
  return std::move(*manifest);
}

std::optional<uint32_t> find_manifest_format(ByteView input) {
  const Result<Envelope> envelope = decode_envelope(kEnvelopeName, input);
  return envelope ? std::optional(envelope->version) : std::nullopt;
}

Result<std::optional<LoadedManifest>> load_manifest(Disk& disk, const FileSizes& files) {
  std::optional<LoadedManifest> newest;
  std::optional<Error> read_error;
  for (size_t copy_index = 0; copy_index < kManifestCopyCount; ++copy_index) {
    const auto file = files.find(get_manifest_file_name(copy_index));
    if (file == files.end()) {
      continue;
    }
    const Result<Bytes> bytes = disk.execute({DiskOperation::kRead, file->first, 0, file->second});
    if (!bytes) {
      read_error = bytes.error();
      continue;
    }
    Result<Manifest> manifest = decode_manifest(*bytes);
    if (!manifest && manifest.error().code != ErrorCode::kCorrupt) {
      return tl::make_unexpected(manifest.error());
    }
    if (manifest && (!newest || manifest->sequence > newest->manifest.sequence)) {
      newest = LoadedManifest{std::move(*manifest), copy_index};
    }
  }
  if (!newest && read_error) {
    return tl::make_unexpected(*read_error);
  }
  return newest;
}

Result<> preserve_manifests(Disk& disk, const FileSizes& files) {
  for (size_t copy_index = 0; copy_index < kManifestCopyCount; ++copy_index) {
    const auto file = files.find(get_manifest_file_name(copy_index));
    if (file == files.end() || file->second == 0) {
      continue;
    }
    Result<Bytes> bytes = disk.execute({DiskOperation::kRead, file->first, 0, file->second});
    FENCELINE_RETURN_IF_ERROR(bytes);
    bytes->resize(align_up(bytes->size(), kPageBytes));
    std::string file_name;
    for (int number = 0; file_name.empty() || files.contains(file_name); ++number) {
      file_name = fmt::format("{}.damaged-{}", file->first, number);
    }
    FENCELINE_RETURN_IF_ERROR(
        disk.execute({DiskOperation::kCreate, file_name, 0, bytes->size(), *bytes}));
  }
  return {};
}

Result<> store_manifest(Disk& disk, const FileSizes& files, const LoadedManifest& loaded) {
  const Bytes encoded = encode_manifest(loaded.manifest);
  for (size_t step = 1; step <= kManifestCopyCount; ++step) {
    DiskRequest request{
        .operation = DiskOperation::kWrite,
        .file_name = get_manifest_file_name((loaded.copy_index + step) % kManifestCopyCount),
        .data = encoded};
    const auto file = files.find(request.file_name);
    if (file == files.end() || file->second < loaded.manifest.get_reserved_bytes()) {
      request.operation = DiskOperation::kCreate;
      request.size = std::max(loaded.manifest.get_reserved_bytes(), encoded.size());
    }
    FENCELINE_RETURN_IF_ERROR(disk.execute(request));
  }
  return {};
}

}  // namespace fenceline::storage
