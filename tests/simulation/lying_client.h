// A registered client that breaks the client protocol. Its orders are void at most, and it must
// harm no other client.
#pragma once

#include "session/entry.h"
#include "simulation/simulation.h"

namespace fenceline::simulation {

class LyingClient {
 public:
  // `id` must be one of the simulation's scripted clients.
  LyingClient(Simulation& simulation, ClientId id)
      : simulation_(simulation),
        random_(simulation.get_random()),
        id_(id),
        peer_(simulation.add_scripted_peer(to_principal(id))) {}

  void send_random_lie();

 private:
  void open_session(const ProcessGroup& replicas);
  void send_conflicting_entries(const ProcessGroup& replicas, uint64_t sequence);
  void send_entry(const ProcessGroup& replicas, sequencer::Entry entry);
  void send_random_requests(const ProcessGroup& replicas);
  void send_malformed_frames(const ProcessGroup& replicas);
  // Returns a value that is small, near the maximum, or arbitrary.
  [[nodiscard]] uint64_t draw_field_value();

  Simulation& simulation_;
  Random& random_;
  ClientId id_;
  ScriptedPeer& peer_;
  uint64_t session_ = 0;
  uint64_t last_sequence_ = 0;
};

}  // namespace fenceline::simulation
