#include "history/surviving_history.h"

#include <numeric>
#include <set>

#include "base/error.h"
#include "learner/formats.h"

namespace fenceline::history {
namespace {

using learner::NodeSet;

// `restore` reads more than this from an archive faster, and lets the operator choose the start.
constexpr size_t kMaxArchiveBytes = 512 * kMiB;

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

SurvivingHistory::SurvivingHistory(Sources sources)
    : config_(sources.config),
      sources_(std::move(sources.nodes)),
      inventory_(sources.inventory),
      verified_intervals_(sources.verified_intervals),
      node_count_(sources_.size()),
      first_member_(sources.standby_nodes.empty() ? 0 : node_count_) {
  for (const Result<NodeSource>& source : sources_) {
    if (source && get_node_generation(*source).statement.number > generation_.statement.number) {
      generation_ = get_node_generation(*source);
    }
  }
  node_generation_number_ = generation_.statement.number;
  if (const config::SignedGeneration latest = inventory_.find_latest_generation();
      !sources.is_end_on_nodes && latest.statement.number > node_generation_number_) {
    generation_ = latest;
  }
  std::ranges::move(sources.standby_nodes, std::back_inserter(sources_));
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
  inventory_.select_history(generation_.statement,
                            sources.is_end_on_nodes ? newest_checkpoint_.batch_count : UINT64_MAX);
  unmirrored_ranges_ = inventory_.list_unmirrored_ranges();
}

LoadedCheckpoint SurvivingHistory::read_checkpoint(uint64_t max_batch_count) {
  list_checkpoints();
  // Without that checkpoint the replay starts earlier, and reports a batch that it cannot read.
  LoadedCheckpoint external =
      inventory_.read_checkpoint(max_batch_count).value_or(LoadedCheckpoint{});
  for (auto entry = std::prev(checkpoints_.upper_bound(max_batch_count));; --entry) {
    if (entry->first < external.get_batch_count()) {
      checkpoints_.insert({external.get_batch_count(), {external.certified.checkpoint}})
          .first->second.holders.set(kInventoryBit);
      return external;
    }
    if (Result<LoadedCheckpoint> loaded = reload_checkpoint(entry->first)) {
      return std::move(*loaded);
    }
  }
}

NodeSet SurvivingHistory::select_tail_nodes(uint64_t generation, uint64_t batch_count) const {
  NodeSet nodes;
  for (size_t node = 0; node < node_count_; ++node) {
    const Result<NodeSource>& source = sources_[node];
    nodes[node] = source && source->view.get_checkpoint().batch_count <= batch_count &&
                  get_node_generation(*source).statement.number == generation;
  }
  return nodes;
}

Result<> SurvivingHistory::check_member_majority(const config::Generation& next) const {
  const SourceSet members = select_members(next);
  if (2 * members.count() > sources_.size() - first_member_) {
    return {};
  }
  std::string failures;
  for (size_t node = first_member_; node < sources_.size(); ++node) {
    if (!members[node]) {
      failures += fmt::format(
          "\n  memory-{}: {}", node - first_member_,
          sources_[node] ? kAbandonedCheckpointMessage : sources_[node].error().message);
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "the generation needs a majority of the memory nodes; resolve these and repeat "
                    "the command:{}",
                    failures);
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
    const Result<memory::PackedRegisters> run =
        read_trimmed_run(batch, end_batch, SourceSet(readable_nodes_).set(kInventoryBit));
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
                                                               const TailReader& read_tail,
                                                               bool should_keep_unproven) {
  const SourceSet members = select_members(next);
  // A node takes only the batches after its checkpoint from the operator.
  uint64_t first_copyable_batch = UINT64_MAX;
  for (size_t node = 0; node < sources_.size(); ++node) {
    if (members[node]) {
      first_copyable_batch = std::min(first_copyable_batch, get_shared_batch_count(node));
    }
  }
  const uint64_t first_required_batch = find_first_required_batch();
  const config::LostHistory lost_history(generation_.statement);
  // Whether the range has a batch that the generation needs, and that no earlier one has lost.
  const auto is_new_loss = [&](uint64_t first_batch, uint64_t end_batch) {
    return lost_history.find_surviving_batch(std::max(first_batch, first_required_batch)) <
           end_batch;
  };
  Ranges ranges;
  for (auto entry = checkpoints_.begin(); entry->first < end.batch_count;) {
    const memory::Checkpoint& start = entry->second.checkpoint;
    const memory::Checkpoint& interval_end = std::next(entry)->second.checkpoint;
    const bool is_mirrored = !is_unmirrored(start.batch_count, interval_end.batch_count);
    if (is_mirrored && is_promotion()) {
      ++entry;
      continue;
    }
    read_status_ = {};
    const bool is_served = verify_interval(start, interval_end, members, {});
    const bool can_copy = start.batch_count >= first_copyable_batch;
    // The backfill dials only the mirrors in a node's own cluster.toml, so it is the last resort.
    const bool needs_inventory =
        (can_copy || !is_mirrored) && first_required_batch < interval_end.batch_count;
    if (!is_served && needs_inventory &&
        split_interval(start.batch_count, interval_end.batch_count)) {
      continue;
    }
    const SourceSet sources = SourceSet(readable_nodes_).set(kInventoryBit, needs_inventory);
    const bool follows_loss =
        !ranges.lost.empty() && ranges.lost.back().end.batch_count == start.batch_count;
    const bool must_copy_start = follows_loss && (entry->second.holders & members).none();
    IntervalPrefix prefix{start.batch_count};
    if (can_copy || !must_copy_start) {
      prefix = is_served ? IntervalPrefix{interval_end.batch_count}
                         : read_interval(start, interval_end, members,
                                         can_copy ? sources : SourceSet(), read_tail);
    }
    if (!is_promotion() && inventory_.get_archive_byte_count() > kMaxArchiveBytes) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "only an archive holds over {} MiB of the history after slot {}. Restore "
          "the memory nodes that have lost their disks from it, or give it up with "
          "--skip-archive and its mirror's identifier",
          kMaxArchiveBytes / kMiB,
          checkpoints_
              .at(ranges.copies.empty() ? start.batch_count : ranges.copies.front().first_batch)
              .checkpoint.seek_key);
    }
    if (prefix.end_batch < interval_end.batch_count) {
      if (!can_copy && needs_inventory && is_new_loss(prefix.end_batch, interval_end.batch_count) &&
          verify_interval(start, interval_end, sources, logs_)) {
        ranges.copy_status = make_error(ErrorCode::kUnavailable, "slots {} to {}",
                                        start.seek_key + 1, interval_end.seek_key);
      }
      if (const auto hidden = checkpoint_errors_.upper_bound(prefix.end_batch);
          hidden != checkpoint_errors_.end() && hidden->first < interval_end.batch_count) {
        read_status_ = hidden->second;
      }
      if (!read_status_) {
        ranges.read_status = read_status_;
      }
      if (is_mirrored) {
        prefix.undecided.clear();
      }
      FENCELINE_RETURN_IF_ERROR(
          add_lost_range(start, interval_end, should_keep_unproven, prefix, ranges));
    }
    if (prefix.end_batch > start.batch_count && (prefix.is_copy_required || must_copy_start)) {
      ranges.copies.push_back({start.batch_count, prefix.end_batch});
    }
    ++entry;
  }
  ranges.lost = intersect_ranges(ranges.lost, unmirrored_ranges_);
  ranges.has_new_loss = std::ranges::any_of(ranges.lost, [&](const config::LostRange& range) {
    return is_new_loss(range.begin.batch_count, range.end.batch_count);
  });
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
  uint64_t last_slot = has_node_history() ? 0 : inventory_.find_last_expired_slot();
  for (Result<NodeSource>& source : sources_) {
    if (source) {
      last_slot = std::max(last_slot,
                           history::read_last_expired_slot(source->reader, generation_.statement));
    }
  }
  return last_slot;
}

SurvivingHistory::SourceSet SurvivingHistory::select_members(const config::Generation& next) const {
  SourceSet members;
  for (size_t node = first_member_; node < sources_.size(); ++node) {
    members[node] = sources_[node] && can_enter_generation(*sources_[node], next);
  }
  return members;
}

bool SurvivingHistory::has_node_history() const {
  for (size_t node = 0; node < node_count_; ++node) {
    if (sources_[node] && get_shared_batch_count(node) > 0) {
      return true;
    }
  }
  return false;
}

uint64_t SurvivingHistory::find_first_required_batch() {
  uint64_t batch = 0;
  for (size_t node = 0; node < node_count_; ++node) {
    if (sources_[node] && get_shared_batch_count(node) > 0) {
      const Result<IndexedCheckpoint> origin = sources_[node]->reader.read_next_checkpoint(0);
      batch =
          std::max(batch, std::min(origin ? origin->batch_count : 0, get_shared_batch_count(node)));
    }
  }
  if (const config::LostRange& first = unmirrored_ranges_.front();
      !has_node_history() && first.begin.batch_count == 0) {
    batch = std::min(first.end.batch_count, inventory_.find_cluster_start_batch());
  }
  return config::LostHistory(generation_.statement).find_surviving_batch(batch);
}

bool SurvivingHistory::is_unmirrored(uint64_t first_batch, uint64_t end_batch) const {
  return !intersect_ranges({{{first_batch}, {end_batch}}}, unmirrored_ranges_).empty();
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
  for (size_t node = 0; node < sources_.size(); ++node) {
    if (sources_[node] && is_promotion()) {
      for (const config::LostRange& range : unmirrored_ranges_) {
        list_node_checkpoints(node, range.begin.batch_count, range.end.batch_count);
      }
    } else if (sources_[node]) {
      list_node_checkpoints(node, 0, UINT64_MAX);
    }
  }
}

void SurvivingHistory::list_node_checkpoints(size_t node, uint64_t first_batch,
                                             uint64_t end_batch) {
  const config::LostHistory lost_history(generation_.statement);
  const uint64_t max_batch_count = std::min(end_batch, get_shared_batch_count(node));
  for (uint64_t batch_count = std::max<uint64_t>(first_batch, 1); batch_count <= max_batch_count;
       ++batch_count) {
    const Result<IndexedCheckpoint> next = sources_[node]->reader.read_next_checkpoint(batch_count);
    if (!next || next->batch_count < batch_count || next->batch_count > max_batch_count) {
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

// Bisection finds the next checkpoint without a list of all that follow.
bool SurvivingHistory::split_interval(uint64_t first_batch, uint64_t end_batch) {
  for (const uint64_t max_batch_count : {std::midpoint(first_batch, end_batch), end_batch - 1}) {
    const Result<LoadedCheckpoint> loaded = inventory_.read_checkpoint(max_batch_count);
    if (!loaded) {
      read_status_ = tl::make_unexpected(loaded.error());
    } else if (loaded->get_batch_count() > first_batch) {
      checkpoints_.insert({loaded->get_batch_count(),
                           {loaded->certified.checkpoint, SourceSet().set(kInventoryBit)}});
      return true;
    }
  }
  return false;
}

Result<LoadedCheckpoint> SurvivingHistory::reload_checkpoint(uint64_t batch_count) {
  const SourceSet holders = checkpoints_.at(batch_count).holders;
  LoadedCheckpoint best;
  const auto consider_checkpoint = [&](Result<LoadedCheckpoint> loaded) {
    // Several epochs can have a checkpoint at one batch count.
    if (loaded && loaded->get_batch_count() == batch_count &&
        best.certified.checkpoint.prefix.is_before(loaded->certified.checkpoint.prefix)) {
      best = std::move(*loaded);
    }
  };
  for (size_t node = 0; node < sources_.size(); ++node) {
    if (holders[node]) {
      consider_checkpoint(sources_[node]->reader.read_checkpoint(
          memory::CheckpointSelector::kBatchCountAtLeast, batch_count));
    }
  }
  if (holders[kInventoryBit]) {
    consider_checkpoint(inventory_.read_checkpoint(batch_count));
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
                                                                 SourceSet members,
                                                                 SourceSet sources,
                                                                 const TailReader& read_tail) {
  if (sources.any() && verify_interval(start, end, sources, logs_)) {
    return {end.batch_count, /*is_copy_required=*/true};
  }
  const uint64_t served_end = read_trimmed_prefix(start.batch_count, end.batch_count, members);
  IntervalPrefix prefix =
      sources.any()
          ? read_untrimmed_prefix(read_trimmed_prefix(served_end, end.batch_count, sources),
                                  end.batch_count, read_tail)
          : IntervalPrefix{served_end};
  prefix.is_copy_required = prefix.end_batch > served_end;
  // If all batches are readable and their digest differs, any of them can be the wrong one.
  if (prefix.end_batch < end.batch_count) {
    return prefix;
  }
  if (sources[kInventoryBit] && inventory_.get_batch_count() > start.batch_count) {
    read_status_ =
        make_error(ErrorCode::kCorrupt,
                   "the batches of slots {} to {} do not match the next checkpoint, so a "
                   "mirror or an archive may hold another history; --skip-mirror and "
                   "--skip-archive leave it out",
                   start.seek_key + 1, end.seek_key);
  }
  return {start.batch_count};
}

uint64_t SurvivingHistory::read_trimmed_prefix(uint64_t first_batch, uint64_t end_batch,
                                               SourceSet sources) {
  while (first_batch < end_batch) {
    const Result<memory::PackedRegisters> run = read_trimmed_run(first_batch, end_batch, sources);
    if (!run) {
      break;
    }
    first_batch += run->count_registers().value_or(1);
  }
  return first_batch;
}

SurvivingHistory::IntervalPrefix SurvivingHistory::read_untrimmed_prefix(
    uint64_t first_batch, uint64_t end_batch, const TailReader& read_tail) {
  std::set<uint64_t> generations;
  for (const UntrimmedLog& log : logs_) {
    if (log.first_batch <= first_batch && first_batch < log.end_batch) {
      generations.insert(get_node_generation(*sources_[log.node]).statement.number);
    }
  }
  IntervalPrefix prefix{first_batch};
  for (const uint64_t generation : generations) {
    Result<LogTail> tail =
        read_tail(select_tail_nodes(generation, prefix.end_batch), prefix.end_batch);
    if (!tail) {
      read_status_ = tl::make_unexpected(tail.error());
      continue;
    }
    const uint64_t shared_end =
        std::min(end_batch, generation_.statement.get_shared_prefix(generation).batch_count);
    for (Bytes& value : tail->decided) {
      if (prefix.end_batch < shared_end) {
        untrimmed_batches_[prefix.end_batch++] = std::move(value);
        prefix.undecided.clear();
      }
    }
    if (prefix.end_batch < shared_end && !tail->undecided.empty()) {
      prefix.undecided = std::move(tail->undecided);
      prefix.undecided.resize(std::min(prefix.undecided.size(), shared_end - prefix.end_batch));
    }
  }
  if (prefix.undecided.empty() && prefix.end_batch < end_batch) {
    prefix.undecided = read_retired_batches(prefix.end_batch, end_batch);
  }
  return prefix;
}

std::vector<Bytes> SurvivingHistory::read_retired_batches(uint64_t first_batch,
                                                          uint64_t end_batch) {
  std::optional<Bytes> previous;
  if (first_batch > 0) {
    const Result<> read_status = read_status_;
    std::ignore = visit_batches(first_batch - 1, first_batch, [&](ByteView value) {
      previous = copy_bytes(value);
      return Result<>();
    });
    read_status_ = read_status;
  }
  std::vector<Bytes> longest;
  for (size_t node = 0; node < node_count_; ++node) {
    if (!sources_[node] || get_shared_batch_count(node) <= first_batch) {
      continue;
    }
    NodeReader& reader = sources_[node]->reader;
    // A log that contradicts the last decided batch was replaced.
    if (previous) {
      const auto run = reader.read_retired_batches(first_batch - 1, first_batch);
      if (run && !std::ranges::equal(*run->begin(), *previous)) {
        continue;
      }
    }
    std::vector<Bytes> batches;
    for (const uint64_t end = std::min(end_batch, get_shared_batch_count(node));
         first_batch + batches.size() < end;) {
      const auto run = reader.read_retired_batches(first_batch + batches.size(), end);
      if (!run) {
        record_error(node, run.error());
        break;
      }
      for (const ByteView value : *run) {
        batches.push_back(copy_bytes(value));
      }
    }
    if (batches.size() > longest.size()) {
      longest = std::move(batches);
    }
  }
  return longest;
}

Result<> SurvivingHistory::add_lost_range(const memory::Checkpoint& start,
                                          const memory::Checkpoint& end, bool should_keep_unproven,
                                          IntervalPrefix& prefix, Ranges& ranges) {
  config::SurvivingOrigin begin{start.batch_count, start.seek_key};
  if (prefix.end_batch > start.batch_count || !prefix.undecided.empty()) {
    CheckpointBuilder builder(config_);
    FENCELINE_RETURN_IF_ERROR(reload_checkpoint(start.batch_count).and_then([&](const auto& base) {
      return builder.restore_checkpoint(base);
    }));
    FENCELINE_RETURN_IF_ERROR(
        visit_batches(start.batch_count, prefix.end_batch, [&](ByteView value) {
          builder.apply_batch(value);
          return Result<>();
        }));
    begin = {prefix.end_batch, builder.get_machine().get_last_slot()};
    // A later term has replaced the batches of an earlier one. The range keeps at least one batch,
    // since no digest was checked.
    prefix.undecided.erase(
        std::ranges::find_if(prefix.undecided,
                             [&](const Bytes& batch) {
                               return learner::decode_batch_register(batch).term <
                                      builder.get_term();
                             }),
        prefix.undecided.end());
    prefix.undecided.resize(
        std::min(prefix.undecided.size(), end.batch_count - prefix.end_batch - 1));
    Result<std::optional<UnprovenTail>> tail = make_unproven_tail(
        config_, generation_.statement.number, builder, prefix.undecided, end.seek_key);
    FENCELINE_RETURN_IF_ERROR(tail);
    if (std::optional<UnprovenTail>& unproven = *tail) {
      if (should_keep_unproven) {
        for (const Bytes& batch : unproven->batches) {
          untrimmed_batches_[prefix.end_batch++] = batch;
        }
        prefix.is_copy_required = true;
        begin = {prefix.end_batch, unproven->last_slot};
      }
      ranges.unproven_tails.push_back(std::move(*unproven));
    }
  }
  if (ranges.lost.empty() || ranges.lost.back().end.batch_count != begin.batch_count) {
    ranges.lost.push_back({.begin = begin});
  }
  ranges.lost.back().end = {end.batch_count, end.seek_key};
  return {};
}

// `logs` fill the gaps. They can disagree, so each attempt prefers another one.
bool SurvivingHistory::verify_interval(const memory::Checkpoint& start,
                                       const memory::Checkpoint& end, SourceSet sources,
                                       std::span<const UntrimmedLog> logs) {
  const VerifiedIntervals::value_type key{sources.to_ulong(), start.history_digest,
                                          end.history_digest};
  if (verified_intervals_.contains(key)) {
    return true;
  }
  for (size_t attempt = 0; attempt < std::max<size_t>(logs.size(), 1); ++attempt) {
    std::map<uint64_t, Bytes> untrimmed_batches;
    crypto::Digest digest = start.history_digest;
    for (uint64_t batch = start.batch_count; batch < end.batch_count;) {
      if (const auto run = read_trimmed_run(batch, end.batch_count, sources)) {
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
      if (untrimmed_batches.empty()) {
        verified_intervals_.insert(key);
      }
      untrimmed_batches_.merge(untrimmed_batches);
      return true;
    }
  }
  return false;
}

Result<memory::PackedRegisters> SurvivingHistory::read_trimmed_run(uint64_t first_batch,
                                                                   uint64_t end_batch,
                                                                   SourceSet sources) {
  for (size_t count = 0; count < sources_.size(); ++count) {
    const size_t node = current_node_;
    if (sources[node] && first_batch < get_shared_batch_count(node)) {
      Result<memory::PackedRegisters> run = sources_[node]->reader.read_history(
          first_batch, std::min(end_batch, get_shared_batch_count(node)));
      if (run) {
        return run;
      }
      record_error(node, run.error());
    }
    current_node_ = (node + 1) % sources_.size();
  }
  if (sources[kInventoryBit]) {
    Result<memory::PackedRegisters> run = inventory_.read_batches(first_batch, end_batch);
    if (run) {
      return run;
    }
    if (run.error().code != ErrorCode::kNotFound &&
        config::LostHistory(generation_.statement).find_range(first_batch) == nullptr) {
      read_status_ = tl::make_unexpected(run.error());
      return run;
    }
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
