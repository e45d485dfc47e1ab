#include "sequencer/leader_monitor.h"

#include <fmt/core.h>

#include "sequencer/client_wait_meter.h"
#include "sequencer/clock_recovery.h"

namespace fenceline::sequencer {
namespace {

using consensus::Suspicion;

// The write and, on the backup path, the echo each wait for the group commit in progress.
constexpr int kRoundTripsPerCommit = 4;
// The level of a DelayMeter at which a replica votes. It outlasts two TCP retransmission timeouts,
// and two lying leaders in a row are gone within 1.5 s.
constexpr Duration kVoteLevel = std::chrono::milliseconds(500);
// The peers' meters start only with the relay, so it comes early. It costs only signatures.
constexpr Duration kRelayLevel = kVoteLevel / 5;
// The excess over kVoteLevel keeps a vote up until the peers' votes join it.
constexpr Duration kMaxLevel = kVoteLevel + 2 * kRelayLevel;
// A leader that is overloaded for this long must match this replica's own link. Bursts are shorter,
// and a liar is still gone within 5 s if it harms only the ingresses that have to relay first.
constexpr Duration kLastingOverloadLevel = 4 * kVoteLevel;
constexpr uint32_t kMaxFloorDoublings = 6;
// The lease time that one undecided bundle can cost. A leader that decides rarely earns no vote for
// censorship, and three such waits must fit in a lease beside its renewal interval.
constexpr Duration kMaxLeaseTimePerBundle = std::chrono::milliseconds(1500);

// On a network below the minimum rate, a correct leader's queue is in its link. A bundle waits
// there for the followers' windows, which shrink with the rate, and for the leader's, which does
// not.
Duration compute_link_delay(const LinkRateProbe& probe, uint32_t replica_count) {
  const Duration excess = 3 * probe.get_excess_duration();
  return replica_count * std::min(excess, probe.get_nominal_duration()) + excess;
}

}  // namespace

LeaderMonitor::LeaderMonitor(const ReplicaContext& context, consensus::ReplicatedLog& log,
                             const BundleSender& bundles, const PeerTable& peers,
                             LeaseTimer& lease_timer)
    : context_(context),
      log_(log),
      bundles_(bundles),
      peers_(peers),
      lease_timer_(lease_timer),
      bundle_meters_(context.config.get_replica_count()),
      link_rate_probe_(log.get_memory_client().get_remote()) {}

void LeaderMonitor::on_term_change() {
  slow_term_count_ += suspects_censorship_ || should_relay_ ? 1 : 0;
  last_delay_time_ = last_entry_time_ = context_.host.get_time();
  std::ranges::fill(bundle_meters_, DelayMeter());
  clock_meter_ = overload_meter_ = {};
  should_relay_ = suspects_censorship_ = suspects_clock_ = false;
}

void LeaderMonitor::on_malformed_batch(uint64_t term) {
  if (term != log_.get_epoch().term || std::exchange(malformed_batch_term_, term) == term) {
    return;
  }
  ++context_.counters.detected_malformed_batches;
  context_.host.write_log(
      wire::LogLevel::kWarning,
      fmt::format("{} wrote a malformed batch in term {}; treat it as compromised and replace it",
                  to_string(to_principal(log_.get_leader())), term));
  log_.set_suspicion(Suspicion::kMalformedBatch, true);
}

TimePoint LeaderMonitor::poll(Duration renewal_delay) {
  const TimePoint now = context_.host.get_time();
  consensus::RoundTripProbe& probe = log_.get_round_trip_probe();
  const Duration floor = get_turnaround_floor();
  max_turnaround_ = floor + kRoundTripsPerCommit * probe.get_round_trip() +
                    peers_.get_round_trip(log_.get_leader());
  const bool can_judge = can_judge_leader();
  // While the probe is overdue too, the delay is the memory nodes', the network's or this
  // process's.
  const bool is_leader_accountable = can_judge && probe.get_pending_duration() <= max_turnaround_;
  // This process polls once per kSampleDuration while it matters, unless it is paused.
  const Duration elapsed = std::min(now - std::exchange(last_poll_time_, now), kSampleDuration);
  const auto advance_meter = [&](DelayMeter& meter, Timeliness timeliness,
                                 Duration max_level = kMaxLevel) {
    meter.advance_time(elapsed, is_leader_accountable ? timeliness : Timeliness::kIdle,
                       scale_duration(max_level));
  };

  const Duration clock_lag = get_excess_clock_lag();
  advance_meter(clock_meter_,
                clock_lag > max_turnaround_ ? Timeliness::kLate : Timeliness::kTimely);
  bool needs_probe = clock_lag > floor;
  required_rate_ = compute_required_rate();
  // The batch that is still in the leader's link is no decided work yet, so this part of the link's
  // delay needs none.
  const Duration transit_time = link_rate_probe_.get_excess_duration();
  const std::chrono::duration<double> link_delay =
      compute_link_delay(link_rate_probe_, context_.config.get_replica_count()) - transit_time;
  const auto link_cost = static_cast<size_t>(required_rate_ * link_delay.count());
  Timeliness overload = Timeliness::kIdle;
  Duration max_bundle_age{};
  for (ReplicaId ingress; ingress.value < bundle_meters_.size(); ++ingress.value) {
    BundleTiming timing = bundles_.get_timing(ingress);
    max_bundle_age = std::max(max_bundle_age, now - timing.oldest_start_time.value_or(now));
    timing.oldest_work.max_cost += link_cost;
    timing.decided_work.max_cost += link_cost;
    advance_meter(bundle_meters_[ingress.value],
                  classify_timing(timing, now, max_turnaround_ + transit_time, required_rate_));
    overload = std::max(overload, classify_timing(timing, now, max_turnaround_));
    needs_probe = needs_probe || classify_timing(timing, now, floor) == Timeliness::kLate;
  }
  advance_meter(overload_meter_, overload, kLastingOverloadLevel + kMaxLevel);
  link_rate_probe_.poll(overload_meter_.get_level() >= kRelayLevel);
  if (std::exchange(entry_count_, context_.state.get_entry_count()) !=
      context_.state.get_entry_count()) {
    last_entry_time_ = now;
  }
  if (std::exchange(submission_count_, context_.counters.stalled_submissions) !=
      context_.counters.stalled_submissions) {
    last_submission_time_ = now;
  }
  update_suspicions();
  // Too few correct replicas may be running to depose the leader.
  lease_timer_.set_paused(suspects_censorship_ ||
                          std::max(max_bundle_age, renewal_delay) > kMaxLeaseTimePerBundle);
  // The leader needs the round trip for its window.
  if ((can_judge || log_.is_leading()) && needs_probe) {
    probe.request_sample();
    last_probe_time_ = now;
    return now + floor;
  }
  return kNoDeadline;
}

Duration LeaderMonitor::get_recent_round_trip() const {
  const bool is_recent = context_.host.get_time() < last_probe_time_ + 2 * kStatusInterval;
  return is_recent ? log_.get_round_trip_probe().get_round_trip() : Duration::zero();
}

// A correct leader on equal hardware has other traffic too, so half of the measured rate suffices.
double LeaderMonitor::compute_required_rate() const {
  const config::Tuning& tuning = context_.config.tuning;
  // Under loss, TCP can carry a hundredth of the link's rate, for any leader.
  const std::chrono::duration<double> max_batch_time =
      link_rate_probe_.get_nominal_duration() + 2 * link_rate_probe_.get_excess_duration();
  const double min_rate =
      std::min(static_cast<double>(tuning.min_leader_bytes_per_second >> (2 * count_doublings())),
               static_cast<double>(tuning.max_batch_bytes) / max_batch_time.count());
  const std::optional<Duration> link_time = link_rate_probe_.get_batch_duration();
  if (!link_time || overload_meter_.get_level() < scale_duration(kLastingOverloadLevel)) {
    return min_rate;
  }
  const std::chrono::duration<double> batch_time =
      (*link_time + log_.get_round_trip_probe().get_round_trip()) * (2 << count_doublings());
  return std::max(static_cast<double>(tuning.max_batch_bytes) / batch_time.count(), min_rate);
}

bool LeaderMonitor::can_judge_leader() const {
  return !log_.is_leading() && log_.is_term_deciding() && !log_.is_catching_up() &&
         !log_.is_storage_full();
}

void LeaderMonitor::update_suspicions() {
  const TimePoint now = context_.host.get_time();
  const Duration own_level = bundle_meters_[context_.self.value].get_level();
  const Duration level = std::ranges::max(bundle_meters_, {}, &DelayMeter::get_level).get_level();
  // Relaying lasts until the meter has drained, or a leader could serve only relayed bundles.
  should_relay_ = own_level > (should_relay_ ? Duration::zero() : kRelayLevel);
  if (std::max(level, overload_meter_.get_level()) > kRelayLevel) {
    last_delay_time_ = now;
  } else if (slow_term_count_ > 0 &&
             now - last_delay_time_ > (slow_term_count_ * slow_term_count_) * kMaxLevel) {
    --slow_term_count_;
    last_delay_time_ = now;
  }

  const auto update = [&](Suspicion cause, Duration cause_level, bool& is_suspected,
                          uint64_t& counter) {
    if (is_suspected != (cause_level >= scale_duration(kVoteLevel))) {
      is_suspected = !is_suspected;
      counter += is_suspected ? 1 : 0;
      log_.set_suspicion(cause, is_suspected);
    }
  };
  update(Suspicion::kCensorship, can_vote_on_delay() ? level : Duration::zero(),
         suspects_censorship_, context_.counters.detected_censorship);
  update(Suspicion::kClockSkew, clock_meter_.get_level(), suspects_clock_,
         context_.counters.detected_clock_skew);
}

// With f = 0, the two sides of a partition would depose each other for ever. So clients move
// instead, unless this side is a majority, the leader's side serves no client, or a client that
// had the time to move still submits here. The sides then alternate, so that both trade.
bool LeaderMonitor::can_vote_on_delay() const {
  const std::optional<TimePoint> bundle_time = bundles_.get_timing(context_.self).oldest_start_time;
  const bool has_waiting_client =
      bundle_time && last_submission_time_ > *bundle_time + scale_duration(kMaxIdleDuration);
  return context_.config.max_byzantine_replicas > 0 || peers_.is_reachable(log_.get_leader()) ||
         peers_.has_reachable_majority() || has_waiting_client ||
         context_.host.get_time() > last_entry_time_ + scale_duration(kMaxIdleDuration);
}

Duration LeaderMonitor::scale_duration(Duration duration) const {
  return duration * std::max<int64_t>(
                        context_.config.tuning.leader_timeout / config::Tuning().leader_timeout, 1);
}

// A witness quorum of slow leaders includes a correct one, so the floor is too low for this site.
uint32_t LeaderMonitor::count_doublings() const {
  return std::min(slow_term_count_ / context_.config.get_quorums().witness, kMaxFloorDoublings);
}

Duration LeaderMonitor::get_turnaround_floor() const {
  return scale_duration(kMinTurnaround) * (1 << count_doublings());
}

// With f = 0 one vote deposes, and it could come from the replica whose clock is wrong. Without a
// witness quorum, no leader can advance the log's clocks.
Duration LeaderMonitor::get_excess_clock_lag() const {
  if (context_.config.max_byzantine_replicas == 0 || !peers_.has_witness_quorum()) {
    return Duration::zero();
  }
  return std::max(
      context_.host.get_wall_time() - context_.state.get_timestamp() - session::kMaxClockLag,
      lease_timer_.get_excess_lead());
}

void LeaderMonitor::collect_metrics(Metrics& metrics) const {
  for (size_t index = 0; index < bundle_meters_.size(); ++index) {
    metrics.add_gauge("leader_delay_microseconds",
                      bundle_meters_[index].get_level() / std::chrono::microseconds(1),
                      {"ingress", std::to_string(index)});
  }
}

}  // namespace fenceline::sequencer
