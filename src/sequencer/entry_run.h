// Validation of the entries in a Submission or an Escalation. Usable on any thread.
#pragma once

#include "session/client_protocol.h"

namespace fenceline::sequencer {

// Like decode_entries, but `run` must also be non-empty, at most kMaxEntryRunBytes long, and hold
// consecutive entries of one client's session.
[[nodiscard]] inline bool decode_session_run(ByteView run, std::vector<Entry>& entries) {
  if (run.empty() || run.size() > kMaxEntryRunBytes || !decode_entries(run, entries)) {
    return false;
  }
  const Entry& first = entries.front();
  uint64_t expected_sequence = first.sequence;
  for (const Entry& entry : entries) {
    if (!belongs_to_session(entry.kind) || entry.client != first.client ||
        entry.session != first.session || entry.sequence != expected_sequence ||
        entry.sequence == UINT64_MAX) {
      return false;
    }
    ++expected_sequence;
  }
  return true;
}

}  // namespace fenceline::sequencer
