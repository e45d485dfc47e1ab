#include "consensus/replicated_log.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/overloaded.h"

namespace fenceline::consensus {
namespace {

// Applying this takes about 0.4 ms. MACs leave, and a shard's window returns, once in each round.
constexpr size_t kBytesPerPoll = 64 * kKiB;

}  // namespace

ReplicatedLog::ReplicatedLog(wire::Host& host, const config::ClusterConfig& config, ReplicaId self,
                             const crypto::PrivateKey& key, learner::ReplicaListener& listener)
    : context_(host, config, self, key, *this),
      listener_(listener),
      checkpointer_(context_.memory, key, listener),
      learner_(context_.memory, listener,
               {.may_skip_ahead = true, .max_bytes_per_poll = kBytesPerPoll}, &checkpointer_),
      echo_writer_(context_),
      round_trip_probe_(context_),
      report_pacer_(context_),
      witness_(context_),
      election_(context_, learner_),
      leader_(context_, learner_, listener) {}

std::optional<Principal> ReplicatedLog::identify_peer(const crypto::PublicKey& key) const {
  return context_.remote.get_membership().find_principal(key);
}

void ReplicatedLog::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  context_.memory.on_link_up(link, peer, is_outgoing);
  context_.links.on_link_up(link, peer, is_outgoing);
}

void ReplicatedLog::on_link_down(wire::LinkId link) {
  context_.memory.on_link_down(link);
  // The end of the link erases its resignation.
  election_.record_resignation();
  if (const std::optional<ReplicaId> replica = context_.links.on_link_down(link)) {
    election_.on_replica_disconnected(*replica);
  }
}

bool ReplicatedLog::on_frame(wire::LinkId link, ByteView frame) {
  if (!frame.empty() && frame.front() >= wire::kFirstSequencerType) {
    return false;
  }
  if (!context_.memory.on_frame(link, frame)) {
    const std::optional<Principal> peer = context_.links.find_peer(link);
    const auto message =
        wire::decode_message<PeerMessage>(frame, context_.host.get_link_format(link));
    if (!peer || !message || !apply_message(link, *peer, *message)) {
      ++rejected_frame_count_;
    }
  }
  return true;
}

TimePoint ReplicatedLog::poll() {
  // Every layer of a replica caches parts of the history, and a new core has none.
  if (context_.remote.is_superseded()) {
    context_.host.request_restart();
  }
  context_.links.poll();
  if (const std::optional<uint64_t> term = election_.poll_term()) {
    leader_.on_term_change(*term);
    listener_.on_term_change(*term);
  }
  context_.memory.update_decision();
  // Echoes go first, because every learner on the backup path waits for them.
  TimePoint deadline = echo_writer_.poll();
  if (witness_.poll()) {
    election_.record_opening_work();
  }
  // A leader's listener expects to see each of its proposals delivered.
  learner_.set_may_skip_ahead(!leader_.is_leading());
  const uint64_t delivered_count = learner_.get_delivered_count();
  deadline = std::min(deadline, learner_.poll());
  if (learner_.get_delivered_count() > delivered_count) {
    // While this replica catches up, the leader may be waiting for its checkpoint signature.
    election_.restart_timeout();
  }
  if (checkpointer_.continue_work()) {
    deadline = context_.host.get_time();
  }
  report_pacer_.poll();
  round_trip_probe_.poll(echo_writer_.get_last_echo(), learner_.get_delivered_count());
  if (context_.starvation.poll_starvation()) {
    context_.links.send_to_all(StarvationReport{});
  }
  deadline = std::min(deadline, leader_.poll());
  deadline = std::min(deadline, election_.poll());
  return std::min(deadline, context_.remote.get_deadline());
}

void ReplicatedLog::set_suspicion(Suspicion cause, bool is_suspected) {
  election_.set_suspicion(cause, is_suspected);
  election_.update_request();
}

void ReplicatedLog::resign() { context_.links.send_resignation(); }

bool ReplicatedLog::is_catching_up() const {
  return !learner_.is_following() ||
         learner_.get_lag_batches() > context_.config.tuning.max_batches_in_flight;
}

void ReplicatedLog::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("term", get_epoch().term);
  metrics.add_gauge("round", get_epoch().round);
  metrics.add_gauge("fast_path", get_epoch().is_fast());
  metrics.add_gauge("catching_up", is_catching_up());
  metrics.add_gauge("spare_follower", is_spare_follower());
  metrics.add_counter("signed_checkpoints_total", checkpointer_.get_signed_count());
  metrics.add_counter("rejected_frames_total", rejected_frame_count_, {"layer", "consensus"});
  context_.memory.collect_metrics(metrics);
  learner_.collect_metrics(metrics);
  election_.collect_metrics(metrics);
  leader_.collect_metrics(metrics);
}

void ReplicatedLog::on_write_refusal(MemoryNodeId node, const memory::WriteRefusal& refusal) {
  leader_.on_write_refusal(node, refusal);
}

void ReplicatedLog::on_state_request(MemoryNodeId node, const memory::StateRequest& request) {
  checkpointer_.on_state_request(node, request);
}

bool ReplicatedLog::apply_message(wire::LinkId link, Principal peer, const PeerMessage& message) {
  const bool is_command = std::holds_alternative<TransferLeadership>(message);
  if (peer.role != (is_command ? Role::kOperator : Role::kReplica)) {
    return false;
  }
  const ReplicaId sender{peer.index};
  bool is_valid = true;
  std::visit(
      Overloaded{
          [&](const CertifyRequest& request) {
            is_valid = witness_.on_request(sender, link, request);
          },
          [&](const CertifyReply& reply) { leader_.on_certify_reply(sender, reply); },
          [&](const ReachabilityReport& report) { leader_.on_reachability_report(sender, report); },
          [&](const StarvationReport& /*report*/) { context_.starvation.record_report(); },
          [&](const Candidacy& candidacy) { context_.links.on_candidacy(link, candidacy.term); },
          [&](const UrgencyRequest& /*request*/) { report_pacer_.on_urgency_request(); },
          [&](const Resignation& /*message*/) { context_.links.on_resignation(link); },
          [&](const config::ReplicaMoves& moves) { is_valid = context_.remote.add_moves(moves); },
          [&](const TransferLeadership& command) {
            const bool is_accepted = election_.request_transfer(command.term);
            context_.host.write_log(
                wire::LogLevel::kInfo,
                fmt::format("operator command {}: transfer-leadership to {} in term {}",
                            is_accepted ? "accepted" : "refused",
                            to_string(to_principal(context_.config.get_leader(command.term))),
                            command.term));
            context_.host.send(link, TransferLeadershipReply{is_accepted, get_epoch().term});
          }},
      message);
  return is_valid;
}

}  // namespace fenceline::consensus
