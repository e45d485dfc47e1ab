// Asynchronous, verified reads of records. Callers bound the reads that they have outstanding.
//
// After a read that the disk fails, it probes the newest page of the log until that succeeds. This
// tells a bad sector, which a new copy repairs, from a disk that reads nothing.
// Thread: the store's.
#pragma once

#include <vector>

#include "storage/manifest_writer.h"

namespace fenceline::storage {

class LogReader {
 public:
  // The arguments of Store::read.
  struct Request {
    Position begin = 0;
    Position end = 0;
    size_t max_bytes = 0;
    Store::ReadCallback callback;
    // A failed read is repeated with less, down to what is known of the first record.
    size_t min_bytes = kRecordHeaderBytes;
  };

  LogReader(Disk& disk, const ManifestWriter& manifest) : disk_(disk), manifest_(manifest) {}

  // The read starts in the first poll whose `durable_position` has reached request.end.
  void enqueue_read(Request request) { waiting_.push_back(std::move(request)); }
  // As Store::check_replayed_records, for those in [begin, end).
  void check_replayed_records(Position begin, Position end, std::function<void(Result<>)> callback);
  void poll(Position durable_position);
  TimePoint poll_probe(TimePoint now);
  [[nodiscard]] const RetryState& get_retry_state() const { return probe_retry_; }
  void collect_metrics(Metrics& metrics) const;

 private:
  static constexpr size_t kCheckReadBytes = 256 * kKiB;

  [[nodiscard]] const LogLayout& get_layout() const { return manifest_.get_durable().layout; }
  void submit_read(Request request, size_t size);
  void submit_probe();
  void complete_read(Request request, size_t size, Result<Bytes> result);
  [[nodiscard]] Result<RecordRun> decode_run(const Request& request, Result<Bytes> result);

  Disk& disk_;
  const ManifestWriter& manifest_;
  std::vector<Request> waiting_;
  Position durable_position_ = 0;
  bool is_probe_in_flight_ = false;
  RetryState probe_retry_;
  uint64_t read_bytes_ = 0;
  uint64_t corrupt_read_count_ = 0;
};

}  // namespace fenceline::storage
