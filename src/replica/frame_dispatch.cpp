// The part of ReplicaCore that passes links and frames to the component that handles them.
#include "base/overloaded.h"
#include "replica/replica_core.h"

namespace fenceline::replica {

std::optional<Principal> ReplicaCore::identify_peer(const crypto::PublicKey& key) const {
  if (const std::optional<Principal> node = log_.identify_peer(key)) {
    return node;
  }
  const config::NamedSubscriber* subscriber =
      state_.get_access().list.statement.find_subscriber(key);
  const std::optional<Principal> client = clients_.identify_client(key);
  return client || subscriber == nullptr ? client : subscriber->get_principal();
}

void ReplicaCore::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  if (peer.role == Role::kClient) {
    ingress_.on_link_up(link, ClientId{peer.index});
    return;
  }
  log_.on_link_up(link, peer, is_outgoing);
  if (peer == to_principal(context_.self)) {
    return;
  }
  node_links_[link] = peer;
  if (peer.role == Role::kReplica) {
    peers_.on_link_up(link, ReplicaId{peer.index}, is_outgoing);
  }
}

void ReplicaCore::on_link_down(wire::LinkId link) {
  commit_tracer_.sample_if_due(context_.host.get_time());
  if (clients_.find_link(link) != nullptr) {
    attestations_.remove_client_link(link);
    ingress_.on_link_down(link);
    return;
  }
  if (const auto removed = node_links_.extract(link);
      removed && removed.mapped().role == Role::kReplica) {
    const ReplicaId replica{removed.mapped().index};
    peers_.on_link_down(link, replica);
    bundles_.on_link_down(link);
    ingress_.get_macs().reset_progress(replica);
    query_service_.on_link_down(replica);
  }
  log_.on_link_down(link);
  registry_requests_.on_link_down(link);
}

void ReplicaCore::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  log_.get_memory_client().get_remote().on_unexpected_key(peer, key);
}

void ReplicaCore::on_frame(wire::LinkId link, ByteView frame) {
  commit_tracer_.sample_if_due(context_.host.get_time());
  if (ingress::ClientLink* client_link = clients_.find_link(link)) {
    if (!should_ignore_client_frame(frame) && !attestations_.handle_client_frame(link, frame)) {
      ingress_.on_frame(link, *client_link, frame);
    }
  } else if (!attestations_.handle_node_frame(link, frame) && !log_.on_frame(link, frame) &&
             !handle_node_frame(link, frame)) {
    ++counters_.rejected_frames;
  }
}

bool ReplicaCore::should_ignore_client_frame(ByteView frame) {
  if (frame.empty()) {
    return false;
  }
  // Without a memory majority this replica acknowledges nothing, so any delay that it stated
  // would be false. A client avoids a replica that ignores its survey while others reply.
  if (frame.front() == session::DelayRequest::kType) {
    return !log_.get_memory_client().get_remote().has_active_majority();
  }
  return frame.front() == session::LogTimeCheck::kType && can_leader_backdate();
}

bool ReplicaCore::handle_node_frame(wire::LinkId link, ByteView frame) {
  const auto found = node_links_.find(link);
  if (found == node_links_.end()) {
    return false;
  }
  const Principal peer = found->second;
  if (peer.role == Role::kReplica) {
    return handle_replica_frame(link, ReplicaId{peer.index}, frame);
  }
  const std::optional<session::OperatorMessage> message =
      wire::decode_message<session::OperatorMessage>(frame, context_.host.get_link_format(link));
  if (peer.role != Role::kOperator || !message) {
    return false;
  }
  const bool is_current = !log_.is_catching_up() && !can_leader_backdate();
  if (const auto* query = std::get_if<session::RegistrationQuery>(&*message)) {
    registry_requests_.on_query(link, query->client, is_current);
  } else if (std::holds_alternative<session::ClientListQuery>(*message)) {
    registry_requests_.on_list_query(link, ingress_.get_rates(), is_current);
  } else if (std::holds_alternative<session::AccessQuery>(*message)) {
    context_.host.send(link, session::AccessRegistration{is_current, state_.get_registry_number(),
                                                         state_.get_access()});
  } else {
    registry_requests_.on_request(link, std::get<session::RegistryChangeRequest>(*message).change);
  }
  return true;
}

bool ReplicaCore::handle_replica_frame(wire::LinkId link, ReplicaId sender, ByteView frame) {
  const Overloaded handle{[&](const sequencer::MacRun& run) { return handle_mac_run(sender, run); },
                          [&](const sequencer::BundleSubmission& submission) {
                            if (submission.bundle.ingress != sender && log_.is_leading()) {
                              rate_limiter_.on_forwarded_bundle();
                            }
                            return proposals_.add_bundle(sender, submission);
                          },
                          [&](const sequencer::BundleRelay& relay) {
                            return bundles_.on_relay(link, sender, relay.bundle);
                          },
                          [&](const sequencer::PeerStatus& status) {
                            if (status.clock.replica != sender) {
                              return false;
                            }
                            peers_.on_status(link, sender, status);
                            proposals_.add_clock(status.clock);
                            ingress_.get_macs().record_progress(sender, status.entry_count);
                            return true;
                          },
                          [&](const sequencer::PeerQuery& query) {
                            if (!query::is_valid_query(query.query)) {
                              return false;
                            }
                            query_service_.enqueue_query(sender, query);
                            return true;
                          },
                          [&](const sequencer::PeerAnswer& answer) {
                            query_relay_.on_answer(sender, answer, {});
                            return true;
                          }};
  const std::optional<sequencer::PeerMessage> message =
      wire::decode_message<sequencer::PeerMessage>(frame, context_.host.get_link_format(link));
  return message && std::visit(handle, *message);
}

bool ReplicaCore::handle_mac_run(ReplicaId sender, const sequencer::MacRun& run) {
  if (!ingress_.get_macs().add_mac_run(sender, run)) {
    return false;
  }
  log_.get_report_pacer().record_macs(
      sender, run.first_entry_number + run.macs.size() / sizeof(crypto::Mac) - 1);
  return true;
}

void ReplicaCore::send_answer(ReplicaId ingress, const sequencer::PeerAnswer& answer,
                              ByteView encoded) {
  if (ingress == context_.self) {
    query_relay_.on_answer(ingress, answer, encoded);
  } else {
    context_.host.send(peers_.get_reply_link(ingress), answer);
  }
}

}  // namespace fenceline::replica
