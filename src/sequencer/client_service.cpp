#include "sequencer/client_service.h"

#include "sequencer/entry_run.h"

namespace fenceline::sequencer {

ClientService::ClientService(const ReplicaContext& context, ClientTable& clients,
                             QueryService& queries, AckRelay& relay, LeaderMonitor& leader_monitor)
    : context_(context),
      clients_(clients),
      queries_(queries),
      relay_(relay),
      leader_monitor_(leader_monitor) {}

void ClientService::on_link_up(wire::LinkId link, ClientId client) {
  clients_.add_link(link, client);
  if (!context_.state.get_node_replacements().empty()) {
    context_.host.send(link, NodeReplacements{context_.state.get_node_replacements()});
  }
  context_.host.send(link, hint_);
}

void ClientService::on_link_down(wire::LinkId link) {
  queries_.on_link_down(link);
  clients_.remove_link(link);
}

void ClientService::on_frame(wire::LinkId link, ClientLink& client_link, ByteView frame,
                             Admission* admission) {
  const Sender sender{link, client_link, admission};
  const std::optional<ClientMessage> message = wire::decode_message<ClientMessage>(frame);
  const auto handle = [&](const auto& alternative) { return handle_message(sender, alternative); };
  if (!message || !std::visit(handle, *message)) {
    ++context_.counters.rejected_frames;
    context_.host.close_link(link);
  }
}

void ClientService::publish_hint(const LeaderHint& hint) {
  if (hint != hint_) {
    hint_ = hint;
    clients_.broadcast_message(hint_);
  }
}

void ClientService::synchronize_registry() {
  clients_.synchronize_registry();
  const std::vector<config::SignedRegistryChange>& changes = context_.state.get_node_replacements();
  if (!changes.empty() && changes.back().statement.number != published_replacement_number_) {
    published_replacement_number_ = changes.back().statement.number;
    clients_.broadcast_message(NodeReplacements{changes});
  }
}

bool ClientService::handle_message(const Sender& sender, const Submission& submission) {
  if (!decode_own_entries(sender, submission.entries)) {
    return false;
  }
  if (refuse_if_revoked(sender)) {
    return true;
  }
  if (sender.admission == nullptr) {
    ++context_.counters.refused_not_leader;
    return true;
  }
  relay_.set_destination(sender.state.client, sender.link, submission.excluded_replicas);
  sender.admission->on_submission(sender.link, submission.entries, decoded_entries_,
                                  submission.path);
  return true;
}

bool ClientService::handle_message(const Sender& sender, const Escalation& escalation) {
  if (!decode_own_entries(sender, escalation.entries)) {
    return false;
  }
  if (refuse_if_revoked(sender) || !take_token(sender.state.escalation_budget)) {
    return true;
  }
  if (sender.admission != nullptr) {
    // The link authenticates the client, so the leader needs no signature check.
    relay_.set_destination(sender.state.client, sender.link, 0);
    sender.admission->on_submission(sender.link, escalation.entries, decoded_entries_,
                                    wire::CausalPath{}.add_message());
  } else {
    leader_monitor_.on_escalation(escalation, decoded_entries_);
  }
  return true;
}

bool ClientService::handle_message(const Sender& sender, const AttestationRequest& request) {
  if (request.count > kMaxAttestationCount || request.first_sequence > UINT64_MAX - request.count) {
    return false;
  }
  queries_.on_attestation_request(sender.link, sender.state.client, request);
  return true;
}

bool ClientService::handle_message(const Sender& sender, const Complaint& complaint) {
  if (!refuse_if_revoked(sender)) {
    leader_monitor_.on_complaint(sender.state.client, complaint);
  }
  return true;
}

bool ClientService::handle_message(const Sender& sender, const ReadSlotRequest& request) {
  if (!refuse_if_revoked(sender)) {
    queries_.on_read_request(sender.link, sender.state.client, request.request_id,
                             {.slot = request.slot});
  }
  return true;
}

bool ClientService::handle_message(const Sender& sender, const ReadEntryRequest& request) {
  if (!refuse_if_revoked(sender)) {
    queries_.on_read_request(sender.link, sender.state.client, request.request_id,
                             {request.entry.number, request.entry.last_slot});
  }
  return true;
}

bool ClientService::handle_message(const Sender& sender, const ReadBarrierRequest& request) {
  if (refuse_if_revoked(sender) || !take_token(sender.state.read_barrier_budget)) {
    return true;
  }
  queries_.on_read_barrier_request(sender.link, sender.state.client, request.nonce);
  if (sender.admission != nullptr) {
    sender.admission->on_read_barrier_request(sender.state.client, request.nonce);
  } else if (request.is_retry && take_token(sender.state.barrier_retry_budget)) {
    leader_monitor_.on_read_barrier_retry({sender.state.client, request.nonce},
                                          request.should_time);
  }
  return true;
}

bool ClientService::handle_message(const Sender& sender, const EscalationOffer& /*offer*/) {
  if (!refuse_if_revoked(sender)) {
    leader_monitor_.on_escalation_offer(sender.state.client, sender.link);
  }
  return true;
}

bool ClientService::take_token(TokenBucket& budget) {
  const bool has_token = budget.take_token(context_.host.get_time());
  context_.counters.refused_rate_limit += has_token ? 0 : 1;
  return has_token;
}

bool ClientService::decode_own_entries(const Sender& sender, ByteView run) {
  return decode_session_run(run, decoded_entries_) &&
         decoded_entries_.front().client == sender.state.client;
}

bool ClientService::refuse_if_revoked(const Sender& sender) {
  context_.counters.refused_revoked_key += sender.state.is_revoked ? 1 : 0;
  return sender.state.is_revoked;
}

}  // namespace fenceline::sequencer
