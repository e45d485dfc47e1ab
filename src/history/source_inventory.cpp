#include "history/source_inventory.h"

#include <fmt/format.h>

#include "base/error.h"
#include "history/standby_history.h"

namespace fenceline::history {
namespace {

Result<std::unique_ptr<ExternalSource>> open_source(const InventoryOptions& options, MirrorId id,
                                                    bool is_archive) {
  const config::ClusterConfig& config = options.config;
  Result<std::unique_ptr<ExternalSource>> source =
      is_archive ? open_archive_source(config, config.mirrors.at(id).archive_location)
                 : options.open_link(config, to_principal(id)).and_then(open_mirror_source);
  FENCELINE_RETURN_IF_ERROR(source);
  const config::SignedGeneration& generation = (*source)->get_summary().generation;
  if (generation.statement.number != 0 && !generation.is_authentic(config)) {
    return make_error(ErrorCode::kUnauthorized, "its generation {} lacks the operator's signature",
                      generation.statement.number);
  }
  return source;
}

Result<Metrics> read_metrics(const std::unique_ptr<NodeLink>& link) {
  FENCELINE_RETURN_IF_ERROR(link->send_message(wire::StatusRequest{}));
  while (true) {
    const Result<Bytes> frame = link->receive_frame();
    FENCELINE_RETURN_IF_ERROR(frame);
    if (auto reply =
            wire::decode_message<std::variant<wire::StatusReply>>(*frame, link->get_format())) {
      return std::move(std::get<wire::StatusReply>(*reply).metrics);
    }
  }
}

}  // namespace

std::string SourceInventory::Entry::get_name() const {
  return fmt::format("{}mirror-{}", is_archive ? "the archive of " : "", id.value);
}

std::string SourceInventory::Entry::get_flag() const {
  return fmt::format("--skip-{} {}", is_archive ? "archive" : "mirror", id.value);
}

bool SourceInventory::Entry::holds_batch(uint64_t batch) const {
  if (!source || batch >= shared_end.batch_count) {
    return false;
  }
  const memory::HistorySummary& summary = (*source)->get_summary();
  return summary.holds_batch(summary.generation.statement, batch);
}

std::string SourceInventory::Entry::describe_error(const Error& error) const {
  return fmt::format("\n  {} ({}): {}", get_name(), get_flag(), error.message);
}

SourceInventory::SourceInventory(const InventoryOptions& options) {
  const config::ClusterConfig& config = options.config;
  const SkippedSources& skipped = options.skipped;
  std::vector<size_t> indices_to_open;
  for (const bool is_archive : {false, true}) {
    for (const auto& [id, mirror] : config.mirrors) {
      if (is_archive && mirror.archive_location.empty()) {
        continue;
      }
      const bool is_named = (is_archive ? skipped.archives : skipped.mirrors).contains(id.value);
      const bool is_site_mirror = !is_archive && !mirror.site.empty() && mirror.site == config.site;
      if (!is_named && (!skipped.are_all_skipped || (options.is_promotion && is_site_mirror))) {
        indices_to_open.push_back(entries_.size());
      }
      entries_.push_back({id, is_archive, is_site_mirror,
                          mirror.upstream_ids.empty() && mirror.retention_max_bytes == 0 &&
                              mirror.retention_max_age == Duration{},
                          is_named || skipped.are_all_skipped,
                          make_error(ErrorCode::kUnavailable, "it is given up")});
    }
  }
  options.run_tasks(indices_to_open.size(), [&](size_t index) {
    Entry& entry = entries_[indices_to_open[index]];
    entry.source = open_source(options, entry.id, entry.is_archive);
  });
  options.run_tasks(indices_to_open.size(), [&](size_t index) {
    Entry& entry = entries_[indices_to_open[index]];
    const Entry& mirror = *std::ranges::find(entries_, entry.id, &Entry::id);
    if (!entry.source && mirror.source) {
      const Result<Metrics> metrics =
          options.open_link(config, to_principal(entry.id)).and_then(read_metrics);
      entry.is_answered_by_mirror = metrics && metrics->get_value("archive_listed") == 1 &&
                                    metrics->get_value("archive_listed_batches") <=
                                        (*mirror.source)->get_summary().batch_count;
    }
  });
}

Result<> SourceInventory::check_end_known() const {
  return check_entries([](const Entry& entry) { return !entry.is_answered_by_mirror; });
}

Result<> SourceInventory::check_all_read() const {
  return check_entries([](const Entry& /*entry*/) { return true; });
}

Result<> SourceInventory::check_links() const {
  for (const Entry& entry : entries_) {
    if (const Result<> status = entry.source ? (*entry.source)->get_link_status() : Result<>();
        !status) {
      return make_error(ErrorCode::kUnavailable,
                        "a source failed while its history was read; repeat the command, or give "
                        "the source up with its flag:{}",
                        entry.describe_error(status.error()));
    }
  }
  return {};
}

std::vector<std::string> SourceInventory::list_skipped_sources() const {
  std::vector<std::string> names;
  for (const Entry& entry : entries_) {
    if (entry.is_skipped && !entry.source) {
      names.push_back(entry.get_name());
    }
  }
  return names;
}

config::SignedGeneration SourceInventory::find_latest_generation() const {
  config::SignedGeneration latest;
  for (const Entry& entry : entries_) {
    if (entry.source &&
        (*entry.source)->get_summary().generation.statement.number > latest.statement.number) {
      latest = (*entry.source)->get_summary().generation;
    }
  }
  return latest;
}

std::string SourceInventory::describe_sources(uint64_t generation) const {
  std::vector<std::string> descriptions;
  for (const Entry& entry : entries_) {
    if (entry.source && (*entry.source)->get_summary().generation.statement.number == generation) {
      descriptions.push_back(fmt::format("{} ({})", entry.get_name(), entry.get_flag()));
    }
  }
  return fmt::format("{}", fmt::join(descriptions, ", "));
}

void SourceInventory::select_history(const config::Generation& generation, uint64_t end_batch) {
  generation_number_ = generation.number;
  for (Entry& entry : entries_) {
    if (!entry.source) {
      continue;
    }
    const config::Generation& own = (*entry.source)->get_summary().generation.statement;
    const config::SharedPrefix shared = own.number > generation.number
                                            ? own.get_shared_prefix(generation.number)
                                            : generation.get_shared_prefix(own.number);
    entry.shared_end = {std::min(shared.batch_count, end_batch), shared.last_slot};
  }
}

std::vector<config::LostRange> SourceInventory::list_unmirrored_ranges() const {
  std::vector<memory::StoredRange> stored;
  for (const Entry& entry : entries_) {
    if (!entry.source || !entry.is_site_mirror) {
      continue;
    }
    for (memory::StoredRange range : (*entry.source)->get_summary().ranges) {
      if (range.end.batch_count > entry.shared_end.batch_count) {
        range.end = entry.shared_end;
      }
      stored.push_back(range);
    }
  }
  return list_gaps(std::move(stored), {UINT64_MAX, UINT64_MAX});
}

uint64_t SourceInventory::find_cluster_start_batch() const {
  std::optional<uint64_t> start_batch;
  for (const Entry& entry : entries_) {
    if (!entry.source || !entry.is_site_mirror || !entry.keeps_cluster_history) {
      continue;
    }
    const std::vector<memory::StoredRange>& ranges = (*entry.source)->get_summary().ranges;
    if (!ranges.empty() && ranges.front().begin.batch_count <= entry.shared_end.batch_count) {
      start_batch = std::min(start_batch.value_or(UINT64_MAX), ranges.front().begin.batch_count);
    }
  }
  return start_batch.value_or(0);
}

std::vector<memory::ArchiveHold> SourceInventory::list_archive_starts(
    const config::ClusterConfig& config) const {
  std::vector<memory::ArchiveHold> holds;
  for (const Entry& entry : entries_) {
    if (!entry.source || !entry.is_archive) {
      continue;
    }
    const memory::HistorySummary& summary = (*entry.source)->get_summary();
    const memory::StoredRange& range = summary.ranges.front();
    if (range.end.batch_count > 0) {
      holds.push_back({entry.id, config.mirrors.at(entry.id).archive_number,
                       summary.generation.statement.number,
                       std::max<uint64_t>(range.begin.batch_count, 1)});
    }
  }
  return holds;
}

uint64_t SourceInventory::find_last_expired_slot() const {
  uint64_t last_slot = 0;
  for (const Entry& entry : entries_) {
    if (!entry.source || !entry.is_site_mirror || !entry.keeps_cluster_history) {
      continue;
    }
    const memory::HistorySummary& summary = (*entry.source)->get_summary();
    if (!summary.ranges.empty() && !config::LostHistory(summary.generation.statement)
                                        .is_range_end(summary.ranges.front().begin.batch_count)) {
      last_slot = std::max(
          last_slot, std::min(summary.ranges.front().begin.last_slot, entry.shared_end.last_slot));
    }
  }
  return last_slot;
}

Result<LoadedCheckpoint> SourceInventory::read_checkpoint(uint64_t max_batch_count) {
  LoadedCheckpoint newest;
  // By the highest batch count that the failed read could have returned.
  std::map<uint64_t, std::string> failures;
  for (Entry& entry : entries_) {
    const uint64_t limit = std::min(max_batch_count, entry.shared_end.batch_count);
    uint64_t max_stored_count = 0;
    for (size_t index = 0; entry.source && index < (*entry.source)->get_summary().ranges.size();
         ++index) {
      const memory::StoredRange& range = (*entry.source)->get_summary().ranges[index];
      if (range.begin.batch_count <= limit) {
        max_stored_count = std::min(limit, range.end.batch_count);
      }
    }
    if (max_stored_count <= newest.get_batch_count()) {
      continue;
    }
    Result<LoadedCheckpoint> loaded = (*entry.source)->read_checkpoint(max_stored_count);
    if (!loaded) {
      failures[max_stored_count] += entry.describe_error(loaded.error());
    } else if (loaded->get_batch_count() > newest.get_batch_count()) {
      newest = std::move(*loaded);
    }
  }
  if (!failures.empty() && failures.rbegin()->first > newest.get_batch_count()) {
    return make_error(ErrorCode::kUnavailable, "cannot read the last checkpoint up to batch {}:{}",
                      failures.rbegin()->first, failures.rbegin()->second);
  }
  return newest;
}

Result<memory::PackedRegisters> SourceInventory::read_batches(uint64_t first_batch,
                                                              uint64_t end_batch) {
  std::string failures;
  for (Entry& entry : entries_) {
    if (!entry.holds_batch(first_batch)) {
      continue;
    }
    ExternalSource& source = **entry.source;
    Result<memory::PackedRegisters> run = source.read_batches(
        first_batch,
        std::min({end_batch, entry.shared_end.batch_count, source.get_summary().batch_count}));
    if (run) {
      archive_byte_count_ += entry.is_archive ? run->bytes.size() : 0;
      return run;
    }
    failures += entry.describe_error(run.error());
  }
  if (failures.empty()) {
    return make_error(ErrorCode::kNotFound, "no source holds batch {}", first_batch);
  }
  return make_error(ErrorCode::kUnavailable, "cannot read batch {}:{}", first_batch, failures);
}

uint64_t SourceInventory::get_batch_count() const {
  uint64_t batch_count = 0;
  for (const Entry& entry : entries_) {
    if (entry.source) {
      const uint64_t end_batch =
          std::min(entry.shared_end.batch_count, (*entry.source)->get_summary().batch_count);
      // A source of another generation can start after the shared prefix.
      batch_count =
          entry.holds_batch(end_batch - 1) ? std::max(batch_count, end_batch) : batch_count;
    }
  }
  return batch_count;
}

Result<> SourceInventory::check_junction(const archive::Position& position) {
  for (Entry& entry : entries_) {
    if (!entry.holds_batch(position.batch_count)) {
      continue;
    }
    // An error here hides no batch: read_batches reports those that it cannot read.
    const Result<archive::Position> own = (*entry.source)->read_position(position.batch_count);
    if (own && *own != position) {
      return make_error(
          ErrorCode::kHistoryChanged,
          "the first {} batches of {} differ from those of the other sources, so it "
          "holds another history; find out which one is right, and give it up with {}",
          position.batch_count, entry.get_name(), entry.get_flag());
    }
  }
  return {};
}

Result<> SourceInventory::check_contained(
    uint64_t batch_count, const std::function<Result<archive::Position>(uint64_t)>& read_position) {
  for (Entry& entry : entries_) {
    if (!entry.source) {
      continue;
    }
    const memory::HistorySummary& summary = (*entry.source)->get_summary();
    const uint64_t end_batch = std::min(summary.batch_count, entry.shared_end.batch_count);
    bool is_contained =
        summary.generation.statement.number <= generation_number_ && end_batch <= batch_count;
    if (is_contained && entry.holds_batch(end_batch - 1)) {
      // Retention can have removed that position from either.
      const Result<archive::Position> expected = read_position(end_batch - 1);
      const Result<archive::Position> own = (*entry.source)->read_position(end_batch - 1);
      is_contained = !expected || !own || *own == *expected;
    }
    if (!is_contained) {
      return make_error(ErrorCode::kHistoryChanged, "{} ({})", entry.get_name(), entry.get_flag());
    }
  }
  return {};
}

Result<> SourceInventory::check_entries(
    const std::function<bool(const Entry&)>& is_required) const {
  std::string failures;
  for (const Entry& entry : entries_) {
    if (!entry.source && !entry.is_skipped && is_required(entry)) {
      failures += entry.describe_error(entry.source.error());
    }
  }
  if (failures.empty()) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "these sources may hold acknowledged orders that the others lack. Make each "
                    "readable from this host and repeat the command, or give it up with its flag; "
                    "--ignore-mirrors gives up all mirrors and archives:{}",
                    failures);
}

}  // namespace fenceline::history
