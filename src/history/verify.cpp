#include "history/verify.h"

#include <algorithm>
#include <future>
#include <thread>

#include "base/error.h"
#include "config/lost_history.h"
#include "history/state_replay.h"

namespace fenceline::history {
namespace {

// A running node that has missed a trim copies the history from its peers. It lags, and fails only
// if the next batch does not arrive within this time.
constexpr Duration kMirrorTimeout = std::chrono::seconds(20);
constexpr Duration kPollPeriod = std::chrono::milliseconds(20);

// The history digests that some node has certified or computed, by batch count.
struct DigestClaim {
  size_t node;
  crypto::Digest digest;
};
using DigestClaims = std::multimap<uint64_t, DigestClaim>;

Result<> check_claims(uint64_t batch_count, const crypto::Digest& digest,
                      const DigestClaims& claims) {
  const auto [begin, end] = claims.equal_range(batch_count);
  for (auto claim = begin; claim != end; ++claim) {
    if (claim->second.digest != digest) {
      return make_error(ErrorCode::kCorrupt,
                        "the history digest after {} batches differs from the one on memory-{}",
                        batch_count, claim->second.node);
    }
  }
  return {};
}

Result<> check_history(const VerifiedHistory& history, const DigestClaims& claims) {
  for (const auto& [batch_count, digest] : history.range_digests) {
    FENCELINE_RETURN_IF_ERROR(check_claims(batch_count, digest, claims));
  }
  return check_claims(history.batch_count, history.history_digest, claims);
}

VerifiedHistory make_history(const memory::Checkpoint& origin) {
  return {origin.seek_key + 1, origin.batch_count, origin.history_digest};
}

uint64_t get_first_required_batch(const ClusterSnapshot& snapshot) {
  return config::LostHistory(snapshot.get_generation().statement).find_surviving_batch(0);
}

// A stopped node shows all of its logs, so only a running one counts as waiting.
bool is_waiting(const ClusterSnapshot& snapshot, size_t node) {
  return !snapshot.get_sources()[node]->is_offline &&
         snapshot.get_views()[node].get_table().voting_state == memory::VotingState::kWaiting;
}

bool can_mirror(const ClusterSnapshot& snapshot, size_t node) {
  const NodeSource& source = *snapshot.get_sources()[node];
  return !source.is_offline && !is_waiting(snapshot, node) && source.reader.get_link_status();
}

Result<> check_source(const Result<NodeSource>& source) {
  FENCELINE_RETURN_IF_ERROR(source);
  if (source->is_damaged) {
    return make_error(
        ErrorCode::kCorrupt,
        "the data directory is damaged; run the node together with its peers, which repair it");
  }
  return {};
}

// Replays the batches of one node from its oldest checkpoint, and compares each later checkpoint.
class NodeVerifier {
 public:
  NodeVerifier(ClusterSnapshot& snapshot, size_t node, const DigestClaims& claims)
      : snapshot_(snapshot),
        node_(node),
        claims_(claims),
        lost_history_(snapshot.get_generation().statement) {}

  Result<VerifiedHistory> verify_node() {
    Result<> result = continue_replay();
    while (!result && std::chrono::steady_clock::now() < deadline_) {
      if (result.error().code == ErrorCode::kOutOfRetention && can_mirror(snapshot_, node_)) {
        replay_.reset();
      } else if (result.error().code == ErrorCode::kUnavailable && can_mirror(snapshot_, node_)) {
        std::this_thread::sleep_for(kPollPeriod);
      } else {
        break;
      }
      result = continue_replay();
    }
    FENCELINE_RETURN_IF_ERROR(snapshot_.get_reader(node_).get_link_status());
    // A decision needs only a quorum, so a node may lack registers above its own checkpoint.
    if (!result && result.error().code != ErrorCode::kNotFound) {
      return tl::make_unexpected(result.error());
    }
    if (is_waiting(snapshot_, node_)) {
      return make_error(
          ErrorCode::kUnavailable,
          "the node has not rejoined since its restart and shows only {} batches; run "
          "it together with its peers",
          history_.batch_count);
    }
    // The recovery of an offline source has read them.
    if (!snapshot_.get_sources()[node_]->is_offline) {
      FENCELINE_RETURN_IF_ERROR(snapshot_.get_reader(node_).check_replayed_records());
    }
    if (replay_) {
      history_.last_slot = replay_->get_state().get_last_slot();
      history_.last_timestamp = replay_->get_state().get_timestamp();
    }
    return history_;
  }

