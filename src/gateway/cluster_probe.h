// Tests once a second whether a quorum of replicas answers this gateway. It reads the latest slot
// with the key of an account, and tries the next account after a failure, since keys can be
// revoked.
//
// Thread: that of its Poller; is_cluster_reachable is thread-safe.
#pragma once

#include <atomic>

#include "base/time.h"
#include "fenceline/client.h"
#include "gateway/logins.h"

namespace fenceline::gateway {

class ClusterProbe {
 public:
  // Runs after every poll. Without accounts there is nothing to reach, which counts as a success.
  void update_probe(Poller& poller, const Cluster& cluster, const LoginTable& accounts,
                    TimePoint now);
  [[nodiscard]] bool is_cluster_reachable() const { return is_reachable_; }

 private:
  std::unique_ptr<Client> client_;
  std::string username_;
  TimePoint next_read_time_;
  std::atomic<bool> is_reachable_ = false;
};

}  // namespace fenceline::gateway
