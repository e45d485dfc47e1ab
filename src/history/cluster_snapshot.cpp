#include "history/cluster_snapshot.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/error.h"
#include "broadcast/broadcast.h"
#include "config/cluster_directory.h"
#include "config/latest_generation.h"
#include "history/longest_history.h"
#include "learner/membership.h"

namespace fenceline::history {
namespace {

using learner::LogView;
using learner::NodeView;
using learner::OpeningStatus;

// A running cluster can trim a tail before it is checked.
constexpr int kMaxAttemptCount = 10;

tl::unexpected<Error> make_absence_error() {
  return make_error(ErrorCode::kNotFound, "the node does not hold the registers");
}

// `errors` is indexed by node identifier.
tl::unexpected<Error> combine_errors(const std::map<size_t, Error>& errors) {
  if (errors.size() <= 1) {
    return errors.empty() ? make_absence_error() : tl::make_unexpected(errors.begin()->second);
  }
  ErrorCode code = ErrorCode::kNotFound;
  size_t removal_count = 0;
  size_t failure_count = 0;
  std::vector<std::string> messages;
  for (const auto& [node, error] : errors) {
    if (error.code == ErrorCode::kOutOfRetention) {
      ++removal_count;
    } else if (error.code != ErrorCode::kNotFound) {
      ++failure_count;
      code = error.code;
    }
    messages.push_back(fmt::format("memory-{} ({})", node, error.message));
  }
  return make_error(removal_count > failure_count ? ErrorCode::kOutOfRetention : code, "{}",
                    fmt::join(messages, ", "));
}

bool is_closer(memory::CheckpointSelector selector, uint64_t value,
               const memory::Checkpoint& candidate, const memory::Checkpoint& best) {
  if (selector == memory::CheckpointSelector::kBatchCountAtLeast) {
    return candidate.batch_count < best.batch_count;
  }
  const bool is_later = best.prefix.is_before(candidate.prefix);
  const memory::Checkpoint& later = is_later ? candidate : best;
  const bool is_by_key = selector == memory::CheckpointSelector::kSeekKeyAtMost;
  return is_later == ((is_by_key ? later.seek_key : later.batch_count) <= value);
}

// A backup marks its decided prefix with the echoes of all replicas. In a backup epoch no replica
// can forge that mark, because the nodes refuse the leader's echo.
learner::Decision find_backup_decision(const config::ClusterConfig& config,
                                       std::span<const NodeView> views,
                                       learner::NodeSet lossy_nodes) {
  learner::Position decided;
  for (size_t node = 0; node < views.size(); ++node) {
    for (const auto& [epoch, log] : views[node].get_logs()) {
      const learner::Opening& opening = log.certificate.opening;
      const uint64_t length =
          broadcast::find_echoed_extent(log.copy, config.get_replica_count()).length;
      if (lossy_nodes[node] && log.status == OpeningStatus::kOpen &&
          length >= opening.get_open_length() && log.copy.has_digest(length) &&
          decided.prefix.is_before(log.copy.get_prefix(length))) {
        decided = {log.copy.get_prefix(length), opening.get_batch_count(length)};
      }
    }
  }
  return {decided, {}};
}

// Nodes that may lack writes can be copies of one backup, whose undecided tail a later epoch has
// replaced. So at most one of them counts towards a quorum.
uint64_t count_decided_batches(const config::ClusterConfig& config, std::span<const NodeView> views,
                               learner::NodeSet lossy_nodes) {
  std::vector<NodeView> voters(views.size());
  for (size_t node = 0; node < views.size(); ++node) {
    if (!lossy_nodes[node]) {
      voters[node] = views[node];
    }
  }
  learner::Decision decision =
      learner::find_decision(config, voters, find_backup_decision(config, views, lossy_nodes));
  for (size_t node = 0; node < views.size(); ++node) {
    if (lossy_nodes[node]) {
      voters[node] = views[node];
      decision = learner::find_decision(config, voters, decision);
      voters[node] = {};
    }
  }
  return decision.position.batch_count;
}

}  // namespace

Result<ClusterSnapshot> ClusterSnapshot::take(const SourceOptions& options) {
  const Result<config::ClusterConfig> config = config::load_config(options.cluster_directory);
  FENCELINE_RETURN_IF_ERROR(config);
  if (const uint64_t number =
          config::LatestGeneration({options.cluster_directory}, config->id).load_number();
      !options.is_offline && !config->has_membership(config::get_generation_membership(number))) {
    return make_error(ErrorCode::kOutdatedGeneration,
                      "cluster.toml describes a site that history generation {} has replaced; copy "
                      "the cluster.toml of the promoted site, or read the old disks with --offline",
                      number);
  }
  for (int attempt_count = 1;; ++attempt_count) {
    ClusterSnapshot snapshot(*config);
    auto sources = open_node_sources(*config, options);
    FENCELINE_RETURN_IF_ERROR(sources);
    FENCELINE_RETURN_IF_ERROR(snapshot.set_sources(std::move(*sources)));
    const Result<> checked = snapshot.check_openings();
    if (checked) {
      snapshot.choose_history();
      return snapshot;
    }
    if (attempt_count == kMaxAttemptCount) {
      return tl::make_unexpected(checked.error());
    }
  }
}

Result<ClusterSnapshot> ClusterSnapshot::create(const config::ClusterConfig& config,
                                                std::vector<Result<NodeSource>> sources) {
  ClusterSnapshot snapshot(config);
  FENCELINE_RETURN_IF_ERROR(snapshot.set_sources(std::move(sources)));
  FENCELINE_RETURN_IF_ERROR(snapshot.check_openings());
  snapshot.choose_history();
  return snapshot;
}

const config::SignedGeneration& ClusterSnapshot::get_generation() const {
  const auto source =
      std::ranges::find_if(sources_, [](const auto& node) { return node.has_value(); });
  return (*source)->reader.get_generation_report().generation.current;
}

const memory::Checkpoint& ClusterSnapshot::get_newest_checkpoint() const {
  const auto is_older = [](const NodeView& left, const NodeView& right) {
    return left.get_checkpoint().prefix.is_before(right.get_checkpoint().prefix);
  };
  return std::max_element(views_.begin(), views_.end(), is_older)->get_checkpoint();
}

// Nodes differ in what they retain and have installed, so the closest answer wins.
Result<LoadedCheckpoint> ClusterSnapshot::read_checkpoint(memory::CheckpointSelector selector,
                                                          uint64_t value, learner::NodeSet nodes) {
  std::optional<LoadedCheckpoint> best;
  std::map<size_t, Error> errors;
  for (size_t node = 0; node < sources_.size(); ++node) {
    NodeReader* reader = nodes[node] ? find_reader(node) : nullptr;
    if (reader == nullptr) {
      continue;
    }
    Result<LoadedCheckpoint> candidate = reader->read_checkpoint(selector, value);
    if (!candidate) {
      errors.emplace(node, candidate.error());
    } else if (candidate->get_batch_count() <= get_shared_batch_count(*reader) &&
               (!best || is_closer(selector, value, candidate->certified.checkpoint,
                                   best->certified.checkpoint))) {
      best = std::move(*candidate);
    }
  }
  if (!best) {
    return combine_errors(errors);
  }
  return std::move(*best);
}

Result<> ClusterSnapshot::visit_batches(uint64_t first_batch, uint64_t end_batch,
                                        const ValueVisitor& visit, learner::NodeSet nodes) {
  const auto read_run = [&](size_t node, uint64_t first) {
    return read_batch_run(node, first, end_batch).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("cannot read batch {}: {}", first, error.message)};
    });
  };
  return visit_runs(first_batch, end_batch, nodes, read_run, visit);
}

