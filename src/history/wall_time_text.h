// Times as RFC 3339 text.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace fenceline::history {

// In UTC with nine decimals, so that the text sorts as the times do.
[[nodiscard]] std::string format_wall_time(WallTime time);
// `text` must have an offset or 'Z'. A time outside the range of WallTime becomes its bound.
[[nodiscard]] std::optional<WallTime> parse_wall_time(const std::string& text);

}  // namespace fenceline::history
