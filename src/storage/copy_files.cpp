#include "storage/copy_files.h"

#include <algorithm>

#include "base/check.h"

namespace fenceline::storage {

CopyFiles::CopyFiles(Disk& disk, FileRemover& remover, const Manifest& manifest,
                     const FileSizes& files)
    : disk_(disk),
      remover_(remover),
      salt_(manifest.layout.salt),
      next_number_(manifest.next_copy_number) {
  for (const auto& [file_name, size] : files) {
    if (const std::optional<uint64_t> number = parse_copy_file_name(file_name)) {
      add_file(*number, size);
    }
  }
}

void CopyFiles::write_file(const std::vector<Bytes>& payloads, Store::CopyCallback callback) {
  size_t size = kMinTrailerBytes;
  for (const Bytes& payload : payloads) {
    size += kRecordHeaderBytes + payload.size();
  }
  size = align_up(size, kPageBytes);
  FENCELINE_CHECK(size <= kCopyFileStride);

  const Position begin = get_copy_file_span(next_number_ + pending_files_.size()).begin;
  Bytes contents;
  contents.reserve(size);
  for (const Bytes& payload : payloads) {
    append_record(contents, {payload}, begin + contents.size(), salt_);
  }
  append_trailer(contents, begin, begin + contents.size(), begin + size, salt_);
  pending_files_.push_back({std::move(contents), std::move(callback)});
}

void CopyFiles::remove_files(std::vector<RecordSpan> retained_spans) {
  std::erase_if(retained_spans, [](RecordSpan span) { return span.end <= kFirstCopyPosition; });
  std::ranges::sort(retained_spans, {}, &RecordSpan::begin);
  auto span = retained_spans.begin();
  for (const CopyFile& file : std::exchange(files_, {})) {
    while (span != retained_spans.end() && span->end <= file.span.begin) {
      ++span;
    }
    if (span != retained_spans.end() && span->begin < file.span.end) {
      files_.push_back(file);
    } else {
      disk_bytes_ -= file.disk_bytes;
      remover_.enqueue_file(get_copy_file_name(get_copy_file_number(file.span.begin)),
                            file.disk_bytes);
    }
  }
}

TimePoint CopyFiles::poll(TimePoint now) {
  if (!retry_.update_delay(now) && !is_write_in_flight_ && !pending_files_.empty()) {
    is_write_in_flight_ = true;
    retry_.record_submission(now);
    const Bytes& contents = pending_files_.front().contents;
    remover_.expedite_bytes(contents.size());
    disk_.submit(
        DiskQueue::kCopy,
        {DiskOperation::kCreate, get_copy_file_name(next_number_), 0, contents.size(), contents},
        [this](const Result<Bytes>& result) { complete_write(result); });
  }
  return retry_.get_retry_time();
}

void CopyFiles::add_file(uint64_t number, uint64_t size) {
  files_.push_back({get_copy_file_span(number), size});
  disk_bytes_ += size;
  next_number_ = std::max(next_number_, number + 1);
}

void CopyFiles::complete_write(const Result<Bytes>& result) {
  is_write_in_flight_ = false;
  if (!result) {
    retry_.record_failure(result.error());
    return;
  }
  retry_.record_success();
  const PendingFile file = std::move(pending_files_.front());
  pending_files_.pop_front();
  add_file(next_number_, file.contents.size());
  file.callback(CopyFile(files_.back()));
}

}  // namespace fenceline::storage
