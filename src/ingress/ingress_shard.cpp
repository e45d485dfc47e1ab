#include "ingress/ingress_shard.h"

#include "base/prefetch.h"
#include "ingress/pacing.h"
#include "ingress/submission_decoder.h"
#include "sequencer/per_client.h"
#include "session/channel_protocol.h"

namespace fenceline::ingress {
namespace {

// A busy shard reports as often as the LoadController samples. After its last event it waits for
// the longer time, so that a quiet market does not wake two threads again for each order.
constexpr Duration kMinReportInterval = std::chrono::microseconds(500);
constexpr Duration kMaxReportInterval = std::chrono::milliseconds(10);

template <typename Message>
void send_to_core(wire::ShardHost& host, const Message& message, ByteView tail = {}) {
  write_shard_frame<ShardMessage>([&](size_t size) { return host.allocate_core_frame(size); },
                                  message, tail);
}

// Returns false unless `frame` is exactly one `message`.
template <typename Message>
bool decode_frame(ByteView frame, FormatLevel format, Message& message) {
  if (frame.empty() || frame.front() != Message::kType) {
    return false;
  }
  wire::Reader reader(frame.subspan(1), format);
  return reader.read(message) && reader.is_at_end();
}

}  // namespace

IngressShard::IngressShard(wire::ShardHost& host, const ShardOptions& options)
    : host_(host),
      assembler_(host, options, bindings_, scheduler_, report_),
      run_{.max_entry_count = options.max_bundle_entries, .max_cost = kShardWindowCost} {}

bool IngressShard::on_frame(wire::LinkId link, ByteView frame) {
  const FormatLevel format = host_.get_link_format(link);
  session::ChannelFrame channel_frame;
  const bool is_channel = decode_frame(frame, format, channel_frame);
  session::Submission submission;
  if (!decode_frame(is_channel ? channel_frame.frame : frame, format, submission) ||
      submission.first_sequence == 0 || !decode_submission(submission, decoded_entries_)) {
    return false;
  }
  const ClientId client = decoded_entries_.front().client;
  if (client.value >= bindings_.size()) {
    return false;
  }
  // Only the route proves that the sender is this client.
  const ShardBinding& binding = bindings_[client.value];
  return binding.link == link && binding.is_channel == is_channel &&
         (!is_channel || binding.channel == channel_frame.channel.value) &&
         binding.session == submission.session && binding.move_number == submission.move_number &&
         handle_submission(client, submission);
}

bool IngressShard::handle_submission(ClientId client, const session::Submission& submission) {
  ShardBinding& binding = bindings_[client.value];
  has_unreported_event_ = true;
  report_.submission_weight +=
      compute_submission_weight(submission.entries.size(), binding.is_channel);
  report_.rejected_mac_sets.set(submission.excluded_replicas % report_.rejected_mac_sets.size());
  binding.excluded_replicas = submission.excluded_replicas;
  if (submission.first_sequence <= binding.applied_sequence) {
    assembler_.repeat_acknowledgments(client, submission.first_sequence, decoded_entries_.size());
  }
  if (!binding.is_accepting) {
    return false;
  }
  if (submission.first_sequence > binding.next_sequence) {
    report_.refused_sequence_gap += early_runs_.store_run(client, submission) ? 0 : 1;
    return true;
  }
  // The core measures how long a client that resends has waited.
  const bool is_resent = submission.first_sequence < binding.next_sequence;
  const uint64_t first_new_sequence = binding.next_sequence;
  enqueue_new_entries(client, submission.first_sequence, submission.entries, submission.path);
  enqueue_early_runs(client);
  assembler_.get_timer().record_arrivals(client, binding, first_new_sequence, host_.get_time());
  return !is_resent;
}

void IngressShard::enqueue_early_runs(ClientId client) {
  while (const auto run = early_runs_.take_run(client, bindings_[client.value].next_sequence)) {
    const bool is_well_formed = session::decode_entries(run->entries, decoded_entries_);
    FENCELINE_CHECK(is_well_formed);
    enqueue_new_entries(client, run->first_sequence, run->entries, run->path);
  }
}

void IngressShard::enqueue_new_entries(ClientId client, uint64_t first_sequence, ByteView run,
                                       wire::CausalPath path) {
  uint64_t& next_sequence = bindings_[client.value].next_sequence;
  report_.resent_submissions += first_sequence < next_sequence ? 1 : 0;
  if (bindings_[client.value].is_throttled &&
      throttle_new_entries(client, first_sequence, run, path)) {
    return;
  }
  uint64_t sequence = first_sequence;
  for (const session::Entry& entry : decoded_entries_) {
    const size_t size = session::get_entry_size(entry);
    if (sequence >= next_sequence) {
      // While no client waits, an entry needs no queue.
      if (!scheduler_.is_empty() ||
          !run_.append_entry(run.first(size), session::has_signature(entry))) {
        break;
      }
      run_.path = run_.path.join(path);
      ++next_sequence;
    }
    ++sequence;
    run = run.subspan(size);
  }
  if (run.empty()) {
    return;
  }
  if (scheduler_.enqueue_entries(client, run, path)) {
    next_sequence = first_sequence + decoded_entries_.size();
  } else {
    ++report_.refused_queue_full;
  }
}

bool IngressShard::throttle_new_entries(ClientId client, uint64_t first_sequence, ByteView run,
                                        wire::CausalPath path) {
  uint64_t& next_sequence = bindings_[client.value].next_sequence;
  std::span<const session::Entry> entries = decoded_entries_;
  for (; !entries.empty() && first_sequence < next_sequence; ++first_sequence) {
    run = run.subspan(session::get_entry_size(entries.front()));
    entries = entries.subspan(1);
  }
  if (entries.empty() || throttle_.try_admit(client, entries, host_.get_time())) {
    return false;
  }
  if (throttle_.hold_entries(client, run, path)) {
    next_sequence += entries.size();
    report_.throttled_entries += entries.size();
  } else {
    ++report_.refused_queue_full;
  }
  return true;
}

void IngressShard::on_core_frame(ByteView frame) {
  has_unreported_event_ = true;
  visit_shard_frame<CoreMessage>(
      frame, [this](const auto& message, ByteView tail) { handle_message(message, tail); });
}

void IngressShard::handle_message(const BindSession& message, ByteView /*tail*/) {
  ShardBinding& binding = sequencer::get_or_create(bindings_, message.client);
  const SessionPosition& position = message.position;
  if (binding.session != position.session || binding.move_number != position.move_number) {
    handle_message(UnbindSession{message.client, /*should_discard_entries=*/true}, {});
    binding = {.session = position.session, .move_number = position.move_number};
  }
  binding.mac_key = message.mac_key;
  binding.link = message.route.link;
  binding.channel = message.route.channel.value_or(0);
  binding.is_channel = message.route.channel.has_value();
  binding.excluded_replicas = message.excluded_replicas;
  binding.applied_sequence = position.sequence;
  binding.next_sequence = std::max(binding.next_sequence, position.sequence + 1);
  binding.is_accepting = message.should_accept_entries;
  if (message.should_repeat_move_acknowledgment) {
    assembler_.repeat_acknowledgments(message.client, 0, 1);
  }
}

void IngressShard::handle_message(const UnbindSession& message, ByteView /*tail*/) {
  ShardBinding& binding = bindings_[message.client.value];
  binding.is_accepting = false;
  early_runs_.discard_runs(message.client);
  if (message.should_discard_entries) {
    throttle_.remove_client(message.client);
    binding.is_throttled = false;
    scheduler_.discard_entries(message.client);
    binding.next_sequence = binding.applied_sequence + 1;
  }
}

void IngressShard::handle_message(const LimitSession& message, ByteView /*tail*/) {
  bool& is_throttled = bindings_[message.client.value].is_throttled;
  // Held entries keep their order after the limit is lifted.
  is_throttled = is_throttled || !message.limit.is_unlimited();
  if (is_throttled) {
    throttle_.set_limit(message.client, message.limit, host_.get_time() - message.idle_duration);
  }
}

void IngressShard::handle_message(const WindowUpdate& message, ByteView /*tail*/) {
  outstanding_cost_ -= message.returned_cost;
  window_cost_ = message.window_cost;
  run_.max_cost = window_cost_ - std::min(outstanding_cost_, window_cost_);
}

void IngressShard::handle_message(const AppliedRun& run, ByteView entries) {
  constexpr size_t kPrefetchBytes = 4 * sizeof(AppliedEntry);
  while (!entries.empty()) {
    if (entries.size() > kPrefetchBytes) {
      ByteView upcoming = entries.subspan(kPrefetchBytes);
      prefetch_object(bindings_[take_struct<AppliedEntry>(upcoming).client.value]);
    }
    const auto entry = take_struct<AppliedEntry>(entries);
    ShardBinding& binding = bindings_[entry.client.value];
    if (binding.session == entry.session && binding.move_number == entry.move_number) {
      binding.applied_sequence = entry.sequence;
      binding.next_sequence = std::max(binding.next_sequence, entry.sequence + 1);
    }
    assembler_.add_entry(run, entry);
  }
}

TimePoint IngressShard::poll() {
  const TimePoint release_time =
      throttle_.is_empty() ? kNoDeadline : throttle_.release_entries(host_.get_time());
  do {
    if (!scheduler_.is_empty()) {
      scheduler_.fill_bundle(run_, host_.get_time());
    }
    send_run();
  } while (!scheduler_.is_empty() && run_.max_cost > 0);
  return std::min(release_time, send_report());
}

void IngressShard::send_run() {
  if (run_.entry_count == 0) {
    return;
  }
  send_to_core(host_, EntryRun{{run_.entry_count, run_.signature_count}, run_.path}, run_.entries);
  outstanding_cost_ += run_.get_cost();
  run_.clear_entries();
  handle_message(WindowUpdate{.window_cost = window_cost_}, {});
}

TimePoint IngressShard::send_report() {
  if (!has_unreported_event_) {
    return kNoDeadline;
  }
  if (host_.get_time() < last_report_time_ + kMinReportInterval) {
    return last_report_time_ + kMaxReportInterval;
  }
  report_.queued_bytes = scheduler_.get_queued_bytes() + throttle_.get_held_bytes();
  report_.round_duration = scheduler_.get_round_duration();
  send_to_core(host_, std::exchange(report_, {}));
  has_unreported_event_ = false;
  last_report_time_ = host_.get_time();
  return kNoDeadline;
}

}  // namespace fenceline::ingress
