#include "storage/store_copy.h"

#include "base/error.h"
#include "storage/log_scanner.h"
#include "storage/partial_page.h"

namespace fenceline::storage {
namespace {

tl::unexpected<Error> make_damage_error(std::string_view file_name) {
  return make_error(ErrorCode::kCorrupt, "{} of the source is damaged; use another backup",
                    file_name);
}

bool is_copy_file_intact(ByteView contents, Position begin, uint64_t salt) {
  std::optional<Record> record = decode_record(contents, begin, salt);
  while (record && record->kind == RecordKind::kData) {
    record = decode_record(contents.subspan(record->get_end() - begin), record->get_end(), salt);
  }
  return record.has_value();
}

Result<Manifest> load_checked_manifest(Disk& source, const config::ClusterId& cluster_id) {
  const Result<std::optional<LoadedManifest>> loaded = source.list_files().and_then(
      [&](const FileSizes& files) { return load_manifest(source, files); });
  FENCELINE_RETURN_IF_ERROR(loaded);
  if (!*loaded) {
    return make_error(ErrorCode::kNotFound,
                      "the source holds no intact manifest; name the output directory of "
                      "`fenceline backup`");
  }
  const Manifest& manifest = (*loaded)->manifest;
  if (manifest.cluster_id != cluster_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the source belongs to another cluster; use that cluster's cluster.toml");
  }
  const Result<Position> end =
      LogScanner(source, manifest).scan_records(manifest.get_first_position());
  FENCELINE_RETURN_IF_ERROR(end);
  if (*end < manifest.durable_position) {
    return make_damage_error(get_segment_file_name(manifest.layout.get_segment(*end)));
  }
  return manifest;
}

Result<> transfer_copy_files(Disk& source, Disk& destination) {
  const Result<FileSizes> files = source.list_files();
  FENCELINE_RETURN_IF_ERROR(files);
  for (const auto& [file_name, size] : *files) {
    if (parse_copy_file_name(file_name)) {
      Result<Bytes> contents = source.execute({DiskOperation::kRead, file_name, 0, size});
      FENCELINE_RETURN_IF_ERROR(contents);
      contents->resize(align_up(size, kPageBytes));
      FENCELINE_RETURN_IF_ERROR(
          destination.execute({DiskOperation::kCreate, file_name, 0, contents->size(), *contents}));
    }
  }
  return {};
}

}  // namespace

Result<> check_copy_files(Disk& source, const LogLayout& layout, RecordSpan span) {
  for (Position position = std::max(span.begin, kFirstCopyPosition); position < span.end;
       position = layout.get_file_end(position)) {
    const uint64_t number = get_copy_file_number(position);
    const std::string file_name = get_copy_file_name(number);
    const Result<Bytes> contents =
        source.execute({DiskOperation::kRead, file_name, 0, kCopyFileStride});
    FENCELINE_RETURN_IF_ERROR(contents);
    if (!is_copy_file_intact(*contents, get_copy_file_span(number).begin, layout.salt)) {
      return make_damage_error(file_name);
    }
  }
  return {};
}

Result<> copy_store(Disk& source, Disk& destination, const StoreOptions& options) {
  const Result<FileSizes> existing_files = destination.list_files();
  FENCELINE_RETURN_IF_ERROR(existing_files);
  if (!existing_files->empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory of memory-{} is not empty; move it away first",
                      options.node.value);
  }
  Result<Manifest> manifest = load_checked_manifest(source, options.cluster_id);
  FENCELINE_RETURN_IF_ERROR(manifest);
  const LogLayout& layout = manifest->layout;
  for (uint64_t segment = manifest->first_segment; segment < manifest->end_segment; ++segment) {
    DiskRequest request = layout.make_create_request(segment);
    Result<Bytes> contents =
        source.execute({DiskOperation::kRead, request.file_name, 0, request.size});
    FENCELINE_RETURN_IF_ERROR(contents);
    contents->resize(request.size);
    request.data = *contents;
    FENCELINE_RETURN_IF_ERROR(destination.execute(request));
  }
  FENCELINE_RETURN_IF_ERROR(transfer_copy_files(source, destination));
  manifest->node = options.node;
  manifest->condition = DiskCondition::kDamaged;
  if (manifest->has_partial_page_file) {
    FENCELINE_RETURN_IF_ERROR(copy_partial_page_file(source, destination));
  }
  return store_manifest(destination, {}, {*manifest});
}

}  // namespace fenceline::storage
