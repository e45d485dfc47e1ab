#include "history/batch_copier.h"

namespace fenceline::history {
namespace {

// Each CopyBatches waits for a round trip and a sync.
constexpr size_t kCopyRunBytes = 2 * kMiB;

}  // namespace

Result<> BatchCopier::add_batch(ByteView batch) {
  memory::append_register(run_, batch);
  ++buffered_count_;
  byte_count_ += batch.size();
  return run_.size() >= kCopyRunBytes ? flush_batches() : Result<>();
}

Result<> BatchCopier::flush_batches() {
  const uint64_t first_batch = first_batch_;
  first_batch_ += std::exchange(buffered_count_, 0);
  const Bytes run = std::exchange(run_, {});
  return run_step_([&](NodeSource& node) {
    return is_sealed(node)
               ? send_command(node, {memory::CopyBatches{generation_, first_batch, run}})
               : Result<>();
  });
}

}  // namespace fenceline::history
