// The loss report that release 0.3.0 signed into the operator's log.
//
// Thread: any; this is a value.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::migration {

// The first fields of history::LossReport.
struct LossReportVersion1 {
  static constexpr std::string_view kDomain = "fenceline loss report v1";
  uint64_t generation = 0;
  uint64_t last_kept_slot = 0;
  uint64_t last_decided_slot = 0;
  uint64_t last_checkpoint_slot = 0;
  uint64_t incomplete_history_slot = 0;
  WallTime last_kept_time;
  uint64_t repeated_change_count = 0;
  std::vector<uint64_t> lost_change_numbers;
  uint64_t batch_count = 0;
  FENCELINE_FIELDS(generation, last_kept_slot, last_decided_slot, last_checkpoint_slot,
                   incomplete_history_slot, last_kept_time, repeated_change_count,
                   lost_change_numbers, batch_count)

  template <typename Report>
  [[nodiscard]] Report convert_to() const {
    return {generation,
            last_kept_slot,
            last_decided_slot,
            last_checkpoint_slot,
            incomplete_history_slot,
            last_kept_time,
            repeated_change_count,
            lost_change_numbers,
            batch_count};
  }
};

using SignedLossReportVersion1 = config::OperatorSigned<LossReportVersion1>;

}  // namespace fenceline::migration
