#include "gateway/worker.h"

namespace fenceline::gateway {

Worker::Worker(const Service& service, Poller poller, const char* thread_name)
    : thread_(std::move(poller)), context_{service, thread_.get_poller()} {
  thread_.start(thread_name, [this] { finish_round(); });
}

void Worker::add_connection(AuthenticatedSocket socket) {
  ++context_.counters.connections;
  thread_.post_task([this, socket = std::make_shared<AuthenticatedSocket>(std::move(socket))] {
    connections_.add_connection([&](ConnectionId id) {
      const auto schedule_update = [this, id] { connections_.schedule_update(id); };
      return std::make_unique<Connection>(
          context_, std::move(*socket), schedule_update,
          [this, schedule_update] { thread_.post_task(schedule_update); });
    });
  });
}

void Worker::visit_connections(std::function<void(Connection&)> visit_connection) {
  thread_.post_task([this, visit_connection = std::move(visit_connection)] {
    connections_.visit_connections(visit_connection);
  });
}

void Worker::finish_round() {
  const TimePoint now = std::chrono::steady_clock::now();
  const size_t previous_count = connections_.get_size();
  connections_.update_connections(now);
  context_.counters.connections -= previous_count - connections_.get_size();
  last_round_time_.store(now, std::memory_order_relaxed);
}

}  // namespace fenceline::gateway
