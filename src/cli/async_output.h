// Writes standard output on another thread. poll(2) cannot tell how much a terminal accepts, and
// O_NONBLOCK would also affect the other processes that share it. Thread: that of the poller.
#pragma once

#include <atomic>
#include <future>
#include <utility>

#include "base/error.h"
#include "cli/output.h"
#include "fenceline/poller.h"

namespace fenceline::cli {

class AsyncOutput {
 public:
  // The end of each write wakes up `poller`.
  explicit AsyncOutput(Poller& poller) : poller_(poller) {}

  // Takes `text` unless a write is in progress. Returns the error of an earlier write.
  Result<> start_write(std::string& text) {
    if (is_writing_) {
      return {};
    }
    FENCELINE_RETURN_IF_ERROR(wait_for_write());
    if (!text.empty()) {
      is_writing_ = true;
      write_ = std::async(std::launch::async, [this, output = std::exchange(text, {})] {
        write_output(output);
        Result<> result = flush_output();
        is_writing_ = false;
        poller_.wake_up();
        return result;
      });
    }
    return {};
  }

  // Blocks until all earlier output and `text` are written.
  Result<> finish_output(std::string_view text) {
    FENCELINE_RETURN_IF_ERROR(wait_for_write());
    write_output(text);
    return flush_output();
  }

 private:
  Result<> wait_for_write() { return write_.valid() ? write_.get() : Result<>(); }

  Poller& poller_;
  std::atomic<bool> is_writing_ = false;
  std::future<Result<>> write_;
};

}  // namespace fenceline::cli
