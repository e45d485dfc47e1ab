#include "simulation/scripted_ingress.h"

namespace fenceline::simulation {
namespace {

class ScriptedIngress final : public faulty::Lie {
 public:
  ScriptedIngress(faulty::LieContext& context, Process& process, IngressScript script)
      : Lie(context), process_(process), script_(std::move(script)) {}

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    if (peer.role == Role::kClient && script_.invent_reply) {
      if (const Bytes reply = script_.invent_reply(frame); !reply.empty()) {
        send_frame(link, reply);
      }
    }
    if (peer.role != Role::kClient) {
      deliver_frame(link, frame);
    } else if (const Bytes request = rewrite_frame(script_.rewrite_request, frame);
               !request.empty()) {
      deliver_frame(link, request);
    }
  }

  void filter_outgoing(wire::LinkId link, Principal peer, ByteView frame) override {
    const auto answer = faulty::decode_frame<session::QueryReply>(frame);
    if (peer.role != Role::kClient || (answer && answer->request_id == client::kProbeRequestId)) {
      send_frame(link, frame);
    } else if (faulty::decode_frame<session::IngressStatus>(frame)) {
      send_lie(link, make_hint());
    } else if (Bytes reply = rewrite_frame(script_.rewrite_reply, frame);
               !reply.empty() && script_.reply_delay != Duration::max()) {
      replies_.push_back({get_time() + script_.reply_delay, link, std::move(reply)});
      // The core sends after the lie's poll, which therefore could not return this deadline.
      process_.request_round(replies_.back().send_time);
    }
  }

  TimePoint poll() override {
    if (!std::exchange(has_sent_hints_, true)) {
      broadcast_lie(Role::kClient, make_hint());
    }
    for (; !replies_.empty() && replies_.front().send_time <= get_time(); replies_.pop_front()) {
      send_frame(replies_.front().link, replies_.front().frame);
    }
    return replies_.empty() ? kNoDeadline : replies_.front().send_time;
  }

 private:
  struct DelayedReply {
    TimePoint send_time;
    wire::LinkId link;
    Bytes frame;
  };

  [[nodiscard]] session::IngressStatus make_hint() const {
    return {script_.hint.value_or(get_context().self)};
  }

  Bytes rewrite_frame(const std::function<void(Bytes&)>& rewrite, ByteView frame) {
    Bytes result = copy_bytes(frame);
    if (rewrite) {
      rewrite(result);
    }
    if (!std::ranges::equal(result, frame)) {
      count_lie();
    }
    return result;
  }

  Process& process_;
  IngressScript script_;
  bool has_sent_hints_ = false;
  std::deque<DelayedReply> replies_;
};

}  // namespace

void set_ingress_script(ReplicaProcess& replica, const IngressScript& script) {
  replica.set_lie([&replica, script](faulty::LieContext& context) {
    return std::make_unique<ScriptedIngress>(context, replica, script);
  });
}

bool move_client(Simulation& simulation, ClientProcess& client, uint32_t replica,
                 std::optional<uint32_t> standby) {
  Network& network = simulation.get_network();
  const ProcessGroup others =
      subtract_group(simulation.get_replicas(), simulation.get_replicas({replica}));
  network.disconnect_groups({&client}, others);
  bool has_moved = simulation.wait_until([&] {
    const auto& clients =
        simulation.get_replica(replica).get_core().get_state_machine().get_clients();
    return client.get_core().get_ingress() == ReplicaId{replica} &&
           clients.at(client.get_index()).ingress == ReplicaId{replica} &&
           client.get_metric("replica_links") == 1;
  });
  if (standby) {
    network.restore_routes({&client}, simulation.get_replicas({*standby}));
    has_moved &= simulation.wait_until([&] { return client.get_metric("replica_links") == 2; });
  }
  // The acknowledgment of the move is still in flight.
  simulation.run_for(std::chrono::milliseconds(5));
  network.restore_routes({&client}, others);
  return has_moved;
}

void check_waits(Simulation& simulation, Duration timeout) {
  simulation.stop_load();
  History& history = simulation.get_history();
  if (!simulation.wait_until_ready(timeout) || history.get_max_latency() > timeout) {
    history.report_violation(
        "P5: a request waited over {} ms; the slowest finished order took {} ms",
        timeout / std::chrono::milliseconds(1),
        history.get_max_latency() / std::chrono::milliseconds(1));
  }
}

}  // namespace fenceline::simulation
