// The state of one source of disk requests: the age of the request in flight, the error of a failed
// one, and the time of its retry. Repeating a write is safe after a failed sync because the whole
// buffer is written again; nothing relies on the page cache.
//
// Thread: the store's.
#pragma once

#include <optional>

#include "base/time.h"
#include "fenceline/result.h"

namespace fenceline::storage {

class RetryState {
 public:
  static constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
  // A request that takes longer counts as hung until it completes.
  static constexpr Duration kRequestTimeout = std::chrono::seconds(2);

  void record_submission(TimePoint now) { completion_deadline_ = now + kRequestTimeout; }
  void record_failure(const Error& error) {
    completion_deadline_ = kNoDeadline;
    error_ = error;
    is_delay_pending_ = true;
    ++failure_count_;
  }
  void record_success() {
    completion_deadline_ = kNoDeadline;
    error_.reset();
  }

  // Returns whether requests must still wait. The delay starts at the first call after a failure.
  [[nodiscard]] bool update_delay(TimePoint now) {
    if (is_delay_pending_) {
      is_delay_pending_ = false;
      retry_time_ = now + kRetryDelay;
    } else if (now >= retry_time_) {
      retry_time_ = kNoDeadline;
    }
    return retry_time_ != kNoDeadline;
  }

  [[nodiscard]] bool is_hung(TimePoint now) const { return now > completion_deadline_; }
  [[nodiscard]] TimePoint get_retry_time() const { return retry_time_; }
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }

 private:
  std::optional<Error> error_;
  TimePoint completion_deadline_ = kNoDeadline;
  bool is_delay_pending_ = false;
  TimePoint retry_time_ = kNoDeadline;
  uint64_t failure_count_ = 0;
};

}  // namespace fenceline::storage
