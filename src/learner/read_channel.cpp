#include "learner/read_channel.h"

#include <algorithm>

namespace fenceline::consensus {
namespace {

constexpr Duration kMinTimeout = std::chrono::milliseconds(50);
constexpr Duration kMaxInitialTimeout = std::chrono::milliseconds(400);
constexpr Duration kMaxTimeout = std::chrono::milliseconds(1600);
constexpr Duration kInitialBackoff = std::chrono::milliseconds(1);
constexpr uint32_t kMaxDoublingCount = 5;

}  // namespace

bool ReadChannel::poll_idle() {
  if (read_ &&
      (memory_->get_time() >= read_->deadline || memory_->get_link(read_->node) != read_->link)) {
    if (!is_backing_off_) {
      fail_read();
    }
    read_.reset();
  }
  return !read_;
}

void ReadChannel::finish_read() {
  read_.reset();
  failure_count_ = 0;
}

void ReadChannel::fail_read() {
  memory_->record_failed_read(read_->node);
  read_->deadline = memory_->get_time() + kInitialBackoff * (1 << failure_count_);
  is_backing_off_ = true;
  failure_count_ = std::min(failure_count_ + 1, kMaxDoublingCount);
}

void ReadChannel::start_read(NodeSet candidates) {
  read_ = memory_->start_read(candidates);
  read_->deadline = memory_->get_time() + get_timeout();
  is_backing_off_ = false;
  request_time_ = memory_->get_time();
}

bool ReadChannel::take_frame() {
  if (!read_ || is_backing_off_ || read_->replies.empty()) {
    return false;
  }
  frame_ = std::move(read_->replies.front());
  read_->replies.pop_front();
  if (request_time_) {
    last_latency_ = memory_->get_time() - *request_time_;
    request_time_.reset();
  }
  read_->deadline = memory_->get_time() + get_timeout();
  return true;
}

Duration ReadChannel::get_timeout() const {
  const Duration initial_timeout = std::clamp(2 * last_latency_, kMinTimeout, kMaxInitialTimeout);
  return std::min(initial_timeout * (1 << failure_count_), kMaxTimeout);
}

}  // namespace fenceline::consensus
