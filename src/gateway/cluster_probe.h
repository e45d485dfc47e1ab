// Tests once a second whether a quorum of replicas answers this gateway. It reads the latest slot
// with the key of an account, and tries the next account after a failure, since keys can be
// revoked.
//
// Thread: that of its Poller; is_cluster_reachable is thread-safe.
#pragma once

#include <atomic>
#include <deque>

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
  // A slot that has existed for kMaxIndexLag in which the cluster answered every read, or 0.
  [[nodiscard]] uint64_t get_overdue_slot() const { return overdue_slot_; }

 private:
  void record_result(const Result<uint64_t>& slot);

  // The times and results of the reads within kMaxIndexLag.
  std::deque<std::pair<TimePoint, uint64_t>> recent_slots_;
  uint64_t overdue_slot_ = 0;
  std::unique_ptr<Client> client_;
  std::string username_;
  TimePoint next_read_time_;
  TimePoint last_success_time_ = TimePoint::min();
  bool has_read_failed_ = false;
  // The reads that failed with kUnauthorized since the last success.
  size_t unauthorized_count_ = 0;
  std::atomic<bool> is_reachable_ = false;
};

}  // namespace fenceline::gateway
