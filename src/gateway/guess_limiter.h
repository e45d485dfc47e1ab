// Bounds the rate at which wrong passwords of one username are checked, from all connections
// together. A check beyond that rate waits, whether its password is right or wrong, and none is
// refused. Addresses take turns, so guesses from one delay a member at another by one check. Right
// and repeated passwords do not count. See journal/gateway-password-guesses.md.
//
// Limit: one request for each connection; a username's state expires with its last failure.
// Thread: its owner's.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "base/time.h"

namespace fenceline::gateway {

class GuessLimiter {
 public:
  static constexpr int kBurstCount = 25;
  static constexpr std::chrono::milliseconds kGuessInterval{40};

  struct Attempt {
    std::string username;
    std::string password;
    std::string peer_address;
    // Returns whether the password is right. It must not destroy a Request.
    std::function<bool(TimePoint now)> check_password;
  };

  // A position in the queue of its username, until the check or the destruction.
  class Request {
   public:
    Request(GuessLimiter& limiter, Attempt attempt);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request() { leave_queue(); }

   private:
    friend class GuessLimiter;
    // The turn, and the number of arrival.
    using Position = std::pair<uint64_t, uint64_t>;

    void leave_queue();

    GuessLimiter& limiter_;
    Attempt attempt_;
    Position position_;
    bool is_queued_ = true;
  };

  // Calls Attempt::check_password for the requests whose turn has come.
  void run_checks(TimePoint now);

 private:
  struct Queue {
    std::map<Request::Position, Request*> requests;
    // By peer address. None is 0.
    std::map<std::string, uint64_t> request_counts;
    uint64_t current_turn = 0;
    // When the failures so far would have ended, at one per kGuessInterval.
    TimePoint expiry_time;
    // The last kBurstCount.
    std::deque<std::string> wrong_passwords;
  };

  // By username.
  std::map<std::string, Queue> queues_;
  uint64_t request_count_ = 0;
};

}  // namespace fenceline::gateway
