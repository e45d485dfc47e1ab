#include "engine/api/snapshot_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <absl/strings/numbers.h>

#include "base/error.h"
#include "base/files.h"
#include "base/signal_blocker.h"

namespace fenceline::engine {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNewSuffix = ".incomplete";
constexpr std::string_view kOlderSuffix = ".older-";
constexpr std::string_view kAbandonedSuffix = ".abandoned-";

// A multiple of 2^k stays for 4 * 2^k writes. So whatever point a restore returns to, a snapshot
// precedes it by at most that point's age.
bool is_expired(uint64_t number, uint64_t newest_number) {
  return (newest_number - number) / 4 >= (number & (~number + 1));
}

Result<> rename_file(const fs::path& source, const fs::path& target) {
  if (::rename(source.c_str(), target.c_str()) != 0) {
    return make_system_error(
        fmt::format("cannot rename {} to {}", source.string(), target.string()));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<SnapshotFiles>> SnapshotFiles::open_path(const fs::path& path) {
  std::error_code error;
  const fs::path absolute_path = fs::absolute(path, error);
  if (!absolute_path.has_filename() || fs::is_directory(absolute_path, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "snapshot_path {} is a directory; name a file in it", path.string());
  }
  fs::create_directories(absolute_path.parent_path(), error);
  Result<std::unique_ptr<SnapshotLock>> lock = SnapshotLock::acquire(absolute_path);
  FENCELINE_RETURN_IF_ERROR(lock);
  auto store = std::make_unique<SnapshotFiles>(absolute_path, *std::move(lock));
  const auto incomplete_files = store->list_files(kNewSuffix);
  FENCELINE_RETURN_IF_ERROR(incomplete_files);
  for (const auto& [suffix, file] : *incomplete_files) {
    fs::remove(file, error);
  }
  return store;
}

Result<std::vector<std::string>> SnapshotFiles::list_snapshots() {
  const Result<NumberedFiles> files = list_numbered_files(kOlderSuffix);
  FENCELINE_RETURN_IF_ERROR(files);
  std::vector<std::string> names;
  if (std::error_code error; fs::exists(path_, error)) {
    names.push_back(path_);
  }
  for (const auto& [number, file] : *files) {
    names.push_back(file);
  }
  return names;
}

Result<std::string> SnapshotFiles::read_snapshot(const std::string& name) {
  return read_file(name, FileAccess::kPublic);
}

Result<> SnapshotFiles::abandon_snapshot(const std::string& name) {
  const Result<NumberedFiles> files = list_numbered_files(kAbandonedSuffix);
  FENCELINE_RETURN_IF_ERROR(files);
  const uint64_t number = files->empty() ? 1 : files->begin()->first + 1;
  return rename_file(name, add_suffix(fmt::format("{}{}", kAbandonedSuffix, number)));
}

void SnapshotFiles::start_write(CapturedSnapshot snapshot) {
  const SignalBlocker blocker;
  // Without a free thread, finish_write does the work.
  write_ = std::async(
      std::launch::async | std::launch::deferred, [this, snapshot = std::move(snapshot)]() mutable {
        // The temporary frees the captured state on this thread.
        const EncodedSnapshot encoded = CapturedSnapshot(std::move(snapshot)).encode_contents();
        return store_bytes(encoded.bytes).map([&] { return encoded.digest; });
      });
}

bool SnapshotFiles::is_write_complete() const {
  return write_.wait_for(Duration::zero()) != std::future_status::timeout;
}

fs::path SnapshotFiles::add_suffix(std::string_view suffix) const {
  return fs::path(path_).concat(suffix);
}

Result<std::map<std::string, fs::path>> SnapshotFiles::list_files(std::string_view suffix) const {
  const std::string prefix = add_suffix(suffix).filename();
  std::map<std::string, fs::path> files;
  std::error_code error;
  for (fs::directory_iterator entry(path_.parent_path(), error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (const std::string name = entry->path().filename(); name.starts_with(prefix)) {
      files.emplace(name.substr(prefix.size()), entry->path());
    }
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot list {}: {}", path_.parent_path().string(),
                      error.message());
  }
  return files;
}

Result<SnapshotFiles::NumberedFiles> SnapshotFiles::list_numbered_files(
    std::string_view suffix) const {
  const auto files = list_files(suffix);
  FENCELINE_RETURN_IF_ERROR(files);
  NumberedFiles numbered_files;
  for (const auto& [text, file] : *files) {
    if (uint64_t number = 0; absl::SimpleAtoi(text, &number) && text == std::to_string(number)) {
      numbered_files.emplace(number, file);
    }
  }
  return numbered_files;
}

// A crash between the renames leaves the previous snapshot as the newest.
Result<> SnapshotFiles::store_bytes(std::string_view bytes) const {
  const fs::path new_path = add_suffix(kNewSuffix);
  FENCELINE_RETURN_IF_ERROR(write_file(new_path, bytes, FileAccess::kOwnerOnly));
  const Result<NumberedFiles> files = list_numbered_files(kOlderSuffix);
  FENCELINE_RETURN_IF_ERROR(files);
  const uint64_t newest_number = files->empty() ? 1 : files->begin()->first + 1;
  std::error_code error;
  if (fs::exists(path_, error)) {
    FENCELINE_RETURN_IF_ERROR(
        rename_file(path_, add_suffix(fmt::format("{}{}", kOlderSuffix, newest_number))));
  }
  FENCELINE_RETURN_IF_ERROR(rename_file(new_path, path_));
  const FileDescriptor directory(
      ::open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || ::fsync(directory.get()) != 0) {
    return make_system_error("cannot sync " + path_.parent_path().string());
  }
  for (const auto& [number, file] : *files) {
    if (is_expired(number, newest_number)) {
      fs::remove(file, error);
    }
  }
  return {};
}

}  // namespace fenceline::engine
