#include "simulation/lying_client.h"

#include "session/client_protocol.h"
#include "session/session_crypto.h"

namespace fenceline::simulation {

void LyingClient::send_random_lie() {
  ProcessGroup replicas = simulation_.get_replicas();
  if (random_.draw_chance(30)) {
    replicas = subtract_group(replicas, {&simulation_.get_leader()});
  }
  switch (issuer_ ? random_.draw_below(6) : 0) {
    case 0:
      peer_.write_trace("lie: opens a session");
      open_session();
      send_moves(replicas);
      break;
    case 1:
      peer_.write_trace("lie: conflicting entries");
      send_conflicting_entries(replicas, 1);
      break;
    case 2:
      peer_.write_trace("lie: sequence gap");
      send_conflicting_entries(replicas, draw_field_value());
      break;
    case 3:
      peer_.write_trace("lie: competing moves");
      send_moves(replicas);
      break;
    case 4:
      peer_.write_trace("lie: random queries");
      send_random_queries(replicas);
      break;
    default:
      peer_.write_trace("lie: malformed frames");
      send_malformed_frames(replicas);
  }
}

session::ClientState LyingClient::get_state() {
  ReplicaProcess& leader = simulation_.get_leader();
  return leader.is_running() ? *leader.get_core().get_state_machine().find_client(id_)
                             : session::ClientState{};
}

void LyingClient::open_session() {
  // Only the number after the latest decided one is valid.
  const uint64_t session =
      random_.draw_chance(80) ? get_state().last_entry.session + 1 : draw_field_value();
  issuer_.emplace(simulation_.get_config(), peer_.get_key(), id_, session,
                  peer_.generate_random<session::Nonce>(),
                  static_cast<session::Numbering>(random_.draw_below(3)),
                  peer_.generate_random<crypto::Secret>());
}

void LyingClient::send_moves(const ProcessGroup& replicas) {
  for (Process* replica : replicas) {
    session::SessionMove move = issuer_.value().issue_move({replica->get_index()});
    if (random_.draw_chance(20)) {
      random_.fill_bytes(move.tokens.front());
    }
    Bytes entries;
    session::append_entry(
        entries, {.kind = session::EntryKind::kMove, .client = id_, .payload = wire::encode(move)});
    peer_.send_to({replica},
                  session::Submission{
                      .session = move.session, .move_number = move.number, .entries = entries});
  }
}

void LyingClient::send_conflicting_entries(const ProcessGroup& replicas, uint64_t sequence_offset) {
  const session::ClientState state = get_state();
  for (Process* replica : replicas) {
    session::Entry entry{.client = random_.draw_chance(90) ? id_ : ClientId{0},
                         .order_count = 2,
                         .previous_tag = session::get_digest_tag(state.digest)};
    Bytes payload(64);
    random_.fill_bytes(payload);
    if (random_.draw_chance(30)) {
      entry.kind = random_.draw_chance(80) ? session::EntryKind::kOrderNumberGap
                                           : session::EntryKind::kCloseWithCause;
      entry.order_count = 0;
      const uint64_t order_number = draw_field_value();
      payload = entry.kind == session::EntryKind::kOrderNumberGap
                    ? wire::encode(session::sign_order_number(peer_.get_key(), entry.kind,
                                                              state.digest, order_number))
                    : wire::encode(session::sign_close(peer_.get_key(), state.digest, order_number,
                                                       SessionCloseCause::kClosedByClient));
      payload.back() ^= random_.draw_chance(20) ? 1 : 0;
    }
    entry.payload = payload;
    Bytes entries;
    session::append_entry(entries, entry);
    peer_.send_to({replica},
                  session::Submission{
                      .excluded_replicas = static_cast<session::ReplicaMask>(draw_field_value()),
                      .session = state.last_entry.session,
                      .move_number = state.binding.move_number,
                      .first_sequence = state.last_entry.sequence + sequence_offset,
                      .entries = entries});
  }
}

void LyingClient::send_random_queries(const ProcessGroup& replicas) {
  const auto draw_count = [this] { return static_cast<uint32_t>(draw_field_value()); };
  const std::vector<session::Query> queries = {
      session::StatusQuery{}, session::SlotQuery{draw_field_value()},
      session::AttestationQuery{draw_field_value(), draw_field_value(), draw_count()},
      session::EntryQuery{draw_field_value(), draw_field_value()},
      session::SeriesQuery{
          {draw_field_value(), draw_field_value()}, draw_field_value(), draw_count()}};
  for (const session::Query& query : queries) {
    peer_.send_to(replicas, session::QueryRequest{
                                draw_field_value(),
                                static_cast<session::ReplicaMask>(draw_field_value()), query});
  }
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
