// A workload file, as workloads/README.md specifies it.
#pragma once

#include <filesystem>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "fenceline/result.h"

namespace fenceline::bench {

enum class ArrivalProcess { kPoisson, kUniform, kBurst };

struct Phase {
  Duration duration{};
  double orders_per_second = 0;
  ArrivalProcess arrival = ArrivalProcess::kPoisson;
  // Orders released at one instant; 1 unless `arrival` is kBurst.
  uint64_t burst_size = 1;
};

struct PayloadSize {
  size_t size = 64;
  double weight = 1;
};

enum class FaultAction {
  kKill,
  kRestart,
  kRestartEmpty,
  kRestartOld,
  kPause,
  kResume,
  kPartition,
  kHeal,
  kReconnectClients,
  kLie,
  kUpgrade,
};

// A target that is resolved when its fault fires.
enum class DynamicTarget { kLeader, kFollower, kPrevious, kGateway };
using FaultTarget = std::variant<DynamicTarget, Principal>;

struct Fault {
  // From the start of the first phase.
  Duration offset{};
  FaultAction action = FaultAction::kKill;
  std::vector<FaultTarget> targets;
  // For kLie.
  std::string behavior;
  // For kReconnectClients.
  double fraction = 1;
  // If positive, parse_workload adds a copy at this interval until the last phase ends.
  Duration repeat_interval{};

  [[nodiscard]] bool has_target(DynamicTarget target) const;
};

struct Workload {
  std::string name;
  uint64_t seed = 1;
  uint32_t client_count = 1;
  // Client i has the weight 1 / (i + 1)^zipf_exponent, so 0 is uniform.
  double zipf_exponent = 0;
  size_t max_in_flight_per_client = 1024;
  // The clients of each generator thread set ClientOptions::should_share_links.
  bool should_share_links = false;
  std::vector<PayloadSize> payload_sizes = {PayloadSize{}};
  std::vector<Phase> phases;
  uint32_t subscriber_count = 1;
  uint32_t mirror_count = 0;
  uint32_t mirror_subscriber_count = 0;
  double read_fraction = 0;
  // In ascending order of offset.
  std::vector<Fault> faults;

  [[nodiscard]] Duration get_duration() const;
  [[nodiscard]] double get_client_weight(uint32_t client) const;
  [[nodiscard]] bool has_action(FaultAction action) const;
};

[[nodiscard]] Result<Workload> parse_workload(std::string_view text);
[[nodiscard]] Result<Workload> load_workload(const std::filesystem::path& path);

// The action's name in a workload file.
[[nodiscard]] std::string_view get_action_name(FaultAction action);

}  // namespace fenceline::bench
