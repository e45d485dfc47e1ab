// Finds the keys that a restored node must refuse from its start. Revocations are never undone, so
// they come from the end of the input even if the restore ends earlier.
//
// Thread: that of the reader. The function blocks.
#pragma once

#include "history/archive_walk.h"
#include "history/operator_log.h"
#include "memory/control_state.h"

namespace fenceline::history {

struct RestoredKeys {
  // By registry number.
  std::map<uint64_t, config::SignedRegistryChange> node_replacements;
  config::SignedAccessList access_list;
  // Why the end of the input could not be read, so that its last revocations can be missing.
  Result<> read_status;

  // Adds the access list and the replacements that `control` lacks, as applied in its epoch.
  void apply_to_control(memory::ControlState& control) const;
};

// The access list can also come from `log`, whose replacements `accept-loss` repeats. Damage goes
// into RestoredKeys::read_status, because it can be the reason to restore an earlier point. Any
// other error fails the call.
[[nodiscard]] Result<RestoredKeys> read_restored_keys(archive::ArchiveReader& reader,
                                                      const config::ClusterConfig& config,
                                                      const OperatorLog& log);

}  // namespace fenceline::history
