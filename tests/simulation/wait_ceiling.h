// The ceiling of a known issue whose waits exceed P5: its scenario fails if they grow further.
#pragma once

#include "simulation/simulation.h"

namespace fenceline::simulation {

// Describes each wait since the end of the outage that is longer than `ceiling`.
[[nodiscard]] inline std::vector<std::string> list_waits_above(Simulation& simulation,
                                                               Duration ceiling) {
  std::vector<std::string> descriptions;
  for (const checker::Violation& violation :
       simulation.get_history().get_waits().check_waits(ceiling).violations) {
    descriptions.push_back(violation.evidence);
  }
  return descriptions;
}

}  // namespace fenceline::simulation
