// A simulated replica: the production core, behind a lie if it has been given one.
#pragma once

#include "faulty/faulty_replica.h"
#include "ingress/link_demultiplexer.h"
#include "simulation/environment.h"

namespace fenceline::simulation {

class ReplicaProcess final : public Process {
 public:
  ReplicaProcess(const Environment& environment, ProcessIdentity identity)
      : Process(environment.network, std::move(identity)), environment_(environment) {}

  // The lie lasts across restarts, until another replaces it. All such liars share their keys.
  void set_behavior(faulty::Behavior behavior);
  // For a lie that one scenario defines.
  void set_lie(faulty::LieFactory create_lie);

  // Requires is_running().
  [[nodiscard]] replica::ReplicaCore& get_core() { return endpoint_->get_replica().get_core(); }

 private:
  wire::Endpoint* create_endpoint() override;
  void destroy_endpoint() override { endpoint_.reset(); }
  void on_frame_sent(ByteView frame) override;
  void on_round_end() override;
  void request_restart() override;

  Environment environment_;
  config::ClusterConfig config_;
  faulty::LieFactory create_lie_;
  // The promises do not cover what this process decides.
  bool has_lied_ = false;
  bool is_restart_requested_ = false;
  uint64_t recorded_entry_count_ = 0;
  std::unique_ptr<ingress::Demultiplexed<faulty::FaultyReplica>> endpoint_;
};

}  // namespace fenceline::simulation
