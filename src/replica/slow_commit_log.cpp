#include "replica/slow_commit_log.h"

#include <fmt/format.h>

#include "base/check.h"

namespace fenceline::replica {
namespace {

struct CauseText {
  const char* label;
  // The names of the nodes replace the braces.
  const char* description;
};

// Indexed by WaitCause.
constexpr auto kCauseTexts = std::to_array<CauseText>({
    {"self", "this process ({}), which was paused or overloaded"},
    {"catch_up", "this process ({}) to read decided batches"},
    {"leader", "the leader ({})"},
    {"memory_nodes", "the writes of memory nodes ({})"},
    {"echoes", "the echoes of followers ({})"},
    {"macs", "the MACs of other replicas ({})"},
});

Role get_role(WaitCause cause) {
  return cause == WaitCause::kMemoryNodes ? Role::kMemoryNode : Role::kReplica;
}

std::string describe_target(const WaitTarget& target) {
  std::vector<std::string> names;
  for (uint32_t index = 0; index < target.nodes.size(); ++index) {
    if (target.nodes[index]) {
      names.push_back(to_string(Principal{get_role(target.cause), index}));
    }
  }
  return fmt::format(fmt::runtime(kCauseTexts.at(static_cast<size_t>(target.cause)).description),
                     fmt::join(names, ", "));
}

}  // namespace

void SlowCommitLog::record_wait(const WaitTarget& target, Duration duration, Duration age,
                                uint64_t last_slot) {
  if (durations_.empty()) {
    commit_ = {.last_slot = last_slot};
    total_duration_ = {};
  }
  commit_.latency = std::max(commit_.latency, age);
  durations_[{target.cause, target.nodes.to_ullong()}] += duration;
  total_duration_ += duration;
  if (total_duration_ >= kMaxWaitDuration) {
    end_wait();
  }
}

Duration SlowCommitLog::discard_waits(WaitCause cause) {
  Duration sum{};
  std::erase_if(durations_, [&](const auto& part) {
    sum += part.first.first == cause ? part.second : Duration::zero();
    return part.first.first == cause;
  });
  return sum;
}

void SlowCommitLog::reassign_waits(WaitCause cause, const WaitTarget& target) {
  if (const Duration sum = discard_waits(cause); sum > Duration::zero()) {
    durations_[{target.cause, target.nodes.to_ullong()}] += sum;
  }
}

void SlowCommitLog::end_wait() {
  if (durations_.empty()) {
    return;
  }
  const auto [cause, nodes] =
      std::ranges::max_element(durations_, {}, [](const auto& part) { return part.second; })->first;
  for (const auto& [key, duration] : std::exchange(durations_, {})) {
    std::vector<Duration>& waits =
        get_role(key.first) == Role::kReplica ? replica_waits_ : memory_node_waits_;
    for (size_t index = 0; index < waits.size(); ++index) {
      waits[index] += learner::NodeSet(key.second)[index] ? duration : Duration::zero();
    }
  }
  commit_.target = {cause, nodes};
  ++commit_counts_.at(static_cast<size_t>(cause));
  ++unreported_count_;
  if (!slowest_ || commit_.latency > slowest_->latency) {
    slowest_ = commit_;
  }
}

std::string SlowCommitLog::take_line(TimePoint now) {
  FENCELINE_CHECK(slowest_.has_value());
  std::string line = fmt::format(
      "slow commit near slot {}: {} ms, mostly waiting for {}", slowest_->last_slot,
      slowest_->latency / std::chrono::milliseconds(1), describe_target(slowest_->target));
  if (unreported_count_ > 1) {
    line += fmt::format("; the slowest of {}", unreported_count_);
  }
  slowest_.reset();
  unreported_count_ = 0;
  next_line_time_ = now + kMinLineInterval;
  return line;
}

void SlowCommitLog::collect_metrics(Metrics& metrics) const {
  for (size_t index = 0; index < commit_counts_.size(); ++index) {
    metrics.add_counter("slow_commits_total", commit_counts_[index],
                        {"cause", kCauseTexts.at(index).label});
  }
  const auto add_waits = [&](Role role, const std::vector<Duration>& waits) {
    for (uint32_t index = 0; index < waits.size(); ++index) {
      metrics.add_counter("slow_commit_wait_microseconds_total",
                          waits[index] / std::chrono::microseconds(1),
                          {"node", to_string(Principal{role, index})});
    }
  };
  add_waits(Role::kReplica, replica_waits_);
  add_waits(Role::kMemoryNode, memory_node_waits_);
}

}  // namespace fenceline::replica
