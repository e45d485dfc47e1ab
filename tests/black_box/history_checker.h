// Checks that each call of read_order_history completes (P5). OrderChecker checks its result.
//
// A call may time out, which the recorder answers by repeating it, and the end of the client's
// session may cancel it. Neither excuses the wait, which counts from the first call. Any
// other failure is a violation.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "record.h"
#include "summary.h"

namespace fenceline::black_box {

class HistoryChecker {
 public:
  explicit HistoryChecker(Summary& summary) : summary_(summary) {}

  void add_request(const Event& event);
  void check_timeout(const Event& event);
  void add_failure(const Event& event);
  // Takes kHistoryReceived, or an event that ends the client's instance.
  void finish_request(const Event& event);
  void check_completion();

 private:
  // The client can read its clock slightly before the recorder does.
  static constexpr int64_t kMinTimeoutMs = kReadTimeout.count() - 1000;

  struct Request {
    int64_t first_call_ms = 0;
    int64_t last_call_ms = 0;
    std::optional<int64_t> error_hash;
  };

  Summary& summary_;
  // By client, which has one request at a time.
  std::map<int64_t, Request> requests_;
};

}  // namespace fenceline::black_box
