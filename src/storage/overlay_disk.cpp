#include "storage/overlay_disk.h"

#include <algorithm>

#include "base/error.h"
#include "base/files.h"
#include "storage/runtime_directory.h"
#include "wire/codec.h"

namespace fenceline::storage {

Result<std::unique_ptr<OverlayDisk>> OverlayDisk::open(
    const std::filesystem::path& data_directory, const std::filesystem::path& runtime_directory) {
  const Result<std::filesystem::path> mark_path = find_mark_path(runtime_directory);
  FENCELINE_RETURN_IF_ERROR(mark_path);
  const std::string runtime_file = read_file(*mark_path, FileAccess::kOwnerOnly).value_or("");
  Result<PosixDirectory> directory = PosixDirectory::open_read_only(data_directory);
  FENCELINE_RETURN_IF_ERROR(directory);
  const Result<FileSizes> files = directory->list_files();
  FENCELINE_RETURN_IF_ERROR(files);
  return std::make_unique<OverlayDisk>(std::move(*directory), *files,
                                       copy_bytes(to_byte_view(runtime_file)));
}

OverlayDisk::OverlayDisk(PosixDirectory directory, const FileSizes& files, Bytes runtime_file)
    : directory_(std::move(directory)), runtime_file_(std::move(runtime_file)) {
  for (const auto& [file_name, size] : files) {
    files_[file_name] = {.size = size, .is_in_directory = true};
  }
}

Result<FileSizes> OverlayDisk::list_files() {
  FileSizes sizes;
  for (const auto& [file_name, file] : files_) {
    sizes[file_name] = file.size;
  }
  return sizes;
}

Result<MutableByteView> OverlayDisk::map_runtime_file(size_t size) {
  runtime_file_.resize(std::max(runtime_file_.size(), size));
  return MutableByteView(runtime_file_).first(size);
}

Result<Bytes> OverlayDisk::execute(const DiskRequest& request) {
  if (request.operation == DiskOperation::kQuerySpace) {
    return wire::encode(DiskSpace{});
  }
  if (request.operation == DiskOperation::kRename) {
    return make_error(ErrorCode::kInvalidArgument, "cannot rename {} in a read-only directory",
                      request.file_name);
  }
  if (request.operation == DiskOperation::kRemove) {
    files_.erase(request.file_name);
    return Bytes();
  }
  if (request.operation == DiskOperation::kCreate) {
    files_[request.file_name] = {.size = request.size};
  }
  const auto found = files_.find(request.file_name);
  if (found == files_.end()) {
    return make_error(ErrorCode::kNotFound, "{} does not exist", request.file_name);
  }
  File& file = found->second;
  if (request.operation == DiskOperation::kRead) {
    return read_overlaid(file, request);
  }
  if (request.operation == DiskOperation::kTruncate) {
    file.size = std::min(file.size, request.size);
    return Bytes();
  }
  file.size = std::max(file.size, request.offset + request.data.size());
  file.writes.push_back({request.offset, copy_bytes(request.data)});
  return Bytes();
}

void OverlayDisk::submit(DiskQueue /*queue*/, DiskRequest request, DiskCallback callback) {
  pending_.emplace_back(std::move(request), std::move(callback));
}

void OverlayDisk::run_callbacks() {
  for (const auto& [request, callback] : std::exchange(pending_, {})) {
    callback(execute(request));
  }
}

Result<Bytes> OverlayDisk::read_overlaid(const File& file, const DiskRequest& request) const {
  Result<Bytes> bytes = file.is_in_directory ? directory_.execute(request) : Bytes();
  FENCELINE_RETURN_IF_ERROR(bytes);
  bytes->resize(std::min(request.size, file.size - std::min(file.size, request.offset)));
  for (const Write& write : file.writes) {
    const uint64_t begin = std::max(write.offset, request.offset);
    const uint64_t end = std::min(write.offset + write.data.size(), request.offset + bytes->size());
    if (begin < end) {
      std::copy_n(write.data.begin() + (begin - write.offset), end - begin,
                  bytes->begin() + (begin - request.offset));
    }
  }
  return bytes;
}

}  // namespace fenceline::storage
