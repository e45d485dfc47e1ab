#include "learner/quorum_rules.h"

#include <algorithm>

#include "broadcast/broadcast.h"

namespace fenceline::learner {
namespace {

using broadcast::Extent;

// A set of nodes on which rules are evaluated.
struct Scope {
  const config::ClusterConfig& config;
  std::span<const NodeView> nodes;
  NodeSet members;
  bool is_read_set = false;

  template <typename Predicate>
  [[nodiscard]] bool has_member(Predicate predicate) const {
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (members[index] && predicate(nodes[index])) {
        return true;
      }
    }
    return false;
  }
};

void raise_decision(Decision& highest, const Decision& candidate) {
  if (highest.position.is_before(candidate.position)) {
    highest = candidate;
  }
}

Position get_later(const Position& left, const Position& right) {
  return left.is_before(right) ? right : left;
}

Position find_newest_checkpoint(const Scope& scope) {
  Position newest;
  for (size_t index = 0; index < scope.nodes.size(); ++index) {
    const memory::Checkpoint& checkpoint = scope.nodes[index].get_checkpoint();
    if (scope.members[index] && newest.prefix.is_before(checkpoint.prefix)) {
      newest = {checkpoint.prefix, checkpoint.batch_count};
    }
  }
  return newest;
}

// Around a key replacement, a certificate can be valid on some nodes only. A checkpoint of its
// epoch later opens the other copies to learners, so a recovery must count them from the start. It
// recognizes them by the valid copy that every read set then includes.
bool is_open(const Scope& scope, const LogView& log) {
  const auto has_open_copy = [&](const NodeView& node) {
    const LogView* other = node.find_log(log.copy.get_epoch());
    return other != nullptr && other->status == OpeningStatus::kOpen &&
           other->copy.find_common_length(log.copy) >= other->certificate.opening.get_open_length();
  };
  return log.status == OpeningStatus::kOpen ||
         (scope.is_read_set && scope.has_member(has_open_copy));
}

// The longest open prefix of log[epoch] that `quorum` nodes support, each up to get_extent(log).
template <typename GetExtent>
Decision find_open_prefix(const Scope& scope, Epoch epoch, uint32_t quorum, GetExtent get_extent) {
  broadcast::VoteSet votes;
  for (size_t index = 0; index < scope.nodes.size(); ++index) {
    const LogView* log = scope.members[index] ? scope.nodes[index].find_log(epoch) : nullptr;
    if (log != nullptr && is_open(scope, *log)) {
      votes.add_vote(log->copy, get_extent(*log));
    }
  }
  const auto vote = votes.find_longest_prefix(quorum);
  if (!vote) {
    return {};
  }
  const memory::LogPrefix prefix = vote->get_prefix();
  const Opening& opening = find_log(scope.nodes, prefix)->certificate.opening;
  if (prefix.length < opening.get_open_length()) {
    return {};
  }
  return {{prefix, opening.get_batch_count(prefix.length)}, vote->extent.path};
}

Decision find_stored_prefix(const Scope& scope, Epoch epoch, uint32_t quorum) {
  return find_open_prefix(scope, epoch, quorum, [](const LogView& log) {
    return Extent{log.copy.get_length(), {}};
  });
}

Decision find_confirmed_prefix(const Scope& scope, Epoch epoch, uint32_t quorum) {
  return find_open_prefix(scope, epoch, quorum, [&](const LogView& log) {
    return broadcast::find_confirmed_extent(log.copy, scope.config.get_leader(epoch.term),
                                            scope.config.get_quorums());
  });
}

// The longest prefix that a witness quorum has reported as decided on any one node.
Decision find_witnessed_prefix(const Scope& scope, Epoch epoch, uint64_t known_length) {
  return find_open_prefix(scope, epoch, 1, [&](const LogView& log) {
    // The echoes normally trail the deciding quorum, and are then not worth sorting.
    const bool is_ahead = std::ranges::any_of(
        log.copy.get_echoes(), [&](const Extent& echo) { return echo.length > known_length; });
    return is_ahead ? find_witnessed_extent(log, scope.config.get_quorums().witness) : Extent{};
  });
}

Decision find_decided_prefix(const Scope& scope, Epoch epoch) {
  const config::Quorums quorums = scope.config.get_quorums();
  Decision decided = epoch.is_fast() ? find_stored_prefix(scope, epoch, quorums.fast)
                                     : find_confirmed_prefix(scope, epoch, quorums.memory_majority);
  raise_decision(decided, find_witnessed_prefix(scope, epoch, decided.position.prefix.length));
  return decided;
}

Position find_recoverable_prefix(const Scope& scope, Epoch epoch) {
  // Under a grant, release 0.1.0 decided on a bare majority without echoes, so one copy in the read
  // set must suffice. The opening that recovers it puts it beneath a witness quorum's signatures.
  const auto has_granted_log = [&](const NodeView& node) {
    const LogView* log = node.find_log(epoch);
    return log != nullptr && is_open(scope, *log) && log->certificate.version_1_grant;
  };
  if (scope.has_member(has_granted_log)) {
    return find_stored_prefix(scope, epoch, 1).position;
  }
  // The threshold is the same in a read set of q + 1, whose extra copy may be the one that a
  // rollback removed. Two prefixes that conflict can then both reach it, but only if neither was
  // decided.
  const config::Quorums quorums = scope.config.get_quorums();
  return epoch.is_fast() ? find_stored_prefix(scope, epoch, quorums.fast_recovery).position
                         : find_confirmed_prefix(scope, epoch, 1).position;
}

std::optional<Position> choose_base(const Scope& scope, const Position& checkpoint, Epoch limit) {
  Position base = checkpoint;
  for (auto epoch = find_epoch_below(scope.nodes, limit); epoch && *epoch >= base.prefix.epoch;
       epoch = find_epoch_below(scope.nodes, *epoch)) {
    const auto is_check_pending = [&](const NodeView& node) {
      const LogView* log = node.find_log(*epoch);
      return log != nullptr && log->is_check_pending();
    };
    if (scope.has_member(is_check_pending)) {
      return std::nullopt;
    }
    base = get_later(base, find_recoverable_prefix(scope, *epoch));
  }
  const auto abstains = [&](const NodeView& node) {
    return node.get_table().abstains_from(base.prefix.epoch);
  };
  return scope.has_member(abstains) ? std::nullopt : std::optional(base);
}

// One more member replaces the copies that a rolled-back disk lacks. A base above a member's
// unverified epochs extends all that they decided, by its own certificate.
size_t get_read_set_size(const Scope& scope, Epoch base_epoch, RollbackTolerance tolerance) {
  const auto is_unverified = [&](const NodeView& node) {
    return node.get_table().unverified_epoch >= base_epoch;
  };
  const bool needs_extra_member =
      tolerance == RollbackTolerance::kOneDisk && scope.has_member(is_unverified);
  return scope.config.get_quorums().memory_majority + (needs_extra_member ? 1 : 0);
}

Position choose_anchor(const Scope& scope, const Position& checkpoint, const Position& base) {
  if (base == checkpoint) {
    return base;
  }
  const LogView* base_log = nullptr;
  FENCELINE_CHECK(scope.has_member([&](const NodeView& node) {
    base_log = node.find_log(base.prefix);
    return base_log != nullptr;
  }));
  uint64_t length = base.prefix.length;
  for (size_t index = 0; index < scope.nodes.size(); ++index) {
    if (scope.members[index]) {
      const LogView* log = scope.nodes[index].find_log(base.prefix.epoch);
      length = log == nullptr ? 0 : std::min(length, log->copy.find_common_length(base_log->copy));
    }
  }
  const Opening& opening = base_log->certificate.opening;
  const Position stored_by_all =
      length >= opening.get_open_length() && base_log->copy.has_digest(length)
          ? Position{base_log->copy.get_prefix(length), opening.get_batch_count(length)}
          : Position{opening.anchor, opening.anchor_batch_count};
  return get_later(checkpoint, stored_by_all);
}

}  // namespace

