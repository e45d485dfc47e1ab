#include "gateway/worker.h"

namespace fenceline::gateway {
namespace {

// A login costs about 0.6 ms of key agreements. Thousands in one round would stall the orders and
// heartbeats of all members, and would make each other time out.
constexpr size_t kMaxLoginsPerRound = 2;
// More would only wait in the replicas, where the login's timeout runs.
constexpr size_t kMaxOpeningWeight = 100;
// An update costs a send, and a batch acknowledges many members at once. New orders must not wait
// for all those sends. The share of the backlog keeps a saturated thread's answers flowing.
constexpr size_t kMinUpdatesPerRound = 8;
constexpr size_t kMaxBacklogRounds = 4;
// Holds a few hundred members.
constexpr size_t kOrderHeapBytes = 16 * kMiB;

}  // namespace

Worker::Worker(const Service& service, Poller poller, PortKind port)
    : thread_(std::move(poller)), context_{service, thread_.get_poller()} {
  const bool takes_orders = port == PortKind::kOrder;
  thread_.start(takes_orders ? "order-worker" : "feed-worker", [this] { finish_round(); },
                {.heap_bytes = takes_orders ? kOrderHeapBytes : 0, .is_polling = takes_orders});
}

void Worker::add_connection(AuthenticatedSocket socket) {
  ++context_.counters.connections;
  thread_.post_task([this, socket = std::make_shared<AuthenticatedSocket>(std::move(socket))] {
    // An older login of the account must not open a session while this one is queued.
    if (socket->port == PortKind::kOrder) {
      socket->pending_login = context_.pending_logins.add_login(socket->login.client_id);
      const TimePoint now = std::chrono::steady_clock::now();
      PeerProbe probe(socket->socket.descriptor.get(), now);
      if (probe.poll_state(now) == PeerProbe::State::kPending) {
        probed_sockets_.push_back({std::move(*socket), probe});
        return;
      }
    }
    queued_sockets_.push_back(std::move(*socket));
  });
}

void Worker::finish_probes(TimePoint now, bool should_queue_all) {
  next_probe_time_ = now + kTickInterval;
  for (auto& [socket, probe] : std::exchange(probed_sockets_, {})) {
    const PeerProbe::State state = probe.poll_state(now);
    if (state == PeerProbe::State::kPending && !should_queue_all) {
      probed_sockets_.push_back({std::move(socket), probe});
    } else {
      socket.is_peer_unconfirmed = state != PeerProbe::State::kAnswered;
      queued_sockets_.push_back(std::move(socket));
    }
  }
}

bool Worker::can_start_login() const {
  return !queued_sockets_.empty() && context_.opening_weight < kMaxOpeningWeight;
}

void Worker::start_logins(size_t max_count) {
  for (; max_count > 0 && !queued_sockets_.empty(); --max_count, queued_sockets_.pop_front()) {
    connections_.add_connection([this](ConnectionId id) {
      const auto schedule_update = [this, id] { connections_.schedule_update(id); };
      return std::make_unique<Connection>(
          context_, std::move(queued_sockets_.front()), schedule_update,
          [this, schedule_update] { thread_.post_task(schedule_update); });
    });
  }
}

void Worker::visit_connections(std::function<void(Connection&)> visit_connection) {
  thread_.post_task([this, visit_connection = std::move(visit_connection)] {
    finish_probes(std::chrono::steady_clock::now(), /*should_queue_all=*/true);
    start_logins(queued_sockets_.size());
    connections_.visit_connections(visit_connection);
  });
}

void Worker::finish_round() {
  start_logins(can_start_login() ? kMaxLoginsPerRound : 0);
  const TimePoint now = std::chrono::steady_clock::now();
  if (now >= next_probe_time_) {
    finish_probes(now, /*should_queue_all=*/false);
  }
  const size_t previous_count = connections_.get_size();
  connections_.update_connections(
      now, std::max(kMinUpdatesPerRound, connections_.get_scheduled_count() / kMaxBacklogRounds));
  if (connections_.get_scheduled_count() > 0 || can_start_login()) {
    context_.poller.wake_up();
  }
  context_.counters.connections -= previous_count - connections_.get_size();
  last_round_time_.store(now, std::memory_order_relaxed);
}

}  // namespace fenceline::gateway
