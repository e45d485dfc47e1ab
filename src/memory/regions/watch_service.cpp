#include "memory/regions/watch_service.h"

#include <algorithm>

namespace fenceline::memory {
namespace {

// Above the bulk limit plus the largest run, so only a watcher that has stopped reading reaches it.
constexpr size_t kControlBacklogBytes = kBulkBacklogBytes + 2 * kMaxRunBytes + kMaxRegisterBytes;
// A batched report leaves this early if a write has just been reported, since the node is then
// unlikely to get the next one during the send.
constexpr Duration kMinReportInterval = kReportInterval * 4 / 5;

// The operator's commands must read a single survivor, and must not take a restart for a loss.
bool is_withheld_from(const NodeContext& context, Principal watcher) {
  return context.is_withheld() && watcher.role != Role::kOperator;
}

}  // namespace

void WatchService::Watch::move_cursor(Epoch next_epoch, uint64_t next_index) {
  epoch = next_epoch;
  index = next_index;
  echo_version = 0;
  echo_deadline = kNoDeadline;
}

void WatchService::handle_watch(wire::LinkId link, Principal watcher, const WatchRequest& request) {
  const RegionSet& regions = context_.state.get_regions();
  Watch* watch = find_watch(link);
  if (watch == nullptr) {
    watch = &watches_.emplace_back();
    watch->link = link;
    watch->watcher = watcher;
    watch->last_replacement = regions.get_last_replacement();
  } else if (watch->mode != request.mode && !regions.get_epochs().empty()) {
    const EpochRegions& newest = regions.get_epochs().rbegin()->second;
    watch->digests_end = newest.log.get_prefix(newest.published_length);
  }
  watch->mode = request.mode;
  watch->should_show_withheld_logs = request.should_show_withheld_logs;
  watch->requested_pace = request.pace;
  arranged_for_leader_.reset();
  watch->complete_version = 0;
}

void WatchService::handle_sync(wire::LinkId link, const SyncRequest& request) {
  if (Watch* watch = find_watch(link)) {
    context_.state.get_store().request_commit();
    watch->sync = PendingSync{request.request_id, context_.state.get_store().get_append_position()};
    watch->complete_version = 0;
  }
}

WatchService::Watch* WatchService::find_watch(wire::LinkId link) {
  const auto watch = std::ranges::find(watches_, link, &Watch::link);
  return watch == watches_.end() ? nullptr : &*watch;
}

void WatchService::remove_link(wire::LinkId link) {
  std::erase_if(watches_, [&](const Watch& watch) { return watch.link == link; });
  arranged_for_leader_.reset();
}

// Cursors pass over the logs that the node abstains from. When voting from disk reveals those
// logs, the watchers must reconnect and watch again from the trim point.
void WatchService::close_incomplete_watches() {
  const ControlState& control = context_.state.get_published_control();
  const std::optional<Epoch> previous =
      std::exchange(watched_abstention_, control.abstention_epoch);
  if (previous <= control.abstention_epoch || previous < context_.state.get_trim_point().epoch) {
    return;
  }
  for (const Watch& watch : watches_) {
    context_.host.close_link(watch.link);
  }
  watches_.clear();
}

TimePoint WatchService::send_reports() {
  close_incomplete_watches();
  const ReplicaId leader = context_.config.get_leader(context_.state.get_control().epoch.term);
  if (arranged_for_leader_ != leader) {
    arrange_watches(leader);
  }
  const uint64_t version =
      permissions_.get_table_version() + context_.state.get_regions().get_version();
  const TimePoint now = context_.host.get_time();
  TimePoint deadline = kNoDeadline;
  Watch* oldest_deferred = nullptr;
  for (Watch& watch : watches_) {
    if (watch.complete_version == version || !can_defer_reports(watch)) {
      deadline = std::min(deadline, serve_watch(watch, version, now));
    } else if (oldest_deferred == nullptr ||
               watch.last_report_time < oldest_deferred->last_report_time) {
      oldest_deferred = &watch;
    }
  }
  if (oldest_deferred == nullptr) {
    return deadline;
  }
  if (now < oldest_deferred->last_report_time + kMinReportInterval) {
    return std::min(deadline, oldest_deferred->last_report_time + kReportInterval);
  }
  // One in each round, so that a write waits for at most one such send.
  std::ignore = serve_watch(*oldest_deferred, version, now);
  return now;
}

// A watch whose last round of reports was cut short continues as soon as its link has room.
bool WatchService::can_defer_reports(const Watch& watch) const {
  return watch.is_batched && watch.complete_version != 0 && !watch.sync &&
         watch.table_version == permissions_.get_table_version();
}

TimePoint WatchService::serve_watch(Watch& watch, uint64_t version, TimePoint now) {
  if (watch.complete_version != version || watch.echo_deadline <= now) {
    watch.complete_version = 0;
    if (!report_control(watch)) {
      return kNoDeadline;
    }
    if (!report_logs(watch)) {
      return kNoDeadline;
    }
    watch.complete_version = version;
  }
  if (watch.sync && watch.sync->position <= context_.state.get_store().get_committed_position()) {
    context_.host.send(watch.link, SyncReply{watch.sync->request_id});
    watch.sync.reset();
  }
  return watch.echo_deadline;
}

void WatchService::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("watches", watches_.size());
  metrics.add_gauge("batched_watches", std::ranges::count_if(watches_, &Watch::is_batched));
  metrics.add_counter("overtaken_watches_total", overtaken_count_);
}

