// The holder's side of a lease; see docs/concepts/leases.md. Each session of the lease
// has a LeaseMember, which lends the lease its client's links. No renewal depends on a session.
//
// Invariants: the lease renews through more replicas than can be faulty, so it needs no
// acknowledgment. It signs only a lease time that a correct replica has reached. A session that may
// be open has a member, or is released by the next renewals. A release is *held*, for a bounded
// time, until a correct replica has confirmed that the log's time is current.
// Thread: that of all the members' cores.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>

#include "client/routing/replica_links.h"
#include "client/session/log_time_proof.h"
#include "session/replica_signatures.h"

namespace fenceline::client {

class LeaseMember;

// All members belong to one cluster.
class Lease : public std::enable_shared_from_this<Lease> {
 public:
  // `key` is random, and never stored.
  explicit Lease(const crypto::PrivateKey& key) : key_(key) {}

  // The lease for sessions at the nodes of `membership`, which is this one for membership 0. The
  // clients of one thread do not all move to a promoted site at once.
  [[nodiscard]] std::shared_ptr<Lease> get_site_lease(uint32_t membership);
  [[nodiscard]] SharedTimeProof& get_time_proof() { return time_proof_; }

 private:
  friend class LeaseMember;

  struct Peer {
    // The member whose link to the replica the lease uses, or null.
    LeaseMember* member = nullptr;
    TimePoint request_time;
    bool has_pending_request = false;
    // Whether the replica has replied within the last renewal interval.
    bool is_responsive = false;
    // TimedRenewal::lease_time of the last renewal on the link.
    Duration renewed_time{};
  };

  struct Release {
    session::SessionIdentity session;
    // The value of `advance_count_` from which renewals omit the session.
    uint64_t end_advance_count = 0;
    // Whether the opening was acknowledged.
    bool was_open = false;
  };

  struct HeldRelease {
    session::SessionIdentity session;
    // Each LogTimeCheck with at least this number was sent after the session lost its member.
    uint64_t check_number = 0;
    // The value of `advance_count_` from which the release needs no confirmation.
    uint64_t end_advance_count = 0;
    bool was_open = false;
  };

  std::list<LeaseMember*>::iterator add_member(LeaseMember& member, uint64_t generation);
  void remove_member(std::list<LeaseMember*>::iterator position);
  void release_session(const session::SessionIdentity& session, bool was_open);
  void send_time_check(ReplicaId replica);
  // Moves the releases whose hold has ended to `releases_`.
  void end_holds();

  TimePoint poll(TimePoint now);
  void poll_replica(ReplicaId replica, TimePoint now);
  // Gives the lease a link to `replica`: an existing one of any member, or else a new one.
  void attach_replica(ReplicaId replica, bool can_dial);
  // Counts the links that are being dialed too.
  [[nodiscard]] bool has_quorum_of_links() const;
  [[nodiscard]] bool has_enough_replicas(TimePoint now) const;
  // Returns a random member that satisfies `predicate`, or null. A fixed choice could always be the
  // member that the application closes next.
  [[nodiscard]] LeaseMember* select_member(
      const std::function<bool(const LeaseMember*)>& predicate) const;
  // Returns null if `replica` has refused the keys of all members.
  [[nodiscard]] LeaseMember* select_authorized_member(ReplicaId replica) const;
  void dial_replica(ReplicaId replica, LeaseMember& member);
  void send_request(ReplicaId replica);
  void handle_reply(ReplicaId replica, const session::LeaseTimeReply& reply);
  void advance_lease_time(const LeaseMember& member,
                          const std::vector<session::ClockStatement>& clocks);
  // Renews the lease up to `lease_time`, and releases the last `release_count` of `releases_`.
  void send_renewals(LeaseMember& member, ReplicaId replica, Duration lease_time,
                     size_t release_count);

  crypto::PrivateKey key_;
  // By membership.
  std::map<uint32_t, std::shared_ptr<Lease>> site_leases_;
  SharedTimeProof time_proof_;
  // The first one polls the lease.
  std::list<LeaseMember*> members_;
  // Indexed by replica; empty without members.
  std::vector<Peer> peers_;
  // Until then the lease only tries the links that its members already have.
  TimePoint first_dial_time_;
  uint64_t generation_ = 0;
  // The highest that a witness quorum has signed in `generation_`, and how often that has risen.
  Duration lease_time_{};
  uint64_t advance_count_ = 0;
  session::ReplicaKeys replica_keys_;
  // Sessions without an owner, oldest first.
  std::deque<HeldRelease> held_releases_;
  uint64_t last_check_number_ = 0;
  bool has_unsent_check_ = false;
  // When the oldest held release became the oldest.
  TimePoint hold_start_time_ = kNoDeadline;
  // By replica: the highest LogTimeConfirmation::check_number.
  std::array<uint64_t, kMaxNodeCount> confirmed_check_numbers_{};
  // The releases that are no longer held, oldest first.
  std::deque<Release> releases_;
  size_t unsent_release_count_ = 0;
  // Released sessions whose opening was never acknowledged, oldest first. An ingress can commit it
  // at any later time, so renewals repeat these once they have left `releases_`, until their client
  // opens another session. Limit: kMaxReleasesPerRenewal; the oldest is dropped.
  std::deque<session::SessionIdentity> unopened_sessions_;
};

struct LeaseBinding {
  // Null for a session without a lease.
  std::shared_ptr<Lease> lease;
  // Makes the host poll the session's core. Other cores call it.
  std::function<void()> request_poll;
};

class LeaseMember {
 public:
  // The opening of `session`, in the history generation `generation`, is about to be sent.
  LeaseMember(LeaseBinding binding, ClientContext& context, const ReplicaSet& replicas,
              ReplicaLinks& links, const session::SessionIdentity& session, uint64_t generation);
  LeaseMember(const LeaseMember&) = delete;
  LeaseMember& operator=(const LeaseMember&) = delete;
  // Releases the session, unless record_close was called.
  ~LeaseMember();

  [[nodiscard]] const crypto::PublicKey& get_key() const { return lease_.key_.get_public_key(); }
  // The opening is acknowledged, so no earlier one of this client can commit any more.
  void record_opening();
  // A quorum has confirmed the end of the session.
  void record_close() { is_closed_ = true; }

  // These two follow the calls of the same name on ReplicaLinks.
  void on_link_up(ReplicaId replica);
  void on_connect_failed(ReplicaId replica, const Error& error);
  void on_reply(ReplicaId sender, const session::LeaseTimeReply& reply);
  void on_confirmation(ReplicaId sender, const session::LogTimeConfirmation& confirmation);
  TimePoint poll() {
    return position_ == lease_.members_.begin() ? lease_.poll(context_.host.get_time())
                                                : kNoDeadline;
  }

 private:
  friend class Lease;

  [[nodiscard]] bool has_link(ReplicaId replica) const {
    return links_.find_link(replica).has_value();
  }
  template <typename Message>
  void send_message(ReplicaId replica, const Message& message);

  LeaseBinding binding_;
  Lease& lease_;
  ClientContext& context_;
  const ReplicaSet& replicas_;
  ReplicaLinks& links_;
  session::SessionIdentity session_;
  // The replicas that have refused the client's key since their last link.
  session::ReplicaMask refusing_replicas_ = 0;
  bool was_open_ = false;
  bool is_closed_ = false;
  std::list<LeaseMember*>::iterator position_;
};

}  // namespace fenceline::client
