#include "history/standby_history.h"

#include "base/error.h"

namespace fenceline::history {
namespace {

Result<memory::HistorySummary> exchange_summary(NodeLink& link) {
  FENCELINE_RETURN_IF_ERROR(link.send_message(memory::HistorySummaryRequest{}));
  // The rest of an abandoned read can precede the reply.
  while (true) {
    const Result<Bytes> frame = link.receive_frame();
    FENCELINE_RETURN_IF_ERROR(frame);
    if (auto reply =
            wire::decode_message<std::variant<memory::HistorySummary>>(*frame, link.get_format())) {
      return std::get<memory::HistorySummary>(std::move(*reply));
    }
  }
}

}  // namespace

// A mirror closes its links when its source changes, so the first attempt may fail.
Result<memory::HistorySummary> read_history_summary(NodeLink& link) {
  const Result<memory::HistorySummary> summary = exchange_summary(link);
  return summary ? summary : exchange_summary(link);
}

std::vector<config::LostRange> list_gaps(std::vector<memory::StoredRange> stored,
                                         config::SurvivingOrigin end) {
  std::erase_if(stored, [&](const memory::StoredRange& range) {
    return range.begin.batch_count >= std::min(range.end.batch_count, end.batch_count);
  });
  stored.push_back({end, end});
  std::ranges::sort(stored, {},
                    [](const memory::StoredRange& range) { return range.begin.batch_count; });
  std::vector<config::LostRange> missing;
  config::SurvivingOrigin stored_end;
  for (const memory::StoredRange& range : stored) {
    if (range.begin.batch_count > stored_end.batch_count) {
      missing.push_back({stored_end, range.begin});
    }
    stored_end = range.end.batch_count > stored_end.batch_count ? range.end : stored_end;
  }
  return missing;
}

void StandbyHistory::add_mirror(MirrorId id, Result<std::unique_ptr<NodeLink>> link) {
  if (link) {
    NodeLink* const connection = link->get();
    mirrors_.emplace(id, Mirror{connection, NodeReader(std::move(*link))});
  } else {
    failures_.emplace(id, link.error());
  }
}

void StandbyHistory::read_summaries() {
  for (auto& [id, mirror] : mirrors_) {
    Result<memory::HistorySummary> summary = read_history_summary(*mirror.link);
    if (summary) {
      mirror.summary = std::move(*summary);
    } else {
      failures_.emplace(id, summary.error());
    }
  }
  std::erase_if(mirrors_, [&](const auto& entry) { return failures_.contains(entry.first); });
}

std::vector<std::string> StandbyHistory::list_failures() const {
  std::vector<std::string> lines;
  lines.reserve(failures_.size());
  for (const auto& [id, error] : failures_) {
    lines.push_back(fmt::format("mirror-{}: {}", id.value, error.message));
  }
  return lines;
}

std::string StandbyHistory::describe_failures() const {
  std::string text;
  for (const std::string& line : list_failures()) {
    text += "\n  " + line;
  }
  return text;
}

size_t StandbyHistory::count_mirrors() const { return mirrors_.size(); }

config::SignedGeneration StandbyHistory::find_latest_generation() const {
  config::SignedGeneration latest;
  for (const auto& [id, mirror] : mirrors_) {
    if (mirror.summary.generation.statement.number > latest.statement.number) {
      latest = mirror.summary.generation;
    }
  }
  return latest;
}

uint64_t StandbyHistory::get_batch_count() const {
  uint64_t batch_count = 0;
  for (const auto& [id, mirror] : mirrors_) {
    batch_count = std::max(batch_count, mirror.summary.count_shared_batches(generation_.statement));
  }
  return batch_count;
}

std::vector<config::LostRange> StandbyHistory::list_missing_ranges(
    config::SurvivingOrigin end, std::vector<memory::StoredRange> stored) const {
  for (const auto& [id, mirror] : mirrors_) {
    const config::SharedPrefix shared =
        generation_.statement.get_shared_prefix(mirror.summary.generation.statement.number);
    std::vector<memory::StoredRange> ranges = mirror.summary.ranges;
    // The mirror can hold the batches up to a checkpoint that it has yet to copy.
    if (!ranges.empty() && ranges.back().end.batch_count < end.batch_count &&
        end.batch_count <= mirror.summary.batch_count) {
      ranges.back().end = end;
    }
    for (memory::StoredRange range : ranges) {
      if (range.end.batch_count > shared.batch_count) {
        range.end = {shared.batch_count, shared.last_slot};
      }
      stored.push_back(range);
    }
  }
  return list_gaps(std::move(stored), end);
}

LoadedCheckpoint StandbyHistory::read_checkpoint(uint64_t max_batch_count) {
  LoadedCheckpoint newest;
  for (auto& [id, mirror] : mirrors_) {
    const uint64_t limit =
        std::min(max_batch_count, mirror.summary.count_shared_batches(generation_.statement));
    Result<LoadedCheckpoint> loaded = mirror.reader.read_retained_checkpoint(
        memory::CheckpointSelector::kBatchCountAtMost, limit);
    if (loaded && loaded->get_batch_count() > newest.get_batch_count()) {
      newest = std::move(*loaded);
    }
  }
  return newest;
}

Result<> StandbyHistory::visit_batches(uint64_t first_batch, uint64_t end_batch,
                                       const BatchVisitor& visit) {
  while (first_batch < end_batch) {
    const Result<memory::PackedRegisters> run = read_run(first_batch, end_batch);
    FENCELINE_RETURN_IF_ERROR(run);
    for (const ByteView batch : *run) {
      FENCELINE_RETURN_IF_ERROR(visit(batch));
      ++first_batch;
    }
  }
  return {};
}

Result<memory::PackedRegisters> StandbyHistory::read_run(uint64_t first_batch, uint64_t end_batch) {
  std::string failures;
  for (auto& [id, mirror] : mirrors_) {
    if (mirror.summary.holds_batch(generation_.statement, first_batch)) {
      Result<memory::PackedRegisters> run = mirror.reader.read_history(
          first_batch,
          std::min(end_batch, mirror.summary.count_shared_batches(generation_.statement)));
      if (run) {
        return run;
      }
      failures += fmt::format("\n  mirror-{}: {}", id.value, run.error().message);
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "no mirror of the standby can read batch {}; repeat the command, if necessary "
                    "after stopping a mirror whose disk fails{}",
                    first_batch, failures);
}

}  // namespace fenceline::history
