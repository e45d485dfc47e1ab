// A process's log on standard error. Lines pass through a queue to a writer thread, so a reader
// that pauses blocks no caller and loses no line.
//
// Limit: kMaxQueuedBytes. Further lines are dropped, and a line in their position counts them. The
// destructor waits at most kExitTimeout for the reader. Thread: any.
#pragma once

#include <memory>

#include <spdlog/fwd.h>

#include "wire/endpoint.h"

namespace fenceline::node {

class NodeLog {
 public:
  explicit NodeLog(const std::string& process_name);
  explicit NodeLog(Principal self) : NodeLog(to_string(self)) {}

  void write(wire::LogLevel level, std::string_view message);

 private:
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace fenceline::node
