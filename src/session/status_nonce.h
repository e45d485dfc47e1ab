// Marks the StatusQuery of an open session, whose answer cannot lead to an opening. A replica
// answers it even while the log's time is stale, which lasts as long as the disks are full.
//
// Invariant: the answer's MAC covers the nonce, so an ingress cannot add the mark. At least 96 bits
// stay random. Usable on any thread.
#pragma once

#include <algorithm>
#include <array>

#include "session/queries.h"

namespace fenceline::session {

inline constexpr std::array<uint8_t, 4> kOpenSessionMark{'o', 'p', 'e', 'n'};
static_assert(sizeof(Nonce) >= kOpenSessionMark.size() + 12);

inline void add_open_session_mark(StatusQuery& query) {
  std::ranges::copy(kOpenSessionMark, query.nonce.begin());
}

[[nodiscard]] inline bool has_open_session_mark(const StatusQuery& query) {
  return std::equal(kOpenSessionMark.begin(), kOpenSessionMark.end(), query.nonce.begin());
}

}  // namespace fenceline::session
