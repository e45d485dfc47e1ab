#include "memory/mirror.h"

#include <algorithm>

#include "base/overloaded.h"

namespace fenceline::memory {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxReplyTimeout = std::chrono::seconds(4);
// Copying again at once would fill the disk with records that nothing refers to.
constexpr Duration kMismatchDelay = std::chrono::seconds(10);
constexpr uint64_t kRequestBytes = 4 * kMiB;

}  // namespace

void Mirror::handle_reply(const CheckpointReply& reply) {
  if (!task_ || request_id_ == 0 || reply.request_id != request_id_) {
    return;
  }
  if (reply.status != ReadStatus::kOk) {
    fail_request(reply.status);
  } else if (!reply.certified) {
    apply_checkpoint(task_->goal, std::nullopt);
  } else if (crypto::compute_digest(reply.state) == reply.certified->checkpoint.state_digest) {
    apply_checkpoint(task_->goal, StoredCheckpoint{*reply.certified, reply.state});
  } else {
    ++mismatch_count_;
    fail_request(std::nullopt);
  }
}

void Mirror::handle_reply(const HistoryReply& reply) {
  auto* copy = task_ ? std::get_if<IntervalCopy>(&task_->goal) : nullptr;
  if (copy == nullptr || request_id_ == 0 || reply.request_id != request_id_) {
    return;
  }
  if (reply.status != ReadStatus::kOk || reply.first_batch != copy->get_remaining().first) {
    fail_request(reply.status);
    return;
  }
  task_->failure_count = 0;
  copied_bytes_ += reply.batches.bytes.size();
  if (!copy->add_copied_batches(reply.batches, context_.state)) {
    end_request();
    deadline_ += kRetryDelay;
  } else if (reply.is_last) {
    end_request();
  } else {
    deadline_ = context_.host.get_time() + reply_timeout_;
  }
}

TimePoint Mirror::poll() {
  while (context_.host.get_time() >= deadline_) {
    if (request_id_ != 0) {
      reply_timeout_ = std::min(2 * reply_timeout_, kMaxReplyTimeout);
      fail_request(std::nullopt);
    } else if (context_.state.get_control().is_waiting || context_.state.get_store().get_error()) {
      deadline_ = context_.host.get_time() + kRetryDelay;
    } else if (task_) {
      continue_task(task_->goal);
    } else if (std::optional<Goal> goal = select_goal()) {
      start_task(std::move(*goal));
    } else {
      end_task(kRetryDelay);
    }
  }
  return deadline_;
}

void Mirror::collect_metrics(Metrics& metrics) const {
  uint64_t remaining_bytes = 0;
  for (const auto& [id, peer] : peers_) {
    remaining_bytes = std::max(remaining_bytes, peer.status.receiver_missing_bytes);
  }
  metrics.add_gauge("mirror_remaining_bytes",
                    context_.state.get_history().get_gaps().empty() ? 0 : remaining_bytes);
  metrics.add_counter("mirrored_bytes_total", copied_bytes_);
  metrics.add_counter("repairs_total", repair_count_);
  metrics.add_counter("mirrored_trims_total", fetched_trim_count_);
  metrics.add_counter("mirror_failed_requests_total", failed_request_count_);
  metrics.add_counter("mirror_digest_mismatches_total", mismatch_count_);
}

std::optional<Mirror::Goal> Mirror::select_goal() {
  if (has_missed_trim()) {
    return FetchNewest{};
  }
  const HistoryIndex& history = context_.state.get_history();
  std::optional<Goal> goal;
  uint64_t batch_count = 0;
  for (const BatchRange gap : history.get_gaps()) {
    const uint64_t end = history.get_intervals()[history.find_interval(gap.first)].batch_count;
    if (end < sweep_batch_) {
      batch_count = end;
      goal = SplitInterval{end};
    }
  }
  for (const uint64_t lost : history.get_lost_checkpoints()) {
    if (lost < sweep_batch_ && lost > batch_count) {
      batch_count = lost;
      goal = RepairCheckpoint{lost};
    }
  }
  sweep_batch_ = goal ? batch_count : UINT64_MAX;
  return goal;
}

