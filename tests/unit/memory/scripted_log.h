// One epoch's log as a test's scripted leader writes it, with the history that it continues.
#pragma once

#include <vector>

#include "memory/protocol/protocol.h"

namespace fenceline::memory {

inline constexpr Incarnation kLeaderIncarnation{7};

class ScriptedLog {
 public:
  // Starts with a certificate that is anchored at the empty history.
  ScriptedLog(const config::ClusterId& cluster_id, Epoch epoch)
      : cluster_id_(cluster_id), epoch_(epoch), registers_{wire::encode(LogPrefix{})} {}

  // The log of `epoch`, anchored at the first `anchor_length` registers of this one.
  [[nodiscard]] ScriptedLog make_successor(Epoch epoch, uint64_t anchor_length) const {
    ScriptedLog successor(cluster_id_, epoch);
    successor.registers_ = {wire::encode(get_prefix(anchor_length))};
    successor.earlier_batches_ = get_history();
    successor.earlier_batches_.resize(earlier_batches_.size() + anchor_length - 1);
    return successor;
  }

  // Appends the epoch and the anchor's batch count to the certificate, as in consensus::Opening.
  void complete_certificate() {
    wire::append_encoded(registers_[0], epoch_, uint64_t{earlier_batches_.size()});
  }

  // Each batch holds its term, round and index, and is padded to `size` with `filler`.
  void append_batches(size_t count, size_t size = 32, char filler = '.') {
    for (; count > 0; --count) {
      registers_.push_back(wire::encode(epoch_, get_length()));
      registers_.back().resize(size, filler);
    }
  }

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] uint64_t get_length() const { return registers_.size(); }
  [[nodiscard]] const std::vector<Bytes>& get_registers() const { return registers_; }

  [[nodiscard]] LogPrefix get_prefix(uint64_t length) const {
    crypto::Digest digest = compute_log_seed(cluster_id_, epoch_);
    for (uint64_t index = 0; index < length; ++index) {
      digest = crypto::extend_digest(digest, registers_.at(index));
    }
    return {epoch_, length, digest};
  }

  [[nodiscard]] std::vector<Bytes> get_history() const {
    std::vector<Bytes> batches = earlier_batches_;
    batches.insert(batches.end(), registers_.begin() + 1, registers_.end());
    return batches;
  }

  [[nodiscard]] Bytes make_state() const { return wire::encode(get_prefix(get_length())); }

  // Of the whole log. The seek key is ten times the batch count.
  [[nodiscard]] Checkpoint make_checkpoint(WallTime timestamp = {}) const {
    const std::vector<Bytes> batches = get_history();
    crypto::Digest history_digest{};
    for (const Bytes& batch : batches) {
      history_digest = crypto::extend_digest(history_digest, batch);
    }
    return {.prefix = get_prefix(get_length()),
            .certificate = registers_[0],
            .batch_count = batches.size(),
            .history_digest = history_digest,
            .state_digest = crypto::compute_digest(make_state()),
            .seek_key = 10 * batches.size(),
            .timestamp = timestamp};
  }

  // The frame that writes the registers from `first_index` on.
  [[nodiscard]] Bytes encode_write(uint64_t first_index,
                                   Incarnation incarnation = kLeaderIncarnation) const {
    Bytes packed;
    for (uint64_t index = first_index; index < registers_.size(); ++index) {
      append_register(packed, registers_[index]);
    }
    return wire::encode_message(WriteRequest{epoch_, incarnation, first_index, {}, {packed}});
  }

 private:
  config::ClusterId cluster_id_;
  Epoch epoch_;
  std::vector<Bytes> earlier_batches_;
  std::vector<Bytes> registers_;
};

}  // namespace fenceline::memory
