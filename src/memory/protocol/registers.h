// Registers, their running digests, and the packed form in which they travel.
//
// Epoch e has one log region, written by its leader, and one echo region per replica. Register 0
// of a log is the epoch's certificate, and every later register is one batch of the history.
// Thread: any; these are values and pure functions.
#pragma once

#include <optional>

#include "base/ids.h"
#include "config/cluster_config.h"
#include "crypto/digest.h"
#include "wire/message.h"

namespace fenceline::memory {

inline constexpr size_t kMaxRegisterBytes = 4 * kMiB;
inline constexpr size_t kMaxCertificateBytes = 16 * kKiB;
// Windows and checkpoint intervals charge this for each register on top of its size.
inline constexpr size_t kRegisterOverheadBytes = 512;

// The first `length` registers of log[epoch]. The default value is the empty history.
struct LogPrefix {
  Epoch epoch;
  uint64_t length = 0;
  // The running digest at register `length - 1`.
  crypto::Digest digest{};
  FENCELINE_FIELDS(epoch, length, digest)

  friend bool operator==(const LogPrefix&, const LogPrefix&) = default;
  [[nodiscard]] bool is_before(const LogPrefix& other) const {
    return std::tie(epoch, length) < std::tie(other.epoch, other.length);
  }
};

// The running digest before register 0. Each register extends it with crypto::extend_digest.
[[nodiscard]] crypto::Digest compute_log_seed(const config::ClusterId& cluster_id, Epoch epoch);

// A certificate starts with its encoded anchor, the prefix whose history the log continues. A
// trim follows anchors, and reads the epoch and batch count after them. Every later register starts
// with a uint64 term, which must not exceed the epoch's. A node reads nothing else of any register.
[[nodiscard]] std::optional<LogPrefix> decode_anchor(ByteView certificate);
// The batch count at that anchor. Nullopt unless `certificate` opens `epoch`.
[[nodiscard]] std::optional<uint64_t> decode_anchor_batch_count(ByteView certificate, Epoch epoch);

// A view of consecutive registers, each encoded as a ByteView. Build the bytes with
// append_register. Iteration is safe on any input and stops at a truncated register.
struct PackedRegisters {
  ByteView bytes;
  FENCELINE_FIELDS(bytes)

  class Iterator {
   public:
    explicit Iterator(ByteView packed) : reader_(packed) { ++*this; }
    ByteView operator*() const { return current_; }
    Iterator& operator++() {
      is_at_end_ = !reader_.read(current_);
      return *this;
    }
    bool operator==(std::default_sentinel_t /*end*/) const { return is_at_end_; }

   private:
    wire::Reader reader_;
    ByteView current_;
    bool is_at_end_ = false;
  };

  [[nodiscard]] Iterator begin() const { return Iterator(bytes); }
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }
  [[nodiscard]] bool is_empty() const { return bytes.empty(); }
  // Returns nullopt if the last register is truncated.
  [[nodiscard]] std::optional<uint64_t> count_registers() const;
  // Skips `skip_count` registers and returns at most `max_count` of the rest.
  [[nodiscard]] PackedRegisters get_slice(uint64_t skip_count, uint64_t max_count) const;
};

inline void append_register(Bytes& packed, ByteView value) {
  // Appending the view itself would first clear its bytes in `packed`.
  wire::append_encoded(packed, static_cast<uint32_t>(value.size()));
  append_bytes(packed, value);
}

// Consecutive registers of one node's log[epoch], from `first_index`.
struct LogRun {
  Epoch epoch;
  uint64_t first_index = 0;
  // The running digest at each register, 32 bytes each.
  ByteView digests;
  // The encoded CausalPath of each register, this reply included.
  ByteView paths;
  // The bytes of all of the registers, or empty in a run of digests only.
  PackedRegisters registers;
  FENCELINE_FIELDS(epoch, first_index, digests, paths, registers)

  [[nodiscard]] uint64_t get_count() const { return digests.size() / sizeof(crypto::Digest); }
  [[nodiscard]] bool is_well_formed() const;
  // These require a well-formed run and `offset` < get_count().
  [[nodiscard]] crypto::Digest get_digest(uint64_t offset) const;
  [[nodiscard]] wire::CausalPath get_path(uint64_t offset) const;
};

// One node's echo[e][replica]. Register i holds the running digest of log[e] at i, which implies
// all earlier ones, so the writer may skip indexes. It can never write at or below a written index.
struct EchoState {
  ReplicaId replica;
  // The last register written is `length - 1`, and it holds `digest`.
  uint64_t length = 0;
  crypto::Digest digest{};
  // The longest prefix of this node's own log[e] whose digest the region holds. It never falls.
  uint64_t matched_length = 0;
  // Of the echo write behind `matched_length`, this reply included.
  wire::CausalPath path;
  FENCELINE_FIELDS(replica, length, digest, matched_length, path)
};

}  // namespace fenceline::memory
