#include "history/retained_history.h"

#include <fmt/format.h>

#include "base/error.h"
#include "history/batch_copier.h"

namespace fenceline::history {
namespace {

using memory::CheckpointSelector;

config::SurvivingOrigin get_position(const memory::Checkpoint& checkpoint) {
  return {checkpoint.batch_count, checkpoint.seek_key};
}

config::SurvivingOrigin select_later(config::SurvivingOrigin left, config::SurvivingOrigin right) {
  return left.batch_count < right.batch_count ? right : left;
}

// A node takes only the batches after its checkpoint, which an interrupted command has installed.
config::SurvivingOrigin find_installed_checkpoint(const SiteNodes& nodes) {
  config::SurvivingOrigin latest;
  for (const Result<NodeSource>& node : nodes.get_nodes()) {
    latest = node ? select_later(latest, get_position(node->view.get_checkpoint())) : latest;
  }
  return latest;
}

}  // namespace

Result<LoadedCheckpoint> RetainedHistory::copy_missing_history(uint64_t generation) {
  const config::SurvivingOrigin installed = find_installed_checkpoint(nodes_);
  Result<LoadedCheckpoint> base = copy_to_base(generation, installed);
  FENCELINE_RETURN_IF_ERROR(base);
  end_ = select_later(installed, get_position(base->certified.checkpoint));
  return base;
}

Result<LoadedCheckpoint> RetainedHistory::copy_to_base(uint64_t generation,
                                                       config::SurvivingOrigin installed) {
  LoadedCheckpoint base = mirrors_.read_checkpoint(UINT64_MAX);
  end_ = select_later(select_later(installed, get_position(base.certified.checkpoint)),
                      get_position(old_site_->get_newest_checkpoint()));
  const uint64_t expired_slot = read_expired_slots();
  for (const config::LostRange& range : list_unexplained_ranges()) {
    if (expired_slot > 0 && range.end.last_slot <= expired_slot) {
      continue;
    }
    const uint64_t first_batch = range.begin.batch_count;
    Result<LoadedCheckpoint> start =
        old_site_->read_checkpoint(CheckpointSelector::kBatchCountAtMost, first_batch)
            .or_else([&](const Error& /*error*/) {
              return old_site_->read_checkpoint(CheckpointSelector::kBatchCountAtLeast,
                                                first_batch);
            });
    FENCELINE_RETURN_IF_ERROR(start);
    const config::SurvivingOrigin position = get_position(start->certified.checkpoint);
    if (position.batch_count > first_batch) {
      FENCELINE_RETURN_IF_ERROR(skip_range(
          {range.begin, position.batch_count < range.end.batch_count ? position : range.end},
          {ErrorCode::kUnavailable, "no memory node of the old site that answers holds them"}));
    }
    if (position.batch_count < range.end.batch_count) {
      return copy_intervals(generation, std::move(*start));
    }
  }
  // No replay crosses a range that has expired after the mirrors' checkpoint.
  const std::vector<config::LostRange> missing = mirrors_.list_missing_ranges(end_);
  if (!missing.empty() && missing.back().end.batch_count > base.get_batch_count()) {
    return old_site_->read_checkpoint(CheckpointSelector::kBatchCountAtMost, end_.batch_count);
  }
  return base;
}

Result<std::vector<config::LostRange>> RetainedHistory::list_absent_ranges() {
  const std::vector<config::LostRange> ranges = list_unexplained_ranges();
  const auto is_retained = [&](const config::LostRange& range) {
    return range.end.last_slot > last_expired_slot_;
  };
  // The mirrors follow the old site's retention.
  if (std::ranges::any_of(ranges, is_retained)) {
    read_expired_slots();
  }
  if (const auto range = std::ranges::find_if(ranges, is_retained); range != ranges.end()) {
    return make_error(ErrorCode::kUnavailable,
                      "the old site retains slots {} to {}, but no mirror of the standby that "
                      "answers holds them any more; start the mirrors, and repeat the command{}",
                      std::max(range->begin.last_slot, last_expired_slot_) + 1,
                      range->end.last_slot, mirrors_.describe_failures());
  }
  return mirrors_.list_missing_ranges(end_, copied_ranges_);
}

std::vector<config::LostRange> RetainedHistory::list_unexplained_ranges() const {
  std::vector<memory::StoredRange> explained = copied_ranges_;
  std::ranges::copy(abandoned_ranges_, std::back_inserter(explained));
  const config::LostHistory lost_history(mirrors_.get_generation().statement);
  for (const config::LostRange& range : lost_history.get_ranges()) {
    explained.push_back({range.begin, range.end});
  }
  return mirrors_.list_missing_ranges(end_, explained);
}

// A node that does not answer adds no evidence to `last_expired_slot_`.
uint64_t RetainedHistory::read_expired_slots() {
  std::vector<uint64_t> slots;
  for (size_t node = 0; node < old_site_->get_sources().size(); ++node) {
    if (old_site_->get_sources()[node]) {
      if (const Result<uint64_t> slot = old_site_->get_reader(node).read_last_expired_slot()) {
        slots.push_back(*slot);
        last_expired_slot_ = std::max(last_expired_slot_, *slot);
      }
    }
  }
  std::ranges::sort(slots);
  const size_t majority = options_.config.get_quorums().memory_majority;
  return slots.size() < majority ? last_expired_slot_ : slots[majority - 1];
}

// Returns the old site's newest checkpoint, or a later one. Reading the checkpoints in ascending
// order makes the old nodes hold their retention.
Result<LoadedCheckpoint> RetainedHistory::copy_intervals(uint64_t generation,
                                                         LoadedCheckpoint start) {
  const config::SignedGeneration& parent = mirrors_.get_generation();
  const config::LostHistory lost_history(parent.statement);
  const memory::Checkpoint newest = old_site_->get_newest_checkpoint();
  options_.report_progress(fmt::format(
      "copying slots {} to {} from the old site, because the standby's mirrors lack some of them",
      start.get_next_slot(), newest.seek_key));
  while (true) {
    FENCELINE_RETURN_IF_ERROR(nodes_.command_majority(
        {memory::CopyCheckpoint{generation, parent, start.certified, start.state}}));
    if (start.get_batch_count() >= newest.batch_count) {
      return start;
    }
    Result<LoadedCheckpoint> next = old_site_->read_checkpoint(
        CheckpointSelector::kBatchCountAtLeast, start.get_batch_count() + 1);
    FENCELINE_RETURN_IF_ERROR(next);
    const memory::Checkpoint& end = next->certified.checkpoint;
    config::LostRange range{get_position(start.certified.checkpoint), get_position(end)};
    if (const uint64_t lost_batch = lost_history.find_lost_batch(range.begin.batch_count);
        lost_batch < end.batch_count) {
      range.end = select_later(range.begin, lost_history.find_range(lost_batch)->begin);
    }
    if (const Result<> copied =
            copy_interval(generation, start.certified.checkpoint, end, range.end.batch_count)) {
      copied_ranges_.push_back({range.begin, range.end});
    } else if (copied.error().code == ErrorCode::kHistoryChanged) {
      return tl::make_unexpected(copied.error());
    } else {
      FENCELINE_RETURN_IF_ERROR(nodes_.require_majority());
      FENCELINE_RETURN_IF_ERROR(skip_range(range, copied.error()));
    }
    start = std::move(*next);
  }
}

// Copies the batches from `start` to `end_batch`, which precedes `end` only before a lost range.
Result<> RetainedHistory::copy_interval(uint64_t generation, const memory::Checkpoint& start,
                                        const memory::Checkpoint& end, uint64_t end_batch) {
  if (start.batch_count == end_batch) {
    return {};
  }
  if (!can_hold_interval(start.batch_count)) {
    return make_error(ErrorCode::kUnavailable,
                      "the standby's memory nodes have a later checkpoint from an interrupted "
                      "command, so they take no earlier batch; stop them, move their data "
                      "directories away and start them again");
  }
  const auto needs_batches = [&](const Result<NodeSource>& node) {
    return node && node->view.get_checkpoint().batch_count < end_batch;
  };
  if (std::ranges::none_of(nodes_.get_nodes(), needs_batches)) {
    return {};
  }
  BatchCopier copier(nodes_, generation, start.batch_count);
  crypto::Digest digest = start.history_digest;
  FENCELINE_RETURN_IF_ERROR(
      old_site_->visit_batches(start.batch_count, end_batch, [&](ByteView batch) {
        digest = crypto::extend_digest(digest, batch);
        return copier.add_batch(batch);
      }));
  if (end_batch == end.batch_count && digest != end.history_digest) {
    return make_error(ErrorCode::kHistoryChanged,
                      "the old site's batches {} to {} do not hash to their checkpoint; run "
                      "`fenceline verify`",
                      start.batch_count, end_batch - 1);
  }
  return copier.flush_batches();
}

bool RetainedHistory::can_hold_interval(uint64_t first_batch) {
  for (size_t index = 0; index < nodes_.get_nodes().size(); ++index) {
    const Result<NodeSource>& node = nodes_.get_nodes()[index];
    if (node && (node->view.get_checkpoint().batch_count <= first_batch ||
                 nodes_.get_reader(index).read_history(first_batch, first_batch + 1))) {
      return true;
    }
  }
  return false;
}

Result<> RetainedHistory::skip_range(const config::LostRange& range, const Error& error) {
  const auto is_in_range = [&](const config::LostRange& missing) {
    return missing.begin.batch_count < range.end.batch_count &&
           range.begin.batch_count < missing.end.batch_count;
  };
  if (range.end.last_slot > last_expired_slot_) {
    read_expired_slots();
  }
  if (range.end.last_slot <= last_expired_slot_ ||
      std::ranges::none_of(list_unexplained_ranges(), is_in_range)) {
    return {};
  }
  const std::string slots =
      fmt::format("slots {} to {}", std::max(range.begin.last_slot, last_expired_slot_) + 1,
                  range.end.last_slot);
  if (!options_.planner.can_skip_unreadable_data) {
    return make_error(ErrorCode::kUnavailable,
                      "the old site retains {}, which no mirror of the standby that answers holds, "
                      "and which cannot be copied ({}). Start the servers that hold them, and "
                      "repeat the command; or give them up with --skip-unreadable-data{}",
                      slots, error.message, mirrors_.describe_failures());
  }
  options_.planner.report_warning(
      fmt::format("the history is kept without {}: {}", slots, error.message));
  abandoned_ranges_.push_back({range.begin, range.end});
  return {};
}

}  // namespace fenceline::history
