#include "node/node_log.h"

#include <poll.h>
#include <unistd.h>

#include <climits>

#include <spdlog/async.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

namespace fenceline::node {
namespace {

constexpr size_t kMaxQueuedMessages = 1024;

// Drops a line that would block, so that the process can exit while standard error is a full pipe.
class NonBlockingStderrSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    if (::poll(&request, 1, 0) == 1 && request.revents == POLLOUT) {
      std::ignore = ::write(STDERR_FILENO, line.data(), std::min<size_t>(line.size(), PIPE_BUF));
    }
  }

  void flush_() override {}
};

}  // namespace

NodeLog::NodeLog(const std::string& process_name)
    : writer_thread_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedMessages, 1)) {
  logger_ = std::make_shared<spdlog::async_logger>(
      process_name, std::make_shared<NonBlockingStderrSink>(), writer_thread_,
      spdlog::async_overflow_policy::overrun_oldest);
  logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
}

void NodeLog::write(wire::LogLevel level, std::string_view message) {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  logger_->log(kLevels.at(static_cast<size_t>(level)), "{}", message);
}

}  // namespace fenceline::node
