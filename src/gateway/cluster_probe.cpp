#include "gateway/cluster_probe.h"

namespace fenceline::gateway {
namespace {

constexpr std::chrono::seconds kReadInterval(1);
constexpr std::chrono::seconds kReadTimeout(3);
// With two read intervals, it stays within the 15 s of a lease's expiry.
constexpr std::chrono::seconds kMaxIndexLag(10);

}  // namespace

void ClusterProbe::update_probe(Poller& poller, const Cluster& cluster, const LoginTable& accounts,
                                TimePoint now) {
  if (accounts.empty()) {
    is_reachable_ = true;
    return;
  }
  if (has_read_failed_ && now > last_success_time_ + kReadTimeout) {
    is_reachable_ = false;
  }
  if (now < next_read_time_) {
    return;
  }
  if (!client_ || has_read_failed_) {
    const auto next_account = accounts.upper_bound(username_);
    const auto& [username, login] =
        next_account == accounts.end() ? *accounts.begin() : *next_account;
    username_ = username;
    Result<Client> client = Client::connect(poller, cluster, login.client_id,
                                            {.is_read_only = true, .timeout = kReadTimeout});
    if (!client) {
      return;
    }
    client_ = std::make_unique<Client>(std::move(*client));
  }
  next_read_time_ = kNoDeadline;
  client_->read_latest_slot(
      [this, now, account_count = accounts.size()](const Result<uint64_t>& slot) {
        record_result(slot);
        // A revoked key is no outage. Each other account is tried at once, and the previous result
        // stays valid for kReadTimeout.
        if (!slot && slot.error().code == ErrorCode::kUnauthorized &&
            ++unauthorized_count_ < account_count) {
          next_read_time_ = now;
          return;
        }
        is_reachable_ = slot.has_value();
        next_read_time_ = now + kReadInterval;
      });
}

void ClusterProbe::record_result(const Result<uint64_t>& slot) {
  has_read_failed_ = !slot;
  if (!slot) {
    recent_slots_.clear();
    overdue_slot_ = 0;
    return;
  }
  const TimePoint now = std::chrono::steady_clock::now();
  last_success_time_ = now;
  unauthorized_count_ = 0;
  recent_slots_.emplace_back(now, *slot);
  for (; recent_slots_.front().first + kMaxIndexLag <= now; recent_slots_.pop_front()) {
    overdue_slot_ = recent_slots_.front().second;
  }
}

}  // namespace fenceline::gateway
