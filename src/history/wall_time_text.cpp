#include "history/wall_time_text.h"

#include <absl/time/time.h>

namespace fenceline::history {

std::string format_wall_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E9SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

std::optional<WallTime> parse_wall_time(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, /*err=*/nullptr)) {
    return std::nullopt;
  }
  return absl::ToChronoTime(time);
}

}  // namespace fenceline::history
