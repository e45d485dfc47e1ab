#include "sequencer/bundle_sender.h"

#include <fmt/core.h>

namespace fenceline::sequencer {

BundleSender::BundleSender(const ReplicaContext& context, const PeerTable& peers,
                           ProposalQueue& local_queue)
    : context_(context),
      peer_table_(peers),
      local_queue_(local_queue),
      next_number_(context.host.generate_random<uint64_t>()),
      peers_(context.config.get_replica_count()),
      timings_(peers_.size()) {}

void BundleSender::poll(const BundleRoute& route, uint64_t applied_batch_count) {
  applied_batch_count_ = applied_batch_count;
  const uint64_t term = route.epoch.term;
  const bool is_signing_in_log = context_.state.requires_signed_bundles(context_.self, term);
  const std::optional<uint64_t> signing_term =
      is_signing_in_log || forgery_term_ == term ? std::optional(term) : std::nullopt;
  if (route != route_ || signing_term != signing_term_) {
    route_ = route;
    signing_term_ = signing_term;
    resend_bundles();
  }
  if (signing_term_ && !is_signing_in_log && own_bundles_.empty()) {
    submit_bundle({});
  }
  if (route_.should_relay && !own_bundles_.empty()) {
    relay_oldest_bundle();
  }
  for (ReplicaId ingress; ingress.value < peers_.size(); ++ingress.value) {
    forward_next_bundle(ingress);
  }
}

// At this size, one ingress alone can load the slowest acceptable leader.
void BundleSender::set_max_turnaround(Duration turnaround) {
  const config::Tuning& tuning = context_.config.tuning;
  const size_t cost = tuning.min_leader_bytes_per_second / std::milli::den *
                      (turnaround / std::chrono::milliseconds(1));
  window_cost_ =
      std::clamp(cost, get_window_cost(tuning), kMaxWindowGrowth * get_window_cost(tuning));
}

bool BundleSender::has_room(bool is_bundle_full) const {
  if (((route_.should_relay || signing_term_) && !is_bundle_full) || own_bundles_.empty()) {
    return own_bundles_.empty();
  }
  // The followers' bundles must fit the leader's pipeline even if each takes a batch.
  const config::Tuning& tuning = context_.config.tuning;
  const size_t sender_count = is_own_term() ? 1 : peers_.size() - 1;
  // The leader's round trip includes its own queue, so a window sized by it would feed itself.
  return own_cost_ < (is_own_term() ? local_queue_.compute_window_cost() : window_cost_) &&
         own_bundles_.size() * sender_count < tuning.max_batches_in_flight;
}

void BundleSender::submit_bundle(const BundleBuilder& builder) {
  own_bundles_.push_back(
      {.number = next_number_++,
       .entries = builder.entries,
       .path = builder.path,
       .cost = compute_bundle_cost(builder.entries.size(), builder.signature_count),
       .submit_time = context_.host.get_time()});
  own_cost_ += own_bundles_.back().cost;
  // Below a nearly full window, a leader could use this time to delay a load that it can carry.
  if (4 * own_cost_ >= 3 * get_window_cost(context_.config.tuning)) {
    own_bundles_.back().transfer_time = compute_transfer_time(own_cost_);
  }
  timings_[context_.self.value].oldest_start_time = get_own_start_time();
  send_own_bundle(own_bundles_.back());
  if (route_.should_relay) {
    relay_oldest_bundle();
  }
}

Duration BundleSender::compute_transfer_time(size_t cost) const {
  return std::chrono::microseconds(cost * peers_.size() * std::micro::den /
                                   context_.config.tuning.min_leader_bytes_per_second);
}

std::optional<TimePoint> BundleSender::get_own_start_time() const {
  if (own_bundles_.empty()) {
    return std::nullopt;
  }
  return own_bundles_.front().submit_time + own_bundles_.front().transfer_time;
}

void BundleSender::resend_bundles() {
  for (StoredBundle& bundle : own_bundles_) {
    send_own_bundle(bundle);
  }
  for (ReplicaId ingress; ingress.value < peers_.size(); ++ingress.value) {
    if (const std::optional<StoredBundle>& forwarded = peers_[ingress.value].forwarded) {
      send_to_leader(ingress, *forwarded, /*is_oldest=*/true);
    }
  }
}

void BundleSender::send_own_bundle(StoredBundle& bundle) {
  const bool is_oldest = &bundle == &own_bundles_.front();
  if (signing_term_ || (is_oldest && route_.should_relay)) {
    sign_bundle(bundle);
  }
  send_to_leader(context_.self, bundle, is_oldest);
}

void BundleSender::send_to_leader(ReplicaId ingress, const StoredBundle& bundle, bool is_oldest) {
  BundleSubmission submission{bundle.path, is_oldest, applied_batch_count_,
                              bundle.get_bundle(ingress)};
  if (is_own_term()) {
    const bool is_well_formed = local_queue_.add_bundle(context_.self, submission);
    FENCELINE_CHECK(is_well_formed);
  } else {
    submission.path = submission.path.add_message();
    context_.host.send(route_.leader_link, submission);
  }
}

void BundleSender::sign_bundle(StoredBundle& bundle) const {
  if (!bundle.signature || bundle.signature->signing_term != signing_term_) {
    bundle.signature =
        context_.get_signer().sign_bundle(bundle.get_bundle(context_.self), signing_term_);
  }
}

void BundleSender::relay_oldest_bundle() {
  StoredBundle& oldest = own_bundles_.front();
  sign_bundle(oldest);
  for (ReplicaId replica; replica.value < peers_.size(); ++replica.value) {
    const std::pair relay(peer_table_.get_request_link(replica), oldest.number);
    if (relay.first != route_.leader_link &&
        std::exchange(peers_[replica.value].last_relay, relay) != relay) {
      context_.counters.relayed_bundles += relay.first.value != 0 ? 1 : 0;
      context_.host.send(relay.first, BundleRelay{oldest.get_bundle(context_.self)});
    }
  }
}

bool BundleSender::on_relay(wire::LinkId link, ReplicaId sender, const Bundle& bundle) {
  if (bundle.ingress != sender || !bundle.signature || bundle.entries.size() > kMaxBundleBytes ||
      !count_bundle(bundle, peers_.size())) {
    return false;
  }
  Peer& peer = peers_[sender.value];
  if (!peer.has_sent_invalid_signature) {
    peer.source_link = link;
    peer.next = StoredBundle{bundle.number, bundle.signature, copy_bytes(bundle.entries)};
  }
  return true;
}

void BundleSender::forward_next_bundle(ReplicaId ingress) {
  Peer& peer = peers_[ingress.value];
  if (peer.forwarded || !peer.next) {
    return;
  }
  StoredBundle bundle = std::move(*peer.next);
  peer.next.reset();
  if (!context_.state.get_replica_keys().verify_bundle(context_.config,
                                                       bundle.get_bundle(ingress))) {
    ++context_.counters.detected_invalid_signatures;
    peer.has_sent_invalid_signature = true;
    return;
  }
  ++context_.counters.forwarded_bundles;
  const bool is_large = 2 * bundle.entries.size() >= kMaxBundleBytes;
  timings_[ingress.value].oldest_start_time =
      context_.host.get_time() + compute_transfer_time(is_large ? bundle.entries.size() : 0);
  send_to_leader(ingress, bundle, /*is_oldest=*/true);
  peer.forwarded = std::move(bundle);
}

// The replacement of a key closes its links, and makes learners skip the bundles that it signed. A
// peer that still waits relays again on its next link.
void BundleSender::on_link_down(wire::LinkId link) {
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (peers_[index].source_link == link) {
      peers_[index] = {};
      timings_[index] = {};
    }
  }
}

