// Collects the entries of one bundle within its limits. Thread: that of its owner.
#pragma once

#include "sequencer/bundle_limits.h"

namespace fenceline::sequencer {

struct BundleBuilder {
  // Returns false, and appends nothing, if the bundle has no room for `encoded_entry`.
  [[nodiscard]] bool append_entry(ByteView encoded_entry, bool is_signed) {
    if (entry_count == max_entry_count || entries.size() + encoded_entry.size() > kMaxBundleBytes ||
        (is_signed && signature_count == session::kMaxSignedEntriesPerBundle)) {
      return false;
    }
    append_bytes(entries, encoded_entry);
    ++entry_count;
    signature_count += is_signed ? 1 : 0;
    return true;
  }

  void clear_entries() {
    entries.clear();
    entry_count = signature_count = 0;
    path = {};
  }

  size_t max_entry_count = SIZE_MAX;
  Bytes entries;
  size_t entry_count = 0;
  size_t signature_count = 0;
  wire::CausalPath path;
};

}  // namespace fenceline::sequencer
