#include "replica/registry_requests.h"

#include <fmt/core.h>

namespace fenceline::replica {
namespace {

// Why `retired_keys` keeps `change` from taking effect; empty if it does not.
std::string describe_conflict(const config::RegistryChange& change,
                              const session::RetiredKeys& retired_keys) {
  if (const config::AddClient* addition = change.find_addition();
      addition != nullptr && retired_keys.contains_key(addition->key)) {
    return "this key was replaced earlier and stays locked out; the member must move its key file "
           "away and run `fenceline keygen` again";
  }
  if (const auto* retirement = std::get_if<config::RetireClientKey>(&change.action);
      retirement != nullptr && retired_keys.is_full() &&
      !retired_keys.contains_key(retirement->key)) {
    return fmt::format(
        "the limit of {} replaced client keys is reached; revoke the client, and "
        "register the new key with another --client",
        session::kMaxRetiredKeys);
  }
  return {};
}

}  // namespace

void RegistryRequests::on_request(wire::LinkId link, const config::SignedRegistryChange& change) {
  if (std::string error = validate_change(change); !error.empty()) {
    context_.host.send(link, session::OperatorReply{std::move(error)});
    return;
  }
  requests_.push_back({link, change});
  reply_to_finished();
}

void RegistryRequests::on_query(wire::LinkId link, ClientId client, bool is_current) const {
  session::ClientRegistration reply{is_current, context_.state.get_registry_number()};
  if (const auto& clients = context_.state.get_clients(); client.value < clients.size()) {
    reply.key = clients[client.value].key;
    reply.is_registered = clients[client.value].is_registered;
  }
  context_.host.send(link, reply);
  context_.host.send(link, session::NodeReplacements{context_.state.get_node_replacements()});
}

void RegistryRequests::on_list_query(wire::LinkId link, const ingress::RateMeter& rates,
                                     bool is_current) const {
  using enum session::ClientList::KeyState;
  const session::StateMachine& state = context_.state;
  session::ClientList reply{.is_current = is_current,
                            .registry = {.registry_number = state.get_registry_number(),
                                         .controls = state.get_controls()}};
  for (ClientId id; id.value < state.get_clients().size(); ++id.value) {
    const session::ClientState& client = state.get_clients()[id.value];
    const auto unregistered_state = client.key == crypto::PublicKey{} ? kNone : kRevoked;
    reply.registry.keys.push_back(client.is_registered ? kRegistered : unregistered_state);
    const ingress::RateMeter::Rate rate = rates.get_rate(id);
    reply.activities.push_back({client.is_session_open, rate.order_count, rate.byte_count});
  }
  context_.host.send(link, reply);
}

std::string RegistryRequests::validate_change(const config::SignedRegistryChange& change) const {
  if (!change.is_authentic(context_.config)) {
    return "the registry change has an invalid signature; sign it with this cluster's operator key";
  }
  const config::AddClient* addition = change.statement.find_addition();
  if (addition != nullptr && addition->client.value >= config::kMaxClientCount) {
    return fmt::format("client identifier {} is out of range; use one below {}",
                       addition->client.value, config::kMaxClientCount);
  }
  if (wire::get_encoded_size(change) > session::kMaxEntryPayloadBytes) {
    return fmt::format(
        "the registry change exceeds {} bytes; use a shorter host name, or fewer clients",
        session::kMaxEntryPayloadBytes);
  }
  if (requests_.size() == kMaxPendingRegistryChanges) {
    return fmt::format("{} registry changes are pending; retry after they are applied",
                       requests_.size());
  }
  return describe_conflict(change.statement, context_.state.get_retired_keys());
}

void RegistryRequests::on_link_down(wire::LinkId link) {
  std::erase_if(requests_, [&](const Request& request) { return request.link == link; });
}

void RegistryRequests::reply_to_finished() {
  const uint64_t applied_number = context_.state.get_registry_number();
  std::erase_if(requests_, [&](const Request& request) {
    if (request.change.statement.number > applied_number) {
      return false;
    }
    context_.host.send(request.link, session::OperatorReply{describe_failure(request.change)});
    return true;
  });
}

std::string RegistryRequests::describe_failure(const config::SignedRegistryChange& change) const {
  if (!context_.state.is_last_change(change)) {
    return fmt::format("registry change number {} is already used; retry with number {}",
                       change.statement.number, context_.state.get_registry_number() + 1);
  }
  if (std::string conflict = describe_conflict(change.statement, context_.state.get_retired_keys());
      !conflict.empty()) {
    return conflict;
  }
  if (const config::AddClient* addition = change.statement.find_addition()) {
    const std::vector<session::ClientState>& clients = context_.state.get_clients();
    const size_t holder =
        std::ranges::find(clients, addition->key, &session::ClientState::key) - clients.begin();
    if (holder != addition->client.value) {
      return fmt::format("client {} already has this key; create another with `fenceline keygen`",
                         holder);
    }
  }
  const auto* action = std::get_if<config::ReplaceNode>(&change.statement.action);
  const config::NodeConfig* current =
      action != nullptr ? context_.state.find_replaced_node(action->node) : nullptr;
  if (current != nullptr && *current != action->replacement) {
    return fmt::format(
        "an earlier command gave {} key_version {} on host {}; use the cluster.toml that it wrote, "
        "or repeat it if it was interrupted",
        to_string(action->node), current->key_version, current->host);
  }
  return {};
}

const config::SignedRegistryChange* RegistryRequests::find_next_change() const {
  for (const Request& request : requests_) {
    if (request.change.statement.number == context_.state.get_registry_number() + 1) {
      return &request.change;
    }
  }
  return nullptr;
}

}  // namespace fenceline::replica
