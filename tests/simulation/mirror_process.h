// A simulated mirror: the production core and store on a simulated disk.
#pragma once

#include "mirror/mirror_core.h"
#include "simulation/environment.h"
#include "simulation/simulated_disk.h"

namespace fenceline::simulation {

class MirrorProcess final : public Process {
 public:
  // So small that consumers read the disk, and that one stalled consumer exceeds the total.
  static constexpr mirror::MirrorLimits kLimits{.cache_bytes = 16 * kKiB,
                                                .max_total_backlog_bytes = 16 * kKiB};

  static constexpr Duration kMaxTaskDelay = std::chrono::milliseconds(20);

  // It writes to `archive` if the cluster file gives it an archive when it starts.
  MirrorProcess(const Environment& environment, ProcessIdentity identity,
                std::shared_ptr<archive::ObjectStore> archive);

  [[nodiscard]] SimulatedDisk& get_disk() { return disk_; }
  [[nodiscard]] bool is_current() const { return get_metric("current") == 1; }
  void restart_empty();

 private:
  wire::Endpoint* create_endpoint() override;
  void destroy_endpoint() override;
  void on_power_cut() override { disk_.cut_power(); }
  void on_round_end() override;
  void run_in_background(const std::function<void()>& task) override;

  [[nodiscard]] Result<> open_core();

  Environment environment_;
  SimulatedDisk disk_;
  std::shared_ptr<archive::ObjectStore> archive_;
  // The background tasks, each with the time at which it runs.
  std::deque<std::pair<TimePoint, std::function<void()>>> tasks_;
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<mirror::MirrorCore> core_;
};

}  // namespace fenceline::simulation
