// Copy files hold the records that a node copies from its peers. They are older than the end of the
// log, whose segments are removed only in order, so in the log they would outlive their retention.
//
// Invariants: a file is written once, whole and atomically. No number that saved metadata can refer
// to is used again.
// Thread: the store's.
#pragma once

#include <deque>

#include "storage/file_remover.h"
#include "storage/manifest.h"
#include "storage/retry_state.h"

namespace fenceline::storage {

class CopyFiles {
 public:
  CopyFiles(Disk& disk, FileRemover& remover, const Manifest& manifest, const FileSizes& files);

  // As Store::write_copy_file and Store::remove_copy_files.
  void write_file(const std::vector<Bytes>& payloads, Store::CopyCallback callback);
  void remove_files(std::vector<RecordSpan> retained_spans);
  TimePoint poll(TimePoint now);

  // The number of the next file to be completed.
  [[nodiscard]] uint64_t get_next_number() const { return next_number_; }
  [[nodiscard]] uint64_t get_disk_bytes() const { return disk_bytes_; }
  [[nodiscard]] const RetryState& get_retry_state() const { return retry_; }

 private:
  struct PendingFile {
    Bytes contents;
    Store::CopyCallback callback;
  };

  void add_file(uint64_t number, uint64_t size);
  void complete_write(const Result<Bytes>& result);

  Disk& disk_;
  FileRemover& remover_;
  uint64_t salt_;
  // Ascending.
  std::vector<CopyFile> files_;
  uint64_t disk_bytes_ = 0;
  uint64_t next_number_;
  std::deque<PendingFile> pending_files_;
  bool is_write_in_flight_ = false;
  RetryState retry_;
};

}  // namespace fenceline::storage