Result<> ClusterSnapshot::visit_registers(const memory::LogPrefix& prefix, uint64_t first_index,
                                          const ValueVisitor& visit) {
  const auto read_run = [&](size_t node, uint64_t first) {
    return read_register_run(node, prefix, first);
  };
  return visit_runs(first_index, prefix.length, kAllNodes, read_run, visit);
}

Result<> ClusterSnapshot::set_sources(std::vector<Result<NodeSource>> sources) {
  sources_ = std::move(sources);
  const auto get_number = [](const Result<NodeSource>& source) {
    return source ? source->reader.get_generation_report().generation.get_number() : 0;
  };
  const uint64_t generation = get_number(*std::ranges::max_element(sources_, {}, get_number));
  bool has_source = false;
  for (size_t node = 0; node < sources_.size(); ++node) {
    Result<NodeSource>& source = sources_[node];
    if (const uint64_t number = get_number(source); source && number < generation) {
      earlier_generation_readers_.emplace(node, std::move(source->reader));
      source = make_error(ErrorCode::kHistoryChanged,
                          "it is in history generation {}, which generation {} has replaced",
                          number, generation);
    }
    views_.push_back(source ? std::move(source->view) : NodeView());
    has_source |= source.has_value();
  }
  if (!has_source) {
    return make_error(ErrorCode::kUnavailable,
                      "no memory node is readable; start one, or copy its data directory into the "
                      "cluster directory (memory-0: {})",
                      sources_.front().error().message);
  }
  FENCELINE_RETURN_IF_ERROR(config::validate_membership(config_, get_generation().statement));
  log_config_ = config::select_membership(config_, config::get_generation_membership(generation));
  // The nodes of a later membership hold only copies of that generation's logs.
  for (Result<NodeSource>& source : sources_) {
    if (source && log_config_.get_membership_number() < config_.get_membership_number()) {
      source->may_lack_writes = true;
    }
  }
  return {};
}

