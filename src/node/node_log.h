// A node's log on standard error. Messages pass through a bounded queue to a writer thread; when
// the queue is full or nobody reads standard error, messages are dropped.
//
// Thread: any.
#pragma once

#include <memory>

#include <spdlog/fwd.h>

#include "wire/endpoint.h"

namespace spdlog::details {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace fenceline::node {

class NodeLog {
 public:
  explicit NodeLog(const std::string& process_name);
  explicit NodeLog(Principal self) : NodeLog(to_string(self)) {}

  void write(wire::LogLevel level, std::string_view message);

 private:
  std::shared_ptr<spdlog::logger> logger_;
  // Declared last, so that the thread ends before the logger does.
  std::shared_ptr<spdlog::details::thread_pool> writer_thread_;
};

}  // namespace fenceline::node
