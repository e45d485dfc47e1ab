#include "history/surviving_history.h"

#include "base/error.h"

namespace fenceline::history {
namespace {

using consensus::NodeSet;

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

}  // namespace

bool can_enter_generation(const NodeSource& node, const config::Generation& generation) {
  return node.view.get_checkpoint().batch_count <=
         generation.get_shared_prefix(get_node_generation(node).statement.number).batch_count;
}

SurvivingHistory::SurvivingHistory(std::vector<Result<NodeSource>> sources)
    : sources_(std::move(sources)) {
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
      const consensus::Opening& opening = log.certificate.opening;
      if (log.status != consensus::OpeningStatus::kInvalid && opening.epoch == epoch) {
        logs_.push_back({node, opening,
                         std::max(opening.anchor_batch_count, checkpoint.batch_count),
                         opening.get_batch_count(log.copy.get_length())});
      }
    }
  }
  std::ranges::stable_sort(logs_, std::greater(),
                           [](const UntrimmedLog& log) { return log.opening.epoch; });
}

LoadedCheckpoint SurvivingHistory::read_checkpoint(uint64_t max_batch_count) {
  return find_checkpoint(max_batch_count, readable_nodes_);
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

SurvivingHistory::Range SurvivingHistory::find_range(LoadedCheckpoint end,
                                                     const config::Generation& next) {
  NodeSet members;
  // A node takes only the batches after its checkpoint from the operator.
  uint64_t first_copyable_batch = UINT64_MAX;
  for (size_t node = 0; node < sources_.size(); ++node) {
    if (sources_[node] && can_enter_generation(*sources_[node], next)) {
      members.set(node);
      first_copyable_batch = std::min(first_copyable_batch, get_shared_batch_count(node));
    }
  }
  Range range{.base = std::move(end)};
  range.origin = range.base.certified.checkpoint;
  while (range.origin.batch_count > 0) {
    read_status_ = {};
    std::optional<LoadedCheckpoint> previous = find_previous_checkpoint(range.origin, members, {});
    if (!previous) {
      previous = find_previous_checkpoint(range.origin, readable_nodes_, logs_);
      if (!previous || previous->certified.checkpoint.batch_count < first_copyable_batch) {
        range.read_status = read_status_;
        break;
      }
      range.base = *previous;
      range.is_copy_required = true;
    }
    range.origin = previous->certified.checkpoint;
  }
  return range;
}

bool SurvivingHistory::has_lost_batch(size_t majority, bool can_skip_unreadable_data) {
  const auto is_given_up = [&](uint64_t batch) {
    size_t count = 0;
    for (Result<NodeSource>& source : sources_) {
      const Result<memory::PackedRegisters> run = source.and_then(
          [&](NodeSource& node) { return node.reader.read_history(batch, batch + 1); });
      count += !run && run.error().code == ErrorCode::kOutOfRetention ? 1 : 0;
    }
    return count >= majority;
  };
  const uint64_t end_batch = newest_checkpoint_.batch_count;
  uint64_t batch = find_partition_point(generation_.statement.surviving_origin.batch_count,
                                        end_batch, is_given_up);
  const Result<> result = visit_batches(batch, end_batch, [&](ByteView /*value*/) {
    ++batch;
    return Result<>();
  });
  // Retention can overtake the read.
  return !result && !is_given_up(batch) && (read_status_ || can_skip_unreadable_data);
}

// The end of the batches below the checkpoint of `node` that belong to this history.
uint64_t SurvivingHistory::get_shared_batch_count(size_t node) const {
  const NodeSource& source = *sources_[node];
  const uint64_t number = get_node_generation(source).statement.number;
  return std::min(source.view.get_checkpoint().batch_count,
                  generation_.statement.get_shared_prefix(number).batch_count);
}

// The last checkpoint up to `max_batch_count` that `nodes` serve, or else the empty history.
LoadedCheckpoint SurvivingHistory::find_checkpoint(uint64_t max_batch_count, NodeSet nodes) {
  LoadedCheckpoint best;
  const memory::Checkpoint& checkpoint = best.certified.checkpoint;
  // Also true below the node's retention, where it returns a later checkpoint.
  const auto is_served = [&](size_t node, uint64_t batch_count) {
    Result<LoadedCheckpoint> loaded = sources_[node]->reader.read_checkpoint(
        memory::CheckpointSelector::kBatchCountAtMost, batch_count);
    if (!loaded) {
      record_error(node, loaded.error());
      return false;
    }
    const memory::Checkpoint& candidate = loaded->certified.checkpoint;
    if (candidate.batch_count <= std::min(max_batch_count, get_shared_batch_count(node)) &&
        std::pair(candidate.batch_count, candidate.prefix.epoch) >
            std::pair(checkpoint.batch_count, checkpoint.prefix.epoch)) {
      best = std::move(*loaded);
    }
    return true;
  };
  std::map<size_t, uint64_t> failed_batch_counts;
  for (size_t node = 0; node < sources_.size(); ++node) {
    const uint64_t limit =
        nodes[node] ? std::min(max_batch_count, get_shared_batch_count(node)) : 0;
    if (limit > checkpoint.batch_count && !is_served(node, limit)) {
      failed_batch_counts[node] = limit;
    }
  }
  // A failed read does not name the previous checkpoint, so the distance doubles until a read
  // succeeds, and a bisection then finds the last that does.
  for (auto [node, end] : failed_batch_counts) {
    for (uint64_t distance = 1; end > checkpoint.batch_count + 1; distance *= 2) {
      const uint64_t batch_count = end - std::min(distance, end - checkpoint.batch_count - 1);
      if (is_served(node, batch_count)) {
        find_partition_point(batch_count + 1, end, std::bind_front(is_served, node));
        break;
      }
      end = batch_count;
    }
  }
  return best;
}

// The last checkpoint before `end`, if the batches of `nodes` and `logs` lead from it to `end`.
std::optional<LoadedCheckpoint> SurvivingHistory::find_previous_checkpoint(
    const memory::Checkpoint& end, NodeSet nodes, std::span<const UntrimmedLog> logs) {
  LoadedCheckpoint previous = find_checkpoint(end.batch_count - 1, nodes);
  if (!verify_interval(previous.certified.checkpoint, end, nodes, logs)) {
    return std::nullopt;
  }
  return previous;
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
  if (error.code == ErrorCode::kSystem) {
    read_status_ = make_error(error.code, "memory-{}: {}", node, error.message);
  }
}

}  // namespace fenceline::history
