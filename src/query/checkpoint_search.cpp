#include "query/checkpoint_search.h"

namespace fenceline::query {

CheckpointSearch::CheckpointSearch(const sequencer::ReplicaContext& context,
                                   const HistorySource& history, EntryLocation target)
    : context_(context), history_(history), target_(target) {}

TimePoint CheckpointSearch::poll() {
  if (!reader_) {
    reader_ = batch_distance_ == 0 ? history_.create_reader(target_.slot + 1, *this)
                                   : history_.create_reader_at_batch(
                                         upper_bound_.batch_count - batch_distance_, *this);
  }
  if (const TimePoint deadline = has_reply_ ? kNoDeadline : reader_(); !has_reply_) {
    return deadline;
  }
  reader_ = nullptr;
  has_reply_ = false;
  handle_reply(std::exchange(reply_, std::nullopt));
  return context_.host.get_time();
}

void CheckpointSearch::on_restore(uint64_t batch_count, ByteView state) {
  has_reply_ = true;
  session::StateMachine restored(context_.config);
  if (restored.restore_checkpoint(state) && restored.get_last_slot() == target_.slot) {
    reply_ = {batch_count, restored.get_entry_count()};
  }
}

void CheckpointSearch::handle_reply(const std::optional<Checkpoint>& checkpoint) {
  if (checkpoint && checkpoint->entry_count >= target_.number) {
    const uint64_t next_distance =
        batch_distance_ == 0 ? 1 : 2 * (upper_bound_.batch_count - checkpoint->batch_count);
    upper_bound_ = *checkpoint;
    batch_distance_ = std::min(next_distance, upper_bound_.batch_count);
  } else if (batch_distance_ > 1) {
    batch_distance_ = 1;
  } else {
    outcome_ = checkpoint ? Outcome{checkpoint->batch_count, checkpoint->entry_count}
                          : Outcome{std::nullopt, upper_bound_.entry_count};
  }
}

HistoryReader create_reader_by_search(const sequencer::ReplicaContext& context,
                                      const HistorySource& history, EntryLocation target,
                                      learner::LearnerListener& listener) {
  return [&history, &listener, reader = HistoryReader(),
          search = std::make_shared<CheckpointSearch>(context, history, target)]() mutable {
    if (!reader) {
      const std::optional<CheckpointSearch::Outcome>& outcome = search->get_outcome();
      if (!outcome) {
        return search->poll();
      }
      if (!outcome->batch_count) {
        listener.on_learner_error({ErrorCode::kOutOfRetention, "no checkpoint precedes the entry"});
        return kNoDeadline;
      }
      reader = history.create_reader_at_batch(*outcome->batch_count, listener);
    }
    return reader();
  };
}

}  // namespace fenceline::query
