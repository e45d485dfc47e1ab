#include "storage/manifest.h"

#include <algorithm>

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

Bytes encode_manifest(const Manifest& manifest) {
  return encode_envelope(kEnvelopeName, wire::encode(manifest));
}

Result<Manifest> decode_manifest(ByteView input) {
  const Result<Envelope> envelope = decode_envelope(kEnvelopeName, input);
  FENCELINE_RETURN_IF_ERROR(envelope);
  std::optional<Manifest> manifest = wire::decode<Manifest>(envelope->contents, envelope->version);
  if (!manifest || !is_consistent(*manifest)) {
    return make_error(ErrorCode::kCorrupt, "the manifest is malformed");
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
