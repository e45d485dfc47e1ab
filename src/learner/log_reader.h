// Reads the bytes of untrimmed log registers: from the views' payload caches where possible, and
// otherwise from a node that stores them.
//
// Invariant: a register is identified by its running digest, never by its index alone, so the bytes
// are right even if the leader equivocated. It buffers the replies to one ReadRequest.
// Thread: the core thread.
#pragma once

#include "learner/read_channel.h"

namespace fenceline::learner {

class LogReader {
 public:
  explicit LogReader(RemoteMemory& memory) : memory_(&memory), channel_(memory) {}

  // Register `index` of `prefix`, valid until the next call or frame. Returns nullopt, having
  // started a read if it can, while the bytes are not here.
  [[nodiscard]] std::optional<ByteView> read_register(const memory::LogPrefix& prefix,
                                                      uint64_t index);
  // Whether the last read_register, unless this was called since, waits for a read of a whole
  // window that has not failed. A second source would then send the same bytes.
  [[nodiscard]] bool take_streaming_flag() { return std::exchange(is_streaming_, false); }
  // The views may drop the registers of `epoch` before `index`.
  void release_registers(Epoch epoch, uint64_t index);

 private:
  // In these, the register is the last one of `target`.
  [[nodiscard]] std::optional<ByteView> find_cached(const memory::LogPrefix& target) const;
  [[nodiscard]] bool has_fetched(const memory::LogPrefix& target) const;
  // Returns false unless it has taken registers.
  bool take_reply();

  RemoteMemory* memory_;
  ReadChannel channel_;
  RegisterQueue fetched_;
  // Of the registers in `fetched_`.
  std::vector<crypto::Digest> fetched_digests_;
  bool is_streaming_ = false;
};

// Reads the last registers of a prefix in order, and computes their Opening::tail_digest.
class TailReader {
 public:
  // Appends the registers to `output`, unless it is null.
  TailReader(RemoteMemory& memory, const memory::LogPrefix& prefix, uint64_t tail_length,
             RegisterQueue* output = nullptr)
      : reader_(memory),
        prefix_(prefix),
        next_index_(prefix.length - tail_length),
        output_(output) {}

  // Continues reading, and returns the digest once the tail is complete.
  [[nodiscard]] std::optional<crypto::Digest> poll_digest();
  [[nodiscard]] uint64_t get_unread_count() const { return prefix_.length - next_index_; }
  // Element i is the size of the first i registers that were read.
  [[nodiscard]] const std::vector<uint64_t>& get_offsets() const { return offsets_; }

 private:
  LogReader reader_;
  memory::LogPrefix prefix_;
  uint64_t next_index_;
  RegisterQueue* output_;
  crypto::Digest digest_{};
  std::vector<uint64_t> offsets_ = {0};
};

}  // namespace fenceline::learner
