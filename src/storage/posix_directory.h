// Executes disk requests on the files of one directory with blocking system calls. It uses direct
// I/O where the file system supports it, so history neither fills nor waits for the page cache.
//
// Invariant: the owner of a directory never reads a cached page whose write has failed. Linux marks
// such a page clean, and later syncs succeed (journal/bug-clean-pages-pass-for-durable.md).
//
// Thread: the const methods are thread-safe.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "storage/disk.h"

namespace fenceline::storage {

class PosixDirectory {
 public:
  // Creates the directory if necessary, locks it against other processes, removes the temporary
  // files of interrupted requests, and evicts the other files from the page cache.
  [[nodiscard]] static Result<PosixDirectory> open_exclusive(const std::filesystem::path& path);
  // Changes and locks nothing; only kRead requests are allowed.
  [[nodiscard]] static Result<PosixDirectory> open_read_only(const std::filesystem::path& path);

  [[nodiscard]] Result<FileSizes> list_files() const;
  [[nodiscard]] Result<Bytes> execute(const DiskRequest& request) const;
  [[nodiscard]] FileDescriptor open_file(const std::string& file_name, int flags) const;
  // Fails if the file system refuses direct I/O for the file.
  [[nodiscard]] Result<> probe_direct_io(const std::string& file_name) const;
  // Whether the file system needs free space even to overwrite a block.
  [[nodiscard]] bool is_copy_on_write() const;

 private:
  PosixDirectory(std::filesystem::path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  [[nodiscard]] Result<> acquire_lock() const;
  [[nodiscard]] Result<Bytes> query_space(const std::string& file_name) const;
  [[nodiscard]] Result<Bytes> read_file(const DiskRequest& request) const;
  [[nodiscard]] Result<> write_file(const DiskRequest& request) const;
  [[nodiscard]] Result<> create_file(const DiskRequest& request) const;
  [[nodiscard]] Result<> remove_file(const std::string& file_name) const;
  [[nodiscard]] Result<> rename_file(const DiskRequest& request) const;
  [[nodiscard]] Result<> truncate_file(const DiskRequest& request) const;
  [[nodiscard]] Result<> sync_file(const std::string& file_name) const;
  [[nodiscard]] Result<> evict_file(const std::string& file_name) const;
  [[nodiscard]] tl::unexpected<Error> make_file_error(std::string_view operation,
                                                      const std::string& file_name) const;

  std::filesystem::path path_;
  FileDescriptor descriptor_;
};

}  // namespace fenceline::storage
