// Encodes a LogState in short steps, from a snapshot of its clients. All replicas take a checkpoint
// at the same batch, so the time of a single step would delay every order.
//
// Thread: that of its owner.
#pragma once

#include "session/log_state.h"

namespace fenceline::session {

class CheckpointEncoder {
 public:
  // `state` must outlive the encoder, and not be replaced.
  explicit CheckpointEncoder(LogState& state);

  // Appends the next part of the checkpoint to `output`. Returns whether more remains.
  bool append_part(Bytes& output);

 private:
  // The encodings of the fields before and after the clients. The first part empties `head_`.
  Bytes head_;
  Bytes tail_;
  ClientTable* clients_;
};

}  // namespace fenceline::session
