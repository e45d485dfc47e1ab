// What the scenarios about leaders and ingresses share.
#pragma once

#include "faulty/delay.h"
#include "simulation/promises.h"
#include "simulation/scripted_ingress.h"

namespace fenceline::simulation {

// The longest wait under tolerated faults that leaves P5 some slack.
inline constexpr Duration kMaxWait = std::chrono::seconds(3);

// Client c uses ingress c mod 5.
[[nodiscard]] SimulationOptions make_spread_options(uint32_t client_count = 5);
// Runs until every client has a session at its recommended ingress.
void wait_for_placement(Simulation& simulation);

// See faulty::make_delay.
void set_delay(ReplicaProcess& replica,
               const std::function<Duration(const faulty::Request&)>& get_delay);

// Reports a violation of P5 unless the current term is `expected_term`.
void check_term(Simulation& simulation, uint64_t expected_term);
// Of the acknowledged orders submitted in the last `period`, by `client` or by all clients.
[[nodiscard]] Duration get_median_latency(Simulation& simulation, Duration period,
                                          std::optional<uint32_t> client = std::nullopt);
// Reports a violation of P5 if a client's median of the last `period` exceeds client 0's by 10 ms.
void check_equal_latencies(Simulation& simulation, Duration period);

}  // namespace fenceline::simulation
