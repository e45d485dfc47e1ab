#include "cli/duration_text.h"

#include <array>

#include <absl/strings/numbers.h>
#include <fmt/core.h>

namespace fenceline::cli {
namespace {

using namespace std::chrono_literals;

// The named ones descend.
constexpr auto kUnits = std::to_array<std::pair<std::string_view, Duration>>(
    {{"d", 24h}, {"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}, {"", 1s}});

}  // namespace

std::optional<Duration> parse_duration(std::string_view text) {
  for (const auto& [suffix, unit] : kUnits) {
    double count = 0;
    if (text.ends_with(suffix) &&
        absl::SimpleAtod(std::string(text.substr(0, text.size() - suffix.size())), &count)) {
      // Both comparisons are false for NaN. The operators of std::chrono would negate one.
      const double ticks = count * static_cast<double>(unit.count());
      if (ticks >= Duration(1ms).count() && ticks <= Duration(1'000'000'000s).count()) {
        return Duration(static_cast<Duration::rep>(ticks));
      }
    }
  }
  return std::nullopt;
}

std::string format_duration(Duration duration) {
  for (const auto& [suffix, unit] : kUnits) {
    if (duration >= unit && duration % unit == Duration::zero()) {
      return fmt::format("{}{}", duration / unit, suffix);
    }
  }
  return fmt::format("{}s", std::chrono::duration<double>(duration).count());
}

}  // namespace fenceline::cli
