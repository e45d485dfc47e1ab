// The Prometheus text format of a Metrics snapshot.
//
// Thread: any; the function is pure.
#pragma once

#include "base/metrics.h"

namespace fenceline::monitoring {

// Adds the "fenceline_" prefix and the help text of metric_catalog.h. Samples are integers, so a
// duration is counted as "<name>_microseconds"; it is exported as "<name>_seconds".
[[nodiscard]] std::string format_prometheus_text(const Metrics& metrics);

}  // namespace fenceline::monitoring
