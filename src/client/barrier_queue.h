// Reads that wait for a barrier. All requests made since the last one share the next. The barrier
// is an entry of the session, or a SessionlessBarrier if that is answered first.
//
// Invariant: a request is answered only by a barrier that was created after it. The owner bounds
// the number of requests. Thread: the core's. A callback may add a request.
#pragma once

#include <functional>
#include <vector>

#include "base/time.h"
#include "fenceline/result.h"
#include "session/entry.h"

namespace fenceline::client {

struct BarrierRequest {
  // Receives the position of the barrier entry; only `last_slot` unless `needs_session_entry`.
  std::function<void(const Result<sequencer::EntryReference>&)> callback;
  TimePoint start_time;
  TimePoint deadline;
  bool needs_session_entry = false;
  // Set by the queue: the number of requests before this one.
  uint64_t index = 0;
  // Set by the queue: the number of barrier entries before the one that answers it.
  uint64_t entry_index = 0;
};

class BarrierQueue {
 public:
  void add_request(BarrierRequest request);

  // For the session.

  [[nodiscard]] bool needs_entry() const {
    return !requests_.empty() && requests_.back().entry_index == sealed_count_;
  }
  // The caller has appended a barrier entry.
  void seal_entry() { ++sealed_count_; }
  // The oldest unconfirmed barrier entry was applied at `reference`.
  void confirm_entry(const sequencer::EntryReference& reference);
  // The unconfirmed entries were lost with their session.
  void unseal_entries();

  // For SessionlessBarrier.

  // The oldest request that needs no session entry, or null.
  [[nodiscard]] const BarrierRequest* find_sessionless_request() const;
  // The index of the next request.
  [[nodiscard]] uint64_t get_end_index() const { return end_index_; }
  // A barrier that was created at `end_index` followed `last_slot`.
  void confirm_last_slot(uint64_t end_index, uint64_t last_slot);

  // Fails the requests whose deadline is at or before `time`.
  void expire_requests(TimePoint time, const Error& error);
  [[nodiscard]] TimePoint get_expiry_time() const {
    return requests_.empty() ? kNoDeadline : requests_.front().deadline;
  }

 private:
  using Requests = std::vector<BarrierRequest>;

  void finish_requests(Requests::iterator end, const Result<sequencer::EntryReference>& result);

  // Ascending in index, entry_index and deadline.
  Requests requests_;
  uint64_t end_index_ = 0;
  uint64_t sealed_count_ = 0;
  uint64_t confirmed_count_ = 0;
};

}  // namespace fenceline::client
