// A `fenceline gateway` process for a LocalCluster, with an account for each of its clients.
//
// Thread: that of the LocalCluster.
#pragma once

#include "bench/workload.h"
#include "harness/local_cluster.h"

namespace fenceline::bench {

class LocalGateway {
 public:
  explicit LocalGateway(const harness::LocalCluster& cluster) : cluster_(cluster) {}

  // Kills the previous process first. It does not wait for the ports.
  [[nodiscard]] Result<> start_process();
  // `action` must be one that can_apply_fault accepts. kRestartEmpty deletes the index.
  [[nodiscard]] Result<> apply_fault(FaultAction action);
  [[nodiscard]] static bool can_apply_fault(FaultAction action);

  [[nodiscard]] wire::Address get_order_address() const {
    return {"127.0.0.1", cluster_.get_spare_port(0)};
  }
  [[nodiscard]] std::filesystem::path get_log_path() const {
    return cluster_.get_directory() / "gateway.log";
  }
  // Null after a kill.
  [[nodiscard]] harness::Process* find_process() { return process_.get(); }
  [[nodiscard]] bool is_responsive() const { return process_ && !process_->is_paused(); }

 private:
  [[nodiscard]] std::filesystem::path get_index_directory() const {
    return cluster_.get_directory() / "gateway-index";
  }

  const harness::LocalCluster& cluster_;
  std::unique_ptr<harness::Process> process_;
};

}  // namespace fenceline::bench
