#include "replica/query_sources.h"

#include "config/lost_history.h"

namespace fenceline::replica {
namespace {

// A history replay shares the core thread with trading. This much takes about 30 microseconds.
constexpr size_t kReplayBytesPerPoll = 16 * kKiB;

bool is_before_loss(const learner::RemoteMemory& remote, uint64_t slot) {
  const config::Generation* generation = remote.find_generation();
  if (generation == nullptr ||
      remote.get_retained_seek_key() > generation->surviving_origin.last_slot) {
    return false;
  }
  const config::LostHistory lost_history(*generation);
  return std::ranges::none_of(lost_history.get_ranges(), [&](const config::LostRange& range) {
    return range.begin.last_slot <= slot && slot < range.end.last_slot;
  });
}

}  // namespace

query::HistorySource make_history_source(learner::MemoryClient& memory) {
  const auto create_reader = [&memory](learner::LearnerOptions options,
                                       learner::LearnerListener& listener) -> query::HistoryReader {
    options.max_bytes_per_poll = kReplayBytesPerPoll;
    return [learner = std::make_shared<learner::Learner>(memory, listener, options)] {
      return learner->poll();
    };
  };
  return {[create_reader](uint64_t slot, learner::LearnerListener& listener) {
            return create_reader({.start_before_seek_key = slot}, listener);
          },
          [&memory] { return memory.get_remote().get_retained_seek_key(); },
          [&memory](uint64_t slot) { return is_before_loss(memory.get_remote(), slot); },
          [create_reader](uint64_t batch_count, learner::LearnerListener& listener) {
            return create_reader({.max_start_batch_count = batch_count}, listener);
          },
          [&memory](uint64_t first_batch, uint64_t last_batch, learner::LearnerListener& listener) {
            const auto learner = std::make_shared<learner::Learner>(
                memory, listener,
                learner::LearnerOptions{.max_bytes_per_poll = kReplayBytesPerPoll,
                                        .max_batch_count = last_batch});
            learner->resume_at(first_batch - 1);
            return [learner] { return learner->poll(); };
          }};
}

query::BarrierSource make_barrier_source(consensus::ReplicatedLog& log) {
  return {[&log] { return log.start_barrier(); },
          [&log](uint64_t barrier) { return log.has_passed_barrier(barrier); }};
}

}  // namespace fenceline::replica
