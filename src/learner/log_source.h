// Where a subscriber or a mirror gets the decided history: the memory nodes, or one mirror at a
// time. Either makes the callbacks of a LearnerListener, and owns its links.
//
// Invariant: it delivers batches of one history generation, and only once find_generation names it.
// Thread: the core thread.
#pragma once

#include "config/latest_config.h"
#include "learner/learner.h"

namespace fenceline::learner {

// How often a source is asked to show that it is still in its generation.
inline constexpr Duration kConfirmationInterval = std::chrono::milliseconds(200);

class LogSource {
 public:
  virtual ~LogSource() = default;

  // These ignore the links of other objects; on_frame then returns false.
  virtual void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) = 0;
  virtual void on_link_down(wire::LinkId link) = 0;
  virtual void on_connect_failed(Principal /*peer*/) {}
  virtual void on_unexpected_key(Principal /*peer*/, const wire::CertifiedKey& /*key*/) {}
  virtual bool on_frame(wire::LinkId link, ByteView frame) = 0;
  // Call it before another source replaces this one.
  virtual void close_links() = 0;

  // As their namesakes in Learner.
  virtual TimePoint poll() = 0;
  virtual void set_paused(bool is_paused) = 0;
  virtual void resume_at(uint64_t batch_count) = 0;
  // A mirror as the source has made that check itself.
  virtual void require_batch(const BatchFingerprint& /*last_batch*/) {}
  [[nodiscard]] virtual bool is_history_checked() const { return true; }
  [[nodiscard]] virtual uint64_t start_barrier() = 0;
  [[nodiscard]] virtual bool has_passed_barrier(uint64_t barrier) const = 0;
  [[nodiscard]] virtual bool is_following() const = 0;
  [[nodiscard]] virtual uint64_t get_delivered_count() const = 0;
  [[nodiscard]] virtual uint64_t get_lag_batches() const = 0;

  // As their namesakes in RemoteMemory.
  [[nodiscard]] virtual const config::SignedGeneration* find_generation() const = 0;
  [[nodiscard]] virtual bool is_superseded() const = 0;
  [[nodiscard]] virtual std::optional<uint64_t> find_earlier_majority() const = 0;
  [[nodiscard]] virtual uint64_t get_retained_seek_key() const = 0;
  [[nodiscard]] virtual uint64_t get_expired_seek_key() const = 0;

  // As HistoryReader::read_next_checkpoint. Do not call it before resume_at.
  [[nodiscard]] virtual std::optional<memory::CheckpointReply> read_next_checkpoint(
      uint64_t min_batch_count) = 0;
  // The latest time at which a memory majority is known to have been in the generation. The caller
  // polls at least once in each kConfirmationInterval.
  [[nodiscard]] virtual std::optional<TimePoint> poll_confirmation_time() = 0;

  // Null if the source is a mirror.
  [[nodiscard]] virtual MemoryClient* find_memory_client() { return nullptr; }
  virtual void collect_metrics(Metrics& metrics) const = 0;
};

// Stops dialling the memory nodes of a replaced site, of which the next source may have fewer.
inline void disconnect_memory_nodes(wire::Host& host) {
  for (MemoryNodeId node; node.value < kMaxNodeCount; ++node.value) {
    host.disconnect(to_principal(node));
  }
}

}  // namespace fenceline::learner
