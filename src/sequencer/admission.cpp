#include "sequencer/admission.h"

namespace fenceline::sequencer {
namespace {

// An idle leader proposes an empty batch this often, which keeps the log's time current.
constexpr Duration kTimestampInterval = std::chrono::seconds(1);
// After an outage, empty batches advance the log's time before orders are admitted. This many cover
// nearly four days; after a longer outage ordinary batches cover the rest.
constexpr size_t kMaxCatchUpBatches = 32768;
// A follower may send this multiple of its untimed barriers, which covers the timed ones and their
// resends.
constexpr int kBarrierBudgetFactor = 2;
// Clients and each follower have separate limits. Together they leave room for orders in a batch.
constexpr size_t kMaxRequestedBarriers = 1024;
constexpr size_t kMaxForwardedBarriers = kMaxTimedBarriers * kBarrierBudgetFactor;

}  // namespace

Admission::Admission(const ReplicaContext& context, ClientTable& clients, uint64_t term)
    : context_(context),
      builder_(context, term),
      forwarded_(context),
      scheduler_(context, clients),
      read_barrier_budgets_(
          context.config.get_replica_count(),
          TokenBucket(kBarrierForwardingInterval / kBarrierBudgetFactor, kMaxForwardedBarriers)),
      window_(context.config.tuning),
      log_time_(context.state.get_timestamp()),
      next_timestamp_time_(context.host.get_time() + kTimestampInterval) {}

void Admission::on_submission(wire::LinkId link, ByteView run, const std::vector<Entry>& entries,
                              wire::CausalPath path) {
  const Entry& first = entries.front();
  const ClientState& client = context_.state.get_clients()[first.client.value];
  if (client.has_passed(first.session, first.sequence)) {
    ++context_.counters.resent_submissions;
    const uint64_t last_sequence = client.has_open_session(first.session)
                                       ? client.last_entry.sequence
                                       : entries.back().sequence;
    context_.host.send(link, AlreadyDecided{first.session, last_sequence + 1});
  }
  // A restarted client must not wait for the backlog of its previous process. Its first opening is
  // obsolete and would pause its link; its second one makes that backlog obsolete.
  if (first.kind == EntryKind::kOpenSession && entries.size() == 1) {
    const EntryStatus status = builder_.classify_entry(first);
    if (status == EntryStatus::kNextWithSignature) {
      scheduler_.enqueue_opening(first.client, run, path);
    }
    if (status != EntryStatus::kAfterGap) {
      return;
    }
  }
  if (!scheduler_.enqueue_entries(first.client, run, path)) {
    // Closing the link makes the client resend, so no sequence gap remains.
    ++context_.counters.refused_queue_full;
    context_.host.close_link(link);
  }
}

void Admission::on_forwarded_entries(ReplicaId follower, const ForwardedEntries& message,
                                     const std::vector<Entry>& entries) {
  forwarded_.enqueue_escalation(follower, message, entries, builder_);
}

void Admission::on_read_barrier_request(ClientId client, const Nonce& nonce) {
  queue_read_barrier(context_.self, client, nonce);
}

void Admission::on_forwarded_read_barrier(ReplicaId follower, const ForwardedReadBarrier& barrier) {
  if (read_barrier_budgets_[follower.value].take_token(context_.host.get_time())) {
    queue_read_barrier(follower, barrier.client, barrier.nonce);
  } else {
    ++context_.counters.refused_rate_limit;
  }
}

void Admission::queue_read_barrier(ReplicaId source, ClientId client, const Nonce& nonce) {
  if (read_barriers_.is_empty()) {
    read_barrier_counts_ = {};
  }
  size_t& count = read_barrier_counts_[source.value];
  if (count == (source == context_.self ? kMaxRequestedBarriers : kMaxForwardedBarriers)) {
    ++context_.counters.refused_queue_full;
    return;
  }
  ++count;
  read_barriers_.push_run(
      wire::encode(Entry{.kind = EntryKind::kReadBarrier, .client = client, .payload = nonce}));
}

void Admission::offer_registry_change(const config::SignedRegistryChange& change) {
  if (!registry_change_ && !builder_.is_registry_change_undecided()) {
    registry_change_ = change;
  }
}

void Admission::on_batch_decided() {
  if (!window_.is_empty()) {
    context_.counters.commit_latency.record_sample(window_.remove_batch(context_.host.get_time()));
  }
}

TimePoint Admission::get_ready_time() const {
  if (window_.is_full() || builder_.is_registry_change_undecided()) {
    return kNoDeadline;
  }
  if (registry_change_ || !forwarded_.is_empty() || !read_barriers_.is_empty()) {
    return TimePoint{};
  }
  const TimePoint paced_time = window_.is_empty() ? TimePoint{} : next_batch_time_;
  return std::min(std::max(scheduler_.get_ready_time(), paced_time), next_timestamp_time_);
}

std::optional<Proposal> Admission::build_batch() {
  const TimePoint now = context_.host.get_time();
  if (now < get_ready_time()) {
    return std::nullopt;
  }
  const WallTime wall_time = context_.host.get_wall_time();
  const WallTime next_log_time = clamp_timestamp(log_time_, wall_time);
  builder_.start_batch(wall_time);
  if (next_log_time < wall_time && catch_up_batch_count_ < kMaxCatchUpBatches) {
    ++catch_up_batch_count_;
  } else {
    fill_batch();
    if (builder_.get_entry_count() == 0 && now < next_timestamp_time_) {
      return std::nullopt;
    }
    next_timestamp_time_ = now + kTimestampInterval;
    if (scheduler_.get_ready_time() > now) {
      next_batch_time_ = now + context_.config.tuning.min_batch_interval;
    }
  }
  log_time_ = next_log_time;
  window_.add_batch(builder_.get_batch().size(), now);
  return Proposal{builder_.get_batch(), builder_.get_path()};
}

void Admission::fill_batch() {
  if (registry_change_) {
    builder_.append_registry_change(*registry_change_);
    registry_change_.reset();
    return;
  }
  forwarded_.fill_batch(builder_);
  while (!read_barriers_.is_empty()) {
    const QueuedEntry barrier = read_barriers_.peek_entry();
    if (!builder_.has_room(barrier.encoded.size())) {
      break;
    }
    builder_.append_sessionless_entry(barrier.encoded);
    read_barriers_.pop_entry(barrier);
  }
  scheduler_.fill_batch(builder_);
}

}  // namespace fenceline::sequencer
