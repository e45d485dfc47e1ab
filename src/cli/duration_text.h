// Durations as a number and a unit: ms, s, m, h or d.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace fenceline::cli {

// A number without a unit is in seconds. The result is from 1 ms to 1e9 s.
[[nodiscard]] std::optional<Duration> parse_duration(std::string_view text);
// Uses the largest unit that leaves no fraction.
[[nodiscard]] std::string format_duration(Duration duration);

}  // namespace fenceline::cli
