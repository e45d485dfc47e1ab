// The connection attempts of clients whose keys an endpoint does not know. Each waits for a
// registry barrier, so a refusal proves that the key was not registered at some time during the
// attempt, however far the endpoint lagged.
//
// Limits: kMaxPendingAdmissions and kAdmissionTimeout; beyond them an attempt ends with no cause.
// Thread: the endpoint's.
#pragma once

#include <list>

#include "wire/endpoint.h"

namespace fenceline::wire {

inline constexpr size_t kMaxPendingAdmissions = 512;
// Below the dialer's handshake timeout.
inline constexpr Duration kAdmissionTimeout = std::chrono::seconds(3);

template <typename Attempt>
class AdmissionQueue {
 public:
  [[nodiscard]] bool is_full() const { return entries_.size() == kMaxPendingAdmissions; }

  void add_attempt(Endpoint& endpoint, TimePoint now, Attempt attempt) {
    FENCELINE_CHECK(!is_full());
    entries_.push_back(
        {endpoint.start_registry_barrier(), now + kAdmissionTimeout, std::move(attempt)});
  }

  // Call after Endpoint::poll. Passes each attempt whose wait has ended to
  // finish_attempt(attempt, has_passed_barrier). Returns the next timeout.
  template <typename Callback>
  TimePoint poll(const Endpoint& endpoint, TimePoint now, const Callback& finish_attempt) {
    for (; !entries_.empty(); entries_.pop_front()) {
      Entry& entry = entries_.front();
      const bool has_passed_barrier = endpoint.has_passed_registry_barrier(entry.barrier);
      if (!has_passed_barrier && now < entry.deadline) {
        return entry.deadline;
      }
      finish_attempt(std::move(entry.attempt), has_passed_barrier);
    }
    return kNoDeadline;
  }

 private:
  struct Entry {
    uint64_t barrier = 0;
    TimePoint deadline;
    Attempt attempt;
  };

  // Unlike an empty deque, an empty list allocates nothing in the host of each client.
  std::list<Entry> entries_;
};

}  // namespace fenceline::wire
