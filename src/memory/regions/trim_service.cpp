#include "memory/regions/trim_service.h"

#include <algorithm>

namespace fenceline::memory {
namespace {

// Checking signatures and receiving a state stalls a node. Nodes take turns, so that a fast quorum
// is never stalled. The delay also limits the rate at which a liar's signatures are checked.
constexpr Duration kStaggerDelay = std::chrono::milliseconds(3);
// After this many state requests the node selects again, which favours a newer checkpoint.
constexpr size_t kMaxStateRequests = 2 * kMaxNodeCount;
// The link to a peer outlives that peer's power cut.
constexpr Duration kMaxStatusAge = std::chrono::milliseconds(500);

// Whether the logs of `state` hold every batch from its trim point to `prefix`.
bool holds_history(const NodeState& state, std::optional<LogPrefix> prefix) {
  while (prefix && state.get_trim_point().is_before(*prefix)) {
    const LogRegion* log = state.get_regions().find_log(prefix->epoch);
    if (log == nullptr || !log->holds_prefix(*prefix)) {
      return false;
    }
    prefix = decode_anchor(log->get_certificate());
  }
  return true;
}

}  // namespace

TrimService::TrimService(NodeContext& context, const PeerTable& peers)
    : context_(context), peers_(peers), votes_(context.config.get_replica_count()) {}

bool TrimService::handle_trim(wire::LinkId link, ReplicaId replica, const TrimRequest& request) {
  const Checkpoint& checkpoint = request.checkpoint;
  if (checkpoint.prefix.length == 0 || checkpoint.certificate.size() > kMaxCertificateBytes) {
    return false;
  }
  std::deque<Vote>& votes = votes_[replica.value];
  std::erase_if(votes, [&](const Vote& vote) { return vote.request.checkpoint == checkpoint; });
  if (votes.size() == kMaxPendingTrims) {
    votes.pop_front();
  }
  votes.push_back({replica, link, request, std::nullopt});
  schedule_selection();
  return true;
}

void TrimService::handle_state(wire::LinkId link, const StateReply& reply) {
  if (!pending_ || std::ranges::count(pending_->asked_links, link) == 0) {
    return;
  }
  Bytes& partial_state = pending_->partial_states[link];
  const StoredCheckpoint header{pending_->certified, {}};
  const size_t header_size = wire::get_encoded_size(header);
  // The state arrives where it is stored, since one copy of megabytes would delay the registers.
  if (reply.offset == 0) {
    partial_state.clear();
    partial_state.reserve(installer_buffer_.size() * 9 / 8);
    wire::append_encoded(partial_state, header);
  }
  // The rest of the answer to an earlier request.
  if (partial_state.empty() || reply.offset != partial_state.size() - header_size) {
    return;
  }
  const bool is_too_large = reply.offset + reply.part.size() > kMaxCheckpointStateBytes;
  if (!is_too_large) {
    append_bytes(partial_state, reply.part);
    if (!reply.is_last) {
      return;
    }
  }
  Bytes encoded = std::exchange(partial_state, {});
  std::erase(pending_->asked_links, link);
  if (is_too_large) {
    ++bad_state_count_;
    return;
  }
  // A forged state must neither displace a valid one nor cause it to be dropped.
  if (installer_ && installer_->verify_state()) {
    return;
  }
  bad_state_count_ += installer_ ? 1 : 0;
  const size_t state_size = encoded.size() - header_size;
  wire::Writer(MutableByteView(encoded).first(header_size).last(sizeof(uint32_t)))
      .write(static_cast<uint32_t>(state_size));
  installer_buffer_ = std::move(encoded);
  installer_.emplace(context_, pending_->certified.checkpoint, installer_buffer_, state_size);
}

TimePoint TrimService::poll() {
  if (context_.state.get_control().is_waiting) {
    return kNoDeadline;
  }
  if (pending_ && !context_.state.can_trim_to(pending_->certified.checkpoint.prefix)) {
    end_trim();
  }
  const TimePoint now = context_.host.get_time();
  if (!pending_ && now >= selection_time_) {
    select_checkpoint();
  }
  if (!pending_) {
    return selection_time_;
  }
  if (installer_ && !may_lose_log(pending_->certified.checkpoint.prefix)) {
    return poll_installer();
  }
  // A deferred trim keeps its state until the next request, so it needs no replica later. A peer's
  // status causes another poll.
  if (installer_) {
    if (now >= selection_time_) {
      end_trim();
    }
    return selection_time_;
  }
  if (now < pending_->log_deadline && is_log_arriving(pending_->certified.checkpoint.prefix)) {
    return pending_->log_deadline;
  }
  if (now >= pending_->next_request_time && !request_state(*pending_)) {
    end_trim();
    return selection_time_;
  }
  return pending_->next_request_time;
}

void TrimService::collect_metrics(Metrics& metrics) const {
  const std::optional<Checkpoint>& checkpoint = context_.state.get_checkpoint();
  metrics.add_gauge("trim_slot", checkpoint ? checkpoint->seek_key : 0);
  metrics.add_counter("trims_total", trim_count_);
  metrics.add_counter("rejected_trims_total", bad_signature_count_, {"cause", "signature"});
  metrics.add_counter("rejected_trims_total", bad_state_count_, {"cause", "state"});
}

std::vector<TrimService::Vote*> TrimService::find_votes(const Checkpoint& checkpoint) {
  std::vector<Vote*> matching;
  for (std::deque<Vote>& votes : votes_) {
    for (Vote& vote : votes) {
      if (vote.is_authentic.value_or(true) && vote.request.checkpoint == checkpoint) {
        matching.push_back(&vote);
      }
    }
  }
  return matching;
}

bool TrimService::verify_vote(Vote& vote) {
  if (!vote.is_authentic) {
    const config::ClusterConfig& config = context_.config;
    const TrimRequest& request = vote.request;
    vote.is_authentic = verify_checkpoint(
        request.checkpoint, config.id, config.replicas[vote.replica.value].key, request.signature);
    bad_signature_count_ += *vote.is_authentic ? 0 : 1;
  }
  return *vote.is_authentic;
}

std::optional<CertifiedCheckpoint> TrimService::certify_checkpoint(Vote& vote) {
  const TrimRequest& request = vote.request;
  const std::vector<Vote*> signers = find_votes(request.checkpoint);
  const size_t quorum = context_.config.get_quorums().witness;
  if (signers.size() < quorum) {
    return std::nullopt;
  }
  CertifiedCheckpoint certified{.checkpoint = request.checkpoint};
  for (Vote* signer : signers) {
    if (verify_vote(*signer)) {
      certified.signatures.push_back({signer->replica, signer->request.signature});
    }
    if (certified.signatures.size() == quorum) {
      return certified;
    }
  }
  return std::nullopt;
}

void TrimService::schedule_selection() {
  const Duration delay = kStaggerDelay * (context_.id.value + 1);
  selection_time_ = std::min(selection_time_, context_.host.get_time() + delay);
}

void TrimService::select_checkpoint() {
  selection_time_ = kNoDeadline;
  const TimePoint now = context_.host.get_time();
  LogPrefix newest;
  for (std::deque<Vote>& votes : votes_) {
    for (auto vote = votes.rbegin(); vote != votes.rend(); ++vote) {
      const LogPrefix& prefix = vote->request.checkpoint.prefix;
      if (!newest.is_before(prefix) || !context_.state.can_trim_to(prefix)) {
        continue;
      }
      if (std::optional<CertifiedCheckpoint> certified = certify_checkpoint(*vote)) {
        newest = certified->checkpoint.prefix;
        pending_ = PendingTrim{std::move(*certified), now + kLogTimeout, now};
      }
    }
  }
}

bool TrimService::is_log_arriving(const LogPrefix& prefix) const {
  const ControlState& control = context_.state.get_control();
  const EpochRegions* regions = context_.state.get_regions().find_epoch(prefix.epoch);
  return prefix.epoch >= control.epoch && control.accepts_writes_in(prefix.epoch) &&
         (regions == nullptr || regions->published_length < prefix.length);
}

// A trim across a gap discards the log before it, and relies on the peers for its batches. After
// the loss of a majority, the log can be their only copy. The mirror still fetches such a
// checkpoint from any peer that has installed it.
bool TrimService::may_lose_log(const LogPrefix& prefix) const {
  const RegionSet& regions = context_.state.get_regions();
  const LogRegion* log = regions.find_log(prefix.epoch);
  // Only a cluster that commits fills a window or writes many logs, so its majority is intact even
  // if it is unreachable.
  const bool needs_space =
      regions.get_epochs().size() >= kMaxUntrimmedRounds / 2 ||
      (log != nullptr && log->get_window_cost() >= context_.config.tuning.region_window_bytes / 2);
  if (regions.get_epochs().empty() || needs_space || holds_history(context_.state, prefix)) {
    return false;
  }
  const auto is_voting = [](const ControlState& control) {
    return control.get_voting_state() == VotingState::kVoting;
  };
  const auto is_intact = [&](const auto& entry) {
    const Peer& peer = entry.second;
    return is_voting(peer.status.control) && !peer.status.has_failed_disk &&
           context_.host.get_time() - peer.status_time <= kMaxStatusAge;
  };
  return std::ranges::count_if(peers_, is_intact) +
             (is_voting(context_.state.get_control()) ? 1 : 0) <
         context_.config.get_quorums().memory_majority;
}

bool TrimService::request_state(PendingTrim& trim) {
  const Checkpoint& checkpoint = trim.certified.checkpoint;
  std::vector<Vote*> signers = find_votes(checkpoint);
  if (signers.empty() || trim.request_count == kMaxStateRequests) {
    return false;
  }
  // Nodes start with different followers, and ask the leader, which is busiest, last.
  const ReplicaId leader = context_.config.get_leader(checkpoint.prefix.epoch.term);
  std::rotate(signers.begin(), signers.begin() + context_.id.value % signers.size(), signers.end());
  std::stable_partition(signers.begin(), signers.end(),
                        [&](const Vote* vote) { return vote->replica != leader; });
  const wire::LinkId link = signers[trim.request_count++ % signers.size()]->link;
  context_.host.send(link, StateRequest{checkpoint.state_digest});
  trim.asked_links.push_back(link);
  trim.next_request_time = context_.host.get_time() + kStateTimeout * trim.request_count;
  return true;
}

TimePoint TrimService::poll_installer() {
  using Status = CheckpointInstaller::Status;
  const Status status = installer_->poll();
  if (status == Status::kInProgress) {
    return installer_->get_deadline();
  }
  if (status == Status::kInstalled) {
    ++trim_count_;
    end_trim();
    return selection_time_;
  }
  bad_state_count_ += status == Status::kBadState ? 1 : 0;
  installer_.reset();
  return pending_->next_request_time;
}

void TrimService::end_trim() {
  installer_.reset();
  pending_.reset();
  schedule_selection();
}

}  // namespace fenceline::memory
