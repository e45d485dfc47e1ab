#include "simulation/replica_process.h"

#include "consensus/replica_protocol.h"
#include "memory/protocol/protocol.h"
#include "simulation/release.h"

namespace fenceline::simulation {
namespace {

// A witness sends its signature in a reply, and a leader in the certificate.
std::optional<learner::Opening> find_signed_opening(ByteView frame) {
  if (const auto reply = faulty::decode_frame<consensus::CertifyReply>(frame)) {
    return reply->opening;
  }
  const auto write = faulty::decode_frame<memory::WriteRequest>(frame);
  if (write && write->first_index == 0) {
    return wire::decode<learner::Certificate>(*write->registers.begin()).value().opening;
  }
  return std::nullopt;
}

}  // namespace

void ReplicaProcess::set_behavior(faulty::Behavior behavior) {
  write_trace(fmt::format("behavior: {}", to_string(behavior)));
  if (behavior != faulty::Behavior::kHonest) {
    environment_.liar_keys.insert_or_assign(ReplicaId{get_index()}, get_key());
  }
  set_lie(faulty::get_lie_factory(behavior));
}

void ReplicaProcess::set_lie(faulty::LieFactory create_lie) {
  create_lie_ = std::move(create_lie);
  has_lied_ = has_lied_ || create_lie_;
  if (endpoint_) {
    endpoint_->get_replica().set_lie(create_lie_);
    request_round();
  }
}

wire::Endpoint* ReplicaProcess::create_endpoint() {
  config_ = environment_.config;
  is_restart_requested_ = false;
  endpoint_ = get_release().create_replica(*this, config_, ReplicaId{get_index()}, get_key(),
                                           environment_.liar_keys);
  endpoint_->get_replica().set_lie(create_lie_);
  has_lied_ = create_lie_ != nullptr;
  return endpoint_.get();
}

void ReplicaProcess::request_restart() {
  is_restart_requested_ = true;
  get_network().get_scheduler().schedule_after(Duration::zero(), [this] {
    if (is_restart_requested_ && is_running()) {
      restart();
    }
  });
}

void ReplicaProcess::on_frame_sent(ByteView frame) {
  if (has_lied_) {
    return;
  }
  if (const auto trim = faulty::decode_frame<memory::TrimRequest>(frame)) {
    environment_.history.record_checkpoint(get_name(), trim->checkpoint);
  } else if (const std::optional<learner::Opening> opening = find_signed_opening(frame)) {
    environment_.history.record_signed_base(opening->epoch, opening->get_base_batch_count());
  }
}

void ReplicaProcess::on_round_end() {
  const session::StateMachine& state = get_core().get_state_machine();
  if (has_lied_ || state.get_entry_count() == recorded_entry_count_) {
    return;
  }
  // The session digests cover every applied entry, and each session names its last slot.
  recorded_entry_count_ = state.get_entry_count();
  Bytes sessions;
  for (const session::ClientState& client : state.get_clients()) {
    if (client.last_entry.position.number != 0) {
      wire::append_encoded(sessions, client.last_entry, client.digest);
    }
  }
  environment_.history.record_decision(get_name(), recorded_entry_count_,
                                       crypto::compute_digest(sessions));
}

}  // namespace fenceline::simulation
