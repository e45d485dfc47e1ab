// The decisions that applying a batch has made. With them, a reader needs neither the other
// clients' digests nor any signature to find a batch's slots. Value types, usable on any thread.
#pragma once

#include <bitset>

#include "config/cluster_config.h"
#include "session/batch.h"

namespace fenceline::session {

using ClientFilter = std::bitset<config::kMaxClientCount>;

// Consecutive indexes in BatchDecoder::get_entries.
struct EntryRange {
  uint32_t first_index = 0;
  uint32_t end_index = 0;
};

struct BatchOutcome {
  // False for a heartbeat, an operator's batch, a batch of format 1 and a rejected one.
  bool has_bundles = false;
  // The log's time after the batch.
  WallTime time;
  // Ascending and disjoint.
  std::vector<EntryRange> skipped_entries;
};

// Whether an applied entry of `kind` has an EntryPosition and an EntryRecord.
[[nodiscard]] constexpr bool has_record(EntryKind kind) {
  return kind != EntryKind::kRegistryChange && kind != EntryKind::kTimedRenewal;
}

// Calls `visit(ingress, entry)` for each entry in `decoder` that `outcome` has not skipped.
template <typename Visitor>
void visit_applied_entries(const BatchDecoder& decoder, const BatchOutcome& outcome,
                           const Visitor& visit) {
  auto skipped = outcome.skipped_entries.begin();
  uint32_t index = 0;
  for (size_t bundle_index = 0; bundle_index < decoder.get_bundles().size(); ++bundle_index) {
    for (const Entry& entry : decoder.get_entries(bundle_index)) {
      if (skipped == outcome.skipped_entries.end() || index < skipped->first_index) {
        visit(decoder.get_bundles()[bundle_index].ingress, entry);
      } else if (index + 1 == skipped->end_index) {
        ++skipped;
      }
      ++index;
    }
  }
}

}  // namespace fenceline::session