bool Mirror::has_missed_trim() {
  const TimePoint now = context_.host.get_time();
  LogPrefix newest = context_.state.get_trim_point();
  if (trim_lag_ && newest.is_before(trim_lag_->trim_point)) {
    const bool is_overdue = now >= trim_lag_->start_time + kTrimTimeout;
    if (is_overdue) {
      trim_lag_.reset();
    }
    return is_overdue;
  }
  trim_lag_.reset();
  for (const auto& [id, peer] : peers_) {
    if (newest.is_before(peer.status.trim_point)) {
      newest = peer.status.trim_point;
      trim_lag_ = {newest, now};
    }
  }
  return false;
}

void Mirror::start_task(Goal goal) {
  task_ = Task{std::move(goal)};
  end_request();
}

void Mirror::start_copy(uint64_t end_batch) {
  const HistoryIndex& history = context_.state.get_history();
  const std::vector<Interval>& intervals = history.get_intervals();
  const uint64_t origin = history.get_origin().batch_count;
  if (std::exchange(suspension_origin_, origin) != origin) {
    suspended_copies_.clear();
  }
  const auto suspended = suspended_copies_.extract(end_batch);
  // Retention or a retired log may have closed the gap in the meantime.
  const size_t index = history.find_interval(end_batch - 1);
  if (index > 0 && history.find_gap({intervals[index - 1].batch_count, end_batch})) {
    start_task(suspended ? std::move(suspended.mapped())
                         : IntervalCopy(intervals[index - 1], intervals[index]));
  } else {
    end_task({});
  }
}

void Mirror::end_task(Duration delay) {
  task_.reset();
  end_request();
  deadline_ += delay;
  if (delay == Duration::zero()) {
    reply_timeout_ = kReplyTimeout;
  }
}

template <typename Message>
void Mirror::send_request(Message request) {
  const TimePoint now = context_.host.get_time();
  const auto peer = peers_.find(source_);
  if (peer == peers_.end() || now - peer->second.status_time > reply_timeout_ ||
      peer->second.status.generation.get_number() != context_.state.get_generation().get_number()) {
    fail_request(std::nullopt);
    return;
  }
  request.request_id = request_id_ = ++request_count_;
  deadline_ = now + reply_timeout_;
  context_.host.send(peer->second.link, request);
}

void Mirror::end_request() {
  request_id_ = 0;
  deadline_ = context_.host.get_time();
}

void Mirror::continue_task(const Goal& goal) {
  const auto request_at_most = [&](uint64_t batch_count) {
    send_request(CheckpointRequest{0, CheckpointSelector::kBatchCountAtMost, batch_count});
  };
  std::visit(Overloaded{[&](FetchNewest /*fetch*/) { request_at_most(UINT64_MAX); },
                        [&](RepairCheckpoint repair) { request_at_most(repair.batch_count); },
                        [&](SplitInterval split) { request_at_most(split.end_batch - 1); },
                        [&](const IntervalCopy& copy) { continue_copy(copy); }},
             goal);
}

void Mirror::continue_copy(const IntervalCopy& copy) {
  const HistoryIndex& history = context_.state.get_history();
  const BatchRange remaining = copy.get_remaining();
  if (remaining.is_empty() && copy.commit_extents(context_.state)) {
    ++repair_count_;
    end_task({});
  } else if (remaining.is_empty()) {
    ++mismatch_count_;
    context_.host.write_log(
        wire::LogLevel::kError,
        fmt::format("the mirrored batches below {} differ from the checkpoint's history digest; "
                    "run `fenceline verify`",
                    remaining.end));
    end_task(kMismatchDelay);
  } else if (const std::optional<Extent> extent = history.locate_batch(remaining.first)) {
    read_local_batches(*extent, remaining.end);
  } else if (const auto gap = history.find_gap(remaining); gap && gap->first == remaining.first) {
    send_request(HistoryRequest{0, gap->first, gap->end, kRequestBytes});
  } else {
    // Retention removed the interval.
    end_task({});
  }
}

