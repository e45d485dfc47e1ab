// A simulated memory node: the production core and store on a simulated disk.
#pragma once

#include "memory/memory_core.h"
#include "simulation/environment.h"
#include "simulation/fence_monitor.h"
#include "simulation/simulated_disk.h"
#include "storage/store.h"

namespace fenceline::simulation {

class MemoryProcess final : public Process {
 public:
  // Formats the disk.
  MemoryProcess(const Environment& environment, ProcessIdentity identity);

  [[nodiscard]] SimulatedDisk& get_disk() { return disk_; }
  [[nodiscard]] FenceMonitor& get_fence_monitor() { return fence_monitor_; }
  [[nodiscard]] bool is_healthy() const { return get_metric("healthy") == 1; }
  [[nodiscard]] const storage::Store& get_store() const { return *store_; }

  // Applies from the next start on, as if the disk's files were copied there.
  void set_store_identity(storage::StoreIdentity identity) { store_identity_ = identity; }

  void restart_empty();
  // Restarts from `snapshot`, an earlier result of get_disk().take_snapshot().
  void restart_old(SimulatedDisk::Snapshot snapshot);

 private:
  wire::Endpoint* create_endpoint() override;
  void destroy_endpoint() override;
  void on_power_cut() override { disk_.cut_power(); }
  void on_frame_received(Principal peer, ByteView frame) override;
  void on_frame_sent(ByteView frame) override { fence_monitor_.observe_report(frame); }
  void on_round_end() override { request_round(disk_.get_next_completion_time()); }

  [[nodiscard]] Result<> open_core();

  Environment environment_;
  config::ClusterConfig config_;
  FenceMonitor fence_monitor_;
  SimulatedDisk disk_;
  storage::StoreIdentity store_identity_{.machine = 1, .directory = 1};
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<memory::MemoryCore> core_;
};

}  // namespace fenceline::simulation
