#include "learner/read_channel.h"

#include <algorithm>

namespace fenceline::learner {
namespace {

constexpr Duration kMinTimeout = std::chrono::milliseconds(50);
constexpr Duration kMaxInitialTimeout = std::chrono::milliseconds(400);
constexpr Duration kMaxTimeout = std::chrono::milliseconds(1600);
constexpr Duration kInitialBackoff = std::chrono::milliseconds(1);
constexpr uint32_t kMaxDoublingCount = 5;
// More than the transport's heartbeats in one timeout.
constexpr uint64_t kMinProgressBytes = kKiB;

}  // namespace

bool ReadChannel::poll_idle() {
  if (!read_) {
    return true;
  }
  const bool is_connected = memory_->get_link(read_->node) == read_->link;
  const bool is_outpaced =
      is_connected && !is_backing_off_ && probe_.poll_faster_source(*memory_, *read_, candidates_);
  if (is_connected && !is_outpaced &&
      (memory_->get_time() < read_->deadline || (!is_backing_off_ && extend_deadline()))) {
    return false;
  }
  if (!is_backing_off_) {
    fail_read();
    std::shared_ptr<PendingRead>& overdue = overdue_reads_[read_->node];
    if (!overdue || overdue->link != read_->link) {
      overdue = read_;
    }
  }
  read_.reset();
  return true;
}

// The reply may be in transit, or queued behind other frames. Those frames can continue for ever,
// so a ping marks the end of that queue: once it returns, the node itself is late.
bool ReadChannel::extend_deadline() {
  const TimePoint now = memory_->get_time();
  if (memory_->get_host().get_received_byte_count(read_->link) >=
      received_byte_count_ + kMinProgressBytes) {
    // A congested link delivers in bursts, with gaps that grow with its queue.
    silence_deadline_ = now + std::min(now - read_->start_time, kMaxTimeout);
  }
  if (now >= silence_deadline_ ||
      (ping_id_ && memory_->has_answered_ping(read_->node, *ping_id_))) {
    return false;
  }
  if (!ping_id_) {
    ping_id_ = memory_->start_ping(read_->node);
  }
  restart_timeout();
  return true;
}

void ReadChannel::finish_read() {
  read_.reset();
  overdue_reads_.clear();
  is_reply_accepted_ = false;
  failure_count_ = 0;
}

void ReadChannel::fail_read() {
  memory_->record_failed_read(read_->node);
  read_->deadline = memory_->get_time() + kInitialBackoff * (1 << failure_count_);
  is_backing_off_ = true;
  is_reply_accepted_ = false;
  failure_count_ = std::min(failure_count_ + 1, kMaxDoublingCount);
}

void ReadChannel::await_reply(std::shared_ptr<PendingRead> read) {
  read_ = std::move(read);
  is_backing_off_ = false;
  ping_id_.reset();
  silence_deadline_ = {};
  restart_timeout();
}

void ReadChannel::restart_timeout() {
  const Duration timeout =
      std::clamp(2 * last_latency_, kMinTimeout, kMaxInitialTimeout) * (1 << failure_count_);
  read_->deadline = memory_->get_time() + std::min(timeout, kMaxTimeout);
  received_byte_count_ = memory_->get_host().get_received_byte_count(read_->link);
}

std::shared_ptr<PendingRead> ReadChannel::take_answered_read() {
  if (std::exchange(is_reply_accepted_, false)) {
    overdue_reads_.clear();
  }
  if (read_ && !is_backing_off_ && !read_->replies.empty()) {
    return read_;
  }
  const auto answered = std::ranges::find_if(
      overdue_reads_, [](const auto& entry) { return !entry.second->replies.empty(); });
  if (answered == overdue_reads_.end()) {
    return nullptr;
  }
  std::shared_ptr<PendingRead> read = overdue_reads_.extract(answered).mapped();
  // The late reply may be a refusal.
  if (read_ && !is_backing_off_) {
    overdue_reads_.try_emplace(read_->node, read_);
  }
  return read;
}

bool ReadChannel::take_frame() {
  std::shared_ptr<PendingRead> read = take_answered_read();
  if (!read) {
    return false;
  }
  frame_ = std::move(read->replies.front());
  frame_format_ = read->reply_format;
  read->replies.pop_front();
  if (!std::exchange(read->is_answered, true)) {
    last_latency_ = memory_->get_time() - read->start_time;
  }
  is_reply_accepted_ = true;
  await_reply(std::move(read));
  return true;
}

}  // namespace fenceline::learner
