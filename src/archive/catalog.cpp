#include "archive/catalog.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "config/lost_history.h"

namespace fenceline::archive {

Catalog::Catalog(ObjectStore& store, const config::Generation& generation) : store_(store) {
  for (const config::SharedPrefix& prefix : config::list_generation_prefixes(generation)) {
    add_generation(prefix.generation, prefix.batch_count);
  }
  add_generation(generation.number, kMaxBatchCount);
}

void Catalog::add_generation(uint64_t generation, uint64_t shared_batch_count) {
  shared_batch_counts_[generation] = std::min(shared_batch_count, kMaxBatchCount);
}

Result<std::vector<std::string>> Catalog::list_directory(const std::string& directory) {
  if (const auto cached = listings_.find(directory); cached != listings_.end()) {
    return cached->second;
  }
  Result<std::vector<std::string>> entries = store_.list_directory(directory);
  FENCELINE_RETURN_IF_ERROR(entries);
  if (listings_.size() == kMaxCachedListings) {
    clear_cache();
  }
  return listings_[directory] = std::move(*entries);
}

template <typename Name>
Result<std::vector<Name>> Catalog::list_leaf(uint64_t generation, const std::string& directory) {
  const Result<std::vector<std::string>> entries = list_directory(directory);
  FENCELINE_RETURN_IF_ERROR(entries);
  std::vector<Name> names;
  for (const std::string& entry : *entries) {
    if (const std::optional<Name> name = Name::parse(generation, entry);
        name && to_string(*name) == directory + entry) {
      names.push_back(*name);
    }
  }
  return names;
}

template <typename Name>
// NOLINTNEXTLINE(misc-no-recursion): kDirectoryDepth bounds it.
Catalog::Match<Name> Catalog::search_directory(uint64_t generation, uint64_t batch,
                                               Direction direction, const std::string& directory,
                                               size_t depth) {
  const bool is_ascending = direction == Direction::kAtLeast;
  if (depth == kDirectoryDepth) {
    Result<std::vector<Name>> names = list_leaf<Name>(generation, directory);
    FENCELINE_RETURN_IF_ERROR(names);
    std::erase_if(*names, [&](const Name& name) {
      return is_ascending ? name.get_batch_number() < batch : name.get_batch_number() > batch;
    });
    return names->empty() ? std::nullopt
                          : std::optional(is_ascending ? names->front() : names->back());
  }
  Result<std::vector<std::string>> entries = list_directory(directory);
  FENCELINE_RETURN_IF_ERROR(entries);
  if (!is_ascending) {
    std::ranges::reverse(*entries);
  }
  const std::string target = get_leaf_directory(generation, Name::kKind, batch);
  for (const std::string& entry : *entries) {
    const std::string child = directory + entry + "/";
    const int order = child.compare(target.substr(0, child.size()));
    if (std::ranges::all_of(entry, absl::ascii_isdigit) &&
        (is_ascending ? order >= 0 : order <= 0)) {
      Match<Name> match = search_directory<Name>(generation, batch, direction, child, depth + 1);
      if (!match || *match) {
        return match;
      }
    }
  }
  return std::nullopt;
}

template <typename Name>
Catalog::Match<Name> Catalog::find_nearest(uint64_t generation, uint64_t batch,
                                           Direction direction) {
  Match<Name> match =
      search_directory<Name>(generation, batch, direction,
                             get_leaf_directory(generation, Name::kKind, batch), kDirectoryDepth);
  return !match || *match ? match
                          : search_directory<Name>(generation, batch, direction,
                                                   get_root_directory(generation, Name::kKind), 0);
}

Result<std::vector<SegmentName>> Catalog::list_segments(uint64_t batch) {
  std::vector<SegmentName> segments;
  for (const auto& [generation, shared_count] : shared_batch_counts_) {
    if (batch >= shared_count) {
      continue;
    }
    const Result<std::vector<SegmentName>> names = list_leaf<SegmentName>(
        generation, get_leaf_directory(generation, SegmentName::kKind, batch));
    FENCELINE_RETURN_IF_ERROR(names);
    std::ranges::copy_if(*names, std::back_inserter(segments), [&](const SegmentName& name) {
      return name.first_batch <= batch && batch < name.end_batch;
    });
  }
  std::ranges::stable_sort(segments, std::greater(),
                           [&](const SegmentName& name) { return get_usable_end(name); });
  return segments;
}

uint64_t Catalog::get_usable_end(const SegmentName& segment) const {
  return std::min(segment.end_batch, shared_batch_counts_.at(segment.generation));
}

Result<std::optional<uint64_t>> Catalog::find_stored_batch(uint64_t batch) {
  const Result<std::vector<SegmentName>> segments = list_segments(batch);
  FENCELINE_RETURN_IF_ERROR(segments);
  if (!segments->empty()) {
    return batch;
  }
  std::optional<uint64_t> first_batch;
  for (const auto& [generation, shared_count] : shared_batch_counts_) {
    const Match<SegmentName> match =
        find_nearest<SegmentName>(generation, batch, Direction::kAtLeast);
    FENCELINE_RETURN_IF_ERROR(match);
    if (*match &&
        (*match)->first_batch < std::min(shared_count, first_batch.value_or(UINT64_MAX))) {
      first_batch = (*match)->first_batch;
    }
  }
  return first_batch;
}

Result<uint64_t> Catalog::find_end_batch() {
  uint64_t end_batch = 0;
  for (const auto& [generation, shared_count] : shared_batch_counts_) {
    const Match<SegmentName> match =
        shared_count == 0
            ? std::nullopt
            : find_nearest<SegmentName>(generation, shared_count - 1, Direction::kAtMost);
    FENCELINE_RETURN_IF_ERROR(match);
    if (*match) {
      // A segment of another writer can start earlier and end later.
      const Result<std::vector<SegmentName>> segments = list_segments((*match)->first_batch);
      FENCELINE_RETURN_IF_ERROR(segments);
      end_batch =
          std::max(end_batch, get_usable_end(segments->empty() ? **match : segments->front()));
    }
  }
  return end_batch;
}

Catalog::Match<CheckpointName> Catalog::find_last_checkpoint(uint64_t max_batch_count) {
  std::optional<CheckpointName> last;
  for (const auto& [generation, shared_count] : shared_batch_counts_) {
    const Match<CheckpointName> match = find_nearest<CheckpointName>(
        generation, std::min(max_batch_count, shared_count), Direction::kAtMost);
    FENCELINE_RETURN_IF_ERROR(match);
    if (*match && (!last || last->is_before(**match))) {
      last = *match;
    }
  }
  return last;
}

Catalog::Match<CheckpointName> Catalog::find_first_checkpoint(uint64_t min_batch_count) {
  uint64_t batch_count = UINT64_MAX;
  for (const auto& [generation, shared_count] : shared_batch_counts_) {
    const Match<CheckpointName> match =
        min_batch_count > shared_count
            ? std::nullopt
            : find_nearest<CheckpointName>(generation, min_batch_count, Direction::kAtLeast);
    FENCELINE_RETURN_IF_ERROR(match);
    if (*match && (*match)->batch_count <= shared_count) {
      batch_count = std::min(batch_count, (*match)->batch_count);
    }
  }
  return batch_count == UINT64_MAX ? std::nullopt : find_last_checkpoint(batch_count);
}

Result<std::vector<CheckpointName>> Catalog::list_equal_checkpoints(const CheckpointName& name) {
  return list_names<CheckpointName>(name.batch_count).map([&](std::vector<CheckpointName> names) {
    std::erase_if(names, [&](const CheckpointName& other) {
      return other.batch_count != name.batch_count || other.digest != name.digest;
    });
    return names;
  });
}

Result<bool> Catalog::has_checkpoint(const CheckpointName& name) {
  return list_equal_checkpoints(name).map([](const auto& names) { return !names.empty(); });
}

template <typename Name>
Result<std::vector<Name>> Catalog::list_names(uint64_t batch) {
  std::vector<Name> names;
  for (const auto& [generation, shared_count] : shared_batch_counts_) {
    // A checkpoint is numbered by its end, and a segment by its first batch.
    const uint64_t end_number = shared_count + (std::is_same_v<Name, CheckpointName> ? 1 : 0);
    if (batch - batch % kBatchesPerDirectory >= end_number) {
      continue;
    }
    const Result<std::vector<Name>> leaf =
        list_leaf<Name>(generation, get_leaf_directory(generation, Name::kKind, batch));
    FENCELINE_RETURN_IF_ERROR(leaf);
    std::ranges::copy_if(*leaf, std::back_inserter(names),
                         [&](const Name& name) { return name.get_batch_number() < end_number; });
  }
  std::ranges::stable_sort(names, {}, &Name::get_batch_number);
  return names;
}

template Result<std::vector<SegmentName>> Catalog::list_names(uint64_t batch);
template Result<std::vector<CheckpointName>> Catalog::list_names(uint64_t batch);

}  // namespace fenceline::archive
