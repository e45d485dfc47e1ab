#include "sequencer/replay_queue.h"

namespace fenceline::sequencer {
namespace {

// A replay costs its duration and a pause of equal length, up to kMaxReplayPause. Idle time pays
// for up to kMaxReplayCredit in advance, so the replays that follow an outage do not pause.
constexpr Duration kMaxReplayPause = std::chrono::milliseconds(500);
constexpr Duration kMaxReplayCredit = std::chrono::seconds(3);
constexpr Duration kReplayCacheLifetime = std::chrono::seconds(5);
// A replay gets one step per poll, and one more for each such interval since the previous poll. A
// busy thread polls rarely, and would otherwise take seconds for one replay.
constexpr Duration kReplayStepInterval = std::chrono::microseconds(100);
constexpr int64_t kMaxExtraReplaySteps = 64;

}  // namespace

TimePoint ReplayQueue::poll_replay() {
  const TimePoint now = context_.host.get_time();
  if (!replay_ && !blocked_.empty() && resumed_.empty()) {
    if (now < next_replay_time_) {
      return next_replay_time_;
    }
    start_replay();
  }
  if (replay_) {
    const TimePoint deadline = advance_replay();
    resume_lookups();
    if (!replay_->listener.is_finished() && !is_replay_obsolete()) {
      return resumed_.empty() ? deadline : now;
    }
    finish_replay();
  }
  if (!resumed_.empty()) {
    return now;
  }
  if (now < cache_expiry_) {
    return cache_expiry_;
  }
  cache_.reset();
  return kNoDeadline;
}

// A walk goes backwards, and would need one replay per checkpoint interval. Its replay therefore
// starts as far before the target as the walk has come, within about half of the cache.
uint64_t ReplayQueue::choose_first_slot(const Lookup& lookup) const {
  const auto [number, slot] = lookup.location;
  if (number >= lookup.origin.number || slot >= lookup.origin.slot) {
    return slot;
  }
  const uint64_t max_record_count = compute_cache_capacity(context_.config.tuning).record_count / 2;
  const uint64_t divisor = (lookup.origin.number - number - 1) / max_record_count + 1;
  const uint64_t retained_slot_count = slot - std::min(slot, history_.get_last_removed_slot() + 1);
  return slot - std::min((lookup.origin.slot - slot) / divisor, retained_slot_count);
}

void ReplayQueue::start_replay() {
  ++context_.counters.history_replays;
  if (!cache_) {
    cache_ = std::make_unique<EntryCache>(compute_cache_capacity(context_.config.tuning));
  }
  replay_ = std::make_unique<Replay>(context_.config, *cache_, blocked_.front().location,
                                     context_.state.get_entry_count());
  replay_->start_time = context_.host.get_time();
  replay_->last_poll_time = replay_->start_time;
  replay_->first_slot = choose_first_slot(blocked_.front());
  replay_->reader = history_.create_reader(replay_->first_slot, replay_->listener);
}

TimePoint ReplayQueue::advance_replay() {
  const TimePoint now = context_.host.get_time();
  int64_t extra_step_count =
      std::min((now - std::exchange(replay_->last_poll_time, now)) / kReplayStepInterval,
               kMaxExtraReplaySteps);
  TimePoint deadline = replay_->reader();
  while (extra_step_count-- > 0 && deadline <= now && !replay_->listener.is_finished()) {
    deadline = replay_->reader();
  }
  return deadline;
}

void ReplayQueue::resume_lookups() {
  for (; !blocked_.empty() && find_record(blocked_.front()) != nullptr; blocked_.pop_front()) {
    resumed_.push_back(std::move(blocked_.front()));
  }
}

// Whether the replay has passed its target, and its own or the next lookup needs earlier entries.
bool ReplayQueue::is_replay_obsolete() const {
  const uint64_t target_slot = replay_->target.slot;
  return (replay_->first_slot < target_slot ||
          (!blocked_.empty() && blocked_.front().location.slot < target_slot)) &&
         replay_->target.find_record(*cache_) != nullptr;
}

void ReplayQueue::finish_replay() {
  const std::unique_ptr<Replay> replay = std::move(replay_);
  const TimePoint now = context_.host.get_time();
  const Duration duration = now - replay->start_time;
  next_replay_time_ = std::max(next_replay_time_, replay->start_time - kMaxReplayCredit) +
                      duration + std::min(duration, kMaxReplayPause);
  cache_expiry_ = now + kReplayCacheLifetime;
  // The lookup that started the replay is still first, unless the replay has reached it.
  if (!blocked_.empty() && blocked_.front().location == replay->target &&
      find_record(blocked_.front()) == nullptr) {
    if (replay->first_slot < replay->target.slot) {
      // Only the history before the target's interval may be missing.
      blocked_.front().origin = replay->target;
    } else {
      blocked_.front().on_failure(replay->listener.is_out_of_retention());
      blocked_.pop_front();
    }
  }
  std::move(blocked_.begin(), blocked_.end(), std::back_inserter(resumed_));
  blocked_.clear();
}

}  // namespace fenceline::sequencer
