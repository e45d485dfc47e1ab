#include "simulation/lease_promises.h"

namespace fenceline::simulation {
namespace {

// An empty `cause` counts the open sessions.
size_t count_sessions(const SubscriberProcess& subscriber, const ProcessGroup& clients,
                      std::optional<SessionCloseCause> cause) {
  const auto& events = subscriber.get_session_events();
  return std::ranges::count_if(clients, [&](const Process* client) {
    const auto event = events.find(client->get_index());
    return event != events.end() && event->second.cause == cause;
  });
}

}  // namespace

void check_leases_last(Simulation& simulation, const SubscriberProcess& subscriber,
                       const ProcessGroup& clients) {
  simulation.run_for(kLeaseCloseTimeout);
  // A client that restarted as read-only no longer renews the session of its previous process.
  ProcessGroup holders = clients;
  std::erase_if(holders, [](const Process* client) {
    return client->get_metric("opened_sessions_total") == 0;
  });
  if (const size_t count = count_sessions(subscriber, holders, SessionCloseCause::kLeaseExpired)) {
    simulation.get_history().report_violation("P5: the sessions of {} live clients expired", count);
  }
}

void check_leases_end(Simulation& simulation, const SubscriberProcess& subscriber,
                      const ProcessGroup& clients) {
  const auto count_open_sessions = [&] {
    return count_sessions(subscriber, clients, std::nullopt);
  };
  if (!simulation.wait_until([&] { return count_open_sessions() == 0; }, kLeaseCloseTimeout)) {
    simulation.get_history().report_violation("P5: the sessions of {} dead clients stay open",
                                              count_open_sessions());
  }
}

}  // namespace fenceline::simulation
