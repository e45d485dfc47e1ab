#include "gateway/index_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/error.h"
#include "gateway/index_file.h"

namespace fenceline::gateway {
namespace {

constexpr const char* kUnusableSuffix = ".unusable";

// Returns the number of damaged chunks. `path` stays without a write-ahead log; see
// Database::remove_foreign_journal.
Result<uint64_t> verify_copy(const std::filesystem::path& path, bool is_drop_copy) {
  Result<uint64_t> damaged_count = [&] {
    IndexFile file(path, UINT64_MAX, is_drop_copy);
    return file.read_summary().and_then(
        [&](const IndexUpdate& /*summary*/) { return file.count_damaged_chunks(); });
  }();
  Database database(path);
  database.run_statement("PRAGMA journal_mode = DELETE");
  return database.get_status().and_then([&] { return damaged_count; });
}

Result<uint64_t> copy_index_file(const std::filesystem::path& input_path,
                                 const std::filesystem::path& output_path) {
  const std::string temporary_path = output_path.string() + ".tmp";
  Database::remove_files(temporary_path);
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) {
    return make_system_error("cannot create " + temporary_path);
  }
  Database database(input_path);
  database.run_statement("PRAGMA busy_timeout = 10000");
  // It reads in one transaction, and keeps the order of the rows.
  database.run_statement("VACUUM INTO CAST(? AS TEXT)", {temporary_path});
  const bool is_drop_copy = input_path.filename().string().starts_with("drop-copy");
  Result<uint64_t> result =
      database.get_status().and_then([&] { return verify_copy(temporary_path, is_drop_copy); });
  if (!result) {
    result = make_error(result.error().code, "cannot copy the index to {}: {}; {}",
                        output_path.string(), result.error().message,
                        result.error().code == ErrorCode::kCorrupt ? "copy another gateway's index"
                                                                   : "check the free space");
  }
  if (result && ::fsync(file.get()) != 0) {
    result = make_system_error("cannot sync " + temporary_path);
  }
  if (result) {
    Database::remove_files(output_path);
    if (::rename(temporary_path.c_str(), output_path.c_str()) != 0) {
      return make_system_error("cannot rename " + temporary_path);
    }
  }
  Database::remove_files(temporary_path);
  return result;
}

}  // namespace

Result<FileDescriptor> lock_index_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (error || ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kSystem,
                      "cannot use {}: {}; stop its gateway, or choose another --index-directory",
                      directory.string(), error ? error.message() : "it is locked or unreadable");
  }
  return lock;
}

IndexPaths::IndexPaths(const std::filesystem::path& primary_path)
    : primary(primary_path),
      partial(std::filesystem::path(primary_path).replace_extension(".partial.sqlite")) {}

void IndexPaths::set_aside(const std::filesystem::path& path) {
  const std::string unusable_path = path.string() + kUnusableSuffix;
  if (::access(unusable_path.c_str(), F_OK) == 0) {
    Database::remove_files(path);
  } else {
    Database::rename_files(path, unusable_path);
  }
}

void IndexPaths::remove_replaced_files() const {
  Database::remove_files(partial);
  Database::remove_files(partial.string() + kUnusableSuffix);
  Database::remove_files(primary.string() + kUnusableSuffix);
}

Result<uint64_t> copy_index(const std::filesystem::path& input_directory,
                            const std::filesystem::path& output_directory) {
  std::vector<std::filesystem::path> input_paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(input_directory, error)) {
    if (entry.path().extension() == ".sqlite") {
      input_paths.push_back(entry.path());
    }
  }
  if (input_paths.empty() ||
      std::filesystem::equivalent(input_directory, output_directory, error)) {
    return make_error(ErrorCode::kNotFound,
                      "{} is not the index directory of another gateway; the default is "
                      "DIR/data/gateway-<order port>",
                      input_directory.string());
  }
  const Result<FileDescriptor> lock = lock_index_directory(output_directory);
  FENCELINE_RETURN_IF_ERROR(lock);
  uint64_t total_count = 0;
  for (const std::filesystem::path& input_path : input_paths) {
    const Result<uint64_t> damaged_count =
        copy_index_file(input_path, output_directory / input_path.filename());
    FENCELINE_RETURN_IF_ERROR(damaged_count);
    total_count += *damaged_count;
  }
  return total_count;
}

}  // namespace fenceline::gateway
