// A lie that delays or drops incoming frames. Heartbeats, echoes and openings stay on time, so a
// follower cannot detect it by a lack of progress.
// Thread: the core thread.
#pragma once

#include <functional>

#include "faulty/lie.h"

namespace fenceline::faulty {

inline constexpr Duration kDropFrame = Duration::max();

// A client's request, or a bundle for the leader.
struct Request {
  Principal sender;
  ByteView frame;
  // Set for a bundle.
  std::optional<ReplicaId> ingress;
  // Of a submission or a bundle.
  std::vector<session::Entry> entries;
  // The time since the lie began.
  Duration lie_age{};
};

// `get_delay` returns the delay of a request, or kDropFrame.
[[nodiscard]] std::unique_ptr<Lie> make_delay(LieContext& context,
                                              std::function<Duration(const Request&)> get_delay);

}  // namespace fenceline::faulty
