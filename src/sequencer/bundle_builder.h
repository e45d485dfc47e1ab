// Collects the entries of one bundle within its limits. Thread: that of its owner.
#pragma once

#include "sequencer/bundle_limits.h"

namespace fenceline::sequencer {

struct BundleBuilder {
  // Returns false, and appends nothing, if the bundle has no room for `encoded_entry`.
  [[nodiscard]] bool append_entry(ByteView encoded_entry, bool is_signed) {
    return append_run(encoded_entry, {1, is_signed ? 1U : 0U});
  }
  // Likewise for the concatenated entries of `run`.
  [[nodiscard]] bool append_run(ByteView run, session::BundleCounts counts) {
    if (get_cost() >= max_cost || entry_count + counts.entry_count > max_entry_count ||
        entries.size() + run.size() > kMaxBundleBytes ||
        signature_count + counts.signature_count > session::kMaxSignedEntriesPerBundle) {
      return false;
    }
    append_bytes(entries, run);
    entry_count += counts.entry_count;
    signature_count += counts.signature_count;
    return true;
  }

  // Without kEmptyBundleCost.
  [[nodiscard]] size_t get_cost() const {
    return entries.size() + signature_count * kSignatureCost;
  }

  void clear_entries() {
    entries.clear();
    entry_count = signature_count = 0;
    path = {};
  }

  size_t max_entry_count = SIZE_MAX;
  // The last run may take get_cost beyond this.
  size_t max_cost = SIZE_MAX;
  Bytes entries;
  size_t entry_count = 0;
  size_t signature_count = 0;
  wire::CausalPath path;
};

}  // namespace fenceline::sequencer
