// Moves a memory node from one history generation to a later one.
//
//   any    -> sealed       on the operator's order, when a peer shows a later generation, or when
//                          the disk's generation belongs to a former membership
//   sealed -> voting       the operator has copied the kept history and its first checkpoint
//   sealed -> abstaining   q peers vote in a later generation that contains this node's checkpoint
//
// A node whose checkpoint is not in the later generation stays sealed, and keeps its data.
//
// Invariants: a node votes only in a generation of its cluster file's membership. A sealed node
// never votes in its generation again. It takes only the commands of the highest generation for
// which it was sealed, so two concurrent commands cannot both get a majority. The operator's seal
// ends only the generation that its command has read.
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"
#include "memory/rejoin/peer_table.h"

namespace fenceline::memory {

class GenerationService {
 public:
  GenerationService(NodeContext& context, const PeerTable& peers);

  // Makes the transition that the peers' statuses require, if any.
  void follow_peers();

  // Seals the node for generation `number`, unless it is sealed for that or a later one. This holds
  // even if the disk is too full for the record; repeat the call until it is stored.
  void seal_at_least(uint64_t number);
  [[nodiscard]] Result<> seal_generation(const SealGeneration& command,
                                         bool is_from_operator = false);
  [[nodiscard]] Result<> copy_checkpoint(const CopyCheckpoint& command);
  [[nodiscard]] Result<> copy_batches(const CopyBatches& command);
  [[nodiscard]] Result<> enter_generation(const EnterGeneration& command);

  // True from the sealing until the entry into the next generation is committed.
  [[nodiscard]] bool is_sealed() const {
    return context_.state.get_control().is_sealed() ||
           context_.state.get_published_control().is_sealed();
  }
  // True until the node first enters a generation of its membership.
  [[nodiscard]] bool is_standby() const {
    return config::get_generation_membership(context_.state.get_generation().get_number()) <
           context_.config.get_membership_number();
  }
  [[nodiscard]] GenerationReport make_report() const;
  void collect_metrics(Metrics& metrics) const;

 private:
  // The batches that the operator has copied after the node's checkpoint.
  struct Copy {
    Extent extent;
    crypto::Digest history_digest{};
    // When the node stops waiting for EnterGeneration, which a peer has already received.
    TimePoint deadline = kNoDeadline;
  };

  void leave_former_membership();
  void join_generation(const config::SignedGeneration& generation);
  void restart_copy();
  [[nodiscard]] Result<> validate_copy(uint64_t generation) const;
  // The control state of a node that is no longer sealed and has entered `epoch`.
  [[nodiscard]] ControlState make_unsealed_control(Epoch epoch, bool should_abstain) const;
  void finish_entry();

  NodeContext& context_;
  const PeerTable& peers_;
  std::optional<Copy> copy_;
  bool has_reported_divergence_ = false;
};

}  // namespace fenceline::memory
