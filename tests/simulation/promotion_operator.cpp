#include "simulation/promotion_operator.h"

#include "history/standby_fence.h"
#include "simulation/promises.h"
#include "simulation/simulated_link.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

config::ClusterOptions draw_sizes(Random& random, config::ClusterOptions options) {
  options.max_byzantine_replicas = random.draw_between(1, 2);
  options.replica_count = 2 * options.max_byzantine_replicas + 1;
  options.memory_node_count = random.draw_chance(60) ? 5 : 3;
  return options;
}

// Gives the site as many liars and dead memory nodes as it tolerates, or fewer.
void inject_site_faults(Simulation& simulation, const config::ClusterConfig& site,
                        const ProcessGroup& replicas, const ProcessGroup& memory_nodes) {
  Random& random = simulation.get_random();
  using enum faulty::Behavior;
  for (uint32_t count = 0; count < site.max_byzantine_replicas; ++count) {
    if (random.draw_chance(60)) {
      dynamic_cast<ReplicaProcess&>(*random.draw_element(replicas))
          .set_behavior(random.draw_element<faulty::Behavior>(
              {kEquivocate, kForge, kSilent, kFalseAck, kVoid, kWithholdMoves, kFalseHints}));
    }
  }
  for (size_t count = 0; count < memory_nodes.size() / 2; ++count) {
    if (random.draw_chance(40)) {
      random.draw_element(memory_nodes)->cut_power();
    }
  }
}

// A client that no promotion has reached must get no session from the old site.
void check_returning_site(Simulation& simulation, ClientProcess& stale_client) {
  Network& network = simulation.get_network();
  const bool can_reach_standby = simulation.get_random().draw_chance(50);
  network.cut_both_ways({&stale_client}, simulation.get_standby_site());
  if (!can_reach_standby) {
    network.cut_both_ways(simulation.get_old_site(), simulation.get_standby_site());
  }
  std::ranges::for_each(simulation.get_old_site(), &Process::start);
  stale_client.start();
  simulation.run_for(2s);
  if (stale_client.is_ready()) {
    simulation.get_history().report_violation(
        "P2: the old site opened a session after it returned");
  }
  network.heal();
  const ProcessGroup nodes = simulation.get_memory_nodes();
  if (!simulation.wait_until([&] { return sum_metric(nodes, "site_replaced") == nodes.size(); })) {
    simulation.get_history().report_violation("P2: a node of the old site did not seal itself");
  }
}

}  // namespace

bool PromotionOperator::wait_for_mirrors() {
  return simulation_.wait_until([&] {
    return std::ranges::all_of(simulation_.get_standby_mirrors(), [](const Process* mirror) {
      return !mirror->is_running() || mirror->get_metric("current") != 0;
    });
  });
}

std::unique_ptr<history::NodeLink> PromotionOperator::open_link(const config::ClusterConfig& site,
                                                                Principal server,
                                                                Duration timeout) {
  return std::make_unique<SimulatedLink>(
      simulation_, simulation_.add_scripted_peer(kOperatorPrincipal, !site.standby), server,
      [this](ByteView /*frame*/) { frame_hook_(); }, timeout);
}

Result<> PromotionOperator::fence_standby(bool is_old_site_sealed) {
  const auto query_mirrors = [this](const std::vector<Principal>& mirrors, ByteView frame) {
    std::vector<std::unique_ptr<history::NodeLink>> links;
    for (const Principal mirror : mirrors) {
      links.push_back(open_link(simulation_.get_config(), mirror, 3s));
      std::ignore = links.back()->send_frame(frame);
    }
    std::vector<Result<Bytes>> replies;
    std::ranges::transform(links, std::back_inserter(replies), &history::NodeLink::receive_frame);
    return replies;
  };
  return history::fence_standby(simulation_.get_config(), query_mirrors, is_old_site_sealed);
}

void PromotionOperator::record_generation(const config::Generation& generation) {
  simulation_.get_history().get_sessions().record_promotion();
  if (generation.get_lineage(generation.number) != generation.number) {
    return;
  }
  simulation_.get_history().record_generation(generation,
                                              generation.get_shared_prefix(0).last_slot);
  while (next_slots_.size() < simulation_.get_subscribers().size()) {
    next_slots_.push_back(simulation_.get_subscriber(next_slots_.size()).get_next_slot());
  }
}

Result<config::Generation> PromotionOperator::promote_standby(bool is_old_site_stopped,
                                                              bool can_skip_unreadable_data) {
  const auto save_record = [this](const history::OperatorRecord& record) {
    log_.add_record(record);
    if (const auto* generation = std::get_if<config::SignedGeneration>(&record)) {
      record_generation(generation->statement);
    }
    return Result<>();
  };
  history::SkippedSources skipped_sources;
  skipped_sources.are_all_skipped = true;
  const history::PlannerOptions planner{
      .skipped_sources = skipped_sources,
      .can_skip_unreadable_data = can_skip_unreadable_data,
      .can_use_incomplete_log = true,
      .unproven_action = history::UnprovenAction::kDrop,
      .save_dropped_orders = [](const history::UnprovenTail& /*tail*/) {
        return Result<std::string>("dropped");
      }};
  return history::promote_standby(
      {.config = simulation_.get_config(),
       .operator_key = simulation_.get_key(kOperatorPrincipal),
       .log = log_,
       .now = simulation_.get_subscriber(0).get_wall_time(),
       .is_old_site_stopped = is_old_site_stopped,
       .planner = planner,
       .open_link = [this](const config::ClusterConfig& site,
                           Principal server) { return open_link(site, server, 1s); },
       .save_record = save_record,
       .fence_standby = std::bind_front(&PromotionOperator::fence_standby, this),
       .get_time = [this] { return simulation_.get_time(); }});
}

