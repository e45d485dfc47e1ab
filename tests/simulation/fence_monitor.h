// Checks P3 on one memory node from its frames alone: once the node has published an epoch, no
// region of a lower epoch may grow beyond what was written to it before.
#pragma once

#include <map>

#include "memory/protocol/protocol.h"
#include "simulation/history.h"

namespace fenceline::simulation {

class FenceMonitor {
 public:
  FenceMonitor(History& history, std::string node_name)
      : history_(history), node_name_(std::move(node_name)) {}

  void observe_request(Principal sender, ByteView frame);
  void observe_report(ByteView frame);
  // A node that cannot prove its disk current may forget a fence; abstention covers that.
  void forget_fence() { published_epoch_ = {}; }
  // The node's disk may now be a copy of that of `source`.
  void inherit_regions(const FenceMonitor& source);

 private:
  // The replica that writes an echo region; nullopt stands for the log.
  using Region = std::pair<Epoch, std::optional<ReplicaId>>;

  void permit_length(const Region& region, uint64_t length);
  void observe_table(const memory::PermissionTable& table);
  void observe_checkpoint(const memory::Checkpoint& checkpoint);
  void check_lengths(Epoch epoch, uint64_t log_length,
                     const std::vector<memory::EchoState>& echoes);
  void check_length(const Region& region, uint64_t length);

  History& history_;
  std::string node_name_;
  Epoch published_epoch_;
  std::map<Region, uint64_t> permitted_lengths_;
};

}  // namespace fenceline::simulation
