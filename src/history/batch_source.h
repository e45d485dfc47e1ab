// Decided history that a new generation keeps, wherever it is stored.
//
// Thread: one. The functions block.
#pragma once

#include <functional>

#include "history/node_reader.h"

namespace fenceline::history {

class BatchSource {
 public:
  using BatchVisitor = std::function<Result<>(ByteView)>;

  virtual ~BatchSource() = default;

  // The newest readable checkpoint up to `max_batch_count`, or else the empty history.
  [[nodiscard]] virtual LoadedCheckpoint read_checkpoint(uint64_t max_batch_count) = 0;
  [[nodiscard]] virtual Result<> visit_batches(uint64_t first_batch, uint64_t end_batch,
                                               const BatchVisitor& visit) = 0;
};

}  // namespace fenceline::history
