#include "gateway/guess_limiter.h"

#include <algorithm>
#include <utility>

namespace fenceline::gateway {

GuessLimiter::Request::Request(GuessLimiter& limiter, Attempt attempt)
    : limiter_(limiter), attempt_(std::move(attempt)) {
  Queue& queue = limiter_.queues_[attempt_.username];
  position_ = {queue.current_turn + ++queue.request_counts[attempt_.peer_address],
               ++limiter_.request_count_};
  queue.requests.emplace(position_, this);
}

void GuessLimiter::Request::leave_queue() {
  if (!std::exchange(is_queued_, false)) {
    return;
  }
  Queue& queue = limiter_.queues_.at(attempt_.username);
  queue.requests.erase(position_);
  if (--queue.request_counts.at(attempt_.peer_address) == 0) {
    queue.request_counts.erase(attempt_.peer_address);
  }
}

void GuessLimiter::run_checks(TimePoint now) {
  for (auto& [username, queue] : queues_) {
    while (!queue.requests.empty() &&
           queue.expiry_time <= now + (kBurstCount - 1) * kGuessInterval) {
      Request& request = *queue.requests.begin()->second;
      queue.current_turn = request.position_.first;
      request.leave_queue();
      const Attempt& attempt = request.attempt_;
      if (!attempt.check_password(now) &&
          std::ranges::count(queue.wrong_passwords, attempt.password) == 0) {
        queue.expiry_time = std::max(queue.expiry_time, now) + kGuessInterval;
        queue.wrong_passwords.push_front(attempt.password);
        queue.wrong_passwords.resize(std::min<size_t>(queue.wrong_passwords.size(), kBurstCount));
      }
    }
  }
  std::erase_if(queues_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
}

}  // namespace fenceline::gateway