void Mirror::read_local_batches(const Extent& extent, uint64_t end_batch) {
  request_id_ = ++request_count_;
  deadline_ = kNoDeadline;
  const auto on_batches = [this, request_id = request_id_](const Result<ValueRun>& run) {
    if (!task_ || request_id != request_id_) {
      return;
    }
    if (run) {
      std::get<IntervalCopy>(task_->goal).add_local_batches(run->values);
      end_request();
    } else {
      end_task(kRetryDelay);
    }
  };
  context_.reader.read_batches(extent, end_batch, kMaxRunBytes, on_batches);
}

void Mirror::apply_checkpoint(const Goal& goal, const std::optional<StoredCheckpoint>& stored) {
  NodeState& state = context_.state;
  const Checkpoint checkpoint = stored ? stored->certified.checkpoint : Checkpoint{};
  const auto* split = std::get_if<SplitInterval>(&goal);
  const auto* repair = std::get_if<RepairCheckpoint>(&goal);
  if (split != nullptr && checkpoint.batch_count < split->end_batch) {
    const HistoryIndex& history = state.get_history();
    const size_t index = history.find_interval(split->end_batch - 1);
    const bool is_inside = stored && index > 0 &&
                           checkpoint.batch_count > history.get_intervals()[index - 1].batch_count;
    if (is_inside && !state.add_mirrored_checkpoint(*stored)) {
      end_task(kRetryDelay);
    } else {
      start_copy(split->end_batch);
    }
  } else if (repair != nullptr && stored && checkpoint.batch_count == repair->batch_count) {
    repair_count_ += state.add_mirrored_checkpoint(*stored) ? 1 : 0;
    end_task({});
  } else if (std::holds_alternative<FetchNewest>(goal) && stored &&
             state.can_trim_to(checkpoint.prefix)) {
    fetched_trim_count_ += context_.install_checkpoint(checkpoint, wire::encode(*stored)) ? 1 : 0;
    end_task({});
  } else {
    fail_request(ReadStatus::kUnavailable);
  }
}

void Mirror::fail_request(std::optional<ReadStatus> status) {
  FENCELINE_CHECK(task_.has_value());
  ++failed_request_count_;
  end_request();
  select_next_source();
  task_->refusal_count += status ? 1 : 0;
  task_->out_of_retention_count += status == ReadStatus::kOutOfRetention ? 1 : 0;
  if (++task_->failure_count + 1 >= context_.config.get_memory_node_count()) {
    abandon_task(*task_);
  }
}

void Mirror::abandon_task(const Task& task) {
  HistoryIndex& history = context_.state.get_history();
  const uint32_t majority = context_.config.get_quorums().memory_majority;
  const bool majority_lacks_data = task.refusal_count + 1 >= majority;
  const auto* split = std::get_if<SplitInterval>(&task.goal);
  const auto* repair = std::get_if<RepairCheckpoint>(&task.goal);
  if (split != nullptr && task.out_of_retention_count >= majority) {
    history.remove_before(split->end_batch);
  } else if (split != nullptr && majority_lacks_data) {
    // Each peer has a gap here too, but together they may hold every batch.
    start_copy(split->end_batch);
    return;
  } else if (repair != nullptr && repair->batch_count == history.get_origin().batch_count) {
    // Removing the oldest checkpoint also removes the batches up to the next one.
    if (task.refusal_count >= majority) {
      history.remove_checkpoint(repair->batch_count);
    }
  } else if (repair != nullptr && majority_lacks_data) {
    // The peers missed or merged that checkpoint. Replay starts from an earlier one instead.
    history.remove_checkpoint(repair->batch_count);
  } else if (const auto* copy = std::get_if<IntervalCopy>(&task.goal)) {
    suspended_copies_.emplace(copy->get_remaining().end, *copy);
  }
  end_task(kRetryDelay);
}

void Mirror::select_next_source() {
  do {
    source_.value = (source_.value + 1) % context_.config.get_memory_node_count();
  } while (source_ == context_.id);
}

}  // namespace fenceline::memory
