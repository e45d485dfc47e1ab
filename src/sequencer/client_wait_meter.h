// Measures for how long each client has submitted to this ingress without getting an opening or an
// order into the log through any ingress. Its moves can commit although no ingress serves it.
// Thread: the core thread.
#pragma once

#include <optional>

#include "base/time.h"
#include "sequencer/per_client.h"
#include "session/client_state.h"

namespace fenceline::sequencer {

// In this time, clients that can reach the leader's side of a partition have moved there.
inline constexpr Duration kMaxIdleDuration = std::chrono::milliseconds(1500);

class ClientWaitMeter {
 public:
  // Returns the client's wait so far.
  Duration record_submission(ClientId client, const session::ClientState& state, TimePoint now) {
    Wait& wait = get_or_create(waits_, client);
    if (const Progress progress(state.last_entry.session, state.series.last_entry.number);
        wait.progress != progress) {
      wait = {progress, now};
    }
    return now - wait.start_time;
  }

 private:
  // The session, and the number of the last entry of orders.
  using Progress = std::pair<uint64_t, uint64_t>;
  struct Wait {
    std::optional<Progress> progress;
    TimePoint start_time;
  };

  // Indexed by client.
  std::vector<Wait> waits_;
};

}  // namespace fenceline::sequencer