Result<> ClusterSnapshot::check_openings() {
  learner::Membership membership(log_config_);
  for (const NodeView& view : views_) {
    for (const memory::NodeChange& entry : view.get_changes()) {
      std::ignore = membership.add_change(entry.change);
    }
  }
  for (NodeView& view : views_) {
    for (auto& [epoch, log] : view.get_logs()) {
      if (log.status != OpeningStatus::kUnchecked) {
        continue;
      }
      const bool is_certified =
          verify_certificate(log.certificate, epoch, log_config_,
                             membership.get_signing_keys(epoch, view.get_changes()));
      log.status = is_certified ? OpeningStatus::kCertified : OpeningStatus::kInvalid;
      if (log.is_check_pending() && epoch >= view.get_checkpoint().prefix.epoch) {
        FENCELINE_RETURN_IF_ERROR(check_tail(log));
      }
    }
  }
  return {};
}

Result<> ClusterSnapshot::check_tail(LogView& log) {
  const learner::Opening& opening = log.certificate.opening;
  crypto::Digest digest{};
  const auto extend_digest = [&](ByteView batch) {
    digest = crypto::extend_digest(digest, batch);
    return Result<>();
  };
  FENCELINE_RETURN_IF_ERROR(
      visit_registers(log.copy.get_prefix(opening.get_open_length()), 1, extend_digest));
  log.status = digest == opening.tail_digest ? OpeningStatus::kOpen : OpeningStatus::kInvalid;
  return {};
}

void ClusterSnapshot::choose_history() {
  std::optional<learner::Position> lowest_base;
  learner::NodeSet readable_nodes;
  learner::NodeSet lossy_nodes;
  learner::NodeSet outdated_nodes;
  learner::NodeSet unmarked_nodes;
  for (size_t node = 0; node < sources_.size(); ++node) {
    readable_nodes[node] = views_[node].is_active();
    lossy_nodes[node] = sources_[node] && sources_[node]->may_lack_writes;
    outdated_nodes[node] = sources_[node] && sources_[node]->may_be_outdated;
    unmarked_nodes[node] = sources_[node] && sources_[node]->lacks_mark;
  }
  const learner::Position decided =
      learner::find_decision(log_config_, views_,
                             find_backup_decision(log_config_, views_, lossy_nodes))
          .position;
  learner::Position end = decided;
  decided_batch_count_ = count_decided_batches(log_config_, views_, lossy_nodes);
  bool has_intact_majority = false;
  const std::vector<learner::RecoveryPlan> plans =
      learner::list_recovery_plans(log_config_, views_, readable_nodes, learner::kMaxEpoch);
  is_complete_ = std::ranges::any_of(plans, [&](const learner::RecoveryPlan& plan) {
    return (plan.read_set & (lossy_nodes | outdated_nodes)).none();
  });
  // A former store lacks acknowledged orders, so it must not shorten a complete history.
  const learner::NodeSet unproven_nodes =
      lossy_nodes | unmarked_nodes | (is_complete_ ? outdated_nodes : learner::NodeSet());
  for (const learner::RecoveryPlan& plan :
       learner::list_recovery_plans(log_config_, views_, readable_nodes, learner::kMaxEpoch,
                                    learner::RollbackTolerance::kNone)) {
    has_intact_majority |= (plan.read_set & lossy_nodes).none();
    if (end.is_before(plan.base)) {
      end = plan.base;
    }
  }
  for (const learner::RecoveryPlan& plan : plans) {
    if ((plan.read_set & unproven_nodes).none()) {
      lowest_base = plan.base.is_before(decided) ? decided : plan.base;
    }
    if (end.is_before(plan.base)) {
      end = plan.base;
    }
  }
  if (!has_intact_majority) {
    end = find_longest_history(views_, get_newest_checkpoint().prefix, end);
  }
  acknowledged_end_ = lowest_base.value_or(end);
  set_history_end(end);
}

