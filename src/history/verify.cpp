#include "history/verify.h"

#include <future>

#include "base/error.h"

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

Result<VerifiedHistory> read_origin(ClusterSnapshot& snapshot, size_t node) {
  FENCELINE_RETURN_IF_ERROR(snapshot.get_sources()[node]);
  if (snapshot.get_sources()[node]->is_damaged) {
    return make_error(
        ErrorCode::kCorrupt,
        "the data directory is damaged; run the node together with its peers, which repair it");
  }
  const Result<LoadedCheckpoint> origin = snapshot.read_checkpoint(
      memory::CheckpointSelector::kBatchCountAtMost, 0, consensus::NodeSet().set(node));
  FENCELINE_RETURN_IF_ERROR(origin);
  const memory::Checkpoint& checkpoint = origin->certified.checkpoint;
  return VerifiedHistory{checkpoint.seek_key + 1, checkpoint.batch_count,
                         checkpoint.history_digest};
}

Result<VerifiedHistory> extend_history(ClusterSnapshot& snapshot, size_t node,
                                       VerifiedHistory history, const DigestClaims& claims) {
  const auto add_batch = [&](ByteView batch) {
    ++history.batch_count;
    history.history_digest = crypto::extend_digest(history.history_digest, batch);
    return check_claims(history, claims);
  };
  const Result<> result =
      snapshot.visit_batches(history.batch_count, snapshot.get_decided_batch_count(), add_batch,
                             consensus::NodeSet().set(node));
  // A decision needs only a quorum, so a node may lack registers above its own checkpoint.
  if (!result && result.error().code != ErrorCode::kNotFound) {
    return tl::make_unexpected(result.error());
  }
  if (snapshot.get_views()[node].get_table().voting_state == memory::VotingState::kWaiting) {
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
        histories[node] = extend_history(snapshot, node, *histories[node], claims);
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
  return histories;
}

}  // namespace fenceline::history
