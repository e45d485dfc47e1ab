#include "storage/record_search.h"

#include <algorithm>

namespace fenceline::storage {
namespace {

constexpr size_t kChunkBytes = 256 * kKiB;

// Each read in flight owns a copy of it.
struct RecordSearch {
  Disk* disk;
  LogLayout layout;
  Position end;
  Position file_end;
  Store::PositionCallback callback;
  // The next page boundary to try.
  Position page;
  // Consecutive failed reads double their distance, so a failed disk costs few of them.
  size_t skipped_bytes = kPageBytes;
  // Reads start small, because one that covers an unreadable page fails as a whole.
  size_t read_bytes = kPageBytes;

  template <typename Function>
  void submit_read(Position position, size_t size, Function on_bytes) const {
    disk->submit(DiskQueue::kRead, layout.make_read_request(position, size),
                 [search = *this, on_bytes](const Result<Bytes>& bytes) mutable {
                   on_bytes(search, bytes ? ByteView(*bytes) : ByteView());
                 });
  }

  // Ends the search at `position` if a valid record starts there. It reads `size` bytes first.
  void check_record(Position position, size_t size) const {
    submit_read(position, size, [position, size](RecordSearch& search, ByteView bytes) {
      if (decode_record(bytes, position, search.layout.salt)) {
        search.callback(position);
      } else if (has_record_kind(bytes) && peek_record_size(bytes) > size) {
        search.check_record(position, peek_record_size(bytes));
      } else {
        search.read_pages();
      }
    });
  }

  void read_pages() const {
    if (page >= std::min(end, file_end)) {
      callback(file_end);
    } else {
      submit_read(page, read_bytes,
                  [](RecordSearch& search, ByteView bytes) { search.scan_pages(bytes); });
    }
  }

  void scan_pages(ByteView bytes) {
    if (bytes.empty()) {
      page += std::exchange(skipped_bytes, 2 * skipped_bytes);
      read_bytes = kPageBytes;
    } else {
      skipped_bytes = kPageBytes;
      read_bytes = std::min(2 * read_bytes, kChunkBytes);
    }
    for (size_t offset = 0; offset < bytes.size(); offset += kPageBytes) {
      page += kPageBytes;
      if (has_record_kind(bytes.subspan(offset))) {
        check_record(page - kPageBytes, peek_record_size(bytes.subspan(offset)));
        return;
      }
    }
    read_pages();
  }
};

}  // namespace

void search_next_record(Disk& disk, const LogLayout& layout, RecordSpan span,
                        Store::PositionCallback callback) {
  const RecordSearch start{.disk = &disk,
                           .layout = layout,
                           .end = span.end,
                           .file_end = layout.get_file_end(span.begin),
                           .callback = std::move(callback),
                           .page = align_up(span.begin + 1, kPageBytes)};
  start.submit_read(span.begin, kRecordHeaderBytes, [span](RecordSearch& search, ByteView header) {
    const Position declared_end = span.begin + peek_record_size(header);
    if (declared_end < std::min(search.end, search.file_end)) {
      search.check_record(declared_end, kRecordHeaderBytes);
    } else {
      search.read_pages();
    }
  });
}

}  // namespace fenceline::storage
