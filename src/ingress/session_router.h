// The core's record of the link, and so of the shard, that serves each session of this ingress. It
// tells the shards of every change.
//
// Invariant: at most one shard accepts the entries of a client.
// Thread: the core thread.
#pragma once

#include "ingress/rate_meter.h"
#include "ingress/shard_protocol.h"
#include "sequencer/mac_keys.h"

namespace fenceline::ingress {

[[nodiscard]] inline SessionPosition get_session_position(const session::ClientState& state) {
  return {state.last_entry.session, state.binding.move_number, state.last_entry.sequence};
}

class SessionRouter {
 public:
  SessionRouter(const sequencer::ReplicaContext& context, sequencer::MacKeys& mac_keys,
                const RateMeter& rates)
      : context_(context), mac_keys_(mac_keys), rates_(rates) {}

  // Sets the route and the key of `binding`, and sends it.
  void bind_session(wire::LinkId link, BindSession binding);
  // Tells the shard of the client, if it has one, of its present limit.
  void update_limit(ClientId client);
  // Sends a LimitHint, unless the client never had a limit.
  void send_limit_hint(ClientId client, wire::LinkId link) const;
  // The log skips the binding's further entries.
  void end_binding(ClientId client);
  void on_session_closed(ClientId client, uint64_t session);
  void on_link_down(ClientId client, wire::LinkId link);
  // A client's next resend restores its own binding, if the log still has that.
  void end_all_bindings();

  // Whether the client's latest session and move are bound to `link`.
  [[nodiscard]] bool is_bound(ClientId client, wire::LinkId link) const;
  // The shard that acknowledges the client's entries.
  [[nodiscard]] std::optional<uint32_t> find_shard(ClientId client) const {
    return client.value < shards_.size() ? shards_[client.value] : std::nullopt;
  }

 private:
  struct Binding {
    wire::LinkId link;
    uint64_t session = 0;
    uint32_t move_number = 0;
  };

  const sequencer::ReplicaContext& context_;
  sequencer::MacKeys& mac_keys_;
  const RateMeter& rates_;
  // Both are indexed by client. The second is read for each entry, so it stays compact.
  std::vector<Binding> bindings_;
  std::vector<std::optional<uint8_t>> shards_;
};

}  // namespace fenceline::ingress
