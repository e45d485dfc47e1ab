#include "query/entry_finder.h"

namespace fenceline::query {
namespace {

constexpr size_t kLookupsPerPoll = 8;
constexpr size_t kRecordsPerLookupStep = 16;
constexpr uint64_t kMaxReplayCount = 8;

// Bandwidth and the core thread limit the replay of a default checkpoint interval. Round trips
// limit that of a shorter one, so several can share the same resources.
uint64_t compute_replay_count(const config::Tuning& tuning) {
  return std::clamp<uint64_t>(
      config::Tuning().checkpoint_interval_bytes / tuning.checkpoint_interval_bytes, 1,
      kMaxReplayCount);
}

}  // namespace

EntryFinder::EntryFinder(const sequencer::ReplicaContext& context,
                         const RecentEntries& recent_entries, const BatchIndexer& indexer,
                         HistorySource history)
    : context_(context),
      history_(std::move(history)),
      recent_entries_(recent_entries),
      batch_lookups_(context, history_, indexer),
      slots_per_range_(compute_cache_capacity(context.config.tuning).record_count) {
  while (replay_queues_.size() < compute_replay_count(context.config.tuning)) {
    replay_queues_.emplace_back(context, history_, indexer.get_index());
  }
}

void EntryFinder::start_lookup(Lookup lookup) {
  lookup.origin = lookup.location;
  runnable_.push_back(std::move(lookup));
}

TimePoint EntryFinder::poll() {
  run_lookups(runnable_);
  run_lookups(batch_lookups_.get_resumed_lookups());
  for (ReplayQueue& queue : replay_queues_) {
    run_lookups(queue.get_resumed_lookups());
  }
  TimePoint deadline = batch_lookups_.poll();
  if (!runnable_.empty() || !batch_lookups_.get_resumed_lookups().empty()) {
    deadline = context_.host.get_time();
  }
  for (ReplayQueue& queue : replay_queues_) {
    deadline = std::min(deadline, queue.poll());
  }
  return std::min(deadline, retention_.poll());
}

std::optional<session::EntryRecord> EntryFinder::find_record(const Lookup& lookup) const {
  if (const Lookup::BatchResult* result = lookup.find_batch_result();
      result != nullptr && result->record) {
    return result->record->get_record();
  }
  std::optional<session::EntryRecord> record =
      recent_entries_.find_record(lookup.location, lookup.payload_client);
  for (size_t index = 0; !record && index < replay_queues_.size(); ++index) {
    record = replay_queues_[index].find_record(lookup);
  }
  return record;
}

std::optional<session::EntryRecord> EntryFinder::find_recent_record(
    EntryLocation location, std::optional<ClientId> payload_client) {
  std::optional<session::EntryRecord> record =
      recent_entries_.find_record(location, payload_client);
  return record && retention_.admit_record(*record) ? record : std::nullopt;
}

void EntryFinder::run_lookups(std::deque<Lookup>& queue) {
  for (size_t step = 0; step < kLookupsPerPoll && !queue.empty(); ++step) {
    Lookup lookup = std::move(queue.front());
    queue.pop_front();
    std::optional<EntryLocation> next = lookup.location;
    for (size_t record_count = 0; next; ++record_count) {
      lookup.location = *next;
      std::optional<session::EntryRecord> record = find_record(lookup);
      if (record ? !retention_.admit_record(*record)
                 : next->slot < history_.get_last_removed_slot() &&
                       history_.is_removed_after(std::max<uint64_t>(next->slot, 1) - 1)) {
        lookup.on_failure(/*is_out_of_retention=*/true);
        break;
      }
      if (!record) {
        if (!batch_lookups_.try_add_lookup(lookup)) {
          replay_queues_[next->slot / slots_per_range_ % replay_queues_.size()].add_lookup(
              std::move(lookup));
        }
        break;
      }
      if (record_count == kRecordsPerLookupStep) {
        queue.push_back(std::move(lookup));
        break;
      }
      next = lookup.on_record(*record);
    }
  }
}

}  // namespace fenceline::query
