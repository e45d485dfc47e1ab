// Queries the file system's free space once a second. The query opens the manifest and shares the
// queue of the reads, so it also finds a deleted directory and a hung read on an idle store.
//
// Thread: the store's.
#pragma once

#include "storage/disk.h"
#include "storage/retry_state.h"

namespace fenceline::storage {

class DiskProbe {
 public:
  explicit DiskProbe(Disk& disk) : disk_(disk) {}

  void poll(TimePoint now);

  // Zeros until the first query completes.
  [[nodiscard]] const DiskSpace& get_space() const { return space_; }
  [[nodiscard]] const RetryState& get_retry_state() const { return retry_; }

 private:
  Disk& disk_;
  // kNoDeadline while a query is in flight.
  TimePoint next_query_time_;
  DiskSpace space_;
  RetryState retry_;
};

}  // namespace fenceline::storage