void PromotionOperator::resume_after_loss(const config::Generation& generation) {
  History& history = simulation_.get_history();
  const config::SharedPrefix shared = generation.get_shared_prefix(0);
  for (size_t index = 0; index < next_slots_.size(); ++index) {
    SubscriberProcess& subscriber = simulation_.get_subscriber(index);
    const bool has_reacted = simulation_.wait_until([&] {
      return subscriber.get_error() || subscriber.get_core().get_generation() == generation.number;
    });
    const std::optional<Error> error = subscriber.get_error();
    const bool is_abandoned = next_slots_[index] > shared.last_slot + 1 ||
                              subscriber.get_max_event_batch() > shared.batch_count;
    const bool has_failed = error && error->code == ErrorCode::kHistoryChanged;
    if (!has_reacted || (error && !has_failed) || (has_failed && !is_abandoned) ||
        (!has_failed && next_slots_[index] > shared.last_slot + 1)) {
      history.report_violation("P4: {} was before slot {} with {} slots kept, and got {}",
                               subscriber.get_name(), next_slots_[index], shared.last_slot,
                               error ? error->message : "no error");
    }
    if (error) {
      subscriber.restart_from(1);
    }
  }
  for (size_t index = 0; index < simulation_.get_clients().size(); ++index) {
    ClientProcess& client = simulation_.get_client(index);
    if (!client.is_running()) {
      continue;
    }
    if (!simulation_.wait_until([&] {
          return client.get_close_error() ||
                 client.get_core().get_generation() == generation.number;
        })) {
      history.report_violation("P6: {} kept its session of the old site", client.get_name());
    }
    if (client.get_close_error()) {
      client.restart();
    }
  }
}

RunResult run_promotion_seed(uint64_t seed, bool is_verbose) {
  Random draws(seed);
  SimulationOptions options{.seed = seed, .is_verbose = is_verbose};
  options.cluster = draw_sizes(draws, options.cluster);
  options.cluster.client_count = 5;
  options.cluster.mirror_count = draws.draw_below(2);
  options.standby = draw_sizes(draws, make_standby_options());
  options.standby->mirror_count = draws.draw_between(1, 3);
  options.clients_per_lease = draws.draw_element<uint32_t>({0, 1, 5});
  options.sharing_client_count = draws.draw_element<uint32_t>({0, 3});
  const bool is_planned = draws.draw_chance(60);

  Simulation simulation(options);
  Random& random = simulation.get_random();
  History& history = simulation.get_history();
  Network& network = simulation.get_network();
  PromotionOperator promoter(simulation);
  simulation.add_subscriber(/*from_slot=*/1, simulation.get_config().mirrors.begin()->first);
  ClientProcess& stale_client = simulation.get_client(4);
  stale_client.crash();
  const Duration site_delay = random.draw_log_duration(100us, 20ms);
  network.set_extra_delay(simulation.get_old_site(), simulation.get_standby_site(), site_delay);
  network.set_extra_delay(simulation.get_standby_site(), simulation.get_old_site(), site_delay);
  if (!simulation.wait_until_ready() || !promoter.wait_for_mirrors()) {
    history.report_violation("P5: the cluster did not start");
  }

  simulation.start_load({.mean_interval = random.draw_element<Duration>({2ms, 10ms})});
  inject_site_faults(simulation, simulation.get_config(), simulation.get_replicas(),
                     simulation.get_memory_nodes());
  inject_site_faults(simulation, simulation.get_standby_config(), simulation.get_standby_replicas(),
                     simulation.get_standby_memory_nodes());
  simulation.run_for(random.draw_log_duration(100ms, 1500ms));
  if (!is_planned) {
    network.cut_both_ways(simulation.get_old_site(), simulation.get_standby_site());
    simulation.run_for(random.draw_log_duration(1ms, 300ms));
    std::ranges::for_each(simulation.get_old_site(), &Process::cut_power);
    network.restore_routes(simulation.get_old_site(), simulation.get_standby_site());
  }

  // The stale client is not among them, since a restart would start it.
  ProcessGroup victims = simulation.get_clients({0, 1, 2, 3});
  std::ranges::copy(simulation.get_standby_mirrors(), std::back_inserter(victims));
  std::ranges::copy(simulation.get_subscribers(), std::back_inserter(victims));
  promoter.set_frame_hook([&, remaining_count = 3]() mutable {
    if (remaining_count > 0 && random.draw_chance(3)) {
      --remaining_count;
      random.draw_element(victims)->restart();
    }
  });
  Result<config::Generation> generation = promoter.promote_standby(!is_planned);
  promoter.set_frame_hook([] {});
  if (!generation) {
    simulation.run_for(100ms);
    generation = promoter.promote_standby(!is_planned);
  }
  simulation.end_outage();
  if (!generation) {
    history.report_violation("P5: promote failed: {}", generation.error().message);
    return {.violations = history.get_violations()};
  }
  if (generation->get_lineage(generation->number) == generation->number) {
    promoter.resume_after_loss(*generation);
  }
  std::ranges::for_each(simulation.get_old_site(), &Process::cut_power);
  if (random.draw_chance(50)) {
    check_returning_site(simulation, stale_client);
    simulation.end_outage();
  }
  return {.violations = check_promises(simulation),
          .acknowledged_count = history.get_acknowledged_count(),
          .traffic_hash = network.get_traffic_hash()};
}

}  // namespace fenceline::simulation
