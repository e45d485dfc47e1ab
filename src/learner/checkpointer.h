// A replica's part in trimming: it signs the learner's state at deterministic positions and serves
// that state to the memory nodes.
//
// Invariant: the positions are every decided opening, and every batch with which the history's size
// crosses a multiple of the interval, so correct replicas sign equal values. The interval is the
// highest power of two within Tuning::checkpoint_interval_bytes times the listener's factor, and
// within the memory nodes' windows.
// A batch that crosses a multiple of kSignaturesPerCheckpoint is a position too.
// It keeps the last memory::kMaxPendingTrims states, and as many that wait for their digests from
// the background tasks; beyond that it blocks.
// Thread: the core thread.
#pragma once

#include <deque>
#include <map>

#include "learner/history_hasher.h"
#include "learner/history_reader.h"
#include "learner/log_listener.h"
#include "learner/memory_client.h"

namespace fenceline::learner {

// A signature takes 100 bytes of the log, and as long to replay as 30,000. This many take 0.6 s.
inline constexpr uint64_t kSignaturesPerCheckpoint = 16384;

class Checkpointer {
 public:
  Checkpointer(MemoryClient& memory, const crypto::PrivateKey& key, ReplicaListener& listener)
      : memory_(memory),
        key_(key),
        listener_(listener),
        history_hasher_(memory.get_remote().get_host()) {}

  // The listener has just restored `point`.
  void on_restore(const RestorePoint& point);
  // `value` is the register of the batch that the listener has just received.
  void on_batch(ByteView value, uint64_t term);
  // Requests a trim at the learner's position if one is due there.
  void poll();

  // Takes one short step in encoding the newest state and in sending the requested ones. Returns
  // whether it can take another at once. Long steps would stall every replica at the same batch.
  bool continue_work();

  void on_state_request(MemoryNodeId node, const memory::StateRequest& request);
  [[nodiscard]] uint64_t get_signed_count() const { return signed_count_; }

 private:
  struct SignedState {
    crypto::Digest digest;
    Bytes bytes;
  };

  struct UnencodedState {
    memory::Checkpoint checkpoint;
    std::shared_future<crypto::Digest> history_digest;
    Bytes bytes;
    std::function<bool(Bytes&)> append_state;
  };

  struct UnsignedState {
    memory::Checkpoint checkpoint;
    std::shared_future<crypto::Digest> history_digest;
    std::future<SignedState> state;
  };

  struct Transfer {
    crypto::Digest digest;
    wire::LinkId link;
    uint32_t sent_size = 0;
  };

  // Each returns whether it can take another step at once.
  bool continue_encoding();
  bool continue_transfers();
  void sign_hashed_states();
  void request_trim(const memory::LogPrefix& prefix, const Certificate& certificate);

  MemoryClient& memory_;
  const crypto::PrivateKey& key_;
  ReplicaListener& listener_;
  HistoryHasher history_hasher_;

  uint64_t batch_count_ = 0;
  uint64_t term_ = 0;
  uint64_t history_bytes_ = 0;
  uint64_t signature_count_ = 0;
  // Whether the last batch crossed a multiple of either interval.
  bool is_interval_complete_ = false;
  // The last decided epoch whose opening the learner has reached.
  std::optional<Epoch> opened_epoch_;

  std::unique_ptr<UnencodedState> unencoded_state_;
  std::deque<UnsignedState> unsigned_states_;
  std::deque<SignedState> states_;
  // The latest request of each node.
  std::map<MemoryNodeId, Transfer> transfers_;
  uint64_t signed_count_ = 0;
};

}  // namespace fenceline::learner
