#include "sequencer/submission_scheduler.h"

#include "sequencer/per_client.h"

namespace fenceline::sequencer {
namespace {

constexpr int32_t kQuantumBytes = 1024;
constexpr size_t kMaxSpareBytes = 4 * kMiB;
// A client with less than this is never paused, so quiet clients are unaffected by overload.
constexpr size_t kBacklogBytes = 4 * kKiB;

}  // namespace

SubmissionScheduler::SubmissionScheduler(const ReplicaContext& context, ClientTable& clients)
    : context_(context), clients_(clients), queues_(context.state.get_clients().size()) {}

void SubmissionScheduler::resume_clients() {
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    if (std::exchange(queues_[index].is_paused, false)) {
      clients_.set_reading(ClientId{index}, true);
    }
  }
}

bool SubmissionScheduler::enqueue_entries(ClientId client, ByteView run, wire::CausalPath path) {
  ClientQueue& queue = get_or_create(queues_, client);
  const size_t size_bytes = queue.entries.get_size_bytes() + run.size();
  if (size_bytes > kClientQueueLimitBytes) {
    return false;
  }
  if (queue.entries.is_empty()) {
    if (!spare_queues_.empty()) {
      queue.entries = std::move(spare_queues_.back());
      spare_queues_.pop_back();
      spare_bytes_ -= queue.entries.get_capacity_bytes();
    }
    queue.deficit_bytes = kQuantumBytes;
    unsigned_rotation_.push_back(client);
  }
  queue.entries.push_run(run);
  queue.path = path;
  queued_bytes_ += run.size();
  if (size_bytes >
      (queued_bytes_ > kTotalQueuePauseBytes ? kBacklogBytes : kClientQueuePauseBytes)) {
    queue.is_paused = true;
    clients_.set_reading(client, false);
  }
  return true;
}

void SubmissionScheduler::enqueue_opening(ClientId client, ByteView opening,
                                          wire::CausalPath path) {
  ClientQueue& queue = get_or_create(queues_, client);
  if (queue.entries.is_empty()) {
    signed_rotation_.push_back(client);
    signed_ready_time_ = {};
  }
  queued_bytes_ = queued_bytes_ - queue.entries.get_size_bytes() + opening.size();
  queue.entries.clear_entries();
  queue.entries.push_run(opening);
  queue.deficit_bytes = kQuantumBytes;
  queue.path = path;
}

void SubmissionScheduler::fill_batch(BatchBuilder& builder) {
  // The signed rotation goes first, since unsigned entries can fill every batch.
  serve_signed_rotation(builder);
  // Ending the batch here lets the next one carry the rest of a burst of signatures.
  if (!builder.has_room_for_signature() &&
      ++signed_batch_count_ < kSignatureBurst / kMaxSignaturesPerBatch) {
    return;
  }
  signed_batch_count_ = 0;
  serve_unsigned_rotation(builder);
  // Serves the clients that have just joined it.
  serve_signed_rotation(builder);
}

TimePoint SubmissionScheduler::get_ready_time() const {
  if (!unsigned_rotation_.empty()) {
    return TimePoint{};
  }
  return signed_rotation_.empty()
             ? kNoDeadline
             : std::max(signature_budget_.get_ready_time(), signed_ready_time_);
}

void SubmissionScheduler::serve_unsigned_rotation(BatchBuilder& builder) {
  while (!unsigned_rotation_.empty()) {
    const ClientId client = unsigned_rotation_.front();
    const TurnResult result = serve_turn(queues_[client.value], builder);
    if (result == TurnResult::kBatchFull) {
      return;
    }
    unsigned_rotation_.pop_front();
    if (result == TurnResult::kNeedsSignature) {
      signed_rotation_.push_back(client);
      signed_ready_time_ = {};
    } else {
      end_turn(client);
    }
  }
}

SubmissionScheduler::TurnResult SubmissionScheduler::serve_turn(ClientQueue& queue,
                                                                BatchBuilder& builder) {
  while (queue.deficit_bytes > 0 && !queue.entries.is_empty()) {
    const QueuedEntry front = queue.entries.peek_entry();
    switch (builder.classify_entry(front.entry)) {
      case EntryStatus::kNextWithSignature:
        return TurnResult::kNeedsSignature;
      case EntryStatus::kNext:
        if (!builder.has_room(front.encoded.size())) {
          return TurnResult::kBatchFull;
        }
        builder.append_entry(front.entry, front.encoded, queue.path);
        queue.deficit_bytes -= static_cast<int32_t>(front.encoded.size());
        break;
      case EntryStatus::kAfterGap:
        ++context_.counters.refused_sequence_gap;
        break;
      case EntryStatus::kObsolete:
        break;
    }
    pop_entry(queue, front);
  }
  return TurnResult::kEnded;
}

void SubmissionScheduler::serve_signed_rotation(BatchBuilder& builder) {
  const TimePoint now = context_.host.get_time();
  if (now < signed_ready_time_) {
    return;
  }
  TimePoint ready_time = kNoDeadline;
  for (size_t turn_count = signed_rotation_.size(); turn_count > 0; --turn_count) {
    const ClientId client = signed_rotation_.front();
    ClientQueue& queue = queues_[client.value];
    const QueuedEntry front = queue.entries.peek_entry();
    if (!signature_budget_.has_token(now) || !builder.has_room_for_signature() ||
        !builder.has_room(front.encoded.size())) {
      return;
    }
    signed_rotation_.pop_front();
    // A forwarded copy of the entry may have been proposed while the client waited.
    if (builder.classify_entry(front.entry) == EntryStatus::kNextWithSignature) {
      if (!queue.signature_budget.take_token(now)) {
        ready_time = std::min(ready_time, queue.signature_budget.get_ready_time());
        signed_rotation_.push_back(client);
        continue;
      }
      signature_budget_.take_token(now);
      builder.append_signed_entry(front.entry, front.encoded, queue.path);
    }
    pop_entry(queue, front);
    end_turn(client);
  }
  signed_ready_time_ = ready_time;
}

void SubmissionScheduler::pop_entry(ClientQueue& queue, const QueuedEntry& front) {
  queued_bytes_ -= front.encoded.size();
  queue.entries.pop_entry(front);
}

void SubmissionScheduler::end_turn(ClientId client) {
  ClientQueue& queue = queues_[client.value];
  if (queue.is_paused && queue.entries.get_size_bytes() < kBacklogBytes) {
    queue.is_paused = false;
    clients_.set_reading(client, true);
  }
  if (!queue.entries.is_empty()) {
    queue.deficit_bytes = std::min(queue.deficit_bytes, 0) + kQuantumBytes;
    unsigned_rotation_.push_back(client);
    return;
  }
  EntryQueue spare = std::exchange(queue.entries, {});
  if (spare_bytes_ + spare.get_capacity_bytes() <= kMaxSpareBytes) {
    spare_bytes_ += spare.get_capacity_bytes();
    spare_queues_.push_back(std::move(spare));
  }
}

}  // namespace fenceline::sequencer
