#include "client/session/lease.h"

#include "session/lease_table.h"
#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

using session::kRenewalInterval;
using session::to_mask;

// A release is repeated while the lease time advances this often, which takes over kLeaseDuration
// unless renewals commit. So a renewal that holds it commits, or else the lease expires.
constexpr uint64_t kAdvancesPerRelease = 32;
// Ends the hold of a release if too few correct replicas are reachable to confirm the log's time.
// Over kLeaseDuration of service outlasts the replicas' own wait; see ClockRecovery.
constexpr uint64_t kMaxAdvancesPerHold = 32;

}  // namespace

template <typename Message>
void LeaseMember::send_message(ReplicaId replica, const Message& message) {
  if (const std::optional<wire::LinkId> link = links_.find_link(replica)) {
    context_.host.send_urgently(*link, message);
    binding_.request_poll();
  }
}

std::shared_ptr<Lease> Lease::get_site_lease(uint32_t membership) {
  if (membership == 0) {
    return shared_from_this();
  }
  std::shared_ptr<Lease>& lease = site_leases_[membership];
  if (!lease) {
    lease = std::make_shared<Lease>(key_);
  }
  return lease;
}

std::list<LeaseMember*>::iterator Lease::add_member(LeaseMember& member, uint64_t generation) {
  if (members_.empty()) {
    peers_.resize(member.context_.config->get_replica_count());
    // The requests are staggered, so that only the first replica finds a renewal due.
    first_dial_time_ = member.context_.host.get_time();
    for (Peer& peer : peers_) {
      first_dial_time_ += kRenewalInterval / std::ssize(peers_);
      peer.request_time = first_dial_time_;
    }
  }
  if (generation > generation_) {
    generation_ = generation;
    lease_time_ = {};
    for (Peer& peer : peers_) {
      peer.renewed_time = {};
    }
  }
  return members_.insert(members_.end(), &member);
}

void Lease::remove_member(std::list<LeaseMember*>::iterator position) {
  for (Peer& peer : peers_) {
    if (peer.member == *position) {
      peer = {.request_time = peer.request_time};
    }
  }
  members_.erase(position);
  // The member may have left a release, or a confirmation may have been on its way to it.
  has_unsent_check_ = !held_releases_.empty();
  if (members_.empty()) {
    peers_.clear();
  } else {
    members_.front()->binding_.request_poll();
  }
}

void Lease::release_session(const session::SessionIdentity& session, bool was_open) {
  held_releases_.push_back(
      {session, ++last_check_number_, advance_count_ + kMaxAdvancesPerHold, was_open});
}

void Lease::send_time_check(ReplicaId replica) {
  LeaseMember* member = peers_[replica.value].member;
  if (!held_releases_.empty() && confirmed_check_numbers_[replica.value] < last_check_number_) {
    (member != nullptr ? member : members_.front())
        ->send_message(replica, session::LogTimeCheck{last_check_number_});
  }
}

void Lease::end_holds() {
  for (; !held_releases_.empty(); held_releases_.pop_front()) {
    const HeldRelease& held = held_releases_.front();
    const auto confirmation_count = std::ranges::count_if(
        confirmed_check_numbers_, [&](uint64_t number) { return number >= held.check_number; });
    if (confirmation_count < members_.front()->replicas_.get_quorum_size() &&
        advance_count_ < held.end_advance_count) {
      return;
    }
    releases_.push_back({held.session, advance_count_ + kAdvancesPerRelease, held.was_open});
    ++unsent_release_count_;
    hold_start_time_ = kNoDeadline;
  }
}

TimePoint Lease::poll(TimePoint now) {
  end_holds();
  if (!held_releases_.empty()) {
    hold_start_time_ = std::min(hold_start_time_, now);
  }
  const bool has_unsent_check = std::exchange(has_unsent_check_, false);
  const size_t release_count = std::exchange(unsent_release_count_, 0);
  TimePoint next_time = kNoDeadline;
  for (ReplicaId replica; replica.value < peers_.size(); ++replica.value) {
    Peer& peer = peers_[replica.value];
    if (release_count > 0) {
      send_renewals(peer.member != nullptr ? *peer.member : *members_.front(), replica, {},
                    release_count);
    }
    const bool is_request_due = now >= peer.request_time;
    if (is_request_due) {
      peer.request_time = now + kRenewalInterval - (now - peer.request_time) % kRenewalInterval;
      poll_replica(replica, now);
    } else if (has_unsent_check && peer.member == nullptr && !has_quorum_of_links()) {
      attach_replica(replica, /*can_dial=*/true);
    }
    if (is_request_due || has_unsent_check) {
      send_time_check(replica);
    }
    next_time = std::min(next_time, peer.request_time);
  }
  return next_time;
}