void ClusterSnapshot::remove_undecided_tail() { set_history_end(acknowledged_end_); }

void ClusterSnapshot::set_history_end(const learner::Position& end) {
  preserved_batch_count_ = end.batch_count;
  untrimmed_logs_.clear();
  for (memory::LogPrefix prefix = end.prefix; const LogView* log = find_log(views_, prefix);) {
    untrimmed_logs_.insert(untrimmed_logs_.begin(), {prefix, log->certificate.opening});
    prefix = log->certificate.opening.anchor;
  }
}

NodeReader* ClusterSnapshot::find_reader(size_t node) {
  if (sources_[node]) {
    return &sources_[node]->reader;
  }
  const auto entry = earlier_generation_readers_.find(node);
  return entry == earlier_generation_readers_.end() ? nullptr : &entry->second;
}

uint64_t ClusterSnapshot::get_shared_batch_count(const NodeReader& reader) const {
  const uint64_t number = reader.get_generation_report().generation.get_number();
  return get_generation().statement.get_shared_prefix(number).batch_count;
}

Result<> ClusterSnapshot::visit_runs(uint64_t first, uint64_t end, learner::NodeSet nodes,
                                     const RunReader& read_run, const ValueVisitor& visit) {
  // Stays with one node, whose seek hints make the next read cheap, until that node fails.
  for (size_t node = 0; first < end;) {
    Result<memory::PackedRegisters> run = make_absence_error();
    std::map<size_t, Error> errors;
    for (size_t attempt_count = 0; attempt_count < sources_.size(); ++attempt_count) {
      if (nodes[node] && find_reader(node) != nullptr) {
        run = read_run(node, first);
        if (run) {
          break;
        }
        errors.emplace(node, run.error());
      }
      node = (node + 1) % sources_.size();
    }
    if (!run) {
      return combine_errors(errors);
    }
    for (const ByteView value : run->get_slice(0, end - first)) {
      FENCELINE_RETURN_IF_ERROR(visit(value));
      ++first;
    }
  }
  return {};
}

Result<memory::PackedRegisters> ClusterSnapshot::read_batch_run(size_t node, uint64_t first_batch,
                                                                uint64_t end_batch) {
  NodeReader& reader = *find_reader(node);
  if (!sources_[node]) {
    end_batch = std::min(end_batch, get_shared_batch_count(reader));
    Result<memory::PackedRegisters> shared = first_batch < end_batch
                                                 ? reader.read_history(first_batch, end_batch)
                                                 : make_absence_error();
    return shared ? shared : make_absence_error();
  }
  if (first_batch < views_[node].get_checkpoint().batch_count ||
      reader.is_streaming_history(first_batch, end_batch)) {
    return reader.read_history(first_batch, end_batch);
  }
  const auto log = std::find_if(untrimmed_logs_.rbegin(), untrimmed_logs_.rend(),
                                [&](const UntrimmedLog& candidate) {
                                  return candidate.opening.anchor_batch_count <= first_batch;
                                });
  Result<memory::PackedRegisters> run =
      log == untrimmed_logs_.rend()
          ? make_absence_error()
          : read_register_run(node, log->prefix, log->opening.get_length(first_batch));
  if (run) {
    return run;
  }
  // The node may have trimmed the batch since the snapshot was taken.
  Result<memory::PackedRegisters> trimmed = reader.read_history(first_batch, end_batch);
  return trimmed || trimmed.error().code != ErrorCode::kUnavailable ? trimmed : run;
}

Result<memory::PackedRegisters> ClusterSnapshot::read_register_run(size_t node,
                                                                   const memory::LogPrefix& prefix,
                                                                   uint64_t first_index) {
  const broadcast::RegionCopy& reference = find_log(views_, prefix)->copy;
  const LogView* log = views_[node].find_log(prefix.epoch);
  const uint64_t end_index =
      log == nullptr ? 0 : std::min(prefix.length, log->copy.find_common_length(reference));
  if (first_index >= end_index) {
    return make_absence_error();
  }
  const Result<memory::LogRun> run =
      sources_[node]->reader.read_registers(prefix.epoch, first_index, end_index);
  FENCELINE_RETURN_IF_ERROR(run);
  // A trim can have replaced the log that the view shows.
  const uint64_t count = run->get_count();
  if (!log->copy.contains({prefix.epoch, first_index + count, run->get_digest(count - 1)})) {
    return make_absence_error();
  }
  return run->registers;
}

}  // namespace fenceline::history
