// Checks P3 on successive summaries of the memory nodes: once a node has shown a log as sealed,
// that log never changes, except that a trim removes it or replaces it with the checkpoint's
// prefix.
//
// Thread: one.
#pragma once

#include <map>

#include "bench/history.h"
#include "memory/protocol/protocol.h"

namespace fenceline::bench {

class FenceChecker {
 public:
  void add_summary(Principal node, const memory::SummaryReply& summary);

  [[nodiscard]] const std::vector<Violation>& get_violations() const { return violations_; }

 private:
  std::map<Principal, memory::SummaryReply> previous_summaries_;
  std::vector<Violation> violations_;
};

}  // namespace fenceline::bench