 private:
  // Continues at the first checkpoint from `batch_count` on that is not in a lost range.
  Result<> restart_replay(uint64_t batch_count) {
    Result<IndexedCheckpoint> start = IndexedCheckpoint{batch_count};
    do {
      start = snapshot_.get_reader(node_).read_next_checkpoint(
          lost_history_.find_surviving_batch(start->batch_count));
      FENCELINE_RETURN_IF_ERROR(start);
    } while (lost_history_.find_range(start->batch_count) != nullptr);
    FENCELINE_RETURN_IF_ERROR(start->loaded);
    const memory::Checkpoint& checkpoint = start->loaded->certified.checkpoint;
    if (!replay_) {
      history_ = make_history(checkpoint);
    }
    history_.batch_count = checkpoint.batch_count;
    history_.history_digest = checkpoint.history_digest;
    replay_ = std::make_unique<StateReplay>(snapshot_.get_config());
    return replay_->restore_checkpoint(*start->loaded);
  }

  Result<> replay_batches(uint64_t end_batch) {
    const auto apply_batch = [&](ByteView batch) {
      replay_->apply_batch(batch);
      if (Result<> result = replay_->get_state().validate_format(); !result) {
        return result;
      }
      history_.batch_count = replay_->get_batch_count();
      history_.history_digest = replay_->get_history_digest();
      deadline_ = std::chrono::steady_clock::now() + kMirrorTimeout;
      return check_claims(history_.batch_count, history_.history_digest, claims_);
    };
    return snapshot_.visit_batches(history_.batch_count, end_batch, apply_batch,
                                   learner::NodeSet().set(node_));
  }

  Result<> continue_replay() {
    if (!replay_) {
      FENCELINE_RETURN_IF_ERROR(restart_replay(0));
    }
    const uint64_t trimmed_count = snapshot_.get_views()[node_].get_checkpoint().batch_count;
    while (history_.batch_count < trimmed_count) {
      const uint64_t lost_batch = lost_history_.find_lost_batch(history_.batch_count);
      if (lost_batch == history_.batch_count) {
        history_.range_digests[lost_batch] = history_.history_digest;
        FENCELINE_RETURN_IF_ERROR(restart_replay(lost_batch));
        continue;
      }
      const Result<IndexedCheckpoint> next =
          snapshot_.get_reader(node_).read_next_checkpoint(history_.batch_count + 1);
      FENCELINE_RETURN_IF_ERROR(next);
      FENCELINE_RETURN_IF_ERROR(
          replay_batches(std::min({next->batch_count, trimmed_count, lost_batch})));
      if (next->batch_count == history_.batch_count && next->batch_count < lost_batch) {
        FENCELINE_RETURN_IF_ERROR(next->loaded);
        FENCELINE_RETURN_IF_ERROR(replay_->check_checkpoint(*next->loaded));
      }
    }
    return replay_batches(std::min(snapshot_.get_decided_batch_count(),
                                   lost_history_.find_lost_batch(history_.batch_count)));
  }

