#include "memory/history/history_index.h"

#include <algorithm>

namespace fenceline::memory {
namespace {

constexpr size_t kMaxSeekHints = 512;
// 8 MiB, for the last 64 GB. A read of older history searches the disk.
constexpr size_t kMaxSeekSamples = 512 * kKiB;
constexpr size_t kMaxChangedRanges = 64;

Extent get_suffix(Extent extent, uint64_t first_batch) {
  extent.location.first_index += first_batch - extent.batches.first;
  extent.batches.first = first_batch;
  return extent;
}

// Whether one scan reads both. Mirrored extents never qualify: they are stored newest first.
bool is_continuation(const Extent& first, const Extent& second) {
  return first.location.epoch && first.location.epoch == second.location.epoch &&
         first.location.initial_length == second.location.initial_length &&
         first.batches.end == second.batches.first;
}

// Removes and returns the parts of `extents` below `batch`.
std::vector<Extent> split_extents(std::vector<Extent>& extents, uint64_t batch) {
  std::vector<Extent> lower;
  std::vector<Extent> upper;
  for (const Extent& extent : extents) {
    if (extent.batches.first < batch) {
      lower.push_back({extent.batches.intersect({0, batch}), extent.location});
    }
    if (extent.batches.end > batch) {
      upper.push_back(get_suffix(extent, std::max(batch, extent.batches.first)));
    }
  }
  extents = std::move(upper);
  return lower;
}

Interval make_missing_origin(const Interval& peer_origin) {
  return {peer_origin.batch_count, peer_origin.history_digest, peer_origin.seek_key,
          peer_origin.timestamp};
}

// Returns false if `value` is present.
bool insert_sorted(std::vector<uint64_t>& values, uint64_t value) {
  const auto next = std::ranges::lower_bound(values, value);
  if (next != values.end() && *next == value) {
    return false;
  }
  values.insert(next, value);
  return true;
}

// Replaces the elements of `values` whose key is in `keys`. Both vectors ascend by key.
template <typename Value, typename Projection>
void replace_sorted(std::vector<Value>& values, BatchRange keys,
                    const std::vector<Value>& replacements, Projection get_key) {
  const auto next = values.erase(std::ranges::lower_bound(values, keys.first, {}, get_key),
                                 std::ranges::lower_bound(values, keys.end, {}, get_key));
  values.insert(next, replacements.begin(), replacements.end());
}

bool are_intervals_valid(const std::vector<Interval>& intervals) {
  for (size_t index = 1; index < intervals.size(); ++index) {
    BatchRange rest{intervals[index - 1].batch_count, intervals[index].batch_count};
    if (rest.is_empty()) {
      return false;
    }
    for (const Extent& extent : intervals[index].extents) {
      if (extent.batches.is_empty() || extent.batches.intersect(rest) != extent.batches) {
        return false;
      }
      rest.first = extent.batches.end;
    }
  }
  return !intervals.empty() && intervals.front().extents.empty();
}

}  // namespace

std::vector<RecordSpan> list_record_spans(std::span<const Interval> intervals) {
  std::vector<RecordSpan> spans;
  for (const Interval& interval : intervals) {
    if (!interval.checkpoint_parts.is_empty()) {
      spans.push_back(interval.checkpoint_parts);
    }
    for (const Extent& extent : interval.extents) {
      spans.push_back(extent.location.span);
    }
  }
  return spans;
}

bool HistoryIndex::restore_intervals(std::vector<Interval> intervals,
                                     IndexAnnotations annotations) {
  if (!are_intervals_valid(intervals)) {
    return false;
  }
  intervals_ = std::move(intervals);
  annotations_ = std::move(annotations);
  disk_bytes_ = 0;
  for (const Interval& interval : intervals_) {
    disk_bytes_ += interval.disk_bytes;
  }
  record_change(0, intervals_.size());
  return true;
}

void HistoryIndex::add_checkpoint(const Checkpoint& checkpoint, RecordSpan parts,
                                  uint64_t disk_bytes) {
  const size_t index = find_interval(checkpoint.batch_count);
  if (index == 0) {
    return;
  }
  disk_bytes_ += disk_bytes;
  if (Interval& previous = intervals_[index - 1]; previous.batch_count == checkpoint.batch_count) {
    std::erase(annotations_.suspect_checkpoints, checkpoint.batch_count);
    previous.checkpoint_parts = parts;
    previous.disk_bytes += disk_bytes;
    record_change(index - 1, index);
  } else {
    Interval interval{checkpoint.batch_count,
                      checkpoint.history_digest,
                      checkpoint.seek_key,
                      checkpoint.timestamp,
                      parts,
                      std::vector<Extent>(),
                      disk_bytes};
    if (index < intervals_.size()) {
      interval.extents = split_extents(intervals_[index].extents, checkpoint.batch_count);
      const BatchRange batches = get_required_batches(index);
      // The index records only one failed read per interval, so both parts stay suspect.
      if (std::ranges::count(suspect_ranges_, batches) > 0) {
        insert_sorted(annotations_.suspect_batches, batches.first);
        insert_sorted(annotations_.suspect_batches, checkpoint.batch_count);
      }
    }
    intervals_.insert(intervals_.begin() + index, std::move(interval));
    record_change(index, std::min(index + 2, intervals_.size()));
    // Only a trim merges: the mirror relies on the checkpoint that it has just inserted.
    const bool is_newest = index + 1 == intervals_.size();
    while (is_newest && intervals_.size() > kMaxIntervals) {
      merge_smallest_intervals();
    }
  }
}

void HistoryIndex::add_extent(const Extent& extent, uint64_t disk_bytes) {
  const auto contains_extent = [&](BatchRange gap) {
    return extent.batches.intersect(gap) == extent.batches;
  };
  if (extent.batches.is_empty() || std::none_of(gaps_.begin(), gaps_.end(), contains_extent)) {
    return;
  }
  const size_t index = find_interval(extent.batches.first);
  Interval& interval = intervals_[index];
  const auto next = std::partition_point(
      interval.extents.begin(), interval.extents.end(),
      [&](const Extent& other) { return other.batches.first < extent.batches.first; });
  interval.extents.insert(next, extent);
  interval.disk_bytes += disk_bytes;
  disk_bytes_ += disk_bytes;
  record_change(index, index + 1);
  if (extent.location.span.begin < suspect_records_.end &&
      suspect_records_.begin < extent.location.span.end) {
    mark_batch_suspect(extent.batches.first);
  }
}

void HistoryIndex::replace_extent(const Extent& extent, uint64_t disk_bytes) {
  const size_t index = find_interval(extent.batches.first);
  if (index == 0 || index == intervals_.size() ||
      extent.batches.end > intervals_[index].batch_count) {
    return;
  }
  Interval& interval = intervals_[index];
  std::vector<Extent> lower = split_extents(interval.extents, extent.batches.first);
  // The interval already counts the bytes of the batches that it had.
  uint64_t added_count = extent.batches.get_count();
  for (const Extent& replaced : split_extents(interval.extents, extent.batches.end)) {
    added_count -= replaced.batches.get_count();
  }
  lower.push_back(extent);
  interval.extents.insert(interval.extents.begin(), lower.begin(), lower.end());
  const uint64_t added_bytes = disk_bytes / extent.batches.get_count() * added_count;
  interval.disk_bytes += added_bytes;
  disk_bytes_ += added_bytes;
  record_change(index, index + 1);
}

bool HistoryIndex::mark_batch_suspect(uint64_t batch) {
  const size_t index = find_interval(batch);
  if (!get_required_batches(index).contains(batch) ||
      std::ranges::any_of(annotations_.suspect_batches,
                          [&](uint64_t other) { return find_interval(other) == index; })) {
    return false;
  }
  insert_sorted(annotations_.suspect_batches, batch);
  update_annotations();
  return true;
}

bool HistoryIndex::mark_checkpoint_suspect(uint64_t batch_count) {
  if (batch_count == 0) {
    // It equals the empty history, which needs no stored copy.
    intervals_.front().checkpoint_parts = {};
  } else if (!insert_sorted(annotations_.suspect_checkpoints, batch_count)) {
    return false;
  }
  record_checkpoint_change(batch_count);
  return true;
}

void HistoryIndex::mark_records_suspect(RecordSpan span) {
  suspect_records_ = suspect_records_.is_empty()
                         ? span
                         : RecordSpan{std::min(span.begin, suspect_records_.begin),
                                      std::max(span.end, suspect_records_.end)};
}

void HistoryIndex::clear_suspect_batches(BatchRange batches) {
  std::erase_if(annotations_.suspect_batches,
                [&](uint64_t batch) { return batches.contains(batch); });
  update_annotations();
}

void HistoryIndex::clear_suspect_checkpoint(uint64_t batch_count) {
  std::erase(annotations_.suspect_checkpoints, batch_count);
  record_checkpoint_change(batch_count);
}

void HistoryIndex::remove_checkpoint(uint64_t batch_count) {
  const size_t next = find_interval(batch_count);
  if (next == 0 || next == intervals_.size() || intervals_[next - 1].batch_count != batch_count) {
    return;
  }
  if (next == 1) {
    expire_oldest(1);
  } else {
    merge_into_next(next - 1);
  }
}

void HistoryIndex::remove_before(uint64_t batch_count) {
  remove_oldest(std::max<size_t>(find_interval(batch_count), 1) - 1);
}

void HistoryIndex::expire_before(uint64_t batch_count) {
  expire_oldest(std::max<size_t>(find_interval(batch_count), 1) - 1);
}

void HistoryIndex::raise_newest_timestamp(WallTime now) {
  intervals_.back().timestamp = std::max(intervals_.back().timestamp, now);
  record_change(intervals_.size() - 1, intervals_.size());
}

void HistoryIndex::apply_retention(const RetentionRule& rule, WallTime now, WallTime log_time) {
  // A timestamp beyond both times comes from a clock step, and would suspend retention by age.
  limit_timestamps(std::max(now, log_time));
  const WallTime time = std::min(now, log_time);
  uint64_t remaining_bytes = disk_bytes_;
  size_t count = 0;
  for (; count + 1 < intervals_.size(); ++count) {
    const Interval& oldest = intervals_[count + 1];
    const bool is_too_large =
        rule.max_bytes > 0 && remaining_bytes > rule.max_bytes && !is_protected(oldest, rule, time);
    const bool is_too_old = is_expired(oldest, rule, time);
    // The newest interval always stays: learners that are slightly behind the trim read it.
    if ((!is_too_large && !is_too_old) || count + 2 == intervals_.size() ||
        oldest.batch_count > held_batch_) {
      break;
    }
    remaining_bytes -= oldest.disk_bytes;
    annotations_.origin_size_limit = is_too_large ? rule.max_bytes : 0;
  }
  expire_oldest(count);
}

RetentionEstimate HistoryIndex::estimate_retention(const RetentionRule& rule, WallTime now) const {
  HistoryIndex copy = *this;
  copy.set_held_batch(UINT64_MAX);
  copy.apply_retention(rule, now, now);
  return {get_origin().seek_key, copy.get_origin().seek_key};
}

void HistoryIndex::extend_origin(const Interval& origin) {
  FENCELINE_CHECK(origin.batch_count < get_origin().batch_count);
  intervals_.insert(intervals_.begin(), make_missing_origin(origin));
  annotations_.origin_size_limit = 0;
  record_change(0, 2);
}

void HistoryIndex::skip_missing_prefix(const Interval& origin) {
  if (origin.batch_count > get_origin().batch_count && get_origin().checkpoint_parts.is_empty() &&
      intervals_.size() > 1 && origin.batch_count < intervals_[1].batch_count &&
      intervals_[1].extents.empty()) {
    intervals_.front() = make_missing_origin(origin);
    record_expiry(origin.batch_count);
    record_change(0, 2);
  }
}

void HistoryIndex::set_generation(const config::Generation& generation) {
  if (generation.surviving_origin.batch_count > 0 || !lost_history_.get_ranges().empty()) {
    lost_history_ = config::LostHistory(generation);
    record_change(0, intervals_.size());
  }
}

uint64_t HistoryIndex::get_retained_seek_key() const {
  const std::vector<config::LostRange>& ranges = lost_history_.get_ranges();
  return std::max(get_origin().seek_key, ranges.empty() ? 0 : ranges.back().end.last_slot);
}

uint64_t HistoryIndex::get_expired_seek_key() const {
  const size_t index = find_interval(annotations_.expired_batch_count);
  return index == 0 ? 0 : intervals_[index - 1].seek_key;
}

BatchRange HistoryIndex::get_required_batches(size_t index) const {
  if (index == 0 || index >= intervals_.size()) {
    return {};
  }
  const uint64_t first = intervals_[index - 1].batch_count;
  return {first, std::max(first, lost_history_.find_surviving_end(intervals_[index].batch_count))};
}

bool HistoryIndex::can_retain_more(const RetentionRule& rule, WallTime log_time) const {
  const bool has_reached_limit = annotations_.origin_size_limit >= rule.max_bytes;
  return (rule.max_bytes == 0 || disk_bytes_ < rule.max_bytes / (has_reached_limit ? 2 : 1) ||
          is_protected(get_origin(), rule, log_time)) &&
         !is_expired(get_origin(), rule, log_time);
}

bool HistoryIndex::is_expired(const Interval& interval, const RetentionRule& rule,
                              WallTime time) const {
  const WallTime timestamp = get_timestamp(interval);
  return rule.max_age > Duration::zero() && timestamp != WallTime{} &&
         timestamp < time - rule.max_age;
}

bool HistoryIndex::is_protected(const Interval& interval, const RetentionRule& rule,
                                WallTime time) const {
  return rule.min_age > Duration::zero() && get_timestamp(interval) >= time - rule.min_age;
}

WallTime HistoryIndex::get_timestamp(const Interval& interval) const {
  // A checkpoint before the first timestamped batch takes the time of the first that has one.
  const auto first_dated = std::ranges::find_if(
      intervals_, [](const Interval& candidate) { return candidate.timestamp != WallTime{}; });
  return first_dated == intervals_.end() ? WallTime{}
                                         : std::max(interval.timestamp, first_dated->timestamp);
}

size_t HistoryIndex::find_interval(uint64_t batch) const {
  const auto is_below = [&](const Interval& interval) { return interval.batch_count <= batch; };
  return std::partition_point(intervals_.begin(), intervals_.end(), is_below) - intervals_.begin();
}

size_t HistoryIndex::find_interval_by_key(uint64_t seek_key) const {
  const auto is_below = [&](const Interval& interval) { return interval.seek_key <= seek_key; };
  return std::partition_point(intervals_.begin(), intervals_.end(), is_below) - intervals_.begin();
}

std::optional<Extent> HistoryIndex::locate_batch(uint64_t batch) const {
  const size_t index = find_interval(batch);
  if (index == intervals_.size()) {
    return std::nullopt;
  }
  for (const Extent& extent : intervals_[index].extents) {
    if (!extent.batches.contains(batch)) {
      continue;
    }
    Extent suffix = get_suffix(extent, batch);
    const auto apply_hint = [&](const SeekHint& hint) {
      if (hint.batch >= extent.batches.first && hint.batch <= batch &&
          suffix.location.span.contains(hint.position)) {
        suffix.location.span.begin = hint.position;
      }
    };
    if (const auto next = std::ranges::upper_bound(seek_samples_, batch, {}, &SeekHint::batch);
        next != seek_samples_.begin()) {
      apply_hint(next[-1]);
    }
    std::ranges::for_each(seek_hints_, apply_hint);
    return suffix;
  }
  return std::nullopt;
}

void HistoryIndex::add_seek_hint(uint64_t batch, storage::Position position) {
  if (seek_hints_.size() == kMaxSeekHints) {
    seek_hints_.pop_front();
  }
  seek_hints_.push_back({batch, position});
}

void HistoryIndex::add_seek_sample(uint64_t batch, storage::Position position) {
  seek_samples_.insert(std::ranges::upper_bound(seek_samples_, batch, {}, &SeekHint::batch),
                       {batch, position});
  while (seek_samples_.size() > kMaxSeekSamples ||
         (!seek_samples_.empty() && seek_samples_.front().batch < get_origin().batch_count)) {
    seek_samples_.pop_front();
  }
}

std::optional<BatchRange> HistoryIndex::find_gap(BatchRange batches) const {
  for (const BatchRange gap : gaps_) {
    if (!gap.intersect(batches).is_empty()) {
      return gap.intersect(batches);
    }
  }
  return std::nullopt;
}

bool HistoryIndex::needs_repair(BatchRange batches) const {
  return find_gap(batches) || std::ranges::count(suspect_ranges_, batches) > 0;
}

uint64_t HistoryIndex::measure_disk_bytes(BatchRange batches) const {
  uint64_t bytes = 0;
  for (size_t index = std::max<size_t>(find_interval(batches.first), 1);
       index < intervals_.size() && intervals_[index - 1].batch_count < batches.end; ++index) {
    const BatchRange interval{intervals_[index - 1].batch_count, intervals_[index].batch_count};
    bytes += intervals_[index].disk_bytes / interval.get_count() *
             interval.intersect(batches).get_count();
  }
  return bytes;
}

void HistoryIndex::merge_into_next(size_t index) {
  std::vector<Extent> extents = std::move(intervals_[index].extents);
  Interval& next = intervals_[index + 1];
  for (const Extent& extent : next.extents) {
    if (!extents.empty() && is_continuation(extents.back(), extent)) {
      extents.back().batches.end = extent.batches.end;
      extents.back().location.span.end = extent.location.span.end;
    } else {
      extents.push_back(extent);
    }
  }
  next.extents = std::move(extents);
  next.disk_bytes += intervals_[index].disk_bytes;
  intervals_.erase(intervals_.begin() + index);
  record_change(index, index + 1);
}

void HistoryIndex::merge_smallest_intervals() {
  const auto get_merged_bytes = [&](size_t index) {
    return lost_history_.is_range_end(intervals_[index].batch_count)
               ? UINT64_MAX
               : intervals_[index].disk_bytes + intervals_[index + 1].disk_bytes;
  };
  size_t smallest = 1;
  for (size_t index = 2; index < intervals_.size() / 2; ++index) {
    if (get_merged_bytes(index) < get_merged_bytes(smallest)) {
      smallest = index;
    }
  }
  merge_into_next(smallest);
}

void HistoryIndex::remove_oldest(size_t count) {
  if (count > 0) {
    for (size_t index = 0; index < count; ++index) {
      disk_bytes_ -= intervals_[index].disk_bytes;
    }
    intervals_.erase(intervals_.begin(), intervals_.begin() + count);
    intervals_.front().extents.clear();
    record_change(0, 1);
  }
}

void HistoryIndex::expire_oldest(size_t count) {
  for (size_t index = find_interval(held_batch_); index <= count; ++index) {
    if (!intervals_[index].extents.empty()) {
      count = index - 1;
    }
  }
  if (count > 0) {
    record_expiry(intervals_[count].batch_count);
    remove_oldest(count);
  }
}

void HistoryIndex::record_expiry(uint64_t batch_count) {
  annotations_.expired_batch_count = std::max(annotations_.expired_batch_count, batch_count);
}

void HistoryIndex::update_annotations() {
  ++version_;
  std::erase_if(annotations_.suspect_checkpoints, [&](uint64_t batch_count) {
    const size_t index = find_interval(batch_count);
    return index == 0 || intervals_[index - 1].batch_count != batch_count;
  });
  std::erase_if(annotations_.suspect_batches, [&](uint64_t batch) {
    return !get_required_batches(find_interval(batch)).contains(batch);
  });
  suspect_ranges_.clear();
  for (const uint64_t batch : annotations_.suspect_batches) {
    suspect_ranges_.push_back(get_required_batches(find_interval(batch)));
  }
}

// A restart limits the timestamps again, so this needs no snapshot of its own.
void HistoryIndex::limit_timestamps(WallTime limit) {
  if (max_timestamp_ <= limit) {
    return;
  }
  max_timestamp_ = limit;
  for (Interval& interval : intervals_) {
    if (interval.timestamp > limit) {
      interval.timestamp = limit;
      add_changed_range({interval.batch_count, interval.batch_count + 1});
    }
  }
}

void HistoryIndex::add_changed_range(BatchRange batch_counts) {
  changed_ranges_.push_back(batch_counts);
  if (changed_ranges_.size() == kMaxChangedRanges) {
    changed_ranges_ = {{0, UINT64_MAX}};
  }
}

void HistoryIndex::record_change(size_t first, size_t end) {
  update_annotations();
  disk_bytes_ -= std::exchange(intervals_.front().disk_bytes, 0);
  const BatchRange changed{
      first == 0 ? 0 : intervals_[first - 1].batch_count + 1,
      end == intervals_.size() ? UINT64_MAX : intervals_[end - 1].batch_count + 1};
  add_changed_range(changed);
  std::vector<BatchRange> gaps;
  std::vector<uint64_t> lost_checkpoints;
  for (size_t index = first; index < end; ++index) {
    const Interval& interval = intervals_[index];
    BatchRange rest = get_required_batches(index);
    const auto add_gap_before = [&](uint64_t batch) {
      if (const BatchRange gap = rest.intersect({0, batch}); !gap.is_empty()) {
        gaps.push_back(gap);
      }
    };
    for (const Extent& extent : interval.extents) {
      add_gap_before(extent.batches.first);
      rest.first = extent.batches.end;
    }
    add_gap_before(interval.batch_count);
    if (interval.batch_count > 0 && lost_history_.find_range(interval.batch_count) == nullptr &&
        (interval.checkpoint_parts.is_empty() ||
         std::ranges::binary_search(annotations_.suspect_checkpoints, interval.batch_count))) {
      lost_checkpoints.push_back(interval.batch_count);
    }
    max_timestamp_ = std::max(max_timestamp_, interval.timestamp);
  }
  replace_sorted(gaps_, changed, gaps, &BatchRange::end);
  replace_sorted(lost_checkpoints_, changed, lost_checkpoints, std::identity());
}

void HistoryIndex::record_checkpoint_change(uint64_t batch_count) {
  const size_t end = std::max<size_t>(find_interval(batch_count), 1);
  record_change(end - 1, end);
}

}  // namespace fenceline::memory
