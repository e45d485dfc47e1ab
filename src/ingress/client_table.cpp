#include "ingress/client_table.h"

#include "sequencer/per_client.h"

namespace fenceline::ingress {
namespace {

constexpr Duration kRevocationGracePeriod = std::chrono::seconds(2);
// A client's first frame arrives one round trip after its link.
constexpr Duration kAdmissionGracePeriod = std::chrono::seconds(1);

}  // namespace

ClientTable::ClientTable(const sequencer::ReplicaContext& context) : context_(context) {
  rebuild_key_index();
}

std::optional<Principal> ClientTable::identify_client(const crypto::PublicKey& key) const {
  const auto found = clients_by_key_.find(key);
  if (found == clients_by_key_.end()) {
    return std::nullopt;
  }
  return to_principal(found->second);
}

void ClientTable::add_link(wire::LinkId link, ClientId client) {
  const session::ClientState* state = context_.state.find_client(client);
  links_[link] = {.client = client, .key = state != nullptr ? state->key : crypto::PublicKey{}};
  sequencer::get_or_create(links_by_client_, client).push_back(link);
  revoke_if_unregistered(link);
  if (count_admitted_links(client) > kMaxLinksPerClient) {
    links_[link].is_pending = true;
    pending_links_.push_back({context_.host.get_time() + kAdmissionGracePeriod, link});
  }
  if (pending_links_.size() > kMaxPendingLinks) {
    admit_link(pending_links_.front().link);
  }
}

void ClientTable::admit_link(wire::LinkId link) {
  ClientLink& client_link = links_.at(link);
  FENCELINE_CHECK(client_link.is_pending);
  client_link.is_pending = false;
  pending_links_.erase(std::ranges::find(pending_links_, link, &PendingLink::link));
  if (count_admitted_links(client_link.client) <= kMaxLinksPerClient) {
    return;
  }
  const session::ClientState* state = context_.state.find_client(client_link.client);
  const uint64_t latest_session =
      std::max<uint64_t>(state != nullptr ? state->last_entry.session : 0, 1);
  LinkList& links = links_by_client_[client_link.client.value];
  const wire::LinkId* evicted = std::ranges::min_element(links, {}, [&](wire::LinkId candidate) {
    const ClientLink& other = links_.at(candidate);
    return std::tuple(other.is_pending || candidate == link, other.session >= latest_session,
                      other.session == 0 && other.has_session_query);
  });
  context_.host.close_link(*evicted);
  // The link leaves the list that synchronize_registry visits, so it must not submit any more.
  links_[*evicted].is_revoked = true;
  links.erase(evicted);
}

size_t ClientTable::count_admitted_links(ClientId client) const {
  return std::ranges::count_if(get_links(client),
                               [this](wire::LinkId link) { return !links_.at(link).is_pending; });
}

void ClientTable::remove_link(wire::LinkId link) {
  const auto found = links_.find(link);
  FENCELINE_CHECK(found != links_.end());
  LinkList& links = links_by_client_[found->second.client.value];
  links.erase(std::remove(links.begin(), links.end(), link), links.end());
  if (found->second.is_pending) {
    pending_links_.erase(std::ranges::find(pending_links_, link, &PendingLink::link));
  }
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
  while (!pending_links_.empty() &&
         pending_links_.front().admission_time <= context_.host.get_time()) {
    admit_link(pending_links_.front().link);
  }
  const TimePoint admission_time =
      pending_links_.empty() ? kNoDeadline : pending_links_.front().admission_time;
  while (!scheduled_closes_.empty()) {
    if (scheduled_closes_.front().deadline > context_.host.get_time()) {
      return std::min(admission_time, scheduled_closes_.front().deadline);
    }
    if (links_.contains(scheduled_closes_.front().link)) {
      context_.host.close_link(scheduled_closes_.front().link);
    }
    scheduled_closes_.pop_front();
  }
  return admission_time;
}

void ClientTable::rebuild_key_index() {
  registry_number_ = context_.state.get_registry_number();
  clients_by_key_.clear();
  const std::vector<session::ClientState>& clients = context_.state.get_clients();
  for (uint32_t index = 0; index < clients.size(); ++index) {
    if (clients[index].is_registered) {
      clients_by_key_.emplace(clients[index].key, ClientId{index});
    }
  }
}

void ClientTable::revoke_if_unregistered(wire::LinkId link) {
  ClientLink& client_link = links_[link];
  const session::ClientState* state = context_.state.find_client(client_link.client);
  const bool is_registered =
      state != nullptr && state->is_registered && state->key == client_link.key;
  if (!is_registered && !std::exchange(client_link.is_revoked, true)) {
    scheduled_closes_.push_back({context_.host.get_time() + kRevocationGracePeriod, link});
  }
}

}  // namespace fenceline::ingress
