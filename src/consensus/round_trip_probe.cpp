#include "consensus/round_trip_probe.h"

namespace fenceline::consensus {
namespace {

// The weight of TCP's round-trip estimator.
constexpr int kSamplesPerAverage = 8;

}  // namespace

void RoundTripProbe::poll(const memory::LogPrefix& last_echo, uint64_t delivered_count) {
  const TimePoint now = context_.host.get_time();
  const bool has_echoed = last_echo_.is_before(last_echo);
  if (has_echoed) {
    last_echo_ = last_echo;
  }
  if (!read_) {
    // If no echo follows a heartbeat, a write is in progress or the leader is silent.
    const Duration interval = context_.timeouts.get_heartbeat_interval();
    if (!request_time_ || now < (has_echoed ? start_time_ : *request_time_) + interval) {
      return;
    }
    read_.emplace(context_.remote);
    start_time_ = now;
    target_count_.reset();
  }
  if (!target_count_) {
    const config::Quorums quorums = context_.get_quorums();
    const size_t active_count = context_.remote.select_nodes(&learner::NodeView::is_active).count();
    const bool is_fast = context_.remote.get_epoch().is_fast() && active_count >= quorums.fast;
    if (read_->poll_synced_nodes().count() < (is_fast ? quorums.fast : quorums.memory_majority)) {
      return;
    }
    target_count_ = context_.get_decided().batch_count;
  }
  if (delivered_count >= *target_count_) {
    last_sample_ = now - start_time_;
    average_ += (last_sample_ - average_) / kSamplesPerAverage;
    read_.reset();
    request_time_.reset();
  }
}

}  // namespace fenceline::consensus
