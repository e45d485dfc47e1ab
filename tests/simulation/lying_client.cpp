#include "simulation/lying_client.h"

#include "session/client_protocol.h"
#include "session/session_crypto.h"

namespace fenceline::simulation {

void LyingClient::send_random_lie() {
  ProcessGroup replicas = simulation_.get_replicas();
  if (random_.draw_chance(30)) {
    replicas = subtract_group(replicas, {&simulation_.get_leader()});
  }
  switch (session_ == 0 ? 0 : random_.draw_below(6)) {
    case 0:
      peer_.write_trace("lie: opens a session");
      open_session(replicas);
      break;
    case 1:
      peer_.write_trace("lie: conflicting entries");
      send_conflicting_entries(replicas, ++last_sequence_);
      break;
    case 2:
      peer_.write_trace("lie: sequence gap");
      send_conflicting_entries(replicas, last_sequence_ + 2);
      break;
    case 3:
      peer_.write_trace("lie: false complaint");
      peer_.send_to(replicas, sequencer::Complaint{simulation_.get_epoch().term});
      break;
    case 4:
      peer_.write_trace("lie: random requests");
      send_random_requests(replicas);
      break;
    default:
      peer_.write_trace("lie: malformed frames");
      send_malformed_frames(replicas);
  }
}

void LyingClient::open_session(const ProcessGroup& replicas) {
  sequencer::SessionOpening opening;
  if (random_.draw_chance(50)) {
    opening.signed_through_term = draw_field_value();
  }
  // Only the number after the latest decided one is valid.
  ReplicaProcess& leader = simulation_.get_leader();
  session_ = leader.is_running() && random_.draw_chance(80)
                 ? leader.get_core().get_state_machine().find_client(id_)->last_entry.session + 1
                 : draw_field_value();
  last_sequence_ = 0;
  send_entry(replicas, {.kind = sequencer::EntryKind::kOpenSession,
                        .client = id_,
                        .session = session_,
                        .payload = wire::encode(opening)});
}

void LyingClient::send_conflicting_entries(const ProcessGroup& replicas, uint64_t sequence) {
  Bytes payload(64);
  for (Process* replica : replicas) {
    random_.fill_bytes(payload);
    send_entry({replica}, {.client = id_,
                           .session = session_,
                           .sequence = sequence,
                           .order_count = 2,
                           .payload = payload});
  }
}

void LyingClient::send_entry(const ProcessGroup& replicas, sequencer::Entry entry) {
  const config::ClusterId& cluster_id = simulation_.get_config().id;
  entry.signature = random_.draw_chance(80)
                        ? sequencer::sign_entry(peer_.get_key(), cluster_id, entry)
                        : crypto::Signature{};
  const Bytes entries = wire::encode(entry);
  if (random_.draw_chance(30)) {
    peer_.send_to(replicas, sequencer::Submission{.entries = entries});
  } else {
    const auto signature = sequencer::sign_escalation(peer_.get_key(), cluster_id, entries);
    peer_.send_to(replicas, sequencer::Escalation{entries, signature});
  }
}

void LyingClient::send_random_requests(const ProcessGroup& replicas) {
  peer_.send_to(replicas, sequencer::AttestationRequest{draw_field_value(), draw_field_value(),
                                                        sequencer::kMaxAttestationCount});
  peer_.send_to(replicas, sequencer::ReadSlotRequest{1, draw_field_value()});
  peer_.send_to(replicas, sequencer::ReadEntryRequest{2,
                                                      {draw_field_value(), draw_field_value(),
                                                       draw_field_value(), draw_field_value()}});
}

void LyingClient::send_malformed_frames(const ProcessGroup& replicas) {
  for (const Process* replica : replicas) {
    Bytes frame(random_.draw_between(1, 64));
    random_.fill_bytes(frame);
    frame.front() = wire::kFirstSequencerType + random_.draw_below(64);
    peer_.send_frame(replica->get_principal(), std::move(frame));
  }
}

uint64_t LyingClient::draw_field_value() {
  const uint64_t small_value = random_.draw_below(4);
  return random_.draw_element<uint64_t>(
      {small_value, small_value, UINT64_MAX - small_value, random_.draw_below(1000)});
}

}  // namespace fenceline::simulation
