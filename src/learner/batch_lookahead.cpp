#include "learner/batch_lookahead.h"

namespace fenceline::learner {

const RegisterQueue* BatchLookahead::collect_batches(const LogReader& reader,
                                                     const memory::LogPrefix& prefix,
                                                     uint64_t index, uint64_t delivered_count,
                                                     TimePoint now) {
  if (reader.get_cached_bytes(prefix.epoch, index) >=
      (now < end_time_ ? kBusyBytes : kStartBytes)) {
    end_time_ = now + kIdleDuration;
  }
  if (now >= end_time_ || !batches_.contains(delivered_count)) {
    batches_.restart_at(delivered_count);
  }
  batches_.trim_below(delivered_count);
  for (index += batches_.get_end_index() - delivered_count;
       now < end_time_ && index < prefix.length &&
       batches_.get_size_from(delivered_count) < kStartBytes;
       ++index) {
    const std::optional<ByteView> value = reader.find_register(prefix, index);
    if (!value) {
      break;
    }
    batches_.append_register(*value);
  }
  return batches_.contains(delivered_count) ? &batches_ : nullptr;
}

}  // namespace fenceline::learner
