#include "net/redialer.h"

#include <algorithm>

namespace fenceline::net {
namespace {

constexpr Duration kMaxDelay = std::chrono::milliseconds(500);

// Clients are many, and their attempts to reach a dead leader would compete with the failover.
constexpr Duration get_min_delay(LinkClass link_class) {
  return std::chrono::milliseconds(link_class == LinkClass::kNode ? 10 : 100);
}

}  // namespace

Redialer::Redialer(EventLoop& loop, Dialer& dialer, DialRequest request, DialCallback callback)
    : loop_(loop),
      request_(std::move(request)),
      receiver_(std::make_shared<DialReceiver>(
          [this, callback = std::move(callback)](Result<AuthenticatedStream> result) {
            record_attempt(result && result->stream);
            callback(std::move(result));
          })),
      redial_timer_(loop, [this, &dialer] { start_attempt(dialer); }) {
  request_.receiver = receiver_;
  start_attempt(dialer);
}

void Redialer::start_attempt(Dialer& dialer) {
  attempt_time_ = loop_.get_time();
  dialer.dial(request_);
}

void Redialer::schedule_redial() {
  // Only a link that lasted resets the backoff, or a peer that accepts and closes would cause a
  // loop.
  if (failure_count_ == 0 && loop_.get_time() - connect_time_ > kMaxDelay) {
    next_delay_ = Duration::zero();
  }
  redial_timer_.set_deadline(std::max(attempt_time_ + next_delay_, loop_.get_time()));
  next_delay_ = std::clamp(2 * next_delay_, get_min_delay(request_.link_class), kMaxDelay);
}

void Redialer::record_attempt(bool has_succeeded) {
  if (has_succeeded) {
    failure_count_ = 0;
    connect_time_ = loop_.get_time();
  } else {
    ++failure_count_;
    schedule_redial();
  }
}

}  // namespace fenceline::net
