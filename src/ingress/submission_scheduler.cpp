#include "ingress/submission_scheduler.h"

#include "sequencer/per_client.h"

namespace fenceline::ingress {
namespace {

constexpr size_t kQuantumCost = kKiB;
constexpr size_t kMaxFreeBytes = 4 * kMiB;

}  // namespace

bool SubmissionScheduler::enqueue_entries(ClientId client, ByteView run, wire::CausalPath path) {
  ClientQueue& queue = sequencer::get_or_create(queues_, client);
  if (!std::exchange(queue.is_in_rotation, true)) {
    if (!free_buffers_.empty()) {
      queue.entries = std::move(free_buffers_.back());
      free_buffers_.pop_back();
      free_bytes_ -= queue.entries.get_capacity_bytes();
    }
    queue.used_cost = std::max(queue.used_cost, granted_cost_);
    rotation_.push_back(client);
  } else if (queue.entries.get_size_bytes() + run.size() > kClientQueueLimitBytes ||
             (queued_bytes_ > kTotalQueueLimitBytes && !queue.entries.is_empty())) {
    return false;
  }
  queue.entries.push_run(run);
  queue.path = path;
  queue.last_move_bytes = 0;
  queued_bytes_ += run.size();
  return true;
}

bool SubmissionScheduler::enqueue_move(ClientId client, ByteView move, wire::CausalPath path) {
  if (!enqueue_entries(client, move, path)) {
    return false;
  }
  queues_[client.value].last_move_bytes = move.size();
  return true;
}

void SubmissionScheduler::remove_move(ClientId client, ByteView payload) {
  ClientQueue& queue = sequencer::get_or_create(queues_, client);
  if (!queue.entries.is_empty() && queue.last_move_bytes > 0 &&
      queue.entries.remove_last_entry(queue.last_move_bytes, payload)) {
    queued_bytes_ -= std::exchange(queue.last_move_bytes, 0);
  }
}

void SubmissionScheduler::discard_entries(ClientId client) {
  if (has_backlog(client)) {
    queued_bytes_ -= std::exchange(queues_[client.value].entries, {}).get_size_bytes();
  }
}

void SubmissionScheduler::fill_bundle(sequencer::BundleBuilder& builder, TimePoint now) {
  while (!rotation_.empty()) {
    if (round_client_count_ == 0) {
      start_round(now);
    }
    const ClientId client = rotation_.front();
    const size_t previous_cost = builder.get_cost();
    if (!serve_queue(client, builder)) {
      return;
    }
    rotation_.pop_front();
    --round_client_count_;
    if (ClientQueue& queue = queues_[client.value]; queue.entries.is_empty()) {
      queue.is_in_rotation = false;
      recycle_buffer(queue.entries);
      drained_cost_ += builder.get_cost() - previous_cost;
    } else {
      ++undrained_count_;
      rotation_.push_back(client);
    }
  }
  // No client waits, so none has to make up for its excess.
  granted_cost_ = std::max(granted_cost_, max_used_cost_);
  drained_cost_ = undrained_count_ = 0;
  round_start_time_.reset();
  round_durations_ = {};
}

void SubmissionScheduler::start_round(TimePoint now) {
  round_durations_ = {round_durations_[1], now - round_start_time_.value_or(now)};
  round_start_time_ = now;
  round_client_count_ = rotation_.size();
  // Thousands of clients with one entry each make a round so long that a quantum would starve the
  // few busy ones. These may therefore lengthen it by an eighth.
  const uint64_t extra_cost = undrained_count_ == 0 ? 0 : drained_cost_ / 8 / undrained_count_;
  drained_cost_ = undrained_count_ = 0;
  granted_cost_ += kQuantumCost + extra_cost;
}

bool SubmissionScheduler::serve_queue(ClientId client, sequencer::BundleBuilder& builder) {
  ClientQueue& queue = queues_[client.value];
  while (queue.used_cost < granted_cost_ && !queue.entries.is_empty()) {
    const QueuedEntry front = queue.entries.peek_entry();
    const bool is_signed = session::has_signature(front.entry);
    if (!builder.append_entry(front.encoded, is_signed)) {
      return false;
    }
    builder.path = builder.path.join(queue.path);
    queue.used_cost += front.encoded.size() + (is_signed ? sequencer::kSignatureCost : 0);
    max_used_cost_ = std::max(max_used_cost_, queue.used_cost);
    queued_bytes_ -= front.encoded.size();
    queue.entries.pop_entry(front);
  }
  return true;
}

void SubmissionScheduler::recycle_buffer(EntryQueue& entries) {
  EntryQueue buffer = std::exchange(entries, {});
  if (free_bytes_ + buffer.get_capacity_bytes() <= kMaxFreeBytes) {
    free_bytes_ += buffer.get_capacity_bytes();
    free_buffers_.push_back(std::move(buffer));
  }
}

}  // namespace fenceline::ingress
