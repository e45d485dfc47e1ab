// Rewrites the registers in a leader's writes. Pure functions.
#pragma once

#include <functional>

#include "memory/protocol/protocol.h"
#include "session/batch.h"

namespace fenceline::faulty {

// A batch register, taken apart. The bundles point into the register.
struct EditableBatch {
  uint64_t term = 0;
  session::BatchHeader header;
  std::vector<session::Bundle> bundles;

  // A heartbeat gives a batch without bundles whose timestamp is zero, and a malformed batch
  // nullopt.
  [[nodiscard]] static std::optional<EditableBatch> decode_register(ByteView value);
  [[nodiscard]] Bytes encode_register() const;
};

// Returns the frame of `request` with each register replaced by rewrite(index, value).
[[nodiscard]] Bytes rewrite_registers(memory::WriteRequest request,
                                      const std::function<Bytes(uint64_t, ByteView)>& rewrite);

}  // namespace fenceline::faulty
