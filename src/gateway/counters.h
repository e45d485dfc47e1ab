// The counters of one Worker or of the Authenticator. Thread: any.
#pragma once

#include <atomic>
#include <cstdint>

namespace fenceline::gateway {

struct Counters {
  std::atomic<uint64_t> connections = 0;
  std::atomic<uint64_t> accepted_logins = 0;
  std::atomic<uint64_t> invalid_logins = 0;
  std::atomic<uint64_t> throttled_logins = 0;
  std::atomic<uint64_t> failed_logins = 0;
  std::atomic<uint64_t> orders = 0;
  std::atomic<uint64_t> heartbeat_timeouts = 0;
  std::atomic<uint64_t> handovers = 0;
};

}  // namespace fenceline::gateway
