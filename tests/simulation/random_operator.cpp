#include "simulation/random_operator.h"

#include <set>

#include "consensus/operator_protocol.h"
#include "session/client_protocol.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 20ms;
// Above the identifier of every client that has a process.
constexpr uint32_t kFirstUnusedClient = 64;

}  // namespace

void RandomOperator::transfer_leadership() {
  const uint64_t term = simulation_.get_epoch().term + random_.draw_between(1, 3);
  peer_.write_trace(fmt::format("transfers leadership to term {}", term));
  peer_.send_to(choose_recipients(simulation_.get_replicas()), consensus::TransferLeadership{term});
}

void RandomOperator::set_retention() {
  send_command({memory::RetentionRule{.max_age = kRetentionAge}}, "sets retention");
}

void RandomOperator::change_client_registry() {
  if (pending_change_) {
    return;
  }
  ClientId client{kFirstUnusedClient + static_cast<uint32_t>(random_.draw_below(2))};
  if (random_.draw_chance(50)) {
    client.value = random_.draw_below(simulation_.get_clients().size());
    rekeyed_client_ = &simulation_.get_client(client.value);
  }
  peer_.write_trace("changes the client registry");
  random_.fill_bytes(new_key_seed_);
  if (rekeyed_client_ != nullptr || random_.draw_chance(60)) {
    start_change(config::AddClient{client, crypto::PrivateKey(new_key_seed_).get_public_key()});
  } else {
    start_change(config::RevokeClient{client});
  }
}

