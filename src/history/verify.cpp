#include "history/verify.h"

#include <algorithm>
#include <future>

#include "base/error.h"
#include "history/checkpoints.h"
#include "history/state_replay.h"

namespace fenceline::history {
namespace {

// The history digests that some node has certified or computed, by batch count.
struct DigestClaim {
  size_t node;
  crypto::Digest digest;
};
using DigestClaims = std::multimap<uint64_t, DigestClaim>;

Result<> check_claims(const VerifiedHistory& history, const DigestClaims& claims) {
  const auto [begin, end] = claims.equal_range(history.batch_count);
  for (auto claim = begin; claim != end; ++claim) {
    if (claim->second.digest != history.history_digest) {
      return make_error(ErrorCode::kCorrupt,
                        "the history digest after {} batches differs from the one on memory-{}",
                        history.batch_count, claim->second.node);
    }
  }
  return {};
}

VerifiedHistory make_history(const memory::Checkpoint& origin) {
  return {origin.seek_key + 1, origin.batch_count, origin.history_digest};
}

// The checkpoint after which `node` must hold every batch.
Result<LoadedCheckpoint> read_first_checkpoint(ClusterSnapshot& snapshot, size_t node) {
  return snapshot.read_checkpoint(memory::CheckpointSelector::kBatchCountAtMost,
                                  snapshot.get_generation().statement.surviving_origin.batch_count,
                                  consensus::NodeSet().set(node));
}

Result<VerifiedHistory> read_origin(ClusterSnapshot& snapshot, size_t node) {
  FENCELINE_RETURN_IF_ERROR(snapshot.get_sources()[node]);
  if (snapshot.get_sources()[node]->is_damaged) {
    return make_error(
        ErrorCode::kCorrupt,
        "the data directory is damaged; run the node together with its peers, which repair it");
  }
  const Result<LoadedCheckpoint> origin = read_first_checkpoint(snapshot, node);
  FENCELINE_RETURN_IF_ERROR(origin);
  return make_history(origin->certified.checkpoint);
}

// Replays the batches of `node` from its oldest checkpoint, and compares each later checkpoint.
Result<> replay_history(ClusterSnapshot& snapshot, size_t node, const DigestClaims& claims,
                        VerifiedHistory& history) {
  constexpr auto kByBatchCount = memory::CheckpointSelector::kBatchCountAtMost;
  const consensus::NodeSet nodes = consensus::NodeSet().set(node);
  const Result<LoadedCheckpoint> origin = read_first_checkpoint(snapshot, node);
  FENCELINE_RETURN_IF_ERROR(origin);
  const auto batch_counts =
      list_checkpoints(snapshot, origin->certified.checkpoint.batch_count,
                       snapshot.get_views()[node].get_checkpoint().batch_count, nodes);
  FENCELINE_RETURN_IF_ERROR(batch_counts);
  StateReplay replay(snapshot.get_config());
  FENCELINE_RETURN_IF_ERROR(replay.restore_checkpoint(*origin));
  history = make_history(origin->certified.checkpoint);

  const auto apply_batch = [&](ByteView batch) {
    replay.apply_batch(batch);
    history = {history.first_slot, replay.get_batch_count(), replay.get_history_digest()};
    return check_claims(history, claims);
  };
  for (const uint64_t batch_count : *batch_counts) {
    FENCELINE_RETURN_IF_ERROR(
        snapshot.visit_batches(history.batch_count, batch_count, apply_batch, nodes));
    const auto loaded = snapshot.read_checkpoint(kByBatchCount, batch_count, nodes);
    FENCELINE_RETURN_IF_ERROR(loaded);
    // The node may have removed the checkpoint since it was listed.
    if (loaded->certified.checkpoint.batch_count == history.batch_count) {
      FENCELINE_RETURN_IF_ERROR(replay.check_checkpoint(*loaded));
    }
  }
  return snapshot.visit_batches(history.batch_count, snapshot.get_decided_batch_count(),
                                apply_batch, nodes);
}

Result<VerifiedHistory> verify_node(ClusterSnapshot& snapshot, size_t node,
                                    const DigestClaims& claims) {
  VerifiedHistory history;
  Result<> result;
  // If retention overtakes the replay, the next one starts further on.
  for (bool is_overtaken = true; is_overtaken;) {
    const std::pair previous(history.first_slot, history.batch_count);
    result = replay_history(snapshot, node, claims, history);
    is_overtaken = !result && result.error().code == ErrorCode::kOutOfRetention &&
                   std::pair(history.first_slot, history.batch_count) != previous;
  }
  // A decision needs only a quorum, so a node may lack registers above its own checkpoint.
  if (!result && result.error().code != ErrorCode::kNotFound) {
    return tl::make_unexpected(result.error());
  }
  // A stopped node shows all of its logs.
  if (!snapshot.get_sources()[node]->is_offline &&
      snapshot.get_views()[node].get_table().voting_state == memory::VotingState::kWaiting) {
    return make_error(
        ErrorCode::kUnavailable,
        "the node has not rejoined since its restart and shows only {} batches; run it "
        "together with its peers",
        history.batch_count);
  }
  return history;
}

void add_claims(const std::vector<Result<VerifiedHistory>>& histories, DigestClaims& claims) {
  for (size_t node = 0; node < histories.size(); ++node) {
    if (const Result<VerifiedHistory>& history = histories[node]) {
      claims.insert({history->batch_count, {node, history->history_digest}});
    }
  }
}

// Fails each node that starts later than a majority does, unless the retention rule explains it.
void compare_retained_ranges(const ClusterSnapshot& snapshot,
                             std::vector<Result<VerifiedHistory>>& histories) {
  const auto get_table = [&](size_t node) { return snapshot.get_views()[node].get_table(); };
  std::vector<uint64_t> removed_slot_counts;
  for (size_t node = 0; node < histories.size(); ++node) {
    removed_slot_counts.push_back(histories[node] ? get_table(node).retained_seek_key : UINT64_MAX);
  }
  std::ranges::sort(removed_slot_counts);
  const uint64_t majority_count =
      removed_slot_counts[snapshot.get_config().get_quorums().memory_majority - 1];
  for (size_t node = 0; node < histories.size(); ++node) {
    if (const memory::PermissionTable table = get_table(node);
        histories[node] && table.health.can_retain_more &&
        table.retained_seek_key > majority_count) {
      histories[node] = make_error(ErrorCode::kUnavailable,
                                   "the node lacks the retained slots {} to {}; run it together "
                                   "with its peers, from which it copies them",
                                   majority_count + 1, table.retained_seek_key);
    }
  }
}

}  // namespace

std::vector<Result<VerifiedHistory>> verify_histories(ClusterSnapshot& snapshot) {
  const size_t node_count = snapshot.get_views().size();
  std::vector<Result<VerifiedHistory>> histories(node_count);
  DigestClaims claims;
  for (size_t node = 0; node < node_count; ++node) {
    histories[node] = read_origin(snapshot, node);
    const memory::Checkpoint& installed = snapshot.get_views()[node].get_checkpoint();
    claims.insert({installed.batch_count, {node, installed.history_digest}});
  }
  add_claims(histories, claims);

  std::vector<std::future<void>> readers;
  for (size_t node = 0; node < node_count; ++node) {
    if (histories[node]) {
      readers.push_back(std::async(std::launch::async, [&, node] {
        histories[node] = verify_node(snapshot, node, claims);
      }));
    }
  }
  for (std::future<void>& reader : readers) {
    reader.get();
  }

  add_claims(histories, claims);
  for (Result<VerifiedHistory>& history : histories) {
    if (history) {
      history = check_claims(*history, claims).map([&] { return *history; });
    }
  }
  compare_retained_ranges(snapshot, histories);
  return histories;
}

}  // namespace fenceline::history
