// Encodes a LogState in short steps, from a copy. All replicas take a checkpoint at the same batch,
// so the time of a single step would delay every order; copying takes a fifth of it.
//
// Thread: that of its owner.
#pragma once

#include "session/log_state.h"

namespace fenceline::session {

class CheckpointEncoder {
 public:
  explicit CheckpointEncoder(const LogState& state);

  // Appends the next part of the checkpoint to `output`. Returns whether more remains.
  bool append_part(Bytes& output);

 private:
  FormatLevel format_;
  // The encodings of the fields before and after the clients.
  Bytes head_;
  Bytes tail_;
  std::vector<ClientState> clients_;
  size_t encoded_count_ = 0;
};

}  // namespace fenceline::session
