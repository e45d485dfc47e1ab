// The next release, for the simulator.
#pragma once

#include "simulation/release.h"

namespace fenceline::next_release {

struct NextRelease {
  const simulation::Release& cores;
  // The counters of format_9.h, summed over the simulated processes.
  void (*collect_metrics)(Metrics& metrics);
};

extern "C" const NextRelease* get_next_release();

}  // namespace fenceline::next_release
