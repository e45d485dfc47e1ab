// Non-equivocating broadcast over single-writer regions, as rules on the memory nodes' copies.
//
//   broadcast  The sender appends to its log on every node.
//   deliver    A follower that finds one prefix on a majority of nodes echoes it. Registers are
//              write-once and majorities intersect, so all such prefixes extend one another.
//   confirm    A node confirms a prefix of its log that f followers echoed. If the sender lies, one
//              of them is correct, so all confirmed prefixes extend one another too.
//
// Thread: any; these are pure functions.
#pragma once

#include <optional>

#include "broadcast/region_copy.h"

namespace fenceline::broadcast {

// One node's support for a prefix of its copy, and for every shorter prefix.
struct Vote {
  const RegionCopy* copy = nullptr;
  Extent extent;

  [[nodiscard]] memory::LogPrefix get_prefix() const { return copy->get_prefix(extent.length); }
};

// The votes of distinct memory nodes on one epoch. The copies must outlive it.
class VoteSet {
 public:
  // Ignores an extent that is empty or trimmed.
  void add_vote(const RegionCopy& copy, Extent extent);
  // The length that `quorum` votes reach, whether or not they agree.
  [[nodiscard]] uint64_t get_length_bound(uint32_t quorum) const {
    return votes_.at(quorum - 1).extent.length;
  }
  // The longest prefix that `quorum` votes support, with the join of their paths. Of two that tie,
  // it is that of the longest vote, and then of the one that was added first.
  [[nodiscard]] std::optional<Vote> find_longest_prefix(uint32_t quorum) const;

 private:
  // By descending length.
  std::array<Vote, kMaxNodeCount> votes_{};
  uint32_t vote_count_ = 0;
};

// The prefix of `copy` that `echo_count` replicas other than `excluded` have echoed.
[[nodiscard]] Extent find_echoed_extent(const RegionCopy& copy, uint32_t echo_count,
                                        std::optional<ReplicaId> excluded = std::nullopt);

// The prefix of `copy` that its node confirms.
[[nodiscard]] Extent find_confirmed_extent(const RegionCopy& copy, ReplicaId sender,
                                           const config::Quorums& quorums);

}  // namespace fenceline::broadcast