// In a fast epoch a correct replica echoes only what it has decided. In a backup epoch it echoes
// what it has delivered, which a recovery can still drop.
Extent find_witnessed_extent(const LogView& log, uint32_t witness_quorum) {
  Extent extent = broadcast::find_echoed_extent(log.copy, witness_quorum);
  if (!log.copy.get_epoch().is_fast()) {
    extent.length = log.decided_length;
  }
  return extent;
}

Decision find_decision(const config::ClusterConfig& config, std::span<const NodeView> nodes,
                       const Decision& known) {
  const Scope scope{config, nodes, NodeSet().set()};
  Decision highest = known;
  raise_decision(highest, {find_newest_checkpoint(scope), {}});
  for (auto epoch = find_epoch_below(nodes, kMaxEpoch);
       epoch && *epoch >= highest.position.prefix.epoch; epoch = find_epoch_below(nodes, *epoch)) {
    raise_decision(highest, find_decided_prefix(scope, *epoch));
  }
  return highest;
}

std::optional<RecoveryPlan> plan_recovery(const config::ClusterConfig& config,
                                          std::span<const NodeView> nodes, NodeSet read_set,
                                          Epoch epoch, RollbackTolerance tolerance) {
  const Scope scope{config, nodes, read_set, /*is_read_set=*/true};
  if (read_set.count() < config.get_quorums().memory_majority ||
      read_set.count() > get_read_set_size(scope, Epoch{}, tolerance) ||
      (read_set >> nodes.size()).any()) {
    return std::nullopt;
  }
  const Position checkpoint = find_newest_checkpoint(scope);
  if (checkpoint.prefix.length > 0 && checkpoint.prefix.epoch >= epoch) {
    return std::nullopt;
  }
  const std::optional<Position> base = choose_base(scope, checkpoint, epoch);
  if (!base || read_set.count() != get_read_set_size(scope, base->prefix.epoch, tolerance)) {
    return std::nullopt;
  }
  return RecoveryPlan{read_set, *base, choose_anchor(scope, checkpoint, *base)};
}

std::vector<RecoveryPlan> list_recovery_plans(const config::ClusterConfig& config,
                                              std::span<const NodeView> nodes, NodeSet candidates,
                                              Epoch epoch, RollbackTolerance tolerance) {
  std::vector<RecoveryPlan> plans;
  const uint64_t mask = candidates.to_ullong();
  for (uint64_t subset = mask; subset != 0; subset = (subset - 1) & mask) {
    if (const auto plan = plan_recovery(config, nodes, subset, epoch, tolerance)) {
      plans.push_back(*plan);
    }
  }
  std::stable_sort(plans.begin(), plans.end(), [](const auto& left, const auto& right) {
    return right.base.is_before(left.base) ||
           (!left.base.is_before(right.base) && left.get_tail_length() < right.get_tail_length());
  });
  return plans;
}

}  // namespace fenceline::learner
