// What a history generation keeps of the previous one. The operator's log stores it.
//
// Thread: any; this is a value.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::history {

struct LossReport {
  static constexpr std::string_view kDomain = "fenceline loss report v1";
  uint64_t generation = 0;
  uint64_t last_kept_slot = 0;
  // The kept slots after this one are not proven decided, so a consumer may have seen others.
  uint64_t last_decided_slot = 0;
  // The highest slot of any surviving checkpoint. It exceeds `last_kept_slot` if that checkpoint
  // can be neither read nor rebuilt.
  uint64_t last_checkpoint_slot = 0;
  // No node holds some batch below this slot, so consumers must start after it; 0 if all are held.
  uint64_t incomplete_history_slot = 0;
  // The log's time at the end of the kept history.
  WallTime last_kept_time;
  // Registry changes that the kept history lacks: repeated from the operator's log, or not in it.
  uint64_t repeated_change_count = 0;
  std::vector<uint64_t> lost_change_numbers;
  // The batches before the generation's first checkpoint, including the operator's.
  uint64_t batch_count = 0;
  FENCELINE_FIELDS(generation, last_kept_slot, last_decided_slot, last_checkpoint_slot,
                   incomplete_history_slot, last_kept_time, repeated_change_count,
                   lost_change_numbers, batch_count)
};

using SignedLossReport = config::OperatorSigned<LossReport>;

}  // namespace fenceline::history
