// The help text of every exported metric.
//
// Thread: any; the function is pure.
#pragma once

#include <string_view>

namespace fenceline::monitoring {

// `name` is that of a MetricSample. Returns an empty text if it is unknown.
[[nodiscard]] std::string_view find_metric_help(std::string_view name);

}  // namespace fenceline::monitoring
