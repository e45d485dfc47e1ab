// Computes this replica's MACs for the applied entries of one shard, collects the others', and
// sends each entry's client one Acknowledgment as soon as a witness quorum is present.
//
// Limit: a ring of the newest entries. A client whose entry has left the ring moves its session,
// and then asks for attestations.
// Thread: the shard's.
#pragma once

#include "ingress/acknowledgment_timer.h"
#include "ingress/shard_protocol.h"
#include "ingress/submission_scheduler.h"
#include "wire/shard.h"

namespace fenceline::ingress {

struct ShardOptions {
  ReplicaId self;
  uint32_t replica_count = 0;
  uint32_t witness_quorum = 0;
  size_t max_bundle_entries = 0;
  // A power of two.
  size_t ring_capacity = 0;
};

// The ring holds 4,096 to 131,072 entries, and grows with the checkpoint interval.
[[nodiscard]] ShardOptions make_shard_options(const config::ClusterConfig& config, ReplicaId self);

class AcknowledgmentAssembler {
 public:
  // The referenced objects outlive the assembler. It counts its events in `report`.
  AcknowledgmentAssembler(wire::ShardHost& host, const ShardOptions& options,
                          ShardBindings& bindings, const SubmissionScheduler& scheduler,
                          ShardReport& report);

  // The client of `entry` has a binding.
  void add_entry(const AppliedRun& run, const AppliedEntry& entry);
  void add_macs(const MacSlice& slice, ByteView macs);
  // Acknowledges again what is applied of `entry_count` entries of the client's binding, or its
  // move if `first_sequence` is 0.
  void repeat_acknowledgments(ClientId client, uint64_t first_sequence, size_t entry_count);
  [[nodiscard]] AcknowledgmentTimer& get_timer() { return timer_; }

 private:
  struct RingEntry {
    uint64_t session = 0;
    uint64_t sequence = 0;
    uint64_t last_slot = 0;
    WallTime timestamp;
    // The index of the client's previous entry since its move; 0 for the move.
    uint64_t previous_index = 0;
    uint32_t move_number = 0;
    session::DigestTag digest_tag = 0;
    ClientId client;
    session::ReplicaMask replicas = 0;
    wire::CausalPath path;
    bool is_move = false;
    bool is_acknowledged = false;
  };

  // An index counts the applied entries of this shard from 1.
  [[nodiscard]] uint64_t get_first_index() const { return end_index_ - entries_.size(); }
  [[nodiscard]] size_t get_offset(uint64_t index) const {
    return (index - 1) & (options_.ring_capacity - 1);
  }
  [[nodiscard]] crypto::Mac* get_macs(uint64_t index) {
    return &macs_[get_offset(index) * options_.replica_count];
  }
  void send_if_complete(uint64_t index);
  void send_acknowledgment(const ShardBinding& binding, const session::Acknowledgment& message);

  wire::ShardHost& host_;
  const ShardOptions options_;
  ShardBindings& bindings_;
  const SubmissionScheduler& scheduler_;
  ShardReport& report_;
  AcknowledgmentTimer timer_{report_.acknowledgment_latency};
  // These two grow up to the ring's capacity, so an idle shard touches no memory.
  std::vector<RingEntry> entries_;
  std::vector<crypto::Mac> macs_;
  uint64_t end_index_ = 1;
  Duration packet_interval_{};
};

}  // namespace fenceline::ingress
