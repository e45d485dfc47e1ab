#include "simulation/access_planner.h"

namespace fenceline::simulation {

crypto::PrivateKey AccessPlanner::generate_key() {
  crypto::Secret seed{};
  simulation_.get_random().fill_bytes(seed);
  return crypto::PrivateKey(seed);
}

config::UpdateAccess AccessPlanner::sign_list() {
  ++list_.version;
  return {config::sign_statement(list_, simulation_.get_config().id,
                                 simulation_.get_key(kOperatorPrincipal))};
}

config::UpdateAccess AccessPlanner::add_subscriber(const std::string& name) {
  config::StreamKeyRing ring(generate_key());
  for (const crypto::PrivateKey& key : stream_keys_) {
    ring.add_key(key);
  }
  list_.subscribers.push_back({name, ring.get_own_key().get_public_key()});
  key_files_.insert_or_assign(name, ring);
  return sign_list();
}

config::UpdateAccess AccessPlanner::revoke_subscriber(const std::string& name) {
  list_.revoke_subscriber(name);
  return sign_list();
}

config::UpdateAccess AccessPlanner::revoke_mirror(MirrorId id) {
  list_.revoked_mirror_keys.push_back(simulation_.get_key(to_principal(id)).get_public_key());
  return sign_list();
}

config::UpdateAccess AccessPlanner::rotate_stream_key() {
  list_.is_shared_key_revoked = true;
  config::UpdateAccess action = sign_list();
  const crypto::PrivateKey next_key = generate_key();
  action.rotation =
      config::make_rotation(simulation_.get_config(), list_, stream_keys_.back(), next_key).value();
  stream_keys_.push_back(next_key);
  return action;
}

void AccessPlanner::record_rotation() {
  simulation_.get_history().get_stream_keys().record_rotation(
      stream_keys_.at(stream_keys_.size() - 2), simulation_.get_time());
}

}  // namespace fenceline::simulation
