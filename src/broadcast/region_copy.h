// What a reader knows of one memory node's regions for one epoch: the running digests of the log,
// and how much of that log each replica's echo region matches.
//
// Invariant: digests are known for a contiguous range of prefix lengths that ends at get_length().
// Thread: the core thread.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "memory/protocol/registers.h"

namespace fenceline::broadcast {

// A prefix length, and the causal path by which the reader learned of it.
struct Extent {
  uint64_t length = 0;
  wire::CausalPath path;
};

class RegionCopy {
 public:
  explicit RegionCopy(Epoch epoch) : epoch_(epoch) {}

  void append_register(const crypto::Digest& digest, wire::CausalPath path);
  // Requires replica.value < kMaxNodeCount.
  void set_echo(ReplicaId replica, Extent matched) { echoes_.at(replica.value) = matched; }
  // Discards the digests of prefixes shorter than `length`, which must be known.
  void trim_below(uint64_t length);
  // Discards all digests and continues after the non-empty `prefix`.
  void restart_at(const memory::LogPrefix& prefix);

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] uint64_t get_length() const { return first_index_ + registers_.size(); }
  [[nodiscard]] const std::array<Extent, kMaxNodeCount>& get_echoes() const { return echoes_; }

  [[nodiscard]] bool has_digest(uint64_t length) const {
    return length > first_index_ && length <= get_length();
  }
  // These describe the last register of a prefix, and require has_digest(length).
  [[nodiscard]] const crypto::Digest& get_digest(uint64_t length) const {
    return get_register(length).digest;
  }
  [[nodiscard]] wire::CausalPath get_path(uint64_t length) const {
    return get_register(length).path;
  }
  [[nodiscard]] memory::LogPrefix get_prefix(uint64_t length) const {
    return {epoch_, length, get_digest(length)};
  }

  [[nodiscard]] bool contains(const memory::LogPrefix& prefix) const {
    return has_digest(prefix.length) && get_prefix(prefix.length) == prefix;
  }
  // Whether the two copies prove that their writer equivocated.
  [[nodiscard]] bool conflicts_with(const RegionCopy& other) const {
    const uint64_t length = std::min(get_length(), other.get_length());
    return has_digest(length) && other.has_digest(length) &&
           get_digest(length) != other.get_digest(length);
  }
  // The length of the longest prefix that both copies contain, or 0.
  [[nodiscard]] uint64_t find_common_length(const RegionCopy& other) const;

 private:
  struct Register {
    crypto::Digest digest;
    wire::CausalPath path;
  };

  [[nodiscard]] const Register& get_register(uint64_t length) const {
    FENCELINE_CHECK(has_digest(length));
    return registers_[length - 1 - first_index_];
  }

  Epoch epoch_;
  uint64_t first_index_ = 0;
  std::vector<Register> registers_;
  std::array<Extent, kMaxNodeCount> echoes_{};
};

}  // namespace fenceline::broadcast
