#include "client/lease.h"

#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

constexpr size_t kMaxReleasesPerRenewal = 1024;
static_assert(kMaxReleasesPerRenewal * sizeof(sequencer::SessionIdentity) <=
              sequencer::kMaxEntryPayloadBytes / 2);

// Renewers added for each whose session had ended. A lying ingress can hide such an end for one
// timeout, and any number of members can be in that state; five rounds reach 32,768 members.
constexpr size_t kRenewersPerLostRenewer = 8;

}  // namespace

void Lease::select_renewers() {
  while (renewers_.size() > renewer_count_) {
    renewers_.back()->is_renewer_ = false;
    other_members_.splice(other_members_.begin(), renewers_, std::prev(renewers_.end()));
  }
  while (renewers_.size() < renewer_count_ && !other_members_.empty()) {
    renewers_.splice(renewers_.end(), other_members_, other_members_.begin());
    renewers_.back()->is_renewer_ = true;
    renewers_.back()->binding_.request_poll();
  }
}

LeaseMember::~LeaseMember() {
  if (!is_closed_) {
    lease_.released_sessions_.insert(session_);
    leave_lease();
    if (!lease_.renewers_.empty()) {
      lease_.renewers_.front()->binding_.request_poll();
    }
  }
}

void LeaseMember::record_opening(TimePoint now) {
  auto& released = lease_.released_sessions_;
  released.erase(released.lower_bound({session_.client}),
                 released.lower_bound({ClientId{session_.client.value + 1}}));
  confirmation_time_ = now;
  next_renewal_time_ = now + kRenewalInterval;
  position_ = lease_.other_members_.insert(lease_.other_members_.end(), this);
  lease_.select_renewers();
}

void LeaseMember::record_close(bool was_requested) {
  is_closed_ = true;
  if (is_renewer_ && !was_requested) {
    lease_.renewer_count_ += kRenewersPerLostRenewer - 1;
  }
  leave_lease();
}

void LeaseMember::leave_lease() {
  if (const auto position = std::exchange(position_, std::nullopt)) {
    (is_renewer_ ? lease_.renewers_ : lease_.other_members_).erase(*position);
  }
  is_renewer_ = false;
  lease_.select_renewers();
}

TimePoint LeaseMember::get_renewal_time() const {
  if (pending_releases_ || !(is_renewer_ || is_repeat_due_)) {
    return kNoDeadline;
  }
  return is_repeat_due_ || !lease_.released_sessions_.empty() ? TimePoint::min()
                                                              : next_renewal_time_;
}

sequencer::LeaseRenewal LeaseMember::sign_renewal(const crypto::Digest& previous_digest) {
  const auto& released = lease_.released_sessions_;
  const size_t release_count = std::min(released.size(), kMaxReleasesPerRenewal);
  return sequencer::sign_renewal(
      lease_.key_, previous_digest,
      pending_releases_.emplace(released.begin(), std::next(released.begin(), release_count)));
}

void LeaseMember::confirm_renewal(TimePoint now) {
  if (const auto releases = std::exchange(pending_releases_, std::nullopt)) {
    for (const sequencer::SessionIdentity& session : *releases) {
      lease_.released_sessions_.erase(session);
    }
  }
  is_repeat_due_ = false;
  // A renewal counts from the one before it, so a late one needs a successor at once.
  next_renewal_time_ = std::min(now, confirmation_time_ + kRenewalInterval) + kRenewalInterval;
  confirmation_time_ = now;
  if (position_ && is_renewer_) {
    lease_.renewers_.splice(lease_.renewers_.begin(), lease_.renewers_, *position_);
    lease_.renewer_count_ = 1;
    lease_.select_renewers();
  }
}

}  // namespace fenceline::client