void RandomOperator::limit_client() {
  if (pending_change_) {
    return;
  }
  // A burst exceeds these, and the steady load does not, since a backlog would count against P5.
  const config::SetLimit action{{static_cast<uint32_t>(random_.draw_below(3))},
                                {random_.draw_element<uint32_t>({0, 3000, 10'000}),
                                 random_.draw_element<uint32_t>({0, 1'000'000})}};
  peer_.write_trace(
      fmt::format("gives client {} {}", action.client.value, config::describe_limit(action.rate)));
  start_change(action);
}

void RandomOperator::suspend_client() {
  if (pending_change_) {
    return;
  }
  const ClientId client{
      static_cast<uint32_t>(random_.draw_below(simulation_.get_clients().size()))};
  suspended_client_ = &simulation_.get_client(client.value);
  peer_.write_trace(fmt::format("suspends client {}", client.value));
  start_change(config::SetSuspension{{.clients = {client}}, /*is_suspended=*/true});
}

void RandomOperator::resume_client() {
  const config::SetSuspension action{{.clients = {{suspended_client_->get_index()}}}};
  peer_.write_trace("resumes " + config::describe_clients(action.clients));
  simulation_.get_history().record_control(action);
  start_change(action);
}

void RandomOperator::replace_node() {
  const bool is_replica = random_.draw_chance(60);
  const config::ClusterConfig& config = simulation_.get_config();
  const uint32_t candidate_count =
      is_replica ? config.get_replica_count() : config.get_memory_node_count();
  const Principal node{is_replica ? Role::kReplica : Role::kMemoryNode,
                       static_cast<uint32_t>(random_.draw_below(candidate_count))};
  if (pending_change_ ||
      (!is_replica && !budget_.reserve_fault(node.index, DiskFault::kPendingReplacement))) {
    return;
  }
  peer_.write_trace("replaces " + to_string(node));
  random_.fill_bytes(new_key_seed_);
  start_change(simulation_.make_replacement(node, crypto::PrivateKey(new_key_seed_)));
}

void RandomOperator::add_subscriber() {
  if (!pending_change_) {
    const std::string name = fmt::format("reader-{}", change_count_);
    peer_.write_trace("adds subscriber " + name);
    start_change(access_.add_subscriber(name));
    simulation_.set_subscriber_keys(access_.get_keys(name));
    for (size_t index = 0; index < simulation_.get_subscribers().size(); ++index) {
      simulation_.get_subscriber(index).restart_with_keys(access_.get_keys(name));
    }
  }
}

void RandomOperator::rotate_stream_key() {
  if (!pending_change_) {
    peer_.write_trace("rotates the stream key");
    start_change(access_.rotate_stream_key());
  }
}

ProcessGroup RandomOperator::choose_recipients(const ProcessGroup& nodes) {
  return random_.draw_chance(70) ? nodes : random_.draw_subset(nodes);
}

void RandomOperator::send_command(const memory::OperatorRequest& request,
                                  std::string_view description) {
  // Replies do not name their command, so they must not mix with those of a replacement.
  if (!pending_change_) {
    peer_.write_trace(description);
    peer_.send_to(choose_recipients(simulation_.get_memory_nodes()), request);
  }
}

void RandomOperator::start_change(const decltype(config::RegistryChange::action)& action) {
  sign_change({change_count_ + 1, action});
  poll_change();
}

void RandomOperator::sign_change(const config::RegistryChange& change) {
  change_count_ = change.number;
  pending_change_ = config::sign_statement(change, simulation_.get_config().id, peer_.get_key());
  signing_generation_ = simulation_.get_history().get_generation();
  is_change_decided_ = false;
  peer_.restart();
  peer_.clear_received();
}

void RandomOperator::poll_change() {
  if (!is_change_decided_ && poll_replicas()) {
    is_change_decided_ = true;
    completed_changes_.push_back(*pending_change_);
    if (const auto* update = std::get_if<config::UpdateAccess>(&pending_change_->statement.action);
        update != nullptr && update->rotation) {
      access_.record_rotation();
    }
  }
  const auto* replacement = std::get_if<config::ReplaceNode>(&pending_change_->statement.action);
  if (!is_change_decided_ || (replacement != nullptr && !poll_memory_nodes())) {
    simulation_.get_scheduler().schedule_after(kRetryInterval, [this] { poll_change(); });
    return;
  }
  if (const auto* suspension =
          std::get_if<config::SetSuspension>(&pending_change_->statement.action)) {
    if (suspension->is_suspended) {
      if (signing_generation_ == simulation_.get_history().get_generation()) {
        simulation_.get_history().record_control(*suspension);
      }
      simulation_.get_scheduler().schedule_after(random_.draw_log_duration(1ms, 300ms),
                                                 [this] { resume_client(); });
      return;
    }
    std::exchange(suspended_client_, nullptr)->restart();
  } else if (replacement != nullptr) {
    simulation_.start_replacement(*replacement, crypto::PrivateKey(new_key_seed_));
    budget_.complete_replacement();
  } else if (rekeyed_client_ != nullptr) {
    std::exchange(rekeyed_client_, nullptr)
        ->restart_with_key(crypto::PrivateKey(new_key_seed_),
                           /*keeps_retired_key=*/random_.draw_chance(70));
  }
  pending_change_.reset();
}

// Believes a witness quorum's replies, as `fenceline admin` does.
bool RandomOperator::poll_replicas() {
  const ProcessGroup replicas = simulation_.get_replicas();
  const uint32_t quorum = simulation_.get_config().get_quorums().witness;
  std::set<Principal> confirming_replicas;
  std::set<Principal> refusing_replicas;
  uint64_t applied_number = 0;
  for (const Process* replica : replicas) {
    // During an outage the retries fill a replica's request queue, which refuses no change.
    if (const auto replies = peer_.get_received<session::OperatorReply>(replica);
        !replies.empty() && !replies.back().error.ends_with("retry after they are applied")) {
      (replies.back().error.empty() ? confirming_replicas : refusing_replicas)
          .insert(replica->get_principal());
      applied_number = std::max(applied_number, replica->get_metric("registry_number"));
    }
  }
  if (refusing_replicas.size() >= quorum) {
    // Only a new generation may consume the number of a valid change.
    if (simulation_.get_history().get_generation() <= signing_generation_) {
      simulation_.get_history().report_violation(
          "P5: registry change {} was refused in generation {}, in which it was signed",
          pending_change_->statement.number, signing_generation_);
    }
    sign_change({applied_number + 1, pending_change_->statement.action});
  }
  peer_.send_to(replicas, session::RegistryChangeRequest{*pending_change_});
  return confirming_replicas.size() >= quorum && refusing_replicas.size() < quorum;
}

bool RandomOperator::poll_memory_nodes() {
  uint32_t accepted_count = 0;
  for (Process* node : simulation_.get_memory_nodes()) {
    const auto replies = peer_.get_received<memory::OperatorReply>(node);
    if (!replies.empty() && replies.back().is_accepted) {
      ++accepted_count;
    } else {
      peer_.send_to({node}, memory::OperatorRequest{*pending_change_});
    }
  }
  return accepted_count >= simulation_.get_config().get_quorums().memory_majority;
}

}  // namespace fenceline::simulation
