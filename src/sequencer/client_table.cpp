#include "sequencer/client_table.h"

#include "sequencer/per_client.h"

namespace fenceline::sequencer {
namespace {

constexpr Duration kRevocationGracePeriod = std::chrono::seconds(2);

}  // namespace

ClientTable::ClientTable(const ReplicaContext& context) : context_(context) { rebuild_key_index(); }

std::optional<Principal> ClientTable::identify_client(const crypto::PublicKey& key) const {
  const auto found = clients_by_key_.find(key);
  if (found == clients_by_key_.end()) {
    return std::nullopt;
  }
  return to_principal(found->second);
}

void ClientTable::add_link(wire::LinkId link, ClientId client) {
  const ClientState* state = context_.state.find_client(client);
  links_[link] = {.client = client, .key = state != nullptr ? state->key : crypto::PublicKey{}};
  LinkList& links = get_or_create(links_by_client_, client);
  if (links.size() == kMaxLinksPerClient) {
    const uint64_t latest_session =
        std::max<uint64_t>(state != nullptr ? state->last_entry.session : 0, 1);
    const wire::LinkId* evicted = std::ranges::min_element(
        links, {}, [&](wire::LinkId other) { return links_[other].session >= latest_session; });
    context_.host.close_link(*evicted);
    // The link leaves the list that synchronize_registry visits, so it must not submit any more.
    links_[*evicted].is_revoked = true;
    links.erase(evicted);
  }
  links.push_back(link);
  revoke_if_unregistered(link);
}

void ClientTable::remove_link(wire::LinkId link) {
  const auto found = links_.find(link);
  FENCELINE_CHECK(found != links_.end());
  LinkList& links = links_by_client_[found->second.client.value];
  links.erase(std::remove(links.begin(), links.end(), link), links.end());
  links_.erase(found);
}

ClientLink* ClientTable::find_link(wire::LinkId link) {
  const auto found = links_.find(link);
  return found == links_.end() ? nullptr : &found->second;
}

std::span<const wire::LinkId> ClientTable::get_links(ClientId client) const {
  if (client.value >= links_by_client_.size()) {
    return {};
  }
  const LinkList& links = links_by_client_[client.value];
  return {links.data(), links.size()};
}

void ClientTable::synchronize_registry() {
  if (registry_number_ == context_.state.get_registry_number()) {
    return;
  }
  rebuild_key_index();
  for (const LinkList& links : links_by_client_) {
    for (const wire::LinkId link : links) {
      revoke_if_unregistered(link);
    }
  }
}

TimePoint ClientTable::poll() {
  while (!scheduled_closes_.empty()) {
    if (scheduled_closes_.front().deadline > context_.host.get_time()) {
      return scheduled_closes_.front().deadline;
    }
    if (links_.contains(scheduled_closes_.front().link)) {
      context_.host.close_link(scheduled_closes_.front().link);
    }
    scheduled_closes_.pop_front();
  }
  return kNoDeadline;
}

void ClientTable::rebuild_key_index() {
  registry_number_ = context_.state.get_registry_number();
  clients_by_key_.clear();
  const std::vector<ClientState>& clients = context_.state.get_clients();
  for (uint32_t index = 0; index < clients.size(); ++index) {
    if (clients[index].is_registered) {
      clients_by_key_.emplace(clients[index].key, ClientId{index});
    }
  }
}

void ClientTable::revoke_if_unregistered(wire::LinkId link) {
  ClientLink& client_link = links_[link];
  const ClientState* state = context_.state.find_client(client_link.client);
  const bool is_registered =
      state != nullptr && state->is_registered && state->key == client_link.key;
  if (!is_registered && !std::exchange(client_link.is_revoked, true)) {
    scheduled_closes_.push_back({context_.host.get_time() + kRevocationGracePeriod, link});
  }
}

}  // namespace fenceline::sequencer
