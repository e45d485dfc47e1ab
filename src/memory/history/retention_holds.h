// Delays retention for the operator's `backup`, `verify` and `inspect`, which can be slower than
// the log. A CheckpointSelector::kBatchCountAtLeast request starts a hold, and each further read of
// the link advances it.
//
// Invariant: a hold ends with its link, when the link stops reading, and before the disk is full.
// Thread: the memory node's.
#pragma once

#include <map>

#include "memory/node_context.h"

namespace fenceline::memory {

class RetentionHolds {
 public:
  static constexpr Duration kIdleTimeout = std::chrono::seconds(60);

  explicit RetentionHolds(NodeContext& context) : context_(context) {}

  // `link` is the operator's.
  void record_request(wire::LinkId link, const Request& request);
  void remove_link(wire::LinkId link) { holds_.erase(link); }
  // Passes the lowest held batch, also of the archives, to the history index.
  void apply_holds();
  // Otherwise no hold has an effect.
  [[nodiscard]] bool has_spare_space() const;

 private:
  struct Hold {
    uint64_t first_batch = 0;
    TimePoint request_time;
  };

  NodeContext& context_;
  std::map<wire::LinkId, Hold> holds_;
};

}  // namespace fenceline::memory
