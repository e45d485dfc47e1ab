#include "sequencer/bundle_sender.h"

#include <fmt/core.h>

namespace fenceline::sequencer {

BundleSender::BundleSender(const ReplicaContext& context, const PeerTable& peers,
                           ProposalQueue& local_queue)
    : context_(context),
      peer_table_(peers),
      local_queue_(local_queue),
      required_rate_(static_cast<double>(context.config.tuning.min_leader_bytes_per_second)),
      next_number_(context.host.generate_random<uint64_t>()),
      peers_(context.config.get_replica_count()),
      timings_(peers_.size()) {}

void BundleSender::poll(const BundleRoute& route, uint64_t applied_batch_count) {
  applied_batch_count_ = applied_batch_count;
  local_queue_.set_own_window_demand(get_window_demand());
  const uint64_t term = route.epoch.term;
  local_queue_.set_term(term);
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

// While the window limits the rate, it grows until bundles take the allowed turnaround. On a
// network below the minimum rate it shrinks, or its queue would outlast the clients' timeout.
size_t BundleSender::get_window_demand() const {
  const config::Tuning& tuning = context_.config.tuning;
  const size_t cost = get_window_cost(tuning);
  const double rate_ratio =
      std::min(required_rate_ / static_cast<double>(tuning.min_leader_bytes_per_second), 1.0);
  return std::clamp(static_cast<size_t>(recent_cost_),
                    static_cast<size_t>(rate_ratio * static_cast<double>(cost)),
                    kMaxWindowGrowth * cost);
}

bool BundleSender::has_room(bool is_bundle_full) const {
  if (((route_.should_relay || signing_term_) && !is_bundle_full) || own_bundles_.empty()) {
    return own_bundles_.empty();
  }
  // The followers' bundles must fit the leader's pipeline even if each takes a batch.
  const config::Tuning& tuning = context_.config.tuning;
  const size_t sender_count = is_own_term() ? 1 : peers_.size() - 1;
  return own_cost_ < get_window_demand() &&
         (!is_own_term() || own_cost_ < local_queue_.compute_own_window_cost()) &&
         own_bundles_.size() * sender_count < tuning.max_batches_in_flight;
}

void BundleSender::submit_bundle(const BundleBuilder& builder) {
  const TimePoint now = context_.host.get_time();
  const size_t cost = compute_bundle_cost(builder.entries.size(), builder.signature_count);
  update_fair_backlog(cost);
  own_bundles_.push_back({.number = next_number_++,
                          .entries = builder.entries,
                          .path = builder.path,
                          .cost = cost,
                          .submit_time = now,
                          .previous_decided_cost = decided_cost_,
                          .max_competing_cost = static_cast<size_t>(fair_backlog_cost_)});
  own_cost_ += cost;
  time_oldest_own_bundle();
  send_own_bundle(own_bundles_.back());
  if (route_.should_relay) {
    relay_oldest_bundle();
  }
}

// Fair queueing gives each of n ingresses 1/n of the rate. Below that load a bundle waits for n
// times its own size, and above it for at most n times the undecided bundles.
void BundleSender::update_fair_backlog(size_t new_bundle_cost) {
  double remaining_cost = 0;
  if (!own_bundles_.empty()) {
    const std::chrono::duration<double> elapsed =
        context_.host.get_time() - own_bundles_.back().submit_time;
    const size_t undecided_cost = own_cost_ - own_bundles_.size() * kEmptyBundleCost;
    remaining_cost = std::clamp(fair_backlog_cost_ - required_rate_ * elapsed.count(), 0.0,
                                static_cast<double>(peers_.size() * undecided_cost));
  }
  fair_backlog_cost_ =
      remaining_cost + static_cast<double>(peers_.size() * (new_bundle_cost - kEmptyBundleCost));
}

void BundleSender::time_oldest_own_bundle() {
  if (!own_bundles_.empty()) {
    const StoredBundle& oldest = own_bundles_.front();
    BundleTiming& timing = timings_[context_.self.value];
    timing.oldest_start_time = oldest.submit_time;
    timing.oldest_work = {decided_cost_ - oldest.previous_decided_cost, oldest.max_competing_cost};
  }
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

bool BundleSender::on_relay(wire::LinkId link, ReplicaId sender, const session::Bundle& bundle) {
  if (bundle.ingress != sender || !bundle.signature || bundle.entries.size() > kMaxBundleBytes ||
      !session::count_bundle(bundle, peers_.size(), context_.state.get_batch_format())) {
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
  if (!context_.state.verify_bundle(bundle.get_bundle(ingress))) {
    ++context_.counters.detected_invalid_signatures;
    peer.has_sent_invalid_signature = true;
    return;
  }
  ++context_.counters.forwarded_bundles;
  timings_[ingress.value].oldest_start_time = context_.host.get_time();
  timings_[ingress.value].oldest_work = {.max_cost = peers_.size() * bundle.entries.size()};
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

void BundleSender::record_decided_cost(size_t cost) {
  decided_cost_ += cost;
  for (BundleTiming& timing : timings_) {
    timing.oldest_work.cost += cost;
  }
}

void BundleSender::on_bundle_decided(uint64_t term, const session::Bundle& bundle,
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
    record_decision(bundle.ingress);
  }
}

void BundleSender::on_own_bundle_decided(uint64_t term, const session::Bundle& bundle,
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
  const TimePoint now = context_.host.get_time();
  const StoredBundle& oldest = own_bundles_.front();
  // On saturated disks, `max_turnaround_` includes the queue that the windows cause, and one group
  // commit decides a whole window. Both would enlarge it until a commit outlasts the clients'
  // timeout.
  const Duration max_period =
      std::max(context_.config.tuning.ingress_timeout, config::Tuning().ingress_timeout) / 2;
  const Duration period = std::min(max_turnaround_, max_period);
  const TimePoint previous_time =
      std::max(timings_[context_.self.value].decision_time, now - period);
  recent_cost_ *= 1 - (now - previous_time) / (1.0 * period + Duration(1));
  recent_cost_ += static_cast<double>(oldest.cost) *
                  (max_period / (1.0 * std::max(now - oldest.submit_time, max_period)));
  own_cost_ -= oldest.cost;
  context_.counters.commit_latency.record_sample(now - oldest.submit_time);
  own_bundles_.pop_front();
  record_decision(context_.self);
  time_oldest_own_bundle();
}

void BundleSender::record_decision(ReplicaId ingress) {
  const TimePoint now = context_.host.get_time();
  BundleTiming& timing = timings_[ingress.value];
  timing = {.decision_time = now,
            .turnaround = now - timing.oldest_start_time.value_or(now),
            .decided_work = timing.oldest_work};
}

}  // namespace fenceline::sequencer
