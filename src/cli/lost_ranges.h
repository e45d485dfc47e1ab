// Describes the lost ranges of a history generation to the operator.
//
// Thread: any; this is a pure function.
#pragma once

#include <fmt/format.h>

#include "config/lost_history.h"

namespace fenceline::cli {

// One line for each range.
[[nodiscard]] inline std::string describe_lost_ranges(
    const std::vector<config::LostRange>& ranges) {
  std::string lines;
  for (const auto& [begin, end] : ranges) {
    lines += begin.last_slot == end.last_slot
                 ? fmt::format("The history lacks batches without orders after slot {}.\n",
                               end.last_slot)
                 : fmt::format("The history lacks slots {} to {}.\n", begin.last_slot + 1,
                               end.last_slot);
  }
  return lines;
}

}  // namespace fenceline::cli
