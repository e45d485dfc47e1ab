// The faults that a run injected, and the operator's actions. The outages follow from the faults
// and from the size of the cluster.
#pragma once

#include <set>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "checker/availability.h"

namespace fenceline::black_box {

// Times are Unix times. Injection and repair take time, so the fault may be in force from
// `start_ms` to `end_ms`, and certainly is in the inner interval.
struct Fault {
  // "down": killed, paused or cut off from everything. "unreachable": cut off from all clients
  // only. "impaired": lying, partly cut off, or recovering a lost disk.
  std::string effect;
  // Such as "replica-0" and "memory-4".
  std::vector<std::string> nodes;
  int64_t start_ms = 0;
  int64_t certain_start_ms = 0;
  int64_t certain_end_ms = 0;
  int64_t end_ms = 0;
};

// One successful run of `fenceline admin add-client --replace-key`.
struct KeyReplacement {
  int64_t client_id = 0;
  int64_t start_ms = 0;
  int64_t end_ms = 0;
};

// `fenceline admin suspend-client` runs from `start_ms` to `certain_start_ms`, and `resume-client`
// from `certain_end_ms` to `end_ms`.
struct Suspension {
  std::set<int64_t> client_ids;
  int64_t start_ms = 0;
  int64_t certain_start_ms = 0;
  int64_t certain_end_ms = 0;
  int64_t end_ms = 0;
};

// From the return of `fenceline admin set-limit` to the start of the next one for that client.
struct RateLimit {
  int64_t client_id = 0;
  int64_t orders_per_second = 0;
  int64_t certain_start_ms = 0;
  int64_t certain_end_ms = 0;
};

// One successful run of `fenceline admin rotate-stream-key`.
struct Rotation {
  int64_t start_ms = 0;
  // The result of `fenceline read` after the command has returned.
  int64_t last_slot = 0;
};

// One successful run of `fenceline admin promote` without --old-site-is-stopped.
struct Promotion {
  int64_t start_ms = 0;
};

struct FaultLog {
  std::vector<Fault> faults;
  std::vector<KeyReplacement> key_replacements;
  std::vector<Suspension> suspensions;
  std::vector<RateLimit> rate_limits;
  std::vector<Rotation> rotations;
  std::vector<Promotion> promotions;
  // After a restore: a slot that was acknowledged before its backup began. After an unplanned
  // promotion: the last slot that the command reported as kept. Otherwise 0.
  int64_t backup_slot = 0;
  size_t replica_count = 5;
  size_t memory_node_count = 5;
  size_t max_byzantine_replicas = 2;
};

// Throws std::invalid_argument for an unknown effect or node, or for times that are out of order.
std::vector<checker::ServicePeriod> derive_service_periods(const FaultLog& log);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fault, effect, nodes, start_ms, certain_start_ms, certain_end_ms,
                                   end_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyReplacement, client_id, start_ms, end_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Suspension, client_ids, start_ms, certain_start_ms,
                                   certain_end_ms, end_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RateLimit, client_id, orders_per_second, certain_start_ms,
                                   certain_end_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Rotation, start_ms, last_slot)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Promotion, start_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FaultLog, faults, key_replacements, suspensions,
                                                rate_limits, rotations, promotions, backup_slot,
                                                replica_count, memory_node_count,
                                                max_byzantine_replicas)

}  // namespace fenceline::black_box
