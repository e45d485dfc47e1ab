// Executes disk requests on the files of one directory with blocking system calls. It uses direct
// I/O where the file system supports it, so history neither fills nor waits for the page cache.
//
// Thread: the const methods are thread-safe.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "storage/disk.h"

namespace fenceline::storage {

class PosixDirectory {
 public:
  // Creates the directory if necessary, locks it against other processes, and removes the
  // temporary files of interrupted requests.
  [[nodiscard]] static Result<PosixDirectory> open_exclusive(const std::filesystem::path& path);
  // Changes and locks nothing; only kRead requests are allowed.
  [[nodiscard]] static Result<PosixDirectory> open_read_only(const std::filesystem::path& path);

  [[nodiscard]] Result<FileSizes> list_files() const;
  [[nodiscard]] Result<Bytes> execute(const DiskRequest& request) const;
  [[nodiscard]] FileDescriptor open_file(const std::string& file_name, int flags) const;

 private:
  PosixDirectory(std::filesystem::path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  [[nodiscard]] Result<> acquire_lock() const;
  [[nodiscard]] Result<Bytes> query_space(const std::string& file_name) const;
  [[nodiscard]] Result<Bytes> read_file(const DiskRequest& request) const;
  [[nodiscard]] Result<> write_file(const DiskRequest& request) const;
  [[nodiscard]] Result<> create_file(const DiskRequest& request) const;
  [[nodiscard]] Result<> remove_file(const std::string& file_name) const;
  [[nodiscard]] Result<> sync_file(const std::string& file_name) const;
  [[nodiscard]] tl::unexpected<Error> make_file_error(std::string_view operation,
                                                      const std::string& file_name) const;

  std::filesystem::path path_;
  FileDescriptor descriptor_;
};

}  // namespace fenceline::storage
