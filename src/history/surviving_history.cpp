#include "history/surviving_history.h"

#include <set>

#include "base/error.h"
#include "history/state_replay.h"

namespace fenceline::history {
namespace {

using learner::NodeSet;

const config::SignedGeneration& get_node_generation(const NodeSource& node) {
  return node.reader.get_generation_report().generation.current;
}

// The first value in [first, end) for which `predicate` is false, or `end`, by bisection.
uint64_t find_partition_point(uint64_t first, uint64_t end,
                              const std::function<bool(uint64_t)>& predicate) {
  while (first < end) {
    const uint64_t middle = first + (end - first) / 2;
    if (predicate(middle)) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  return first;
}

// Fails if `error` is an I/O error, behind which the data can be intact.
Result<> check_disk_error(size_t node, const Error& error) {
  if (error.code == ErrorCode::kSystem) {
    return make_error(error.code, "memory-{}: {}", node, error.message);
  }
  return {};
}

// Both arguments ascend, and so does the result.
std::vector<config::LostRange> intersect_ranges(
    const std::vector<config::LostRange>& left_ranges,
    const std::vector<config::LostRange>& right_ranges) {
  constexpr auto kGetBatchCount = &config::SurvivingOrigin::batch_count;
  std::vector<config::LostRange> common;
  for (const config::LostRange& left : left_ranges) {
    for (const config::LostRange& right : right_ranges) {
      const config::LostRange range{std::ranges::max(left.begin, right.begin, {}, kGetBatchCount),
                                    std::ranges::min(left.end, right.end, {}, kGetBatchCount)};
      if (range.begin.batch_count < range.end.batch_count) {
        common.push_back(range);
      }
    }
  }
  return common;
}

}  // namespace

bool can_enter_generation(const NodeSource& node, const config::Generation& generation) {
  return node.view.get_checkpoint().batch_count <=
         generation.get_shared_prefix(get_node_generation(node).statement.number).batch_count;
}

SurvivingHistory::SurvivingHistory(const config::ClusterConfig& config,
                                   std::vector<Result<NodeSource>> sources)
    : config_(config), sources_(std::move(sources)) {
  for (const Result<NodeSource>& source : sources_) {
    if (source && get_node_generation(*source).statement.number > generation_.statement.number) {
      generation_ = get_node_generation(*source);
    }
  }
  for (size_t node = 0; node < sources_.size(); ++node) {
    if (!sources_[node]) {
      continue;
    }
    readable_nodes_.set(node);
    const memory::Checkpoint& checkpoint = sources_[node]->view.get_checkpoint();
    if (can_enter_generation(*sources_[node], generation_.statement) &&
        newest_checkpoint_.prefix.is_before(checkpoint.prefix)) {
      newest_checkpoint_ = checkpoint;
    }
    for (const auto& [epoch, log] : sources_[node]->view.get_logs()) {
      const learner::Opening& opening = log.certificate.opening;
      if (log.status != learner::OpeningStatus::kInvalid && opening.epoch == epoch) {
        logs_.push_back({node, opening,
                         std::max(opening.anchor_batch_count, checkpoint.batch_count),
                         opening.get_batch_count(log.copy.get_length())});
      }
    }
  }
  std::ranges::stable_sort(logs_, std::greater(),
                           [](const UntrimmedLog& log) { return log.opening.epoch; });
}

void SurvivingHistory::add_site_mirrors(StandbyHistory& mirrors) {
  mirrors.read_summaries();
  mirrors.set_generation(generation_);
  unmirrored_ranges_ = mirrors.list_missing_ranges({UINT64_MAX, UINT64_MAX});
}

LoadedCheckpoint SurvivingHistory::read_checkpoint(uint64_t max_batch_count) {
  list_checkpoints();
  for (auto entry = std::prev(checkpoints_.upper_bound(max_batch_count));; --entry) {
    if (Result<LoadedCheckpoint> loaded = reload_checkpoint(entry->first)) {
      return std::move(*loaded);
    }
  }
}

NodeSet SurvivingHistory::select_tail_nodes(uint64_t generation, uint64_t batch_count) const {
  NodeSet nodes;
  for (size_t node = 0; node < sources_.size(); ++node) {
    const Result<NodeSource>& source = sources_[node];
    nodes[node] = source && source->view.get_checkpoint().batch_count <= batch_count &&
                  get_node_generation(*source).statement.number == generation;
  }
  return nodes;
}

Result<> SurvivingHistory::visit_batches(uint64_t first_batch, uint64_t end_batch,
                                         const BatchVisitor& visit) {
  for (uint64_t batch = first_batch; batch < end_batch;) {
    if (const auto untrimmed = untrimmed_batches_.find(batch);
        untrimmed != untrimmed_batches_.end()) {
      FENCELINE_RETURN_IF_ERROR(visit(untrimmed->second));
      ++batch;
      continue;
    }
    const Result<memory::PackedRegisters> run = read_trimmed_run(batch, end_batch, readable_nodes_);
    FENCELINE_RETURN_IF_ERROR(run);
    for (const ByteView value : *run) {
      FENCELINE_RETURN_IF_ERROR(visit(value));
      ++batch;
    }
  }
  return {};
}

Result<SurvivingHistory::Ranges> SurvivingHistory::find_ranges(const memory::Checkpoint& end,
                                                               const config::Generation& next,
                                                               const TailReader& read_tail) {
  NodeSet members;
  // A node takes only the batches after its checkpoint from the operator.
  uint64_t first_copyable_batch = UINT64_MAX;
  for (size_t node = 0; node < sources_.size(); ++node) {
    if (sources_[node] && can_enter_generation(*sources_[node], next)) {
      members.set(node);
      first_copyable_batch = std::min(first_copyable_batch, get_shared_batch_count(node));
    }
  }
  list_checkpoints();
  Ranges ranges;
  for (auto entry = checkpoints_.begin(); entry->first < end.batch_count; ++entry) {
    const memory::Checkpoint& start = entry->second.checkpoint;
    const memory::Checkpoint& interval_end = std::next(entry)->second.checkpoint;
    const bool follows_loss =
        !ranges.lost.empty() && ranges.lost.back().end.batch_count == start.batch_count;
    const bool must_copy_start = follows_loss && (entry->second.holders & members).none();
    const bool can_copy = start.batch_count >= first_copyable_batch;
    read_status_ = {};
    const IntervalPrefix prefix =
        must_copy_start && !can_copy
            ? IntervalPrefix{start.batch_count}
            : read_interval(start, interval_end, members, can_copy, read_tail);
    if (prefix.end_batch > start.batch_count && (prefix.is_copy_required || must_copy_start)) {
      if (ranges.copies.empty() || ranges.copies.back().end_batch != start.batch_count) {
        Result<LoadedCheckpoint> base = reload_checkpoint(start.batch_count);
        FENCELINE_RETURN_IF_ERROR(base);
        ranges.copies.push_back({std::move(*base)});
      }
      ranges.copies.back().end_batch = prefix.end_batch;
    }
    if (prefix.end_batch == interval_end.batch_count) {
      continue;
    }
    if (const auto hidden = checkpoint_errors_.upper_bound(prefix.end_batch);
        hidden != checkpoint_errors_.end() && hidden->first < interval_end.batch_count) {
      read_status_ = hidden->second;
    }
    if (!read_status_) {
      ranges.read_status = read_status_;
    }
    if (!follows_loss || prefix.end_batch > start.batch_count) {
      const Result<uint64_t> last_slot = compute_last_slot(start, prefix.end_batch);
      FENCELINE_RETURN_IF_ERROR(last_slot);
      ranges.lost.push_back({.begin = {prefix.end_batch, *last_slot}});
    }
    ranges.lost.back().end = {interval_end.batch_count, interval_end.seek_key};
  }
  ranges.lost = intersect_ranges(ranges.lost, unmirrored_ranges_);
  return ranges;
}

Result<bool> SurvivingHistory::has_lost_batch(uint64_t end_batch, bool can_skip_unreadable_data) {
  const config::LostHistory lost_history(generation_.statement);
  end_batch = std::min(end_batch, newest_checkpoint_.batch_count);
  for (uint64_t batch = lost_history.find_surviving_batch(find_complete_batch_count());
       batch < end_batch; batch = lost_history.find_surviving_batch(batch)) {
    const uint64_t range_end = std::min(lost_history.find_lost_batch(batch), end_batch);
    const uint64_t first_retained_batch = find_partition_point(
        batch, range_end, std::bind_front(&SurvivingHistory::is_expired, this));
    batch = read_trimmed_prefix(first_retained_batch, range_end, readable_nodes_);
    // Retention can overtake the read.
    if (batch == range_end || is_expired(batch)) {
      continue;
    }
    const uint64_t unmirrored_batch =
        intersect_ranges({{{batch}, {UINT64_MAX}}}, unmirrored_ranges_).front().begin.batch_count;
    batch = unmirrored_batch > batch ? unmirrored_batch : find_untrimmed_end(batch);
    if (batch == 0) {
      return can_skip_unreadable_data ? true : read_status_.map([] { return true; });
    }
  }
  return false;
}

uint64_t SurvivingHistory::read_last_expired_slot() {
  uint64_t last_slot = 0;
  for (Result<NodeSource>& source : sources_) {
    if (source) {
      last_slot = std::max(last_slot,
                           history::read_last_expired_slot(source->reader, generation_.statement));
    }
  }
  return last_slot;
}

uint64_t SurvivingHistory::find_complete_batch_count() const {
  uint64_t batch_count = 0;
  for (size_t node = 0; node < sources_.size(); ++node) {
    // A node that waits with a partial backup does not yet count the earlier history as a gap.
    if (const Result<NodeSource>& source = sources_[node];
        source && source->view.is_active() &&
        source->reader.get_generation_report().has_complete_history) {
      batch_count = std::max(batch_count, get_shared_batch_count(node));
    }
  }
  return batch_count;
}

// A node that retention passed while it was down reports the batch as missing until its mirror
// reaches it. So one node suffices if its rule explains the absence.
bool SurvivingHistory::is_expired(uint64_t batch) {
  uint32_t removal_count = 0;
  for (Result<NodeSource>& source : sources_) {
    const Result<memory::PackedRegisters> run = source.and_then(
        [&](NodeSource& node) { return node.reader.read_history(batch, batch + 1); });
    if (run || run.error().code != ErrorCode::kOutOfRetention) {
      continue;
    }
    const bool is_at_retention_limit =
        source->view.is_active() && !source->view.get_table().health.can_retain_more;
    if (is_at_retention_limit || ++removal_count == config_.get_quorums().memory_majority) {
      return true;
    }
  }
  return false;
}

uint64_t SurvivingHistory::find_untrimmed_end(uint64_t batch) const {
  uint64_t end_batch = 0;
  for (const UntrimmedLog& log : logs_) {
    const memory::GenerationState& state =
        sources_[log.node]->reader.get_generation_report().generation;
    const uint64_t number = generation_.statement.number;
    if (state.get_number() == number && state.min_next_number == number &&
        log.first_batch <= batch && batch < log.end_batch) {
      end_batch = std::max(end_batch, log.end_batch);
    }
  }
  return end_batch;
}

// The end of the batches below the checkpoint of `node` that belong to this history.
uint64_t SurvivingHistory::get_shared_batch_count(size_t node) const {
  const NodeSource& source = *sources_[node];
  const uint64_t number = get_node_generation(source).statement.number;
  return std::min(source.view.get_checkpoint().batch_count,
                  generation_.statement.get_shared_prefix(number).batch_count);
}

void SurvivingHistory::list_checkpoints() {
  if (!checkpoints_.try_emplace(0).second) {
    return;
  }
  const config::LostHistory lost_history(generation_.statement);
  for (size_t node = 0; node < sources_.size(); ++node) {
    const uint64_t max_batch_count = sources_[node] ? get_shared_batch_count(node) : 0;
    for (uint64_t batch_count = 0; batch_count < max_batch_count;) {
      const Result<IndexedCheckpoint> next =
          sources_[node]->reader.read_next_checkpoint(batch_count + 1);
      if (!next || next->batch_count > max_batch_count) {
        break;
      }
      batch_count = next->batch_count;
      if (next->loaded) {
        const memory::Checkpoint& checkpoint = next->loaded->certified.checkpoint;
        checkpoints_.insert({batch_count, {checkpoint}}).first->second.holders.set(node);
      } else if (const Result<> status = check_disk_error(node, next->loaded.error());
                 !status && lost_history.find_range(batch_count) == nullptr) {
        checkpoint_errors_[batch_count] = status;
      }
    }
  }
}

Result<LoadedCheckpoint> SurvivingHistory::reload_checkpoint(uint64_t batch_count) {
  LoadedCheckpoint best;
  for (size_t node = 0; node < sources_.size(); ++node) {
    if (!checkpoints_.at(batch_count).holders[node]) {
      continue;
    }
    Result<LoadedCheckpoint> loaded = sources_[node]->reader.read_checkpoint(
        memory::CheckpointSelector::kBatchCountAtLeast, batch_count);
    // Several epochs can have a checkpoint at one batch count.
    if (loaded && loaded->get_batch_count() == batch_count &&
        best.certified.checkpoint.prefix.is_before(loaded->certified.checkpoint.prefix)) {
      best = std::move(*loaded);
    }
  }
  if (best.get_batch_count() != batch_count) {
    return make_error(ErrorCode::kUnavailable,
                      "the checkpoint after {} batches has become unreadable; repeat the command",
                      batch_count);
  }
  return best;
}

SurvivingHistory::IntervalPrefix SurvivingHistory::read_interval(const memory::Checkpoint& start,
                                                                 const memory::Checkpoint& end,
                                                                 NodeSet members, bool can_copy,
                                                                 const TailReader& read_tail) {
  if (verify_interval(start, end, members, {})) {
    return {end.batch_count};
  }
  if (can_copy && verify_interval(start, end, readable_nodes_, logs_)) {
    return {end.batch_count, /*is_copy_required=*/true};
  }
  const uint64_t served_end = read_trimmed_prefix(start.batch_count, end.batch_count, members);
  const uint64_t end_batch =
      can_copy ? read_decided_prefix(served_end, end.batch_count, read_tail) : served_end;
  // If all batches are readable and their digest differs, any of them can be the wrong one.
  return end_batch == end.batch_count ? IntervalPrefix{start.batch_count}
                                      : IntervalPrefix{end_batch, end_batch > served_end};
}

uint64_t SurvivingHistory::read_trimmed_prefix(uint64_t first_batch, uint64_t end_batch,
                                               NodeSet nodes) {
  while (first_batch < end_batch) {
    const Result<memory::PackedRegisters> run = read_trimmed_run(first_batch, end_batch, nodes);
    if (!run) {
      break;
    }
    first_batch += run->count_registers().value_or(1);
  }
  return first_batch;
}

uint64_t SurvivingHistory::read_decided_prefix(uint64_t first_batch, uint64_t end_batch,
                                               const TailReader& read_tail) {
  uint64_t batch = read_trimmed_prefix(first_batch, end_batch, readable_nodes_);
  std::set<uint64_t> generations;
  for (const UntrimmedLog& log : logs_) {
    if (log.first_batch <= batch && batch < log.end_batch) {
      generations.insert(get_node_generation(*sources_[log.node]).statement.number);
    }
  }
  for (const uint64_t generation : generations) {
    Result<std::vector<Bytes>> tail = read_tail(select_tail_nodes(generation, batch), batch);
    if (!tail) {
      read_status_ = tl::make_unexpected(tail.error());
      continue;
    }
    const uint64_t shared_end = generation_.statement.get_shared_prefix(generation).batch_count;
    for (Bytes& value : *tail) {
      if (batch < std::min(end_batch, shared_end)) {
        untrimmed_batches_[batch++] = std::move(value);
      }
    }
  }
  return batch;
}

Result<uint64_t> SurvivingHistory::compute_last_slot(const memory::Checkpoint& start,
                                                     uint64_t end_batch) {
  const Result<LoadedCheckpoint> loaded = reload_checkpoint(start.batch_count);
  FENCELINE_RETURN_IF_ERROR(loaded);
  StateReplay replay(config_);
  FENCELINE_RETURN_IF_ERROR(replay.restore_checkpoint(*loaded));
  FENCELINE_RETURN_IF_ERROR(visit_batches(start.batch_count, end_batch, [&](ByteView value) {
    replay.apply_batch(value);
    return Result<>();
  }));
  return replay.get_state().get_last_slot();
}

// `logs` fill the gaps. They can disagree, so each attempt prefers another one.
bool SurvivingHistory::verify_interval(const memory::Checkpoint& start,
                                       const memory::Checkpoint& end, NodeSet nodes,
                                       std::span<const UntrimmedLog> logs) {
  for (size_t attempt = 0; attempt < std::max<size_t>(logs.size(), 1); ++attempt) {
    std::map<uint64_t, Bytes> untrimmed_batches;
    crypto::Digest digest = start.history_digest;
    for (uint64_t batch = start.batch_count; batch < end.batch_count;) {
      if (const auto run = read_trimmed_run(batch, end.batch_count, nodes)) {
        for (const ByteView value : *run) {
          digest = crypto::extend_digest(digest, value);
          ++batch;
        }
      } else if (const std::optional<ByteView> value = read_untrimmed_batch(batch, logs, attempt)) {
        digest = crypto::extend_digest(digest, *value);
        untrimmed_batches.emplace(batch++, copy_bytes(*value));
      } else {
        return false;
      }
    }
    if (digest == end.history_digest) {
      untrimmed_batches_.merge(untrimmed_batches);
      return true;
    }
  }
  return false;
}

Result<memory::PackedRegisters> SurvivingHistory::read_trimmed_run(uint64_t first_batch,
                                                                   uint64_t end_batch,
                                                                   NodeSet nodes) {
  for (size_t count = 0; count < sources_.size(); ++count) {
    const size_t node = current_node_;
    if (nodes[node] && first_batch < get_shared_batch_count(node)) {
      Result<memory::PackedRegisters> run = sources_[node]->reader.read_history(
          first_batch, std::min(end_batch, get_shared_batch_count(node)));
      if (run) {
        return run;
      }
      record_error(node, run.error());
    }
    current_node_ = (node + 1) % sources_.size();
  }
  return make_error(ErrorCode::kUnavailable, "no memory node can read batch {}", first_batch);
}

std::optional<ByteView> SurvivingHistory::read_untrimmed_batch(uint64_t batch,
                                                               std::span<const UntrimmedLog> logs,
                                                               size_t preferred_index) {
  for (size_t offset = 0; offset < logs.size(); ++offset) {
    const UntrimmedLog& log = logs[(preferred_index + offset) % logs.size()];
    if (batch < log.first_batch || batch >= log.end_batch) {
      continue;
    }
    const uint64_t index = log.opening.get_length(batch);
    const Result<memory::LogRun> run =
        sources_[log.node]->reader.read_registers(log.opening.epoch, index, index + 1);
    if (run) {
      return *run->registers.begin();
    }
    record_error(log.node, run.error());
  }
  return std::nullopt;
}

void SurvivingHistory::record_error(size_t node, const Error& error) {
  if (const Result<> status = check_disk_error(node, error); !status) {
    read_status_ = status;
  }
}

}  // namespace fenceline::history
