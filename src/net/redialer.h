// Dials one peer, and dials again with exponential backoff after a failure or the loss of the link.
//
// Thread: the loop's.
#pragma once

#include "net/dialer.h"

namespace fenceline::net {

class Redialer : Immovable {
 public:
  // Makes the first attempt. `callback` gets the result of each, and may destroy the redialer.
  Redialer(EventLoop& loop, Dialer& dialer, DialRequest request, DialCallback callback);

  // Call when the stream of the last successful attempt has closed.
  void schedule_redial();
  [[nodiscard]] const DialRequest& get_request() const { return request_; }
  // The attempts that have failed since the last success.
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }

 private:
  void start_attempt(Dialer& dialer);
  void record_attempt(bool has_succeeded);

  EventLoop& loop_;
  DialRequest request_;
  std::shared_ptr<DialReceiver> receiver_;
  Timer redial_timer_;
  // Counts from attempt_time_, so that an attempt that timed out is repeated at once.
  Duration next_delay_{0};
  TimePoint attempt_time_;
  TimePoint connect_time_;
  uint64_t failure_count_ = 0;
};

}  // namespace fenceline::net
