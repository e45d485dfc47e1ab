#include "ingress/session_router.h"

#include "sequencer/per_client.h"

namespace fenceline::ingress {

void SessionRouter::bind_session(wire::LinkId link, BindSession binding) {
  binding.route = context_.host.get_shard_route(link);
  binding.mac_key = mac_keys_.get_cached_key(binding.client);
  if (find_shard(binding.client) != binding.route.shard_index) {
    end_binding(binding.client);
  }
  sequencer::get_or_create(bindings_, binding.client) = {link, binding.position.session,
                                                         binding.position.move_number};
  sequencer::get_or_create(shards_, binding.client) = binding.route.shard_index;
  send_to_shard(context_.host, binding.route.shard_index, binding);
  update_limit(binding.client);
  send_limit_hint(binding.client, link);
}

void SessionRouter::update_limit(ClientId client) {
  const session::ClientLimit limit = context_.state.get_controls().get_limit(client);
  if (const std::optional<uint32_t> shard_index = find_shard(client);
      shard_index && limit.number != 0) {
    send_to_shard(context_.host, *shard_index,
                  LimitSession{client, limit.rate, rates_.get_idle_duration(client)});
  }
}

void SessionRouter::send_limit_hint(ClientId client, wire::LinkId link) const {
  if (const uint64_t number = context_.state.get_controls().get_limit(client).number; number != 0) {
    context_.host.send(link, session::LimitHint{number});
  }
}

void SessionRouter::end_binding(ClientId client) {
  if (const std::optional<uint32_t> shard_index = find_shard(client)) {
    send_to_shard(context_.host, *shard_index,
                  UnbindSession{client, /*should_discard_entries=*/true});
    shards_[client.value].reset();
    bindings_[client.value] = {};
  }
}

void SessionRouter::on_session_closed(ClientId client, uint64_t session) {
  if (find_shard(client) && bindings_[client.value].session <= session) {
    end_binding(client);
  }
}

// The entries that the link has delivered stay queued.
void SessionRouter::on_link_down(ClientId client, wire::LinkId link) {
  const std::optional<uint32_t> shard_index = find_shard(client);
  if (shard_index && bindings_[client.value].link == link) {
    send_to_shard(context_.host, *shard_index, UnbindSession{client});
    bindings_[client.value].link = {};
  }
}

void SessionRouter::end_all_bindings() {
  for (ClientId client; client.value < bindings_.size(); ++client.value) {
    end_binding(client);
  }
}

bool SessionRouter::is_bound(ClientId client, wire::LinkId link) const {
  const session::ClientState* state = context_.state.find_client(client);
  return state != nullptr && find_shard(client) && bindings_[client.value].link == link &&
         bindings_[client.value].session == state->last_entry.session &&
         bindings_[client.value].move_number == state->binding.move_number;
}

}  // namespace fenceline::ingress
