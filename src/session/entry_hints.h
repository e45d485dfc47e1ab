// Lets several threads share the work of applying the log. Each worker runs a state machine for one
// ClientPartition, ahead of the complete one, which then reuses the workers' results.
//
// Invariant: a hint is a function of inputs that the complete state machine has too, so hints
// change its speed and never its state.
#pragma once

#include "session/entry.h"

namespace fenceline::session {

struct ClientPartition {
  uint32_t index = 0;
  // A power of two.
  uint32_t count = 1;

  [[nodiscard]] static uint32_t get_index(ClientId client, uint32_t count) {
    return client.value & (count - 1);
  }
  [[nodiscard]] bool contains_client(ClientId client) const {
    return get_index(client, count) == index;
  }
};

// The calls for one batch follow the order of its entries.
class EntryHints {
 public:
  virtual ~EntryHints() = default;

  // Returns extend_session_digest(previous, entry), or null if no worker has computed that.
  [[nodiscard]] virtual const crypto::Digest* find_digest(const crypto::Digest& previous,
                                                          const Entry& entry) = 0;
  // Whether a worker has opened a session with the move `entry`, and so verified its signature.
  [[nodiscard]] virtual bool is_verified_opening(const Entry& entry) = 0;
};

}  // namespace fenceline::session
