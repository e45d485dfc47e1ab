#include "history/unplanned_history.h"

#include "base/error.h"
#include "history/mirrored_history.h"

namespace fenceline::history {

Result<> UnplannedHistory::copy_batches() {
  Result<ClusterSnapshot>& snapshot = context_.snapshot;
  // The other sources may hold what this fails to read.
  std::ignore =
      snapshot ? snapshot->visit_batches(context_.builder.get_batch_count(),
                                         snapshot->get_decided_batch_count(), context_.copy_batch)
               : Result<>();
  FENCELINE_RETURN_IF_ERROR(context_.nodes.require_majority());
  std::ranges::for_each(context_.mirrors.list_failures(), context_.options.report_warning);
  first_tail_batch_ = context_.builder.get_batch_count();
  FENCELINE_RETURN_IF_ERROR(copy_mirrored_tail());
  return snapshot ? copy_remaining_old_batches() : Result<>();
}

// Another mirror or an archive can hold more than the standby's mirrors and the old memory nodes.
Result<> UnplannedHistory::copy_mirrored_tail() {
  if (!context_.options.read_mirrored_tail) {
    return {};
  }
  Result<std::vector<Bytes>> tail = context_.options.read_mirrored_tail(
      context_.mirrors.get_generation(),
      {first_tail_batch_, context_.builder.get_history_digest()});
  FENCELINE_RETURN_IF_ERROR(tail);
  tail_ = std::move(*tail);
  for (const Bytes& batch : tail_) {
    FENCELINE_RETURN_IF_ERROR(context_.copy_batch(batch));
  }
  return {};
}

// Only the operator gives up batches that the old memory nodes have proven decided.
Result<> UnplannedHistory::copy_remaining_old_batches() {
  size_t byte_count = 0;
  const Result<> copied = context_.snapshot->visit_batches(
      context_.builder.get_batch_count(), context_.snapshot->get_decided_batch_count(),
      [&](ByteView batch) -> Result<> {
        if (std::exchange(byte_count, byte_count + batch.size()) > kMaxMirroredTailBytes) {
          return make_error(ErrorCode::kUnavailable, "over {} MiB follow a gap",
                            kMaxMirroredTailBytes / kMiB);
        }
        return context_.copy_batch(tail_.emplace_back(copy_bytes(batch)));
      });
  FENCELINE_RETURN_IF_ERROR(context_.nodes.require_majority());
  if (!copied && !context_.options.can_skip_unreadable_data) {
    return make_error(
        ErrorCode::kUnavailable,
        "the old site's memory nodes hold decided history after slot {} that cannot be copied "
        "({}). Start the servers that hold that batch; or else save their history with "
        "`fenceline export`, and give it up with --skip-unreadable-data",
        context_.builder.get_machine().get_last_slot(), copied.error().message);
  }
  if (!copied) {
    context_.options.report_warning("the old site's memory nodes: " + copied.error().message);
  }
  return {};
}

}  // namespace fenceline::history
