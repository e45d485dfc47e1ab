#include "memory/history/backfill.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/overloaded.h"

namespace fenceline::memory {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxReplyTimeout = std::chrono::seconds(4);
// Copying again at once would fill the disk with records that nothing refers to.
constexpr Duration kMismatchDelay = std::chrono::seconds(10);
constexpr Duration kFirstStallReportDelay = std::chrono::seconds(5);
constexpr Duration kStallReportInterval = std::chrono::minutes(1);
constexpr uint64_t kRequestBytes = 4 * kMiB;

// Empty unless the index has a copy of the checkpoint at `batch_count`.
RecordSpan find_checkpoint_parts(const HistoryIndex& history, uint64_t batch_count) {
  const auto& intervals = history.get_intervals();
  const auto found = std::ranges::find(intervals, batch_count, &Interval::batch_count);
  return found == intervals.end() ? RecordSpan{} : found->checkpoint_parts;
}

}  // namespace

void Backfill::handle_reply(const CheckpointReply& reply) {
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

void Backfill::handle_reply(const HistoryReply& reply) {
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
  copy->add_copied_batches(reply.batches);
  if (reply.is_last) {
    end_request();
  } else {
    deadline_ = context_.host.get_time() + reply_timeout_;
  }
}

void Backfill::poll() {
  while (context_.host.get_time() >= deadline_) {
    if (request_id_ != 0) {
      reply_timeout_ = std::min(2 * reply_timeout_, kMaxReplyTimeout);
      fail_request(std::nullopt);
    } else if (context_.state.get_control().is_waiting || context_.state.get_store().get_error()) {
      deadline_ = context_.host.get_time() + kRetryDelay;
    } else if (task_) {
      continue_task(task_->goal);
    } else if (std::optional<Goal> goal = select_goal()) {
      is_interval_unsplit_ = false;
      mirrors_.connect_mirrors();
      start_task(std::move(*goal));
    } else {
      end_task(kRetryDelay);
    }
  }
}

void Backfill::collect_metrics(Metrics& metrics) const {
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

std::optional<Backfill::Goal> Backfill::select_goal() {
  if (has_missed_trim()) {
    return FetchNewest{};
  }
  const HistoryIndex& history = context_.state.get_history();
  std::optional<Goal> goal;
  uint64_t batch_count = 0;
  for (const BatchRange gap : history.get_gaps()) {
    const uint64_t end = history.get_required_batches(history.find_interval(gap.first)).end;
    if (end < sweep_batch_) {
      batch_count = end;
      goal = SplitInterval{end};
    }
  }
  for (const BatchRange suspect : history.get_suspect_ranges()) {
    if (suspect.end < sweep_batch_ && suspect.end > batch_count) {
      batch_count = suspect.end;
      goal = SplitInterval{suspect.end};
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

bool Backfill::has_missed_trim() {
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

void Backfill::start_task(Goal goal) {
  task_ = Task{std::move(goal)};
  end_request();
}

void Backfill::start_copy(uint64_t end_batch) {
  const HistoryIndex& history = context_.state.get_history();
  const std::vector<Interval>& intervals = history.get_intervals();
  suspended_copies_.erase(suspended_copies_.begin(),
                          suspended_copies_.upper_bound(history.get_origin().batch_count));
  const auto suspended = suspended_copies_.extract(end_batch);
  // Retention or a retired log may have closed the gap in the meantime.
  const size_t index = history.find_interval(end_batch - 1);
  const BatchRange batches = history.get_required_batches(index);
  if (!history.needs_repair(batches)) {
    end_task({});
  } else if (suspended && suspended.mapped().get_batches() == batches) {
    start_task(std::move(suspended.mapped()));
  } else {
    start_task(IntervalCopy(intervals[index - 1], intervals[index], batches.end));
  }
}

void Backfill::end_task(Duration delay) {
  task_.reset();
  end_request();
  deadline_ += delay;
  if (delay == Duration::zero()) {
    reply_timeout_ = kReplyTimeout;
    stall_report_time_.reset();
  }
}

template <typename Message>
void Backfill::send_request(Message request, uint64_t last_batch) {
  const TimePoint now = context_.host.get_time();
  const std::optional<wire::LinkId> link = find_source_link(last_batch);
  if (!link) {
    fail_request(std::nullopt);
    return;
  }
  request.request_id = request_id_ = ++request_count_;
  deadline_ = now + reply_timeout_;
  context_.host.send(*link, request);
}

void Backfill::end_request() {
  request_id_ = 0;
  deadline_ = context_.host.get_time();
}

void Backfill::start_disk_request() {
  request_id_ = 0;
  deadline_ = kNoDeadline;
}

bool Backfill::is_reachable(const Peer& peer) const {
  return context_.host.get_time() - peer.status_time <= reply_timeout_ &&
         peer.status.generation.get_number() == context_.state.get_generation().get_number();
}

std::optional<size_t> Backfill::find_source_mirror() const {
  const uint32_t node_count = context_.config.get_memory_node_count();
  return source_.value < node_count ? std::nullopt : std::optional(source_.value - node_count);
}

std::optional<wire::LinkId> Backfill::find_source_link(uint64_t batch) const {
  if (const std::optional<size_t> mirror = find_source_mirror()) {
    return is_interval_unsplit_ ? std::nullopt : mirrors_.find_link(*mirror, batch);
  }
  const auto peer = peers_.find(source_);
  return peer != peers_.end() && is_reachable(peer->second) ? std::optional(peer->second.link)
                                                            : std::nullopt;
}

void Backfill::request_checkpoint(uint64_t max_batch_count) {
  send_request(CheckpointRequest{0, CheckpointSelector::kBatchCountAtMost, max_batch_count},
               max_batch_count);
}

void Backfill::continue_task(Goal& goal) {
  std::visit(Overloaded{[&](FetchNewest /*fetch*/) { request_checkpoint(UINT64_MAX); },
                        [&](RepairCheckpoint& repair) { continue_repair(repair); },
                        [&](SplitInterval split) { continue_split(split); },
                        [&](IntervalCopy& copy) { continue_copy(copy); }},
             goal);
}

void Backfill::continue_repair(RepairCheckpoint& repair) {
  const RecordSpan parts = find_checkpoint_parts(context_.state.get_history(), repair.batch_count);
  if (parts.is_empty() || std::exchange(repair.has_read_disk, true)) {
    request_checkpoint(repair.batch_count);
    return;
  }
  start_disk_request();
  context_.reader.read_checkpoint(parts, [this, &repair](const Result<StoredCheckpoint>& stored) {
    if (stored) {
      context_.state.get_history().clear_suspect_checkpoint(repair.batch_count);
      ++repair_count_;
      end_task({});
    } else {
      repair.has_read_disk = !context_.state.get_store().get_error();
      end_request();
    }
  });
}

// A peer whose trims have stopped would answer with its last checkpoint, however old that is.
void Backfill::continue_split(SplitInterval split) {
  const auto source = peers_.find(source_);
  const auto is_better_source = [&](const auto& entry) {
    const PeerStatus& status = entry.second.status;
    return is_reachable(entry.second) && status.holds_batch(status.batch_count - 1) &&
           source->second.status.batch_count < std::min(status.batch_count, split.end_batch);
  };
  if (source != peers_.end() && std::ranges::any_of(peers_, is_better_source)) {
    fail_request(std::nullopt);
  } else {
    request_checkpoint(split.end_batch - 1);
  }
}

void Backfill::continue_copy(IntervalCopy& copy) {
  HistoryIndex& history = context_.state.get_history();
  const BatchRange remaining = copy.get_remaining();
  const std::optional<Extent> extent = history.locate_batch(remaining.first);
  if (!copy.get_buffer().is_empty()) {
    start_disk_request();
    context_.state.write_mirrored_batches(copy.get_first_buffered_batch(), copy.get_buffer(),
                                          [this, &copy](PinnedCopyFile file) {
                                            copy.add_file(std::move(file));
                                            end_request();
                                          });
  } else if (remaining.is_empty() && copy.commit_extents(history)) {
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
  } else if (extent && copy.get_replaced().is_empty()) {
    verify_local_batches(copy, *extent);
  } else if (const auto gap = extent ? copy.get_replaced() : history.find_gap(remaining);
             gap && gap->first == remaining.first) {
    send_request(HistoryRequest{0, gap->first, gap->end, kRequestBytes}, gap->end - 1);
  } else {
    // Retention removed the interval.
    end_task({});
  }
}

void Backfill::verify_local_batches(IntervalCopy& copy, const Extent& extent) {
  start_disk_request();
  copy.enter_local_extent(extent.batches.end);
  const auto on_batches = [this, &copy](const Result<ValueRun>& run) {
    if (run && !run->has_skipped_records) {
      copy.add_local_batches(run->values);
    } else if (!context_.state.get_store().get_error()) {
      // A disk that fails every read would fail those of a new copy too, so poll waits for it.
      copy.replace_local_extent();
    }
    end_request();
  };
  context_.reader.read_batches(extent, copy.get_remaining().end, kMaxRunBytes, on_batches);
}

void Backfill::copy_local_batches(IntervalCopy& copy, const Extent& extent) {
  start_disk_request();
  const auto on_batches = [this, &copy](const Result<ValueRun>& run) {
    if (run) {
      copy.add_copied_batches(run->values);
      start_task(std::move(copy));
    } else {
      suspend_copy(copy);
    }
  };
  context_.reader.read_batches(extent, copy.get_remaining().end, kMaxRunBytes, on_batches);
}

void Backfill::suspend_copy(IntervalCopy& copy) {
  const uint64_t end_batch = copy.get_batches().end;
  suspended_copies_.emplace(end_batch, std::move(copy));
  end_task(kRetryDelay);
}

void Backfill::apply_checkpoint(const Goal& goal, const std::optional<StoredCheckpoint>& stored) {
  NodeState& state = context_.state;
  const Checkpoint checkpoint = stored ? stored->certified.checkpoint : Checkpoint{};
  const auto* split = std::get_if<SplitInterval>(&goal);
  const auto* repair = std::get_if<RepairCheckpoint>(&goal);
  if (split != nullptr && checkpoint.batch_count < split->end_batch) {
    const HistoryIndex& history = state.get_history();
    const size_t index = history.find_interval(split->end_batch - 1);
    const bool is_inside = stored && index > 0 &&
                           checkpoint.batch_count > history.get_intervals()[index - 1].batch_count;
    if (is_inside) {
      start_disk_request();
      state.add_mirrored_checkpoint(*stored, [this, split] { start_copy(split->end_batch); });
    } else {
      start_copy(split->end_batch);
    }
  } else if (repair != nullptr && stored && checkpoint.batch_count == repair->batch_count) {
    start_disk_request();
    state.add_mirrored_checkpoint(*stored, [this] {
      ++repair_count_;
      end_task({});
    });
  } else if (std::holds_alternative<FetchNewest>(goal) && stored &&
             state.can_trim_to(checkpoint.prefix)) {
    fetched_trim_count_ += context_.install_checkpoint(checkpoint, wire::encode(*stored)) ? 1 : 0;
    end_task({});
  } else {
    fail_request(ReadStatus::kOutOfRetention);
  }
}

void Backfill::fail_request(std::optional<ReadStatus> status) {
  FENCELINE_CHECK(task_.has_value());
  ++failed_request_count_;
  if (const std::optional<size_t> mirror = find_source_mirror()) {
    // Only peers count towards a majority.
    status.reset();
    mirrors_.renew_summary(*mirror);
  }
  end_request();
  select_next_source();
  task_->refusal_count += status ? 1 : 0;
  task_->absence_count += status == ReadStatus::kOutOfRetention ? 1 : 0;
  if (++task_->failure_count + 1 >=
      context_.config.get_memory_node_count() + mirrors_.get_count()) {
    report_stall();
    abandon_task(*task_);
  }
}

void Backfill::report_stall() {
  const TimePoint now = context_.host.get_time();
  stall_report_time_ = stall_report_time_.value_or(now + kFirstStallReportDelay);
  if (now < *stall_report_time_) {
    return;
  }
  stall_report_time_ = now + kStallReportInterval;
  if (const std::vector<std::string> mirrors = mirrors_.list_unreachable_mirrors();
      !mirrors.empty()) {
    context_.host.write_log(
        wire::LogLevel::kWarning,
        fmt::format("waiting for history that no reachable server supplies; start {}, or restart "
                    "this node with the current cluster.toml if a mirror has moved",
                    fmt::join(mirrors, ", ")));
  }
}

void Backfill::abandon_task(Task& task) {
  HistoryIndex& history = context_.state.get_history();
  if (auto* copy = std::get_if<IntervalCopy>(&task.goal)) {
    // Every peer was tried, so the next sweep would start with the same one.
    select_next_source();
    if (const std::optional<Extent> extent = history.locate_batch(copy->get_remaining().first)) {
      copy_local_batches(*copy, *extent);
    } else {
      suspend_copy(*copy);
    }
    return;
  }
  if (const auto* split = std::get_if<SplitInterval>(&task.goal)) {
    const size_t index = std::max<size_t>(history.find_interval(split->end_batch - 1), 1);
    const uint64_t first_batch = history.get_intervals()[index - 1].batch_count;
    const bool is_stored = !history.find_gap({first_batch, split->end_batch});
    if (retention_.may_abandon_history(split->end_batch, is_stored)) {
      // The interval can end in a lost range, beyond its required batches.
      const bool is_last_required = history.get_required_batches(index).end == split->end_batch;
      history.expire_before(is_last_required ? history.get_intervals()[index].batch_count
                                             : split->end_batch);
    } else if (is_stored || is_refused_by_majority(task)) {
      // No peer has the whole interval, but together the nodes may hold every batch.
      is_interval_unsplit_ = true;
      start_copy(split->end_batch);
      return;
    }
  } else if (const auto* repair = std::get_if<RepairCheckpoint>(&task.goal)) {
    abandon_repair(task, repair->batch_count);
  }
  end_task(kRetryDelay);
}

void Backfill::abandon_repair(const Task& task, uint64_t batch_count) {
  HistoryIndex& history = context_.state.get_history();
  const bool is_stored = !find_checkpoint_parts(history, batch_count).is_empty();
  // Removing the oldest checkpoint also removes the batches up to the next one. Without any other,
  // replay starts from an earlier one, unless the batches in between are lost.
  const bool may_remove =
      batch_count == history.get_origin().batch_count
          ? retention_.may_abandon_history(batch_count + 1, is_stored) ||
                (task.absence_count >= context_.config.get_quorums().memory_majority &&
                 (!is_stored || !retention_.can_retain_more()))
          : is_refused_by_majority(task) && !history.get_lost_history().is_range_end(batch_count);
  if (may_remove) {
    history.remove_checkpoint(batch_count);
  }
}

bool Backfill::is_refused_by_majority(const Task& task) const {
  return task.refusal_count + 1 >= context_.config.get_quorums().memory_majority;
}

void Backfill::select_next_source() {
  do {
    source_.value =
        (source_.value + 1) % (context_.config.get_memory_node_count() + mirrors_.get_count());
  } while (source_ == context_.id);
}

}  // namespace fenceline::memory
