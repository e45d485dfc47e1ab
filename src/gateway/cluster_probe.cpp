#include "gateway/cluster_probe.h"

namespace fenceline::gateway {
namespace {

constexpr std::chrono::seconds kReadInterval(1);
constexpr std::chrono::seconds kReadTimeout(3);

}  // namespace

void ClusterProbe::update_probe(Poller& poller, const Cluster& cluster, const LoginTable& accounts,
                                TimePoint now) {
  if (accounts.empty()) {
    is_reachable_ = true;
    return;
  }
  if (now < next_read_time_) {
    return;
  }
  if (!client_ || !is_reachable_) {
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
  client_->read_latest_slot([this, now](const Result<uint64_t>& slot) {
    is_reachable_ = slot.has_value();
    next_read_time_ = now + kReadInterval;
  });
}

}  // namespace fenceline::gateway
