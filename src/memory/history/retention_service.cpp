#include "memory/history/retention_service.h"

#include <algorithm>
#include <functional>

namespace fenceline::memory {
namespace {

// The link of a paused peer stays open, but that peer supplies nothing.
constexpr Duration kMaxStatusAge = std::chrono::seconds(4);

bool is_batch_held(const std::vector<const PeerStatus*>& statuses, uint64_t batch) {
  return std::ranges::any_of(statuses,
                             [&](const PeerStatus* status) { return status->holds_batch(batch); });
}

// Expires the one interval of `history` if `rule` would remove it were it not the newest.
void apply_rule_to_last_interval(HistoryIndex& history, const RetentionRule& rule, WallTime time) {
  if (history.get_intervals().size() != 2) {
    return;
  }
  const Interval& newest = history.get_intervals().back();
  if ((rule.max_bytes > 0 && newest.disk_bytes > rule.max_bytes &&
       !history.is_protected(newest, rule, time)) ||
      (rule.max_age > Duration::zero() && newest.timestamp != WallTime{} &&
       newest.timestamp < time - rule.max_age)) {
    history.expire_before(newest.batch_count);
  }
}

}  // namespace

void RetentionService::update_origin() {
  update_log_time();
  const ControlState& control = context_.state.get_control();
  // An old disk can hold a rule that the operator has since relaxed.
  if (control.is_waiting) {
    return;
  }
  HistoryIndex& history = context_.state.get_history();
  expire_history();
  Statuses statuses = list_statuses();
  if (context_.state.get_store().get_fault() == storage::DiskFault::kFull) {
    // A full disk takes no new history, so its own count may never reach the size limit.
    std::erase_if(statuses, [&](const PeerStatus* status) { return !is_at_same_limit(*status); });
    history.expire_before(find_majority_origin(std::move(statuses)));
    return;
  }
  // A node that was restored from a partial backup owes the earlier history, as an empty one does.
  const config::LostHistory& lost_history = history.get_lost_history();
  if (history.get_origin().batch_count >
          lost_history.find_surviving_batch(history.get_annotations().expired_batch_count) &&
      can_retain_more()) {
    history.extend_origin({});
  }
  for (const PeerStatus* status : statuses) {
    const uint64_t origin = history.get_origin().batch_count;
    const uint64_t peer_origin = status->origin.batch_count;
    const uint64_t missing_end = lost_history.find_surviving_end(origin);
    if (peer_origin < missing_end && status->holds_batch(missing_end - 1) && can_retain_more()) {
      history.extend_origin(status->origin);
    } else if (peer_origin > origin && is_at_same_limit(*status) &&
               !is_batch_held(statuses, peer_origin - 1)) {
      // Readers of the expired part get their error before the mirror has come this far.
      history.skip_missing_prefix(status->origin);
    }
  }
}

void RetentionService::expire_history() {
  HistoryIndex& history = context_.state.get_history();
  const RetentionRule& rule = context_.state.get_control().retention;
  const WallTime now = context_.host.get_wall_time();
  history.apply_retention(rule, now, log_time_);
  // On a small disk, the newest interval can occupy the only segment that could be freed.
  if (context_.state.get_store().get_fault() == storage::DiskFault::kFull &&
      context_.state.is_disk_full()) {
    apply_rule_to_last_interval(history, rule, std::min(now, log_time_));
  }
}

RetentionEstimate RetentionService::estimate_retention(const RetentionRule& rule) const {
  const WallTime now = context_.host.get_wall_time();
  RetentionEstimate estimate = context_.state.get_history().estimate_retention(rule, now);
  if (context_.state.is_disk_full()) {
    HistoryIndex history = context_.state.get_history();
    history.set_held_batch(UINT64_MAX);
    history.apply_retention(rule, now, now);
    apply_rule_to_last_interval(history, rule, now);
    estimate.seek_key_after = history.get_origin().seek_key;
  }
  estimate.confirmation_number = context_.state.get_control().retention_version.confirmation_number;
  return estimate;
}

bool RetentionService::can_retain_more() const {
  return context_.state.get_history().can_retain_more(context_.state.get_control().retention,
                                                      log_time_);
}

bool RetentionService::may_abandon_history(uint64_t end_batch, bool is_stored) const {
  const Statuses statuses = list_statuses();
  if (!is_stored && find_majority_origin(statuses) >= end_batch) {
    return true;
  }
  const auto has_expired_batch = [&](const PeerStatus* status) {
    return is_at_same_limit(*status) && status->origin.batch_count >= end_batch;
  };
  // Retention had removed these batches before a peer offered them.
  const bool is_extension =
      !is_stored && end_batch <= context_.state.get_history().get_annotations().expired_batch_count;
  return !is_batch_held(statuses, end_batch - 1) &&
         (is_extension || std::ranges::any_of(statuses, has_expired_batch));
}

// A full disk stores no checkpoint, and three of them stop the log. Its time then advances with the
// monotonic clock, which no step of the wall clock affects. That clock misses the time before
// the node's start, but a confirmation number is the Unix time on the operator's machine.
void RetentionService::update_log_time() {
  const TimePoint now = context_.host.get_time();
  const std::optional<Checkpoint>& checkpoint = context_.state.get_checkpoint();
  if (checkpoint && checkpoint->timestamp != checkpoint_timestamp_) {
    log_time_ = checkpoint_timestamp_ = checkpoint->timestamp;
    checkpoint_time_ = now;
  }
  if (context_.state.get_store().get_fault() == storage::DiskFault::kFull) {
    const WallTime confirmation_time(
        std::chrono::seconds(context_.state.get_control().retention_version.confirmation_number));
    const WallTime witnessed_time = std::min(confirmation_time, context_.host.get_wall_time());
    checkpoint_time_ = std::min(checkpoint_time_, now - (witnessed_time - checkpoint_timestamp_));
    log_time_ = checkpoint_timestamp_ + (now - checkpoint_time_);
  }
}

bool RetentionService::is_at_same_limit(const PeerStatus& status) const {
  return status.is_at_retention_limit &&
         status.control.retention == context_.state.get_control().retention;
}

std::vector<const PeerStatus*> RetentionService::list_statuses() const {
  const NodeState& state = context_.state;
  std::vector<const PeerStatus*> statuses;
  for (const auto& [id, peer] : peers_) {
    if (context_.host.get_time() - peer.status_time <= kMaxStatusAge &&
        peer.status.generation.get_number() == state.get_generation().get_number() &&
        peer.status.control.retention_version >= state.get_control().retention_version) {
      statuses.push_back(&peer.status);
    }
  }
  return statuses;
}

uint64_t RetentionService::find_majority_origin(Statuses statuses) const {
  const auto get_origin = [](const PeerStatus* status) {
    return std::min(status->origin.batch_count, status->expired_batch_count);
  };
  std::ranges::sort(statuses, std::greater(), get_origin);
  const uint32_t majority = context_.config.get_quorums().memory_majority;
  return statuses.size() < majority ? 0 : get_origin(statuses[majority - 1]);
}

}  // namespace fenceline::memory
