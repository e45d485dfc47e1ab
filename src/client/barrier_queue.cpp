#include "client/barrier_queue.h"

#include <algorithm>

namespace fenceline::client {

void BarrierQueue::add_request(BarrierRequest request) {
  request.index = end_index_++;
  request.entry_index = sealed_count_;
  requests_.push_back(std::move(request));
}

void BarrierQueue::confirm_entry(const sequencer::EntryReference& reference) {
  ++confirmed_count_;
  const auto is_answered = [&](const BarrierRequest& request) {
    return request.entry_index < confirmed_count_;
  };
  finish_requests(std::partition_point(requests_.begin(), requests_.end(), is_answered), reference);
}

void BarrierQueue::unseal_entries() {
  sealed_count_ = confirmed_count_;
  for (BarrierRequest& request : requests_) {
    request.entry_index = sealed_count_;
  }
}

const BarrierRequest* BarrierQueue::find_sessionless_request() const {
  const auto found = std::ranges::find(requests_, false, &BarrierRequest::needs_session_entry);
  return found == requests_.end() ? nullptr : &*found;
}

void BarrierQueue::confirm_last_slot(uint64_t end_index, uint64_t last_slot) {
  const auto is_answered = [&](const BarrierRequest& request) {
    return request.index < end_index && !request.needs_session_entry;
  };
  finish_requests(std::stable_partition(requests_.begin(), requests_.end(), is_answered),
                  sequencer::EntryReference{.last_slot = last_slot});
}

void BarrierQueue::expire_requests(TimePoint time, const Error& error) {
  const auto is_expired = [&](const BarrierRequest& request) { return request.deadline <= time; };
  finish_requests(std::partition_point(requests_.begin(), requests_.end(), is_expired),
                  tl::make_unexpected(error));
}

void BarrierQueue::finish_requests(Requests::iterator end,
                                   const Result<sequencer::EntryReference>& result) {
  const Requests finished(std::make_move_iterator(requests_.begin()), std::make_move_iterator(end));
  requests_.erase(requests_.begin(), end);
  for (const BarrierRequest& request : finished) {
    request.callback(result);
  }
}

}  // namespace fenceline::client
