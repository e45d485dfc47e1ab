// What each replica has said about one question. A replica has one vote, and its latest counts.
#pragma once

#include <array>
#include <optional>

#include "session/client_protocol.h"

namespace fenceline::client {

template <typename Value>
class VoteSet {
 public:
  // Returns the replicas whose vote is now `value`.
  [[nodiscard]] sequencer::ReplicaMask add_vote(ReplicaId voter, const Value& value) {
    votes_[voter.value] = value;
    sequencer::ReplicaMask supporters = 0;
    for (uint32_t index = 0; index < kMaxNodeCount; ++index) {
      supporters |= votes_[index] == value ? sequencer::to_mask({index}) : 0;
    }
    return supporters;
  }

 private:
  std::array<std::optional<Value>, kMaxNodeCount> votes_;
};

}  // namespace fenceline::client
