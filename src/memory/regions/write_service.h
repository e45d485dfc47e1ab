// Checks and applies writes to log and echo regions.
//
// Invariant: a write is checked against the permission table as applied, in the same step that
// stores it. No queue lies between the two, so no write can land after its fence.
// Thread: the memory node's.
#pragma once

#include <array>
#include <map>

#include "memory/node_context.h"

namespace fenceline::memory {

class WriteService {
 public:
  // The untrimmed logs of one term hold at most this many windows together.
  static constexpr uint64_t kWindowsPerTerm = 4;

  explicit WriteService(NodeContext& context) : context_(context) {}

  // Returns false if the request is malformed.
  [[nodiscard]] bool handle_write(wire::LinkId link, ReplicaId writer, const WriteRequest& request);
  void handle_echo(ReplicaId writer, const EchoRequest& request);
  void handle_report(wire::LinkId link, ReplicaId sender, StallReport report) {
    stall_reports_[link] = {sender, report};
  }
  void remove_link(wire::LinkId link) { stall_reports_.erase(link); }

  // The value of PublishedHealth::active_replicas.
  [[nodiscard]] uint16_t get_active_replicas() const;
  void collect_metrics(Metrics& metrics) const;

 private:
  using Refusal = std::optional<RefusalCause>;
  using RefusalCounts = std::array<uint64_t, static_cast<size_t>(RefusalCause::kMaxValue) + 1>;

  [[nodiscard]] Refusal check_epoch(Epoch epoch) const;
  [[nodiscard]] Refusal check_grant(ReplicaId writer, const WriteRequest& request) const;
  [[nodiscard]] Refusal check_limits(const RegisterRecord& record, const LogRegion* log) const;
  [[nodiscard]] Refusal write_register(ReplicaId writer, const RegisterRecord& record,
                                       wire::CausalPath path);
  [[nodiscard]] Refusal write_echo(ReplicaId writer, const EchoRequest& request);

  NodeContext& context_;
  // Log writes are counted in registers.
  uint64_t stored_count_ = 0;
  RefusalCounts refused_writes_{};
  RefusalCounts refused_echoes_{};
  // Of a register or an echo. Indexed by replica.
  std::array<std::optional<TimePoint>, kMaxNodeCount> last_write_times_;
  std::optional<TimePoint> last_register_time_;
  std::map<wire::LinkId, std::pair<ReplicaId, StallReport>> stall_reports_;
};

}  // namespace fenceline::memory
