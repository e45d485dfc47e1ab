// Writes this replica's echo regions.
//
// Invariant: in a backup epoch a follower echoes only a prefix that a memory majority stores, at
// once. All other echoes name a decided prefix, and are lazy progress reports.
// Thread: the core thread.
#pragma once

#include "consensus/replica_context.h"

namespace fenceline::consensus {

class EchoWriter {
 public:
  explicit EchoWriter(ReplicaContext& context) : context_(context) {}

  TimePoint poll();
  [[nodiscard]] const memory::LogPrefix& get_last_echo() const { return echoed_; }

 private:
  void echo_delivered(Epoch epoch);
  TimePoint echo_decided(Epoch epoch);
  void write_echo(const memory::LogPrefix& prefix, wire::CausalPath path);

  ReplicaContext& context_;
  memory::LogPrefix echoed_;
  TimePoint next_lazy_echo_;
};

}  // namespace fenceline::consensus
