#include "client/reads/answer_window.h"

namespace fenceline::client {
namespace {

// At the longest queueing time. The windows of five replicas then take 130 ms at 10 Mbit/s.
constexpr size_t kMinWindowBytes = 32 * kKiB;

}  // namespace

AnswerWindow::Ticket::Ticket(AnswerWindow& window, ReplicaId replica, Rank rank, TimePoint now,
                             const std::function<void()>& request_poll)
    : window_(window), replica_(replica), rank_(std::move(rank)), creation_time_(now) {
  window_.lanes_[replica_.value].waiters.emplace(rank_, &request_poll);
}

AnswerWindow::Ticket::~Ticket() {
  Lane& lane = window_.lanes_[replica_.value];
  if (grant_) {
    lane.remove_grant(*grant_);
  } else {
    lane.waiters.erase(rank_);
  }
  lane.wake_first_waiter();
}

bool AnswerWindow::Ticket::try_grant(TimePoint now) {
  Lane& lane = window_.lanes_[replica_.value];
  if (lane.waiters.begin()->first != rank_) {
    return false;
  }
  window_.remove_expired(lane, now);
  if (window_.is_limiting() &&
      lane.granted_bytes >= std::max(window_.get_min_bytes(), lane.answered_bytes)) {
    return false;
  }
  lane.waiters.erase(rank_);
  grant_ = {now, rank_};
  lane.grants.emplace(*grant_, window_.expected_bytes_);
  lane.granted_bytes += window_.expected_bytes_;
  lane.wake_first_waiter();
  return true;
}

TimePoint AnswerWindow::Ticket::get_retry_time() const {
  const Lane& lane = window_.lanes_[replica_.value];
  return lane.waiters.begin()->first == rank_ && !lane.grants.empty()
             ? lane.grants.begin()->first.first + window_.get_grant_lifetime()
             : kNoDeadline;
}

TimePoint AnswerWindow::Ticket::get_stall_start_time() const {
  return std::max(creation_time_, window_.lanes_[replica_.value].last_answer_time);
}

void AnswerWindow::record_answer(ReplicaId sender, size_t size_bytes, const Ticket* ticket,
                                 TimePoint now) {
  expected_bytes_ =
      std::exchange(has_answer_, true) ? (7 * expected_bytes_ + size_bytes) / 8 : size_bytes;
  Lane& lane = lanes_[sender.value];
  lane.last_answer_time = now;
  if (ticket != nullptr && ticket->grant_ && ticket->is_for(sender)) {
    min_latency_ = std::min(min_latency_.value_or(Duration::max()), now - ticket->grant_->first);
    lane.answers.emplace_back(now, size_bytes);
    lane.answered_bytes += size_bytes;
    remove_expired(lane, now);
    if (!is_limiting()) {
      std::ranges::for_each(lanes_, &Lane::wake_first_waiter);
    }
  }
}

// Answers that overflow the link's queue make the acknowledgments wait for TCP's retransmissions.
// Only a distant link gets a longer time, because its window needs that to grow.
Duration AnswerWindow::get_queueing_time() const {
  return std::clamp(2 * min_latency_.value_or(Duration{}), ingress_timeout_ / 12,
                    ingress_timeout_ / 5);
}

size_t AnswerWindow::get_min_bytes() const {
  return kMinWindowBytes * (5 * get_queueing_time()).count() / ingress_timeout_.count();
}

void AnswerWindow::remove_expired(Lane& lane, TimePoint now) const {
  while (!lane.grants.empty() && lane.grants.begin()->first.first + get_grant_lifetime() <= now) {
    lane.remove_grant(lane.grants.begin()->first);
  }
  const Duration horizon = min_latency_.value_or(Duration{}) + get_queueing_time();
  for (; !lane.answers.empty() && lane.answers.front().first + horizon < now;
       lane.answers.pop_front()) {
    lane.answered_bytes -= lane.answers.front().second;
  }
}

void AnswerWindow::Lane::remove_grant(const std::pair<TimePoint, Rank>& key) {
  if (const auto grant = grants.extract(key)) {
    granted_bytes -= grant.mapped();
  }
}

void AnswerWindow::Lane::wake_first_waiter() const {
  if (!waiters.empty()) {
    (*waiters.begin()->second)();
  }
}

}  // namespace fenceline::client
