#include "gateway/log_probe.h"

namespace fenceline::gateway {
namespace {

constexpr std::chrono::seconds kRetryInterval(5);

}  // namespace

LogProbe::LogProbe(Poller& poller, const Cluster& cluster, SubscriberOptions options)
    : poller_(poller), cluster_(cluster), options_(std::move(options)) {
  options_.is_matching_engine = false;
  options_.on_order = [this](const DeliveredOrder& /*order*/) { has_succeeded_ = true; };
  if (options_.on_session_event) {
    options_.on_session_event = [](const SessionEvent& /*event*/) {};
  }
  options_.on_error = [this](const Error& error) {
    has_succeeded_ |= error.code == ErrorCode::kHistoryChanged;
    subscriber_.reset();
  };
}

bool LogProbe::poll_result(TimePoint now) {
  if (!has_succeeded_ && !subscriber_ && now >= retry_time_) {
    retry_time_ = now + kRetryInterval;
    if (Result<Subscriber> subscriber = Subscriber::connect(poller_, cluster_, options_)) {
      subscriber_.emplace(std::move(*subscriber)).catch_up([this](uint64_t /*last_slot*/) {
        has_succeeded_ = true;
      });
    }
  }
  return has_succeeded_;
}

}  // namespace fenceline::gateway