void Lease::poll_replica(ReplicaId replica, TimePoint now) {
  Peer& peer = peers_[replica.value];
  const bool has_link = peer.member != nullptr && peer.member->has_link(replica);
  peer.is_responsive &= has_link && !peer.has_pending_request;
  if (has_link) {
    send_request(replica);
    return;
  }
  if (peer.member != nullptr) {
    peer.member->links_.set_pinned(replica, false);
  }
  peer = {.request_time = peer.request_time};
  if (!has_enough_replicas(now)) {
    attach_replica(replica, /*can_dial=*/now > first_dial_time_);
  }
}

void Lease::attach_replica(ReplicaId replica, bool can_dial) {
  Peer& peer = peers_[replica.value];
  peer.member =
      select_member([replica](const LeaseMember* member) { return member->has_link(replica); });
  if (peer.member != nullptr) {
    peer.member->links_.set_pinned(replica, true);
    send_request(replica);
  } else if (can_dial) {
    LeaseMember* authorized = select_authorized_member(replica);
    dial_replica(replica, authorized != nullptr ? *authorized : *members_.back());
  }
}

bool Lease::has_quorum_of_links() const {
  return std::ranges::count_if(peers_, [](const Peer& peer) { return peer.member != nullptr; }) >=
         members_.front()->replicas_.get_quorum_size();
}

// A witness quorum of correct replicas is running, or else the lease time stands still. Liars can
// answer the requests for the lease time and withhold the confirmations, so a long hold needs all.
bool Lease::has_enough_replicas(TimePoint now) const {
  return now - kRenewalInterval < hold_start_time_ &&
         std::ranges::count(peers_, false, &Peer::is_responsive) <
             members_.front()->replicas_.get_quorum_size();
}

LeaseMember* Lease::select_member(const std::function<bool(const LeaseMember*)>& predicate) const {
  std::vector<LeaseMember*> candidates;
  std::ranges::copy_if(members_, std::back_inserter(candidates), predicate);
  if (candidates.empty()) {
    return nullptr;
  }
  return candidates[members_.front()->context_.host.generate_random<uint32_t>() %
                    candidates.size()];
}

LeaseMember* Lease::select_authorized_member(ReplicaId replica) const {
  return select_member([replica](const LeaseMember* member) {
    return (member->refusing_replicas_ & to_mask(replica)) == 0;
  });
}

void Lease::dial_replica(ReplicaId replica, LeaseMember& member) {
  peers_[replica.value].member = &member;
  member.links_.set_pinned(replica, true);
  member.links_.dial_replica(replica);
  member.binding_.request_poll();
}

void Lease::send_request(ReplicaId replica) {
  Peer& peer = peers_[replica.value];
  peer.has_pending_request = true;
  peer.member->links_.start_silence_timer(replica, timeouts::kLeaseLinkSilence);
  peer.member->send_message(replica, session::LeaseTimeRequest{key_.get_public_key()});
}

void Lease::handle_reply(ReplicaId replica, const session::LeaseTimeReply& reply) {
  Peer& peer = peers_[replica.value];
  if (!std::exchange(peer.has_pending_request, false) || reply.clocks.size() > peers_.size()) {
    return;
  }
  peer.is_responsive = true;
  advance_lease_time(*peer.member, reply.clocks);
  if (lease_time_ > peer.renewed_time && !(reply.clocks.empty() && releases_.empty())) {
    peer.renewed_time = lease_time_;
    send_renewals(*peer.member, replica, lease_time_, releases_.size());
  }
}

