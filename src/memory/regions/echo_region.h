// One replica's echo region of one epoch.
//
// An echo is compared with the node's log as soon as the log reaches its index, and only the
// longest match is kept, so the region's size does not depend on the length of the log.
// Invariant: `length` and `matched_length` never fall. Thread: the memory node's.
#pragma once

#include "memory/regions/log_region.h"

namespace fenceline::memory {

class EchoRegion {
 public:
  // Echoes that may be ahead of the node's log. Further ones are refused until the log grows.
  static constexpr size_t kMaxPendingEchoes = 1024;

  explicit EchoRegion(EchoSnapshot contents) : contents_(std::move(contents)) {}

  [[nodiscard]] bool is_full() const { return contents_.pending.size() >= kMaxPendingEchoes; }
  // `prefix` is longer than get_state().length.
  void write_echo(const LogPrefix& prefix, wire::CausalPath path, const LogRegion& log);
  // Compares the echoes that `log` has reached. Returns whether matched_length rose.
  bool match_pending(const LogRegion& log);

  [[nodiscard]] const EchoState& get_state() const { return contents_.state; }
  [[nodiscard]] const EchoSnapshot& get_snapshot() const { return contents_; }

 private:
  EchoSnapshot contents_;
  wire::CausalPath last_path_;
};

}  // namespace fenceline::memory
