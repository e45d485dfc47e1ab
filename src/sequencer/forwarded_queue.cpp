#include "sequencer/forwarded_queue.h"

#include "session/session_crypto.h"

namespace fenceline::sequencer {

ForwardedQueue::ForwardedQueue(const ReplicaContext& context)
    : context_(context), followers_(context.config.get_replica_count()) {}

void ForwardedQueue::enqueue_escalation(ReplicaId follower, const ForwardedEntries& message,
                                        const std::vector<Entry>& entries,
                                        const BatchBuilder& builder) {
  auto next = std::find_if(entries.begin(), entries.end(), [&](const Entry& entry) {
    return builder.classify_entry(entry) != EntryStatus::kObsolete;
  });
  Follower& sender = followers_[follower.value];
  if (next == entries.end() || next->sequence >= message.end_sequence || sender.has_forged) {
    return;
  }
  const Escalation& escalation = message.escalation;
  if (sender.entries.get_size_bytes() + escalation.entries.size() > kMaxForwardedQueueBytes) {
    ++context_.counters.refused_queue_full;
    return;
  }
  if (!sender.verification_budget.take_token(context_.host.get_time())) {
    ++context_.counters.refused_rate_limit;
    return;
  }
  const ClientState& client = context_.state.get_clients()[next->client.value];
  if (!verify_escalation(client.key, context_.config.id, escalation.entries,
                         escalation.signature)) {
    // A correct follower can be at another registry position, and so verify an opening with another
    // key. The key of an open session is the same everywhere.
    sender.has_forged = next->kind != EntryKind::kOpenSession;
    ++context_.counters.detected_forged_escalations;
    return;
  }
  ++context_.counters.admitted_escalations;
  // Only the first entry may need a signature check of its own, which bounds the cost per token.
  do {
    sender.entries.push_run(wire::encode(*next));
    ++entry_count_;
    ++next;
  } while (next != entries.end() && next->sequence < message.end_sequence &&
           client.has_open_session(next->session) &&
           !client.requires_signature(next->kind, builder.get_term()));
}

void ForwardedQueue::fill_batch(BatchBuilder& builder) {
  if (is_empty()) {
    return;
  }
  ++first_follower_index_;
  for (size_t offset = 0; offset < followers_.size(); ++offset) {
    EntryQueue& entries = followers_[(first_follower_index_ + offset) % followers_.size()].entries;
    while (!entries.is_empty()) {
      if (!serve_entry(entries, builder)) {
        return;
      }
    }
  }
}

bool ForwardedQueue::serve_entry(EntryQueue& entries, BatchBuilder& builder) {
  const QueuedEntry front = entries.peek_entry();
  if (!builder.has_room(front.encoded.size())) {
    return false;
  }
  // From the client to a follower, and from there to the leader.
  const wire::CausalPath path = wire::CausalPath{}.add_message().add_message();
  const EntryStatus status = builder.classify_entry(front.entry);
  if (status == EntryStatus::kNext) {
    builder.append_entry(front.entry, front.encoded, path);
  } else if (status == EntryStatus::kNextWithSignature) {
    if (!builder.has_room_for_signature()) {
      return false;
    }
    builder.append_signed_entry(front.entry, front.encoded, path);
  }
  entries.pop_entry(front);
  --entry_count_;
  return true;
}

}  // namespace fenceline::sequencer
