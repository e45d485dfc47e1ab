#include "consensus/failure_detector.h"

#include "base/check.h"

namespace fenceline::consensus {
namespace {

// Each stage is followed by this many times its probe's duration, which leaves the leader the
// memory round trips of an abort and an opening.
constexpr int kRoundTripsPerStage = 3;

}  // namespace

void FailureDetector::on_term_change() {
  const bool was_sustained = last_decision_time_ >= term_start_ + kSustainedTermDuration;
  term_start_ = context_.host.get_time();
  if (const std::optional<Duration> round_trip = std::exchange(probe_duration_, std::nullopt)) {
    context_.timeouts.revert_slow_round_trips(*round_trip);
  }
  // A witness quorum timed out slightly earlier if this replica has completed only one stage.
  if (completed_stage_count_ > 0 && !was_sustained) {
    context_.timeouts.record_failure();
  }
  // A longer silence is an outage, in which too few replicas ran to end the term.
  const Duration silence = completed_stage_count_ > 0
                               ? std::min(term_start_ - timeout_start_, kMaxLeaderTimeout)
                               : Duration();
  context_.timeouts.on_term_change(silence);
  budget_.on_term_change(silence);
  restart_timeout();
}

TimePoint FailureDetector::poll() {
  // No other leader could write to full disks either.
  if (poll_progress() || context_.remote.is_storage_full()) {
    restart_timeout();
  }
  const Duration stage_duration = context_.timeouts.get_leader_timeout() / kStageCount;
  if (completed_stage_count_ < kStageCount &&
      (probe_ || context_.host.get_time() >= stage_start_ + stage_duration)) {
    poll_probe(stage_duration);
  }
  if (completed_stage_count_ == kStageCount) {
    return has_timed_out() ? kNoDeadline : get_expiry_time();
  }
  return probe_ ? kNoDeadline : stage_start_ + stage_duration;
}

bool FailureDetector::poll_progress() {
  const memory::LogPrefix& decided = context_.get_decided().prefix;
  if (decided_.is_before(decided)) {
    decided_ = decided;
    last_decision_time_ = context_.host.get_time();
    context_.timeouts.record_progress(*last_decision_time_);
    context_.hold_down.record_path(decided.epoch.is_fast(), *last_decision_time_);
    budget_.on_decision();
    return true;
  }
  if (decided.epoch < context_.remote.get_epoch()) {
    if (const memory::LogPrefix copied = find_copied_tail(); copied_.is_before(copied)) {
      if (copied_.length == 0 || copied_.epoch != copied.epoch) {
        copy_start_ = context_.host.get_time();
      }
      copied_ = copied;
      budget_.record_work(timeout_start_, estimate_copy_end());
    }
  }
  return false;
}

// The part of the current epoch's certificate and tail that a majority stores.
memory::LogPrefix FailureDetector::find_copied_tail() const {
  const std::span<const learner::NodeView> nodes = context_.remote.get_views();
  const auto stored = learner::collect_stored_votes(nodes, context_.remote.get_epoch())
                          .find_longest_prefix(context_.get_quorums().memory_majority);
  if (!stored) {
    return {};
  }
  const memory::LogPrefix prefix = stored->get_prefix();
  const learner::LogView& log = *learner::find_log(nodes, prefix);
  const bool is_certified = log.status == learner::OpeningStatus::kCertified ||
                            log.status == learner::OpeningStatus::kOpen;
  return is_certified && prefix.length <= log.certificate.opening.get_open_length()
             ? prefix
             : memory::LogPrefix{};
}

TimePoint FailureDetector::estimate_copy_end() const {
  const std::vector<uint64_t>& offsets = context_.signed_tail_offsets;
  const learner::Opening& opening =
      learner::find_log(context_.remote.get_views(), copied_)->certificate.opening;
  if (offsets.size() != opening.get_open_length() || offsets[copied_.length - 1] == 0) {
    return kNoDeadline;
  }
  const double ratio =
      static_cast<double>(offsets.back()) / static_cast<double>(offsets[copied_.length - 1]);
  const auto duration = (context_.host.get_time() - copy_start_) * ratio;
  return duration < std::chrono::hours(1)
             ? copy_start_ + std::chrono::duration_cast<Duration>(duration)
             : kNoDeadline;
}

void FailureDetector::poll_probe(Duration stage_duration) {
  const TimePoint now = context_.host.get_time();
  if (!probe_) {
    probe_.emplace(context_.remote);
    probe_start_ = now;
  }
  if (!context_.remote.has_active_majority()) {
    probe_start_.reset();
  }
  if (probe_->poll_synced_nodes().count() < context_.get_quorums().memory_majority) {
    return;
  }
  if (probe_start_ && now - *probe_start_ <= stage_duration) {
    FENCELINE_CHECK(completed_stage_count_ < kStageCount);
    ++completed_stage_count_;
    probe_duration_ = now - *probe_start_;
    stage_start_ = now + std::min(kRoundTripsPerStage * (now - *probe_start_),
                                  context_.timeouts.get_leader_timeout());
    probe_.reset();
    return;
  }
  if (probe_start_) {
    context_.timeouts.record_slow_round_trip();
  }
  probe_duration_.reset();
  ++discarded_timeout_count_;
  restart_timeout();
}

void FailureDetector::restart_timeout() {
  completed_stage_count_ = 0;
  timeout_start_ = stage_start_ = context_.host.get_time();
  probe_.reset();
}

}  // namespace fenceline::consensus
