#include "sequencer/entry_finder.h"

namespace fenceline::sequencer {
namespace {

constexpr size_t kLookupsPerPoll = 8;
constexpr size_t kRecordsPerLookupStep = 16;
// A replay costs its duration and a pause of equal length, up to kMaxReplayPause. Idle time pays
// for up to kMaxReplayCredit in advance, so the replays that follow an outage do not pause.
constexpr Duration kMaxReplayPause = std::chrono::milliseconds(500);
constexpr Duration kMaxReplayCredit = std::chrono::seconds(3);
constexpr Duration kReplayCacheLifetime = std::chrono::seconds(5);
// A replay gets one step per poll, and one more for each such interval since the previous poll. A
// busy thread polls rarely, and would otherwise take seconds for one replay.
constexpr Duration kReplayStepInterval = std::chrono::microseconds(100);
constexpr int64_t kMaxExtraReplaySteps = 64;

const EntryRecord* find_cached_record(const EntryCache& cache, EntryLocation location,
                                      std::optional<ClientId> payload_client) {
  const EntryRecord* record = location.find_record(cache);
  const bool lacks_payload = record != nullptr && record->client == payload_client &&
                             record->entry.position.number < cache.get_first_payload_number();
  return lacks_payload ? nullptr : record;
}

}  // namespace

EntryFinder::EntryFinder(const ReplicaContext& context, HistorySource history)
    : context_(context),
      history_(std::move(history)),
      recent_entries_(compute_cache_capacity(context.config.tuning)) {
  recent_entries_.prefault_memory();
}

TimePoint EntryFinder::poll() {
  run_lookups(runnable_);
  run_lookups(resumed_);
  const TimePoint deadline = poll_replay();
  return runnable_.empty() && resumed_.empty() ? deadline : context_.host.get_time();
}

const EntryRecord* EntryFinder::find_record(const Lookup& lookup) const {
  const EntryRecord* record =
      find_cached_record(recent_entries_, lookup.location, lookup.payload_client);
  return record == nullptr && replayed_entries_
             ? find_cached_record(*replayed_entries_, lookup.location, lookup.payload_client)
             : record;
}

const EntryRecord* EntryFinder::find_recent_record(EntryLocation location,
                                                   std::optional<ClientId> payload_client) const {
  const EntryRecord* record = find_cached_record(recent_entries_, location, payload_client);
  return record != nullptr && !is_removed(*record) ? record : nullptr;
}

// Caches differ between replicas. If they served removed entries, a client could get no quorum.
bool EntryFinder::is_removed(const EntryRecord& record) const {
  return record.entry.position.last_slot - record.order_count < history_.get_last_removed_slot();
}

void EntryFinder::run_lookups(std::deque<Lookup>& queue) {
  for (size_t step = 0; step < kLookupsPerPoll && !queue.empty(); ++step) {
    Lookup lookup = std::move(queue.front());
    queue.pop_front();
    std::optional<EntryLocation> next = lookup.location;
    for (size_t record_count = 0; next; ++record_count) {
      lookup.location = *next;
      const EntryRecord* record = find_record(lookup);
      if (record == nullptr || record_count == kRecordsPerLookupStep) {
        (record == nullptr ? blocked_ : queue).push_back(std::move(lookup));
        break;
      }
      if (is_removed(*record)) {
        lookup.on_failure(/*is_out_of_retention=*/true);
        break;
      }
      next = lookup.on_record(*record);
    }
  }
}

TimePoint EntryFinder::poll_replay() {
  const TimePoint now = context_.host.get_time();
  if (!replay_ && !blocked_.empty()) {
    if (!resumed_.empty() || now < next_replay_time_) {
      return std::max(next_replay_time_, now);
    }
    start_replay();
  }
  if (replay_) {
    const TimePoint deadline = advance_replay();
    resume_lookups();
    if (!replay_->listener.is_finished() && !is_replay_obsolete()) {
      return deadline;
    }
    finish_replay();
  }
  if (replayed_entries_ && resumed_.empty()) {
    if (now < replay_cache_expiry_) {
      return replay_cache_expiry_;
    }
    replayed_entries_.reset();
  }
  return kNoDeadline;
}

void EntryFinder::start_replay() {
  ++context_.counters.history_replays;
  if (!replayed_entries_) {
    replayed_entries_ =
        std::make_unique<EntryCache>(compute_cache_capacity(context_.config.tuning));
  }
  replay_ = std::make_unique<Replay>(context_.config, *replayed_entries_, blocked_.front().location,
                                     context_.state.get_entry_count());
  replay_->start_time = context_.host.get_time();
  replay_->last_poll_time = replay_->start_time;
  replay_->reader = history_.create_reader(replay_->target.slot, replay_->listener);
}

TimePoint EntryFinder::advance_replay() {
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

void EntryFinder::resume_lookups() {
  for (; !blocked_.empty() && find_record(blocked_.front()) != nullptr; blocked_.pop_front()) {
    resumed_.push_back(std::move(blocked_.front()));
  }
}

// Whether the replay has passed its target, and the next lookup needs an earlier entry.
bool EntryFinder::is_replay_obsolete() const {
  return !blocked_.empty() && blocked_.front().location.slot < replay_->target.slot &&
         replay_->target.find_record(*replayed_entries_) != nullptr;
}

void EntryFinder::finish_replay() {
  const std::unique_ptr<Replay> replay = std::move(replay_);
  const TimePoint now = context_.host.get_time();
  const Duration duration = now - replay->start_time;
  next_replay_time_ = std::max(next_replay_time_, replay->start_time - kMaxReplayCredit) +
                      duration + std::min(duration, kMaxReplayPause);
  replay_cache_expiry_ = now + kReplayCacheLifetime;
  // The lookup that started the replay is still first, unless it was cancelled.
  if (!blocked_.empty() && blocked_.front().location == replay->target &&
      find_record(blocked_.front()) == nullptr) {
    blocked_.front().on_failure(replay->listener.is_out_of_retention());
    blocked_.pop_front();
  }
  std::move(blocked_.begin(), blocked_.end(), std::back_inserter(resumed_));
  blocked_.clear();
}

}  // namespace fenceline::sequencer
