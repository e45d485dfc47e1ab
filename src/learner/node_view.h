// A reader's mirror of one memory node's untrimmed metadata, built from the reports on one link.
//
// Invariant: everything in it was durable on one incarnation of the node; a new link starts from an
// empty view. Logs are kept for one checkpoint interval longer than the node keeps them, so that a
// slightly late learner is not sent to the history on disk. The node's limits on writers bound it.
// Thread: the core thread.
#pragma once

#include <bitset>
#include <map>
#include <optional>

#include "broadcast/broadcast.h"
#include "learner/certificate.h"
#include "learner/register_queue.h"
#include "memory/protocol/protocol.h"

namespace fenceline::learner {

// Indexed by node identifier.
using NodeSet = std::bitset<kMaxNodeCount>;

enum class OpeningStatus : uint8_t {
  kUnchecked,
  // The certificate is valid; the tail is incomplete or not yet checked.
  kCertified,
  // The certificate is valid and the whole tail matches it.
  kOpen,
  kInvalid,
};

// One node's copy of one epoch.
struct LogView {
  explicit LogView(Epoch epoch) : copy(epoch) {}

  // Stores register 0, and marks the log invalid if it does not decode.
  void set_certificate(ByteView bytes);
  // Whether a check that is still due could find the log open.
  [[nodiscard]] bool is_check_pending() const;

  broadcast::RegionCopy copy;
  // The last LogReport::decided_length, as far as `copy` reaches.
  uint64_t decided_length = 0;
  // Trustworthy if the status is kCertified or kOpen, or `copy` contains a decided prefix.
  Certificate certificate;
  OpeningStatus status = OpeningStatus::kUnchecked;
  // The keys with which the certificate passed verification; empty if it did not.
  ReplicaKeys verified_keys;
  // A bounded cache of the newest registers that arrived with their bytes.
  RegisterQueue payloads;
};

class NodeView {
 public:
  // These return false, and change nothing, if the report contradicts the protocol.
  [[nodiscard]] bool apply_report(const memory::LogReport& report);
  [[nodiscard]] bool apply_report(const memory::CheckpointReport& report);
  void set_table(const memory::PermissionTable& table) { table_ = table; }
  void set_changes(const std::vector<memory::NodeChange>& changes) { changes_ = changes; }

  // Until the first TableReport it shows a node that waits and abstains from everything.
  [[nodiscard]] const memory::PermissionTable& get_table() const { return table_; }
  [[nodiscard]] bool is_active() const {
    return table_.voting_state != memory::VotingState::kWaiting;
  }
  [[nodiscard]] bool is_rejoining() const { return table_.restart_epoch.has_value(); }
  // Whether the node takes the writes of `incarnation` in `epoch`.
  [[nodiscard]] bool is_writable(Epoch epoch, memory::Incarnation incarnation) const {
    return is_active() && table_.epoch == epoch && table_.grant_holder == incarnation &&
           !table_.needs_epoch_above(epoch);
  }
  [[nodiscard]] const std::vector<memory::NodeChange>& get_changes() const { return changes_; }

  // Without an installed checkpoint this is the default value: the empty history.
  [[nodiscard]] const memory::Checkpoint& get_checkpoint() const { return checkpoint_; }
  // Whether the node has trimmed the last register of `prefix`.
  [[nodiscard]] bool has_trimmed(const memory::LogPrefix& prefix) const {
    return !checkpoint_.prefix.is_before(prefix);
  }
  // The batches that precede this view's logs.
  [[nodiscard]] uint64_t get_discarded_batch_count() const { return discarded_batch_count_; }

  [[nodiscard]] const std::map<Epoch, LogView>& get_logs() const { return logs_; }
  [[nodiscard]] std::map<Epoch, LogView>& get_logs() { return logs_; }
  [[nodiscard]] const LogView* find_log(Epoch epoch) const {
    const auto found = logs_.find(epoch);
    return found == logs_.end() ? nullptr : &found->second;
  }
  [[nodiscard]] const LogView* find_log(const memory::LogPrefix& prefix) const {
    const LogView* log = find_log(prefix.epoch);
    return log != nullptr && log->copy.contains(prefix) ? log : nullptr;
  }

 private:
  LogView& add_log(Epoch epoch);
  void discard_below(const memory::Checkpoint& checkpoint);

  memory::PermissionTable table_;
  std::vector<memory::NodeChange> changes_;
  memory::Checkpoint checkpoint_;
  uint64_t discarded_batch_count_ = 0;
  // None is empty.
  std::map<Epoch, LogView> logs_;
};

// Above every epoch that can be entered.
inline constexpr Epoch kMaxEpoch{UINT64_MAX, UINT32_MAX};

// The highest epoch below `limit` of which any of `nodes` has a log.
[[nodiscard]] std::optional<Epoch> find_epoch_below(std::span<const NodeView> nodes, Epoch limit);
// Each node's vote for all that it stores of log[epoch], open or not.
[[nodiscard]] broadcast::VoteSet collect_stored_votes(std::span<const NodeView> nodes, Epoch epoch);
// Any node's log that contains `prefix`, or nullptr.
[[nodiscard]] const LogView* find_log(std::span<const NodeView> nodes,
                                      const memory::LogPrefix& prefix);

}  // namespace fenceline::learner
