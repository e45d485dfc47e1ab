// Sends this replica's acknowledgment MACs to the ingresses, or holds them back.
//
// Invariant: runs leave in log order. Beyond kMaxHeldBytes they are dropped, and their clients
// learn the outcomes at their next move. Thread: the core thread.
#pragma once

#include "sequencer/peer_table.h"

namespace fenceline::replica {

class MacSender {
 public:
  MacSender(wire::Host& host, const sequencer::PeerTable& peers) : host_(host), peers_(peers) {}

  void send_run(ReplicaId ingress, const sequencer::MacRun& run) {
    release_runs();
    host_.send(peers_.get_reply_link(ingress), run);
  }

  void hold_run(ReplicaId ingress, const sequencer::MacRun& run) {
    if (held_bytes_ < kMaxHeldBytes) {
      held_bytes_ += sizeof(HeldRun) + run.macs.size();
      held_runs_.push_back({ingress, run.path, run.first_entry_number, copy_bytes(run.macs)});
    }
  }

  void release_runs() {
    for (const HeldRun& run : std::exchange(held_runs_, {})) {
      host_.send(peers_.get_reply_link(run.ingress),
                 sequencer::MacRun{run.path, run.first_entry_number, run.macs});
    }
    held_bytes_ = 0;
  }

 private:
  static constexpr size_t kMaxHeldBytes = 4 * kMiB;

  struct HeldRun {
    ReplicaId ingress;
    wire::CausalPath path;
    uint64_t first_entry_number = 0;
    Bytes macs;
  };

  wire::Host& host_;
  const sequencer::PeerTable& peers_;
  std::vector<HeldRun> held_runs_;
  size_t held_bytes_ = 0;
};

}  // namespace fenceline::replica
