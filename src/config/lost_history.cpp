#include "config/lost_history.h"

namespace fenceline::config {
namespace {

constexpr uint64_t kBoundGeneration = 1;
static_assert(kBoundGeneration < kMinGenerationNumber);

bool is_bound(const SharedPrefix& entry) { return entry.generation == kBoundGeneration; }

}  // namespace

LostHistory::LostHistory(const Generation& generation) {
  std::vector<SurvivingOrigin> bounds;
  for (const SharedPrefix& entry : generation.shared_prefixes) {
    if (is_bound(entry)) {
      bounds.push_back({entry.batch_count, entry.last_slot});
    }
  }
  // Release 0.2.0 stored no entries, and gave up all batches before the origin.
  if (bounds.empty() && generation.surviving_origin.batch_count > 0) {
    bounds.emplace_back();
  }
  bounds.push_back(generation.surviving_origin);
  for (size_t index = 1; index < bounds.size(); index += 2) {
    ranges_.push_back({bounds[index - 1], bounds[index]});
  }
}

const LostRange* LostHistory::find_range(uint64_t batch) const {
  const auto range = std::ranges::find_if(ranges_, [&](const LostRange& candidate) {
    return candidate.begin.batch_count <= batch && batch < candidate.end.batch_count;
  });
  return range == ranges_.end() ? nullptr : &*range;
}

const LostRange* LostHistory::find_accepted_gap(uint64_t batch) const {
  const LostRange* range = find_range(batch);
  return range != nullptr && range->begin.batch_count > 0 ? range : nullptr;
}

uint64_t LostHistory::find_surviving_batch(uint64_t batch) const {
  const LostRange* range = find_range(batch);
  return range == nullptr ? batch : range->end.batch_count;
}

uint64_t LostHistory::find_lost_batch(uint64_t batch) const {
  const auto range = std::ranges::find_if(
      ranges_, [&](const LostRange& candidate) { return batch < candidate.end.batch_count; });
  return range == ranges_.end() ? UINT64_MAX : std::max(batch, range->begin.batch_count);
}

uint64_t LostHistory::find_surviving_end(uint64_t end_batch) const {
  const LostRange* range = end_batch == 0 ? nullptr : find_range(end_batch - 1);
  return range == nullptr ? end_batch : range->begin.batch_count;
}

bool LostHistory::is_range_end(uint64_t batch_count) const {
  return std::ranges::any_of(
      ranges_, [&](const LostRange& range) { return range.end.batch_count == batch_count; });
}

void store_lost_ranges(const std::vector<LostRange>& ranges, Generation& generation) {
  if (ranges.empty()) {
    return;
  }
  for (const LostRange& range : ranges) {
    for (const SurvivingOrigin& bound : {range.begin, range.end}) {
      generation.shared_prefixes.push_back({kBoundGeneration, bound.batch_count, bound.last_slot});
    }
  }
  generation.shared_prefixes.pop_back();
  generation.surviving_origin = ranges.back().end;
}

std::vector<SharedPrefix> list_generation_prefixes(const Generation& generation) {
  std::vector<SharedPrefix> prefixes = generation.shared_prefixes;
  std::erase_if(prefixes, is_bound);
  return prefixes;
}

}  // namespace fenceline::config
