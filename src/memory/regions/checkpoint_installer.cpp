#include "memory/regions/checkpoint_installer.h"

namespace fenceline::memory {
namespace {

// 131 MB/s. A step takes about 30 us.
constexpr size_t kStepBytes = 32 * kKiB;
constexpr Duration kStepInterval = std::chrono::microseconds(250);

}  // namespace

CheckpointInstaller::CheckpointInstaller(NodeContext& context, const Checkpoint& checkpoint,
                                         ByteView encoded, size_t state_size)
    : context_(context),
      checkpoint_(checkpoint),
      unhashed_bytes_(encoded.last(state_size)),
      encoded_(encoded),
      next_step_time_(context.host.get_time()) {}

CheckpointInstaller::Status CheckpointInstaller::poll() {
  const TimePoint now = context_.host.get_time();
  if (now < next_step_time_) {
    return Status::kInProgress;
  }
  // The rate holds even if the node's rounds are long.
  const size_t step_bytes = kStepBytes * (1 + (now - next_step_time_) / kStepInterval);
  next_step_time_ = now + kStepInterval;

  if (unhashed_bytes_.size() > step_bytes) {
    hasher_.update(unhashed_bytes_.first(step_bytes));
    unhashed_bytes_ = unhashed_bytes_.subspan(step_bytes);
    return Status::kInProgress;
  }
  if (!verify_state()) {
    return Status::kBadState;
  }
  // The mirror has appended another checkpoint. A restart in steps could starve.
  if (!context_.state.can_extend_checkpoint(parts_)) {
    return context_.install_checkpoint(checkpoint_, encoded_) ? Status::kInstalled
                                                              : Status::kRefused;
  }
  const ByteView rest = encoded_.subspan(appended_size_);
  if (rest.size() <= step_bytes) {
    return context_.install_checkpoint(checkpoint_, rest, parts_) ? Status::kInstalled
                                                                  : Status::kRefused;
  }
  appended_size_ += step_bytes;
  return context_.state.extend_checkpoint(rest.first(step_bytes), parts_) ? Status::kInProgress
                                                                          : Status::kRefused;
}

bool CheckpointInstaller::verify_state() {
  if (!is_state_valid_) {
    is_state_valid_ =
        hasher_.update(std::exchange(unhashed_bytes_, {})).finish() == checkpoint_.state_digest;
  }
  return *is_state_valid_;
}

}  // namespace fenceline::memory
