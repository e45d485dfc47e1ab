// What a history generation keeps of the previous one. The operator's log stores it.
//
// Thread: any; this is a value.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::history {

// Unproven slots that `accept-loss --drop-unproven` removed from the history.
struct DroppedSlots {
  uint64_t first_slot = 0;
  uint64_t last_slot = 0;
  // The file that holds their orders, relative to the cluster directory.
  std::string file_name;
  FENCELINE_FIELDS(first_slot, last_slot, file_name)
};

struct LossReport {
  static constexpr FormatLevel kFirstFormat = 7;
  static constexpr std::string_view kDomain = "fenceline loss report v2";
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
  // A retention rule had removed the slots up to this one, so those that no node holds are not part
  // of the loss. It is 0 if the nodes hold every batch.
  uint64_t last_expired_slot = 0;
  std::vector<DroppedSlots> dropped_slots;
  // The clients that the kept history has registered, and that a repeated change locks out.
  std::vector<ClientId> revoked_clients;
  // A promotion that kept every acknowledged order.
  bool is_lossless = false;
  FENCELINE_FIELDS(generation, last_kept_slot, last_decided_slot, last_checkpoint_slot,
                   incomplete_history_slot, last_kept_time, repeated_change_count,
                   lost_change_numbers, batch_count, last_expired_slot, dropped_slots,
                   revoked_clients, is_lossless)
};

using SignedLossReport = config::OperatorSigned<LossReport>;

}  // namespace fenceline::history
