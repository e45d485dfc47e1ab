// Measures for how long each client has submitted to this ingress without getting an entry into the
// log through any ingress. Thread: the core thread.
#pragma once

#include <optional>

#include "base/time.h"
#include "sequencer/per_client.h"

namespace fenceline::sequencer {

// In this time, clients that can reach the leader's side of a partition have moved there.
inline constexpr Duration kMaxIdleDuration = std::chrono::milliseconds(1500);

class ClientWaitMeter {
 public:
  // `entry_number` is that of the client's last entry in the log. Returns its wait so far.
  Duration record_submission(ClientId client, uint64_t entry_number, TimePoint now) {
    Wait& wait = get_or_create(waits_, client);
    if (wait.entry_number != entry_number) {
      wait = {entry_number, now};
    }
    return now - wait.start_time;
  }

 private:
  struct Wait {
    std::optional<uint64_t> entry_number;
    TimePoint start_time;
  };

  // Indexed by client.
  std::vector<Wait> waits_;
};

}  // namespace fenceline::sequencer
