// The holder's side of a lease. The sessions that share a Lease each have a LeaseMember. The oldest
// is the *renewer*: its session appends the renewals, so its timeout and moves get them past a
// lying ingress.
//
// Invariant: a session that may be open has a member, or is released by the next renewals.
// Limit: a client's released sessions are dropped when its next one opens.
// Thread: that of all the members' cores.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <set>

#include "base/time.h"
#include "session/entry.h"

namespace fenceline::client {

inline constexpr Duration kRenewalInterval = std::chrono::seconds(1);

class LeaseMember;

class Lease {
 public:
  // `key` is random, and never stored.
  explicit Lease(const crypto::PrivateKey& key) : key_(key) {}

 private:
  friend class LeaseMember;

  // Moves members between the two lists until there are `renewer_count_` renewers.
  void select_renewers();

  crypto::PrivateKey key_;
  // These two hold the members whose sessions are open.
  std::list<LeaseMember*> renewers_;
  std::list<LeaseMember*> other_members_;
  size_t renewer_count_ = 1;
  // Sessions without an owner, whose close is not confirmed.
  std::set<sequencer::SessionIdentity> released_sessions_;
};

struct LeaseBinding {
  // Null for a session without a lease.
  std::shared_ptr<Lease> lease;
  // Makes the host poll the session's core. Other cores call it.
  std::function<void()> request_poll;
};

class LeaseMember {
 public:
  // The opening of `session` is about to be sent.
  LeaseMember(LeaseBinding binding, const sequencer::SessionIdentity& session)
      : binding_(std::move(binding)), lease_(*binding_.lease), session_(session) {}
  LeaseMember(const LeaseMember&) = delete;
  LeaseMember& operator=(const LeaseMember&) = delete;
  // Releases the session, unless record_close was called.
  ~LeaseMember();

  [[nodiscard]] const crypto::PublicKey& get_key() const { return lease_.key_.get_public_key(); }
  // A quorum has confirmed the session's opening, or its end.
  void record_opening(TimePoint now);
  void record_close(bool was_requested);

  // When the session should append a renewal, or kNoDeadline.
  [[nodiscard]] TimePoint get_renewal_time() const;
  // One of the next two must follow before another renewal is due.
  [[nodiscard]] sequencer::LeaseRenewal sign_renewal(const crypto::Digest& previous_digest);
  void confirm_renewal(TimePoint now);
  // The pending renewal, if there is one, can no longer be applied. Another is due at once.
  void discard_renewal() {
    is_repeat_due_ |= std::exchange(pending_releases_, std::nullopt).has_value();
  }

 private:
  friend class Lease;

  void leave_lease();

  LeaseBinding binding_;
  Lease& lease_;
  sequencer::SessionIdentity session_;
  std::optional<std::list<LeaseMember*>::iterator> position_;
  bool is_renewer_ = false;
  bool is_repeat_due_ = false;
  bool is_closed_ = false;
  // Of the opening or the latest renewal.
  TimePoint confirmation_time_;
  TimePoint next_renewal_time_;
  // Set while a renewal is pending.
  std::optional<std::vector<sequencer::SessionIdentity>> pending_releases_;
};

}  // namespace fenceline::client