  ClusterSnapshot& snapshot_;
  size_t node_;
  const DigestClaims& claims_;
  config::LostHistory lost_history_;
  // Null until the origin is read, and again once retention has overtaken the replay.
  std::unique_ptr<StateReplay> replay_;
  VerifiedHistory history_;
  TimePoint deadline_ = std::chrono::steady_clock::now() + kMirrorTimeout;
};

void add_claims(const std::vector<Result<VerifiedHistory>>& histories, DigestClaims& claims) {
  for (size_t node = 0; node < histories.size(); ++node) {
    if (const Result<VerifiedHistory>& history = histories[node]) {
      claims.insert({history->batch_count, {node, history->history_digest}});
      for (const auto& [batch_count, digest] : history->range_digests) {
        claims.insert({batch_count, {node, digest}});
      }
    }
  }
}

// The slots before the first one that `node` keeps. Its table counts all up to the last lost range.
uint64_t count_removed_slots(ClusterSnapshot& snapshot, size_t node,
                             const memory::PermissionTable& table) {
  const config::LostHistory lost_history(snapshot.get_generation().statement);
  if (lost_history.get_ranges().empty()) {
    return table.retained_seek_key;
  }
  const Result<IndexedCheckpoint> origin = snapshot.get_reader(node).read_next_checkpoint(0);
  if (!origin) {
    return table.retained_seek_key;
  }
  const config::LostRange* lost = lost_history.find_range(origin->batch_count);
  return lost == nullptr ? origin->last_slot : lost->end.last_slot;
}

// The nodes that start later than a majority does, although their retention rule keeps more.
std::map<size_t, Error> find_short_histories(ClusterSnapshot& snapshot,
                                             learner::NodeSet readable_nodes) {
  std::map<size_t, memory::PermissionTable> tables;
  std::vector<uint64_t> removed_slot_counts(snapshot.get_views().size(), UINT64_MAX);
  for (size_t node = 0; node < removed_slot_counts.size(); ++node) {
    if (readable_nodes[node]) {
      tables[node] =
          snapshot.get_reader(node).read_table().value_or(snapshot.get_views()[node].get_table());
      tables[node].retained_seek_key = count_removed_slots(snapshot, node, tables[node]);
      removed_slot_counts[node] = tables[node].retained_seek_key;
    }
  }
  std::ranges::sort(removed_slot_counts);
  const uint64_t majority_count =
      removed_slot_counts[snapshot.get_config().get_quorums().memory_majority - 1];
  std::map<size_t, Error> errors;
  for (const auto& [node, table] : tables) {
    if (table.health.can_retain_more && table.retained_seek_key > majority_count) {
      errors.emplace(node, make_error(ErrorCode::kUnavailable,
                                      "the node lacks the retained slots {} to {}; run it together "
                                      "with its peers, from which it copies them",
                                      majority_count + 1, table.retained_seek_key)
                               .value());
    }
  }
  return errors;
}

// Fails each node whose history stays shorter than that of a majority.
void compare_retained_ranges(ClusterSnapshot& snapshot,
                             std::vector<Result<VerifiedHistory>>& histories) {
  learner::NodeSet readable_nodes;
  for (size_t node = 0; node < histories.size(); ++node) {
    readable_nodes[node] = histories[node].has_value();
  }
  std::map<size_t, Error> errors = find_short_histories(snapshot, readable_nodes);
  const TimePoint deadline = std::chrono::steady_clock::now() + kMirrorTimeout;
  const auto can_catch_up = [&](const auto& entry) { return can_mirror(snapshot, entry.first); };
  while (std::ranges::any_of(errors, can_catch_up) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollPeriod);
    const std::map<size_t, Error> current = find_short_histories(snapshot, readable_nodes);
    std::erase_if(errors, [&](const auto& entry) { return !current.contains(entry.first); });
  }
  for (const auto& [node, error] : errors) {
    histories[node] = tl::make_unexpected(error);
  }
}

}  // namespace

std::vector<Result<VerifiedHistory>> verify_histories(ClusterSnapshot& snapshot) {
  const size_t node_count = snapshot.get_views().size();
  std::vector<Result<VerifiedHistory>> histories(node_count);
  DigestClaims claims;
  for (size_t node = 0; node < node_count; ++node) {
    const memory::Checkpoint& installed = snapshot.get_views()[node].get_checkpoint();
    claims.insert({installed.batch_count, {node, installed.history_digest}});
    histories[node] = check_source(snapshot.get_sources()[node]).map([&] {
      NodeReader& reader = snapshot.get_reader(node);
      // The recovery of an offline source has just read its registers from the disk.
      if (!snapshot.get_sources()[node]->is_offline) {
        reader.require_disk_reads();
      }
      // The node's verifier reports an unreadable origin.
      const Result<LoadedCheckpoint> origin = reader.read_checkpoint(
          memory::CheckpointSelector::kBatchCountAtLeast, get_first_required_batch(snapshot));
      return make_history(origin ? origin->certified.checkpoint : installed);
    });
  }
  add_claims(histories, claims);
  compare_retained_ranges(snapshot, histories);

  std::vector<std::future<void>> readers;
  for (size_t node = 0; node < node_count; ++node) {
    if (histories[node]) {
      readers.push_back(std::async(std::launch::async, [&, node] {
        histories[node] = NodeVerifier(snapshot, node, claims).verify_node();
      }));
    }
  }
  for (std::future<void>& reader : readers) {
    reader.get();
  }

  add_claims(histories, claims);
  for (Result<VerifiedHistory>& history : histories) {
    if (history) {
      history = check_history(*history, claims).map([&] { return *history; });
    }
  }
  return histories;
}

}  // namespace fenceline::history
