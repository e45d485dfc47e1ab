// Composes the operator's changes of the access list, and the key files of its subscribers.
#pragma once

#include "simulation/simulation.h"

namespace fenceline::simulation {

class AccessPlanner {
 public:
  explicit AccessPlanner(Simulation& simulation)
      : simulation_(simulation), stream_keys_{simulation.get_key(kSubscriberPrincipal)} {}

  // Each assumes that the earlier results are applied.
  [[nodiscard]] config::UpdateAccess add_subscriber(const std::string& name);
  [[nodiscard]] config::UpdateAccess revoke_subscriber(const std::string& name);
  [[nodiscard]] config::UpdateAccess revoke_mirror(MirrorId id);
  [[nodiscard]] config::UpdateAccess rotate_stream_key();
  // Tells the StreamKeyChecker that the last rotation is confirmed.
  void record_rotation();

  [[nodiscard]] const config::StreamKeyRing& get_keys(const std::string& name) const {
    return key_files_.at(name);
  }

 private:
  [[nodiscard]] crypto::PrivateKey generate_key();
  [[nodiscard]] config::UpdateAccess sign_list();

  Simulation& simulation_;
  config::AccessList list_;
  std::vector<crypto::PrivateKey> stream_keys_;
  std::map<std::string, config::StreamKeyRing> key_files_;
};

}  // namespace fenceline::simulation
