// Sets the OpeningStatus of every log in the views, by checking its certificate and then its tail.
// Copies with equal contents share one check.
// Thread: the core thread.
#pragma once

#include <map>

#include "learner/log_reader.h"

namespace fenceline::learner {

class OpeningVerifier {
 public:
  explicit OpeningVerifier(RemoteMemory& memory) : memory_(memory) {}

  // Call when the views have changed or is_reading().
  void check_logs();
  [[nodiscard]] bool is_reading() const { return !tail_checks_.empty(); }
  void collect_metrics(Metrics& metrics) const;

 private:
  struct TailCheck {
    TailReader reader;
    bool is_needed = true;
  };

  void check_certificate(const NodeView& node, LogView& log);
  void check_tail(LogView& log);
  void set_status(LogView& log, OpeningStatus status);

  RemoteMemory& memory_;
  // By the running digest at the end of the tail.
  std::map<crypto::Digest, TailCheck> tail_checks_;
  size_t membership_change_count_ = 0;
  uint64_t bad_certificate_count_ = 0;
  uint64_t bad_tail_count_ = 0;
};

}  // namespace fenceline::learner
