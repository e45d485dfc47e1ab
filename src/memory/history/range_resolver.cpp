#include "memory/history/range_resolver.h"

#include <algorithm>

namespace fenceline::memory {
namespace {

// A read of any batch then starts within one run of it.
constexpr uint64_t kSeekSampleBytes = kMaxRunBytes / 2;

bool is_range_valid(const DecidedRange& range) {
  return range.prefix.length > 0 && range.prefix.length - 1 <= range.batch_count;
}

BatchRange get_batches(const DecidedRange& range) {
  return {range.batch_count - (range.prefix.length - 1), range.batch_count};
}

// The range before `range`; it is not valid if the anchor is the empty history.
DecidedRange get_anchor_range(const DecidedRange& range, ByteView certificate) {
  const std::optional<LogPrefix> anchor = decode_anchor(certificate);
  if (!is_range_valid(range) || !anchor || anchor->epoch >= range.prefix.epoch) {
    return {};
  }
  return {*anchor, get_batches(range).first};
}

}  // namespace

void RangeResolver::resolve_trim(const Checkpoint& checkpoint, const LogRegion* live_log,
                                 std::vector<LogRegion> removed_logs) {
  const std::vector<Interval>& intervals = history_.get_intervals();
  const BatchRange trimmed{intervals.size() > 1 ? intervals[intervals.size() - 2].batch_count : 0,
                           checkpoint.batch_count};
  const size_t removed_count = removed_logs.size();
  std::move(removed_logs.begin(), removed_logs.end(), std::back_inserter(retired_logs_));

  const DecidedRange range{checkpoint.prefix, checkpoint.batch_count};
  if (live_log != nullptr && is_range_valid(range)) {
    index_batches(range, *live_log);
  }
  if (history_.find_gap(trimmed)) {
    resolve_checkpoint(checkpoint);
  }
  if (!history_.find_gap(trimmed)) {
    drop_newest_logs(removed_count);
  }
  for (LogRegion& log : retired_logs_) {
    log.evict_bytes();
  }
}

void RangeResolver::resolve_checkpoint(const Checkpoint& checkpoint) {
  const DecidedRange range{checkpoint.prefix, checkpoint.batch_count};
  resolve_range(range);
  resolve_range(get_anchor_range(range, checkpoint.certificate));
}

void RangeResolver::resolve_range(DecidedRange range) {
  if (const std::optional<DecidedRange> unresolved = index_ranges(range)) {
    add_unresolved_range(*unresolved);
  }
}

void RangeResolver::resolve_witnessed_ranges(const std::vector<DecidedRange>& ranges) {
  for (const DecidedRange& range : ranges) {
    index_ranges(range);
  }
}

std::optional<DecidedRange> RangeResolver::index_ranges(DecidedRange range) {
  while (is_range_valid(range) && history_.find_gap({0, range.batch_count})) {
    const auto log = std::find_if(
        retired_logs_.begin(), retired_logs_.end(),
        [&](const LogRegion& candidate) { return candidate.holds_prefix(range.prefix); });
    if (log == retired_logs_.end()) {
      return range;
    }
    index_batches(range, *log);
    range = get_anchor_range(range, log->get_certificate());
  }
  return std::nullopt;
}

void RangeResolver::release_logs() {
  drop_newest_logs(retired_logs_.size());
  unresolved_ranges_.clear();
}

void RangeResolver::release_replicated_logs(storage::Position min_position) {
  const auto is_old = [&](const LogRegion& log) {
    const uint64_t length = log.get_length();
    return length > log.get_base().length &&
           log.locate_registers(length - 1, length).span.end <= min_position;
  };
  if (retired_logs_.size() >= kMaxRetained / 2 || std::ranges::any_of(retired_logs_, is_old)) {
    drop_newest_logs(retired_logs_.size());
  }
  unresolved_ranges_.clear();
}

std::optional<Extent> RangeResolver::locate_retired_batches(BatchRange batches,
                                                            uint64_t first_term) const {
  std::vector<const LogRegion*> logs;
  for (const LogRegion& log : retired_logs_) {
    logs.push_back(&log);
  }
  std::ranges::sort(logs, std::greater(), &LogRegion::get_epoch);
  for (const LogRegion* log : logs) {
    const std::optional<uint64_t> anchor_count =
        decode_anchor_batch_count(log->get_certificate(), log->get_epoch());
    if (!anchor_count || log->get_epoch().term < first_term || *anchor_count >= batches.end) {
      continue;
    }
    // Register 0 is the certificate.
    const BatchRange held{*anchor_count + std::max<uint64_t>(log->get_base().length, 1) - 1,
                          *anchor_count + log->get_length() - 1};
    if (held.contains(batches.first) && batches.first < batches.end) {
      const BatchRange found = batches.intersect(held);
      return Extent{found, log->locate_registers(found.first - *anchor_count + 1,
                                                 found.end - *anchor_count + 1)};
    }
    // A higher epoch replaces the batches of a lower one.
    if (!held.is_empty() && held.first > batches.first) {
      batches.end = std::min(batches.end, held.first);
    }
  }
  return std::nullopt;
}

ResolverSnapshot RangeResolver::make_snapshot() const {
  ResolverSnapshot snapshot{{}, unresolved_ranges_};
  for (const LogRegion& log : retired_logs_) {
    snapshot.retired_logs.push_back(log.make_snapshot());
  }
  return snapshot;
}

LogRegion& RangeResolver::restore_log(const LogSnapshot& snapshot) {
  return retired_logs_.emplace_back(snapshot, pool_);
}

void RangeResolver::add_unresolved_range(const DecidedRange& range) {
  if (std::ranges::count(unresolved_ranges_, range) == 0) {
    unresolved_ranges_.push_back(range);
  }
}

void RangeResolver::index_batches(const DecidedRange& range, const LogRegion& log) {
  const auto locate_batches = [&](uint64_t first, uint64_t end) {
    return log.locate_registers(range.prefix.length - (range.batch_count - first),
                                range.prefix.length - (range.batch_count - end));
  };
  const uint64_t held_count = range.prefix.length - std::max<uint64_t>(log.get_base().length, 1);
  const BatchRange held{range.batch_count - held_count, range.batch_count};
  // add_extent changes the gaps, so this iterates over a copy.
  for (const BatchRange gap : std::vector(history_.get_gaps())) {
    const BatchRange batches = gap.intersect(held);
    if (batches.is_empty()) {
      continue;
    }
    const ValueLocation location = locate_batches(batches.first, batches.end);
    history_.add_extent({batches, location});
    const uint64_t sample_count = (location.span.end - location.span.begin) / kSeekSampleBytes + 1;
    const uint64_t step = batches.get_count() / sample_count + 1;
    for (uint64_t offset = step; offset < batches.get_count(); offset += step) {
      const uint64_t batch = batches.first + offset;
      history_.add_seek_sample(batch, locate_batches(batch, batch + 1).span.begin);
    }
  }
}

void RangeResolver::drop_newest_logs(size_t count) {
  for (; count > 0; --count) {
    // Trimming returns the chunks to the pool.
    retired_logs_.back().trim_to(retired_logs_.back().get_length());
    retired_logs_.pop_back();
  }
}

}  // namespace fenceline::memory
