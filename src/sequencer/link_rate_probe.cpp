#include "sequencer/link_rate_probe.h"

namespace fenceline::sequencer {
namespace {

// The padding then takes 4% of a link of 1 Gbit/s.
constexpr Duration kSampleInterval = std::chrono::milliseconds(250);
// On a slower link it takes at most this fraction of the time.
constexpr int kIntervalsPerSample = 8;

}  // namespace

void LinkRateProbe::poll(bool is_enabled) {
  const TimePoint now = memory_.get_time();
  if (ping_) {
    const config::Quorums quorums = memory_.get_config().get_quorums();
    const auto node_count =
        static_cast<uint32_t>(memory_.select_nodes(&learner::NodeView::is_active).count());
    const bool is_fast = memory_.get_epoch().is_fast() && node_count >= quorums.fast;
    const uint32_t quorum = is_fast ? quorums.fast : quorums.memory_majority;
    const Duration age = ping_->get_age();
    // The timeout covers a ping that is lost with its link, and bounds what a liar can gain.
    if (age >= kSampleInterval || ping_->count_replies() >= quorum) {
      const Duration sample = std::min(age, kSampleInterval);
      samples_[sample_count_++ % samples_.size()] = sample;
      // A leader's next batch also waits for the copies to the nodes outside the quorum.
      last_sample_ = std::clamp<Duration>(sample * node_count / quorum, sample, kSampleInterval);
      next_ping_time_ = now - age + std::max(kSampleInterval, kIntervalsPerSample * sample);
      ping_.reset();
    }
  }
  if (!is_enabled) {
    sample_count_ = 0;
  } else if (!ping_ && now >= next_ping_time_) {
    last_sample_ = get_recent_sample();
    ping_.emplace(memory_, Bytes(memory_.get_config().tuning.max_batch_bytes));
    next_ping_time_ = now + kSampleInterval;
  }
}

Duration LinkRateProbe::get_recent_sample() const {
  return memory_.get_time() < next_ping_time_ + kSampleInterval ? last_sample_ : Duration::zero();
}

Duration LinkRateProbe::get_excess_duration() const {
  const Duration age = ping_ ? std::min(ping_->get_age(), kSampleInterval) : Duration::zero();
  return std::max(std::max(get_recent_sample(), age) - get_nominal_duration(), Duration::zero());
}

Duration LinkRateProbe::get_nominal_duration() const {
  const config::Tuning& tuning = memory_.get_config().tuning;
  return std::chrono::ceil<Duration>(
      std::chrono::duration<double>(static_cast<double>(tuning.max_batch_bytes) /
                                    static_cast<double>(tuning.min_leader_bytes_per_second)));
}

std::optional<Duration> LinkRateProbe::get_batch_duration() const {
  if (sample_count_ < samples_.size()) {
    return std::nullopt;
  }
  return std::max(std::ranges::max(samples_), ping_ ? ping_->get_age() : Duration());
}

}  // namespace fenceline::sequencer
