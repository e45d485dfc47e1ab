#include "sequencer/link_rate_probe.h"

namespace fenceline::sequencer {
namespace {

// The padding then takes 4% of a link of 1 Gbit/s.
constexpr Duration kSampleInterval = std::chrono::milliseconds(250);

}  // namespace

void LinkRateProbe::poll(bool is_enabled) {
  if (!is_enabled) {
    ping_.reset();
    sample_count_ = 0;
    return;
  }
  const config::Quorums quorums = memory_.get_config().get_quorums();
  const uint32_t quorum = memory_.get_epoch().is_fast() ? quorums.fast : quorums.memory_majority;
  const bool is_due = memory_.get_time() >= next_ping_time_;
  if (ping_ && (is_due || ping_->count_replies() >= quorum)) {
    samples_[sample_count_++ % samples_.size()] = ping_->get_age();
    ping_.reset();
  }
  if (is_due) {
    ping_.emplace(memory_, Bytes(memory_.get_config().tuning.max_batch_bytes));
    next_ping_time_ = memory_.get_time() + kSampleInterval;
  }
}

std::optional<Duration> LinkRateProbe::get_batch_duration() const {
  if (sample_count_ < samples_.size()) {
    return std::nullopt;
  }
  return std::max(std::ranges::max(samples_), ping_ ? ping_->get_age() : Duration());
}

}  // namespace fenceline::sequencer
