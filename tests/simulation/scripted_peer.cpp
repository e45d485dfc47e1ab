#include "simulation/scripted_peer.h"

#include "session/client_protocol.h"

namespace fenceline::simulation {

void ScriptedPeer::send_frame(Principal node, Bytes frame) {
  if (!is_running()) {
    return;
  }
  const config::NodeConfig& target = config_.get_node(node);
  const bool is_client = get_principal().role == Role::kClient;
  connect(node, is_client ? target.get_client_address() : target.get_address(), target.key);
  record_revocation(frame);
  unsent_frames_[node].push_back(std::move(frame));
  request_round();
}

void ScriptedPeer::record_revocation(ByteView frame) {
  const auto record_action = [this](const auto& action) {
    using Action = std::decay_t<decltype(action)>;
    if constexpr (std::is_same_v<Action, config::SetSuspension>) {
      if (action.is_suspended) {
        sessions_.record_suspension(action.clients);
      }
    } else if constexpr (requires { action.client; } && !std::is_same_v<Action, config::SetLimit>) {
      sessions_.record_cause(action.client.value, SessionCloseCause::kRevoked);
    }
  };
  if (const auto request = faulty::decode_frame<session::RegistryChangeRequest>(frame)) {
    std::visit(record_action, request->change.statement.action);
  }
}

void ScriptedPeer::stop_reading() {
  is_reading_ = false;
  for (const auto& [link, peer] : links_) {
    set_reading(link, false);
  }
}

void ScriptedPeer::destroy_endpoint() {
  links_.clear();
  unsent_frames_.clear();
}

void ScriptedPeer::on_link_up(wire::LinkId link, Principal peer, bool /*is_outgoing*/) {
  links_.emplace(link, peer);
  set_reading(link, is_reading_);
}

void ScriptedPeer::on_link_down(wire::LinkId link) {
  links_.erase(link);
  ++lost_link_count_;
}

void ScriptedPeer::on_frame(wire::LinkId link, ByteView frame) {
  received_frames_.emplace_back(links_.at(link), copy_bytes(frame));
}

TimePoint ScriptedPeer::poll() {
  for (const auto& [link, peer] : links_) {
    for (const Bytes& frame : std::exchange(unsent_frames_[peer], {})) {
      wire::Writer(allocate_frame(link, frame.size())).write_raw(frame);
    }
  }
  return kNoDeadline;
}

}  // namespace fenceline::simulation
