// The check of a client's Submission, which the core and the shards share. Thread: any.
#pragma once

#include "session/client_protocol.h"

namespace fenceline::ingress {

// Replaces `entries` with those of `submission`. Returns false unless they are one move or at least
// one entry of a session, all of one client.
[[nodiscard]] inline bool decode_submission(const session::Submission& submission,
                                            std::vector<session::Entry>& entries) {
  const bool is_move = submission.first_sequence == 0;
  const auto is_permitted = [&](const session::Entry& entry) {
    return entry.client == entries.front().client &&
           (entry.kind <= session::EntryKind::kOrderNumberGap ||
            entry.kind == session::EntryKind::kCloseWithCause) &&
           (entry.kind == session::EntryKind::kMove) == is_move;
  };
  return !submission.entries.empty() && submission.entries.size() <= session::kMaxEntryRunBytes &&
         session::decode_entries(submission.entries, entries) &&
         std::ranges::all_of(entries, is_permitted) && (!is_move || entries.size() == 1);
}

}  // namespace fenceline::ingress
