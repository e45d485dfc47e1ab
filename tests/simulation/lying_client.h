// A registered client that breaks the client protocol. Its orders are void at most, and it must
// harm no other client.
#pragma once

#include "session/move_tokens.h"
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
  void open_session();
  // Sends each of `replicas` a move to itself, so that they compete for the session.
  void send_moves(const ProcessGroup& replicas);
  // Sends each of `replicas` another entry, `sequence_offset` after the last decided one.
  void send_conflicting_entries(const ProcessGroup& replicas, uint64_t sequence_offset);
  void send_random_queries(const ProcessGroup& replicas);
  void send_malformed_frames(const ProcessGroup& replicas);
  // The leader's view of this client.
  [[nodiscard]] session::ClientState get_state();
  // Returns a value that is small, near the maximum, or arbitrary.
  [[nodiscard]] uint64_t draw_field_value();

  Simulation& simulation_;
  Random& random_;
  ClientId id_;
  ScriptedPeer& peer_;
  std::optional<session::MoveIssuer> issuer_;
};

}  // namespace fenceline::simulation
