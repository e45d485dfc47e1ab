#include "history/server_access.h"

#include <thread>

#include "base/error.h"

namespace fenceline::history {

void run_in_sequence(size_t count, const std::function<void(size_t)>& task) {
  for (size_t index = 0; index < count; ++index) {
    task(index);
  }
}

void run_in_threads(size_t count, const std::function<void(size_t)>& task) {
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    threads.emplace_back(task, index);
  }
}

NodeSources make_unopened_nodes(size_t count) {
  NodeSources nodes;
  while (nodes.size() < count) {
    nodes.emplace_back(make_error(ErrorCode::kUnavailable, "it did not answer"));
  }
  return nodes;
}

}  // namespace fenceline::history