void Lease::advance_lease_time(const LeaseMember& member,
                               const std::vector<session::ClockStatement>& clocks) {
  session::ReplicaMask signers = 0;
  Duration signed_time = Duration::max();
  for (const session::ClockStatement& clock : clocks) {
    if (clock.lease_time <= lease_time_ || clock.generation != generation_ ||
        !member.replicas_.is_current_key(clock.replica, clock.signature.key) ||
        !replica_keys_.verify_clock(*member.context_.config, clock)) {
      continue;
    }
    replica_keys_.record_key(clock.replica, clock.signature.key);
    signers |= to_mask(clock.replica);
    signed_time = std::min(signed_time, clock.lease_time);
    if (member.replicas_.is_quorum(signers)) {
      lease_time_ = signed_time;
      ++advance_count_;
      break;
    }
  }
  while (releases_.size() > unsent_release_count_ &&
         releases_.front().end_advance_count <= advance_count_) {
    if (!releases_.front().was_open) {
      unopened_sessions_.push_back(releases_.front().session);
    }
    releases_.pop_front();
  }
  while (unopened_sessions_.size() > session::kMaxReleasesPerRenewal) {
    unopened_sessions_.pop_front();
  }
}

void Lease::send_renewals(LeaseMember& member, ReplicaId replica, Duration lease_time,
                          size_t release_count) {
  if (!member.has_link(replica)) {
    return;
  }
  size_t unopened_count = lease_time > Duration::zero() ? unopened_sessions_.size() : 0;
  do {
    // One renewal suffices to extend the lease, and only that one needs the ingress's priority.
    session::TimedRenewal renewal{key_.get_public_key(), std::exchange(lease_time, {})};
    while (unopened_count > 0) {
      renewal.released_sessions.push_back(unopened_sessions_[--unopened_count]);
    }
    while (release_count > 0 &&
           renewal.released_sessions.size() < session::kMaxReleasesPerRenewal) {
      renewal.released_sessions.push_back(releases_[releases_.size() - release_count--].session);
    }
    renewal.signature =
        session::sign_timed_renewal(key_, member.context_.config->id, generation_, renewal);
    ++member.context_.counters.lease_renewals;
    member.send_message(replica, session::RenewalSubmission{std::move(renewal)});
  } while (release_count > 0);
}

LeaseMember::LeaseMember(LeaseBinding binding, ClientContext& context, const ReplicaSet& replicas,
                         ReplicaLinks& links, const session::SessionIdentity& session,
                         uint64_t generation)
    : binding_(std::move(binding)),
      lease_(*binding_.lease),
      context_(context),
      replicas_(replicas),
      links_(links),
      session_(session),
      position_(lease_.add_member(*this, generation)) {}

LeaseMember::~LeaseMember() {
  if (!is_closed_) {
    lease_.release_session(session_, was_open_);
  }
  for (const ReplicaId replica : links_.get_order()) {
    links_.set_pinned(replica, false);
  }
  lease_.remove_member(position_);
}

void LeaseMember::record_opening() {
  if (!std::exchange(was_open_, true)) {
    std::erase_if(lease_.unopened_sessions_, [this](const session::SessionIdentity& other) {
      return other.client == session_.client;
    });
  }
}

void LeaseMember::on_link_up(ReplicaId replica) {
  refusing_replicas_ &= ~to_mask(replica);
  if (Lease::Peer& peer = lease_.peers_[replica.value]; peer.member == this) {
    peer.renewed_time = {};
    lease_.send_request(replica);
    lease_.send_time_check(replica);
  }
}

void LeaseMember::on_connect_failed(ReplicaId replica, const Error& error) {
  if (!wire::is_key_refusal(error)) {
    return;
  }
  refusing_replicas_ |= to_mask(replica);
  if (lease_.peers_[replica.value].member != this) {
    return;
  }
  // Any number of members can be revoked, so the next one does not wait for the interval.
  if (LeaseMember* authorized = lease_.select_authorized_member(replica)) {
    links_.set_pinned(replica, false);
    lease_.dial_replica(replica, *authorized);
  }
}

void LeaseMember::on_reply(ReplicaId sender, const session::LeaseTimeReply& reply) {
  if (lease_.peers_[sender.value].member == this) {
    lease_.handle_reply(sender, reply);
  }
}

void LeaseMember::on_confirmation(ReplicaId sender,
                                  const session::LogTimeConfirmation& confirmation) {
  uint64_t& confirmed_number = lease_.confirmed_check_numbers_[sender.value];
  confirmed_number = std::max(confirmed_number, confirmation.check_number);
  lease_.members_.front()->binding_.request_poll();
}

}  // namespace fenceline::client
