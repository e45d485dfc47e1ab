#include "node/node_log.h"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <condition_variable>
#include <deque>
#include <thread>

#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>

#include "base/bytes.h"
#include "base/time.h"

namespace fenceline::node {
namespace {

using Clock = std::chrono::steady_clock;

// Holds a login and a close of each of a gateway's members.
constexpr size_t kMaxQueuedBytes = 16 * kMiB;
// A process must exit while standard error is a full pipe.
constexpr std::chrono::seconds kExitTimeout(1);
constexpr int kExitCheckIntervalMs = 50;

class QueuedStderrSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  QueuedStderrSink() = default;
  QueuedStderrSink(const QueuedStderrSink&) = delete;
  QueuedStderrSink& operator=(const QueuedStderrSink&) = delete;
  ~QueuedStderrSink() override { exit_deadline_ = Clock::now() + kExitTimeout; }

 private:
  // Runs under `mutex_`.
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (dropped_count_ > 0 || queued_bytes_ >= kMaxQueuedBytes) {
      logger_name_.assign(message.logger_name.begin(), message.logger_name.end());
      ++dropped_count_;
    } else {
      queue_line(message);
      has_lines_.notify_one();
    }
  }

  void flush_() override {}

  void queue_line(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    queued_bytes_ += lines_.emplace_back(line.data(), line.size()).size();
  }

  void write_lines(const std::stop_token& token) {
    std::unique_lock lock(mutex_);
    while (has_lines_.wait(lock, token, [this] { return !lines_.empty(); })) {
      const std::string line = std::move(lines_.front());
      lines_.pop_front();
      queued_bytes_ -= line.size();
      if (dropped_count_ > 0 && queued_bytes_ < kMaxQueuedBytes / 2) {
        const std::string notice =
            fmt::format("dropped {} log lines, because standard error was not read in time",
                        std::exchange(dropped_count_, 0));
        queue_line({logger_name_, spdlog::level::warn, notice});
      }
      lock.unlock();
      write_line(line);
      lock.lock();
    }
  }

  // A writable pipe takes PIPE_BUF bytes without blocking.
  void write_line(std::string_view line) const {
    while (!line.empty() && Clock::now() < exit_deadline_.load()) {
      pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
      if (::poll(&request, 1, kExitCheckIntervalMs) <= 0) {
        continue;
      }
      const ssize_t size =
          request.revents == POLLOUT
              ? ::write(STDERR_FILENO, line.data(), std::min<size_t>(line.size(), PIPE_BUF))
              : 0;
      if (size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR)) {
        return;
      }
      line.remove_prefix(std::max<ssize_t>(size, 0));
    }
  }

  std::condition_variable_any has_lines_;
  std::deque<std::string> lines_;
  size_t queued_bytes_ = 0;
  uint64_t dropped_count_ = 0;
  std::string logger_name_;
  std::atomic<TimePoint> exit_deadline_ = kNoDeadline;
  // Declared last, so that it ends before the other members do.
  std::jthread writer_{[this](const std::stop_token& token) { write_lines(token); }};
};

}  // namespace

NodeLog::NodeLog(const std::string& process_name)
    : logger_(
          std::make_shared<spdlog::logger>(process_name, std::make_shared<QueuedStderrSink>())) {
  logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
}

void NodeLog::write(wire::LogLevel level, std::string_view message) {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  logger_->log(kLevels.at(static_cast<size_t>(level)), "{}", message);
}

}  // namespace fenceline::node