void BundleSender::on_bundle_decided(uint64_t term, const Bundle& bundle,
                                     bool has_applied_entries) {
  if (bundle.ingress == context_.self) {
    on_own_bundle_decided(term, bundle, has_applied_entries);
    return;
  }
  // A copy without the signing term leaves the leader free to forge, so it does not count.
  const auto is_decided = [&](const std::optional<StoredBundle>& stored) {
    return stored && stored->has_content_of(bundle) && stored->signature &&
           stored->signature->signing_term ==
               (bundle.signature ? bundle.signature->signing_term : std::nullopt);
  };
  Peer& peer = peers_[bundle.ingress.value];
  if (is_decided(peer.next)) {
    peer.next.reset();
  }
  if (is_decided(peer.forwarded)) {
    peer.forwarded.reset();
    record_decision(bundle.ingress, std::nullopt);
  }
}

void BundleSender::on_own_bundle_decided(uint64_t term, const Bundle& bundle,
                                         bool has_applied_entries) {
  const uint64_t index = bundle.number - (next_number_ - own_bundles_.size());
  if (index >= own_bundles_.size() || !own_bundles_[index].has_content_of(bundle)) {
    if (has_applied_entries && has_decided_own_bundle_ && forgery_term_ != term) {
      forgery_term_ = term;
      ++context_.counters.detected_forged_bundles;
      context_.host.write_log(
          wire::LogLevel::kWarning,
          fmt::format("term {} has a bundle under this replica's name that it did not send; either "
                      "{} lies, or a second process has this replica's key",
                      term, to_string(to_principal(context_.config.get_leader(term)))));
    }
    return;
  }
  const bool lacks_signing_term =
      forgery_term_ == term && !context_.state.requires_signed_bundles(context_.self, term);
  if (index != 0 || lacks_signing_term) {
    return;
  }
  has_decided_own_bundle_ = true;
  own_cost_ -= own_bundles_.front().cost;
  context_.counters.commit_latency.record_sample(context_.host.get_time() -
                                                 own_bundles_.front().submit_time);
  own_bundles_.pop_front();
  record_decision(context_.self, get_own_start_time());
}

void BundleSender::record_decision(ReplicaId ingress, std::optional<TimePoint> next_start_time) {
  const TimePoint now = context_.host.get_time();
  BundleTiming& timing = timings_[ingress.value];
  timing = {next_start_time, now, now - timing.oldest_start_time.value_or(now)};
}

}  // namespace fenceline::sequencer
