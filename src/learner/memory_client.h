// A process's knowledge of the memory nodes, and the highest decision that follows from it. All of
// the process's learners share it.
//
// Invariant: once the history generation is fixed, the decision never moves back, even when the
// nodes that showed it disconnect.
// Thread: the core thread.
#pragma once

#include "learner/opening_verifier.h"
#include "learner/quorum_rules.h"
#include "learner/remote_memory.h"

namespace fenceline::learner {

class MemoryClient {
 public:
  // Dials every memory node. `reader_index` spreads readers over the nodes that send payloads.
  // `config` must outlive this object.
  MemoryClient(wire::Host& host, const config::ClusterConfig& config, uint32_t reader_index,
               WriterListener* writer = nullptr)
      : remote_(host, config, reader_index, writer), verifier_(remote_) {}
  MemoryClient(const MemoryClient&) = delete;
  MemoryClient& operator=(const MemoryClient&) = delete;

  // These ignore links that do not lead to a memory node; on_frame then returns false.
  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
    remote_.on_link_up(link, peer, is_outgoing);
  }
  void on_link_down(wire::LinkId link) { remote_.on_link_down(link); }
  bool on_frame(wire::LinkId link, ByteView frame) { return remote_.on_frame(link, frame); }
  // Call after the polls of the learners, whose reads the returned deadline covers.
  TimePoint poll();

  // Checks new logs and re-evaluates the decision. It is cheap when nothing has changed.
  void update_decision();
  [[nodiscard]] const Decision& get_decision() const { return decision_; }

  [[nodiscard]] RemoteMemory& get_remote() { return remote_; }
  [[nodiscard]] const RemoteMemory& get_remote() const { return remote_; }
  void collect_metrics(Metrics& metrics) const;

 private:
  RemoteMemory remote_;
  OpeningVerifier verifier_;
  Decision decision_;
  bool is_decision_final_ = false;
  uint64_t evaluated_version_ = 0;
};

}  // namespace fenceline::learner