// Each send takes microseconds. An acknowledgment needs the MACs of the leader and of its first f
// successors, so those go first. Subscribers follow, the oldest first.
void WatchService::arrange_watches(ReplicaId leader) {
  const uint32_t replica_count = context_.config.get_replica_count();
  std::ranges::stable_sort(watches_, {}, [&](const Watch& watch) {
    return watch.watcher.role == Role::kReplica
               ? (watch.watcher.index + replica_count - leader.value) % replica_count
               : replica_count + (watch.requested_pace == ReportPace::kImmediate ? 0 : 1);
  });
  size_t subscriber_count = 0;
  for (Watch& watch : watches_) {
    const Role role = watch.watcher.role;
    subscriber_count += role == Role::kSubscriber ? 1 : 0;
    const bool is_favored =
        role == Role::kReplica || role == Role::kOperator ||
        (role == Role::kSubscriber && subscriber_count <= kMaxFavoredSubscribers);
    watch.is_batched = watch.requested_pace == ReportPace::kAutomatic
                           ? !is_favored
                           : watch.requested_pace == ReportPace::kBatched;
  }
  arranged_for_leader_ = leader;
}

bool WatchService::report_control(Watch& watch) {
  const NodeState& state = context_.state;
  const std::optional<Checkpoint>& checkpoint = state.get_checkpoint();
  const bool has_new_table = watch.table_version != permissions_.get_table_version();
  const bool has_new_checkpoint = checkpoint && checkpoint->prefix != watch.trim_point;
  if (!has_new_table && !has_new_checkpoint) {
    return true;
  }
  if (context_.host.get_backlog_bytes(watch.link) >= kControlBacklogBytes) {
    return false;
  }
  const auto& changes = state.get_published_control().node_changes;
  if (std::exchange(watch.node_change_count, changes.size()) != changes.size()) {
    context_.host.send(watch.link, NodeChangesReport{changes});
  }
  if (has_new_checkpoint) {
    report_checkpoint(watch, *checkpoint);
  }
  if (has_new_table) {
    watch.table_version = permissions_.get_table_version();
    context_.host.send(
        watch.link,
        TableReport{permissions_.make_table(is_withheld_from(context_, watch.watcher))});
  }
  return true;
}

void WatchService::report_checkpoint(Watch& watch, const Checkpoint& checkpoint) {
  const LogPrefix& prefix = checkpoint.prefix;
  const LogPrefix& replacement = context_.state.get_regions().get_last_replacement();
  const bool is_log_replaced =
      replacement != watch.last_replacement && replacement.epoch == prefix.epoch;
  const bool is_behind = LogPrefix{watch.epoch, watch.index, {}}.is_before(prefix);
  if (is_behind || (is_log_replaced && watch.epoch == prefix.epoch)) {
    watch.move_cursor(prefix.epoch, prefix.length);
  }
  if (is_behind && watch.table_version > 0 && watch.mode != WatchMode::kTableOnly) {
    ++overtaken_count_;
  }
  watch.trim_point = prefix;
  watch.last_replacement = replacement;
  context_.host.send(watch.link, CheckpointReport{checkpoint, is_log_replaced});
}

bool WatchService::report_logs(Watch& watch) {
  if (watch.mode == WatchMode::kTableOnly || is_withheld_from(context_, watch.watcher)) {
    return true;
  }
  const ControlState& control = context_.state.get_published_control();
  const auto& epochs = context_.state.get_regions().get_epochs();
  for (auto entry = epochs.lower_bound(watch.epoch);
       entry != epochs.end() && entry->first <= control.epoch; ++entry) {
    const auto& [epoch, regions] = *entry;
    if (!(control.knows_regions_of(epoch) || watch.should_show_withheld_logs) ||
        regions.published_length == 0) {
      continue;
    }
    if (epoch != watch.epoch) {
      watch.move_cursor(epoch, 0);
    }
    if (!report_epoch(watch, regions, epoch < control.epoch)) {
      return false;
    }
  }
  return true;
}

bool WatchService::report_epoch(Watch& watch, const EpochRegions& regions, bool is_sealed) {
  report_.echoes.clear();
  regions.collect_echoes(watch.echo_version, report_.echoes);
  report_.decided_length = std::min(regions.decided_length, regions.published_length);
  const auto is_link_full = [&] {
    return context_.host.get_backlog_bytes(watch.link) >= kBulkBacklogBytes;
  };
  while (watch.index < regions.published_length) {
    if (is_link_full()) {
      return false;
    }
    report_next_run(watch, regions);
  }
  if (report_.echoes.empty()) {
    return true;
  }
  const TimePoint now = context_.host.get_time();
  watch.echo_deadline = std::min(watch.echo_deadline, now + kLazyEchoDelay);
  if (watch.epoch.is_fast() && !is_sealed && !watch.sync && now < watch.echo_deadline) {
    return true;
  }
  if (is_link_full()) {
    return false;
  }
  send_log_report(watch, {watch.epoch, watch.index, {}, {}, {}});
  return true;
}

void WatchService::report_next_run(Watch& watch, const EpochRegions& regions) {
  const bool has_bytes = watch.mode == WatchMode::kBytes &&
                         watch.digests_end.is_before({watch.epoch, watch.index + 1, {}});
  LogRun run = regions.log.get_run(watch.index, regions.published_length, has_bytes);
  Bytes certificate;
  if (watch.index == 0 && run.registers.is_empty()) {
    append_register(certificate, regions.log.get_certificate());
    run = regions.log.get_run(0, 1, false);
    run.registers = {certificate};
  }
  send_log_report(watch, run);
}

void WatchService::send_log_report(Watch& watch, const LogRun& run) {
  report_.run = run;
  context_.host.send(watch.link, report_);
  report_.echoes.clear();
  watch.index += run.get_count();
  watch.echo_version = context_.state.get_regions().get_version();
  watch.echo_deadline = kNoDeadline;
  watch.last_report_time = context_.host.get_time();
}

}  // namespace fenceline::memory
