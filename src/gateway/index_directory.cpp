#include "gateway/index_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/error.h"
#include "gateway/database.h"

namespace fenceline::gateway {
namespace {

Result<> copy_index_file(const std::filesystem::path& input_path,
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
  Result<> result = database.get_status().map_error([&](const Error& error) {
    return Error{error.code, fmt::format("cannot copy the index to {}: {}; check the free space",
                                         output_path.string(), error.message)};
  });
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

Result<> copy_index(const std::filesystem::path& input_directory,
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
  for (const std::filesystem::path& input_path : input_paths) {
    FENCELINE_RETURN_IF_ERROR(
        copy_index_file(input_path, output_directory / input_path.filename()));
  }
  return {};
}

}  // namespace fenceline::gateway
