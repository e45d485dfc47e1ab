// Counts the clients that complain of missing acknowledgments.
//
// A lossy link causes the same complaint as a leader that withholds them, and direct attestations
// serve a few such clients well. So these complaints count only once a quarter of the open
// sessions, and at least two, have made one within a window. Thread: the core thread. It lives for
// one term.
#pragma once

#include <algorithm>
#include <set>

#include "session/state_machine.h"

namespace fenceline::sequencer {

class TimeoutComplaints {
 public:
  // Returns whether enough clients have complained.
  bool add_complaint(ClientId client, const StateMachine& state, TimePoint now) {
    if (now >= window_end_) {
      const std::vector<ClientState>& clients = state.get_clients();
      const size_t session_count =
          std::count_if(clients.begin(), clients.end(),
                        [](const ClientState& other) { return other.is_session_open; });
      required_count_ = std::max<size_t>(session_count / 4, 2);
      window_end_ = now + kWindow;
      clients_.clear();
    }
    clients_.insert(client);
    return clients_.size() >= required_count_;
  }

 private:
  static constexpr Duration kWindow = std::chrono::seconds(10);

  TimePoint window_end_ = TimePoint::min();
  size_t required_count_ = 0;
  std::set<ClientId> clients_;
};

}  // namespace fenceline::sequencer
