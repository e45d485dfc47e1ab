#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

bool check_clients_finish(Simulation& simulation, std::string_view phase) {
  if (simulation.wait_until_ready()) {
    return true;
  }
  for (size_t index = 0; index < simulation.get_clients().size(); ++index) {
    const ClientProcess& client = simulation.get_client(index);
    if (client.is_waiting()) {
      simulation.get_history().report_violation(
          "P5: {} has {} and {} unfinished {} orders and reads at the recovery timeout",
          client.get_name(), client.is_ready() ? "a session" : "no session",
          client.get_pending_count(), phase);
    }
  }
  return false;
}

// A client whose history retention has removed must work again after a restart.
void restart_expired_clients(Simulation& simulation) {
  for (size_t index = 0; index < simulation.get_clients().size(); ++index) {
    ClientProcess& client = simulation.get_client(index);
    if (client.get_close_error() && client.get_close_error()->code == ErrorCode::kOutOfRetention) {
      client.get_options().can_skip_order_numbers = true;
      client.restart();
    }
  }
}

bool check_clients(Simulation& simulation, const PromiseOptions& options) {
  if (!check_clients_finish(simulation, "earlier")) {
    return false;
  }
  if (options.first_retained_slot > 1) {
    restart_expired_clients(simulation);
    if (!check_clients_finish(simulation, "resumed")) {
      return false;
    }
  }
  size_t closed_count = 0;
  for (size_t index = 0; index < simulation.get_clients().size(); ++index) {
    ClientProcess& client = simulation.get_client(index);
    client.submit_orders(1);
    client.read_latest_slot();
    if (client.get_close_error() && ++closed_count > options.closed_client_count) {
      simulation.get_history().report_violation("P5: {} was closed: {}", client.get_name(),
                                                client.get_close_error()->message);
    }
  }
  return check_clients_finish(simulation, "new");
}

bool check_subscriber(Simulation& simulation, SubscriberProcess& subscriber,
                      const PromiseOptions& options, Duration timeout = kRecoveryTimeout) {
  subscriber.catch_up();
  const bool is_finished = simulation.wait_until(
      [&] { return subscriber.get_error() || subscriber.get_pending_read_count() == 0; }, timeout);
  const std::optional<Error>& error = subscriber.get_error();
  if (error && error->code == ErrorCode::kOutOfRetention &&
      subscriber.get_next_slot() < options.first_retained_slot) {
    return true;
  }
  if (error || !is_finished) {
    simulation.get_history().report_violation(
        "P1: {} stopped before slot {} with slot {} acknowledged: {}", subscriber.get_name(),
        subscriber.get_next_slot(), simulation.get_history().get_known_slot(),
        error ? error->message : "it did not catch up within the recovery timeout");
    return false;
  }
  return true;
}

// A new generation erases the slots after the shared ones from the history, and the subscribers
// that restart at `first_retained_slot` do not deliver the earlier ones again.
bool read_missing_slots(Simulation& simulation, const PromiseOptions& options) {
  History& history = simulation.get_history();
  const uint64_t end_slot = std::min(options.first_retained_slot, history.get_known_slot() + 1);
  // One subscriber at a time would take so long that further slots expire meanwhile.
  size_t max_subscriber_count = 1;
  for (uint64_t slot = 1; slot < end_slot;) {
    std::map<uint64_t, SubscriberProcess*> subscribers;
    for (; slot < end_slot && subscribers.size() < max_subscriber_count; ++slot) {
      if (!history.get_slots().contains(slot)) {
        SubscriberProcess& subscriber = simulation.add_subscriber(slot);
        // With session events, it would need the previous slot too.
        subscriber.disable_session_events();
        subscriber.restart_from(slot);
        subscribers[slot] = &subscriber;
      }
    }
    const TimePoint deadline = simulation.get_time() + kRecoveryTimeout;
    for (const auto& [first_slot, subscriber] : subscribers) {
      if (!check_subscriber(simulation, *subscriber, options, deadline - simulation.get_time())) {
        return false;
      }
      if (subscriber->get_error() && !history.get_slots().contains(first_slot)) {
        history.record_expired_slot(first_slot);
      }
    }
    max_subscriber_count = std::min<size_t>(2 * max_subscriber_count, 32);
  }
  return true;
}

bool check_subscribers(Simulation& simulation, const PromiseOptions& options) {
  simulation.add_subscriber(options.first_retained_slot);
  for (size_t index = 0; index < simulation.get_subscribers().size(); ++index) {
    if (!check_subscriber(simulation, simulation.get_subscriber(index), options)) {
      return false;
    }
  }
  return read_missing_slots(simulation, options);
}

void trace_metrics(Simulation& simulation) {
  for (const Process* process : simulation.get_network().get_processes()) {
    std::string line = process->is_running() ? "metrics:" : "stopped";
    for (const MetricSample& sample : process->get_metrics().samples) {
      if (sample.value != 0 && sample.kind <= MetricKind::kGauge) {
        const std::string& label = sample.label.value;
        line +=
            fmt::format(" {}{}{}={}", sample.name, label.empty() ? "" : ":", label, sample.value);
      }
    }
    simulation.get_scheduler().write_trace(process->get_name(), line);
  }
}

}  // namespace

std::vector<std::string> check_promises(Simulation& simulation, const PromiseOptions& options) {
  simulation.get_scheduler().write_trace("simulation", "liveness phase");
  History& history = simulation.get_history();
  const TimePoint start_time = simulation.get_time();
  // After a timeout, check_waits reports the operation.
  std::ignore =
      simulation.wait_until([&] { return !history.get_waits().has_wait_since(start_time); },
                            checker::kMaxWaitTime + std::chrono::milliseconds(1));
  simulation.stop_load();
  // A stream that is cut short would make every later order look lost.
  if (check_clients(simulation, options) && check_subscribers(simulation, options)) {
    history.check_complete_stream();
  }
  history.report_violations(history.get_waits().check_waits().violations);
  trace_metrics(simulation);
  return history.get_violations();
}

}  // namespace fenceline::simulation
