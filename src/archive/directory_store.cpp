#include "archive/directory_store.h"

#include "base/error.h"
#include "base/files.h"

namespace fenceline::archive {

Result<> DirectoryStore::put_object(const std::string& name, ByteView contents) {
  std::error_code ignored;
  if (has_stored_object_ && !std::filesystem::is_directory(root_, ignored)) {
    return make_error(ErrorCode::kUnavailable, "the directory {} has disappeared; put it back",
                      root_.string());
  }
  if (!std::filesystem::is_regular_file(root_ / name, ignored)) {
    FENCELINE_RETURN_IF_ERROR(
        write_file(root_ / name, to_string_view(contents), FileAccess::kPublic));
  }
  has_stored_object_ = true;
  return {};
}

Result<Bytes> DirectoryStore::get_object(const std::string& name) {
  return read_file(root_ / name, FileAccess::kPublic).map([](const std::string& contents) {
    return copy_bytes(to_byte_view(contents));
  });
}

Result<std::vector<std::string>> DirectoryStore::list_directory(const std::string& directory) {
  std::vector<std::string> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(root_ / directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    entries.push_back(entry->path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kSystem, "cannot list {}: {}", (root_ / directory).string(),
                      error.message());
  }
  std::ranges::sort(entries);
  return entries;
}

}  // namespace fenceline::archive
