// The messages between a mirror and a consumer, which is a subscriber or another mirror. The
// consumer sends every request. A later request of a type replaces an unanswered one.
//
// Invariant: a link carries history of one generation, that of its first serving MirrorStatus.
// A mirror sets memory::CheckpointReply::retained_seek_key only if a gap can lie between that
// checkpoint and the request's target.
// Thread: any; these are values. Decoded views point into their frame.
#pragma once

#include "memory/protocol/history_summary.h"

namespace fenceline::learner {

struct MirrorStatusRequest {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType;
  static constexpr FormatLevel kFirstFormat = 7;
};

struct MirrorStatus {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 1;
  static constexpr FormatLevel kFirstFormat = 7;
  config::SignedGeneration generation;
  // The time since a memory majority was last known to be in `generation`. It is absent if that was
  // too long ago. The mirror then serves nothing, because its history may have been abandoned.
  std::optional<Duration> confirmation_age;
  // A barrier that the mirror started a moment ago has passed.
  bool is_current = false;
  uint64_t batch_count = 0;
  // Of the newest checkpoint.
  uint64_t checkpoint_batch_count = 0;
  // The seek key after which the mirror stores every batch.
  uint64_t retained_seek_key = 0;
  // The seek key up to which both the cluster's retention rule and this mirror have removed the
  // history. A gap, a late start and the mirror's own limits do not raise it.
  uint64_t expired_seek_key = 0;
  FENCELINE_FIELDS(generation, confirmation_age, is_current, batch_count, checkpoint_batch_count,
                   retained_seek_key, since<8>(expired_seek_key))
};

// Streams the batches from `first_batch` on in memory::HistoryReply messages, also those that are
// decided later. The stream pauses once it has reached `max_bytes`. A request with the same
// `request_id` only raises that limit.
struct FollowRequest {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 2;
  static constexpr FormatLevel kFirstFormat = 7;
  uint64_t request_id = 0;
  uint64_t first_batch = 0;
  uint64_t max_bytes = 0;
  FENCELINE_FIELDS(request_id, first_batch, max_bytes)
};

// The mirror starts a barrier at its own source, and replies once that has passed.
struct BarrierRequest {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 3;
  static constexpr FormatLevel kFirstFormat = 7;
  uint64_t request_id = 0;
  FENCELINE_FIELDS(request_id)
};

struct BarrierReply {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 4;
  static constexpr FormatLevel kFirstFormat = 7;
  uint64_t request_id = 0;
  // It includes every batch that was decided before the request.
  uint64_t batch_count = 0;
  FENCELINE_FIELDS(request_id, batch_count)
};

// From the operator, for accept-loss. The reply is one memory::HistoryReply, which is empty at the
// end. A mirror also answers while no source confirms its generation.
struct TailRequest {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 10;
  static constexpr FormatLevel kFirstFormat = 7;
  uint64_t generation = 0;
  uint64_t first_batch = 0;
  FENCELINE_FIELDS(generation, first_batch)
};

using MirrorRequest =
    std::variant<memory::CheckpointRequest, MirrorStatusRequest, FollowRequest, BarrierRequest,
                 TailRequest, memory::HistorySummaryRequest, memory::HistoryRequest>;
using MirrorMessage =
    std::variant<memory::HistoryReply, memory::CheckpointReply, MirrorStatus, BarrierReply>;

}  // namespace fenceline::learner
