#include "query/replay_queue.h"

#include "query/checkpoint_search.h"

namespace fenceline::query {
namespace {

// Replaying to a target costs its duration and a pause of equal length, up to kMaxReplayPause. Idle
// time pays for up to kMaxReplayCredit in advance, so the replays after an outage do not pause.
constexpr Duration kMaxReplayPause = std::chrono::milliseconds(500);
constexpr Duration kMaxReplayCredit = std::chrono::seconds(3);
constexpr Duration kReplayCacheLifetime = std::chrono::seconds(5);
// A replay gets one step per poll, and one more for each such interval since the previous poll. A
// busy thread polls rarely, and would otherwise take seconds for one replay.
constexpr Duration kReplayStepInterval = std::chrono::microseconds(100);
constexpr int64_t kMaxExtraReplaySteps = 64;
// A step of a filtered replay takes about this much less time.
constexpr int64_t kFilteredStepFactor = 8;

}  // namespace

std::optional<session::EntryRecord> ReplayQueue::find_record(const Lookup& lookup) const {
  if (!cache_) {
    return std::nullopt;
  }
  const std::optional<session::EntryRecord> record =
      lookup.location.find_record(*cache_, lookup.payload_client);
  return record || lookup.location.number != 0
             ? record
             : filtered_cache_->find_by_slot(lookup.location.slot);
}

TimePoint ReplayQueue::poll_replay() {
  const TimePoint now = context_.host.get_time();
  // The duration of a replay includes the round of its last steps.
  if (is_replaying_ && !replay_->listener.needs_batches()) {
    suspend_replay();
  }
  if (sweep_.empty()) {
    sweep_.swap(next_sweep_);
    resume_lookups();
  }
  if (!resumed_.empty()) {
    return now;
  }
  if (!is_replaying_ && !sweep_.empty()) {
    if (now < next_replay_time_) {
      return next_replay_time_;
    }
    start_replay(sweep_.begin()->second);
  }
  if (is_replaying_) {
    const TimePoint deadline = advance_replay();
    return replay_->listener.needs_batches() ? deadline : now;
  }
  if (now >= cache_expiry_) {
    replay_.reset();
    cache_.reset();
    filtered_cache_.reset();
    return kNoDeadline;
  }
  if (replay_ && replay_->listener.should_read_ahead()) {
    charge_replay_time();
    return std::min(advance_replay(), cache_expiry_);
  }
  return cache_expiry_;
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

void ReplayQueue::start_replay(const Lookup& lookup) {
  if (replay_ &&
      replay_->listener.is_close_behind(
          lookup.location, lookup.is_own_slot() ? lookup.payload_client : std::nullopt)) {
    replay_->is_conclusive = false;
  } else {
    ++context_.counters.history_replays;
    if (!cache_) {
      cache_ =
          std::make_unique<EntryCache>(compute_cache_capacity(context_.config.tuning),
                                       EvictionHooks{[this](const session::EntryRecord& record) {
                                         return record.client == payload_client_;
                                       }});
      filtered_cache_ = std::make_unique<RecordCache>(context_.config.tuning);
    }
    payload_client_ = lookup.payload_client;
    replay_ = std::make_unique<Replay>(context_.config, index_, *cache_, *filtered_cache_);
  }
  replay_->listener.set_target(lookup.location, context_.state.get_entry_count());
  if (lookup.is_own_slot()) {
    replay_->listener.request_filter(collect_slot_owners());
  }
  if (!replay_->reader) {
    const uint64_t first_slot = choose_first_slot(lookup);
    const bool needs_search = lookup.removed_slot == lookup.location.slot;
    replay_->is_conclusive = needs_search || first_slot == lookup.location.slot;
    replay_->last_poll_time = context_.host.get_time();
    replay_->reader = needs_search ? create_reader_by_search(context_, history_, lookup.location,
                                                             replay_->listener)
                                   : history_.create_reader(first_slot, replay_->listener);
  }
  replay_->start_time = context_.host.get_time();
  is_replaying_ = true;
}

session::ClientFilter ReplayQueue::collect_slot_owners() const {
  session::ClientFilter clients;
  for (const Sweep* sweep : {&sweep_, &next_sweep_}) {
    for (const auto& [position, lookup] : *sweep) {
      if (lookup.is_own_slot()) {
        clients.set(lookup.payload_client->value);
      }
    }
  }
  return clients;
}

TimePoint ReplayQueue::advance_replay() {
  const TimePoint now = context_.host.get_time();
  int64_t extra_step_count =
      std::min((now - std::exchange(replay_->last_poll_time, now)) / kReplayStepInterval,
               kMaxExtraReplaySteps);
  if (replay_->listener.is_filtered()) {
    extra_step_count = (extra_step_count + 1) * kFilteredStepFactor - 1;
  }
  TimePoint deadline = replay_->reader();
  while (extra_step_count-- > 0 && deadline <= now && replay_->listener.can_advance()) {
    deadline = replay_->reader();
  }
  return deadline;
}

void ReplayQueue::resume_lookups() {
  while (!sweep_.empty() && find_record(sweep_.begin()->second)) {
    resumed_.push_back(std::move(sweep_.extract(sweep_.begin()).mapped()));
  }
}

void ReplayQueue::charge_replay_time() {
  const TimePoint now = context_.host.get_time();
  const Duration duration = now - replay_->start_time;
  next_replay_time_ = std::max(next_replay_time_, replay_->start_time - kMaxReplayCredit) +
                      duration + std::min(duration, kMaxReplayPause);
  replay_->start_time = now;
}

void ReplayQueue::suspend_replay() {
  charge_replay_time();
  cache_expiry_ = context_.host.get_time() + kReplayCacheLifetime;
  is_replaying_ = false;
  if (Lookup& lookup = sweep_.begin()->second; !find_record(lookup)) {
    const bool is_out_of_retention = replay_->listener.is_out_of_retention();
    if (!replay_->is_conclusive) {
      lookup.origin = lookup.location;
    } else if (replay_->listener.is_filtered() && !is_out_of_retention) {
      // The index has dropped a block meanwhile, so the next replay is a full one.
      lookup.batch_result = {lookup.location};
    } else if (is_out_of_retention && lookup.location.number != 0 &&
               lookup.removed_slot != lookup.location.slot) {
      lookup.removed_slot = lookup.location.slot;
    } else {
      lookup.on_failure(is_out_of_retention);
      sweep_.erase(sweep_.begin());
    }
    replay_.reset();
  }
  resume_lookups();
}

}  // namespace fenceline::query
