#include "simulation/loss_operator.h"

#include "base/error.h"
#include "simulation/simulated_link.h"
#include "storage/store_copy.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

// Unwinds accept_loss, which then has no further effect.
struct Interruption : std::exception {};

SimulatedDisk make_disk() {
  return {0, [] { return TimePoint(); }};
}

Result<> copy_backup(const config::ClusterConfig& config, const SimulatedDisk::Snapshot& backup,
                     MemoryNodeId id, SimulatedDisk& destination) {
  SimulatedDisk source = make_disk();
  source.restore_snapshot(backup);
  return storage::copy_store(source, destination, storage::make_store_options(config, id));
}

void damage_memory_majority(Simulation& simulation, LossOperator& loss_operator,
                            const SimulatedDisk::Snapshot& backup) {
  Random& random = simulation.get_random();
  const uint32_t node_count = simulation.get_config().get_memory_node_count();
  const uint64_t first_index = random.draw_below(node_count);
  const uint64_t damaged_count =
      random.draw_between(simulation.get_config().get_quorums().memory_majority, node_count);
  for (uint64_t offset = 0; offset < damaged_count; ++offset) {
    MemoryProcess& node = simulation.get_memory_node((first_index + offset) % node_count);
    if (offset == 0 || random.draw_chance(70)) {
      loss_operator.restore_node(node, backup);
    } else {
      node.restart_empty();
    }
  }
}

// The first attempt can meet one crash or stall. Returns the last kept slot.
uint64_t accept_loss_with_fault(Simulation& simulation, LossOperator& loss_operator) {
  Random& random = simulation.get_random();
  Process& victim = *random.draw_element(simulation.get_memory_nodes());
  loss_operator.set_frame_hook([&, remaining_count = random.draw_below(150)]() mutable {
    if (remaining_count-- == 0) {
      random.draw_chance(50) ? victim.pause() : victim.restart();
    }
  });
  auto result = loss_operator.accept_loss();
  loss_operator.set_frame_hook([] {});
  victim.resume();
  if (!result) {
    simulation.run_for(100ms);
    result = loss_operator.accept_loss();
  }
  if (!result) {
    simulation.get_history().report_violation("P5: accept-loss failed: {}", result.error().message);
  }
  return result && *result ? (*result)->last_kept_slot : 0;
}

}  // namespace

std::unique_ptr<history::NodeLink> LossOperator::open_link(Principal server) {
  return std::make_unique<SimulatedLink>(simulation_,
                                         simulation_.add_scripted_peer(kOperatorPrincipal), server,
                                         [this](ByteView frame) {
                                           frame_hook_();
                                           if (frame.front() == memory::OperatorRequest::kType) {
                                             count_effect();
                                           }
                                         });
}

void LossOperator::count_effect() {
  if (effect_count_++ == effect_limit_) {
    throw Interruption();
  }
}

void LossOperator::restore_node(MemoryProcess& node, const SimulatedDisk::Snapshot& backup) {
  node.cut_power();
  node.write_trace("restored from a backup");
  node.get_disk().wipe();
  FENCELINE_CHECK(copy_backup(simulation_.get_config(), backup, {node.get_index()}, node.get_disk())
                      .has_value());
  for (size_t index = 0; index < simulation_.get_memory_nodes().size(); ++index) {
    node.get_fence_monitor().inherit_regions(
        simulation_.get_memory_node(index).get_fence_monitor());
  }
  node.start();
}

Result<std::optional<history::LossReport>> LossOperator::accept_loss(bool can_omit_nodes) {
  const auto save_record = [this](const history::OperatorRecord& record) {
    count_effect();
    log_.add_record(record);
    if (const auto* generation = std::get_if<config::SignedGeneration>(&record)) {
      simulation_.get_history().record_generation(
          generation->statement,
          generation->statement.get_shared_prefix(consumer_generation_).last_slot);
      while (next_slots_.size() < simulation_.get_subscribers().size()) {
        next_slots_.push_back(simulation_.get_subscriber(next_slots_.size()).get_next_slot());
      }
    }
    return Result<>();
  };
  const auto list_unproven_orders = [this](const history::UnprovenTail& tail) {
    unproven_tail_ = tail;
  };
  const auto save_dropped_orders = [this](const history::UnprovenTail& tail) {
    count_effect();
    unproven_tail_ = tail;
    return Result<std::string>("dropped");
  };
  const history::PlannerOptions planner{.skipped_sources = skipped_sources_,
                                        .can_skip_unreadable_data = can_skip_unreadable_data_,
                                        .can_use_incomplete_log = true,
                                        .unproven_action = unproven_action_,
                                        .list_unproven_orders = list_unproven_orders,
                                        .save_dropped_orders = save_dropped_orders};
  effect_count_ = 0;
  try {
    return history::accept_loss(
        {.config = simulation_.get_config(),
         .operator_key = simulation_.get_key(kOperatorPrincipal),
         .log = log_,
         .now = simulation_.get_subscriber(0).get_wall_time(),
         .can_omit_nodes = can_omit_nodes,
         .planner = planner,
         .open_link = [this](const config::ClusterConfig& /*site*/,
                             Principal server) { return open_link(server); },
         .save_record = save_record});
  } catch (const Interruption&) {
    return make_error(ErrorCode::kTimeout, "interrupted after {} effects", effect_limit_);
  }
}

uint64_t LossOperator::resume_consumers(uint64_t first_slot) {
  if (next_slots_.empty()) {
    simulation_.get_history().report_violation("P1: the loss started no generation");
    return first_slot;
  }
  simulation_.end_outage();
  const config::Generation& generation = log_.generations.rbegin()->second;
  if (generation.surviving_origin.batch_count > 0) {
    // The subscribers also read the session events before their first slot.
    first_slot = std::max(first_slot, generation.surviving_origin.last_slot + 2);
  }
  const config::SharedPrefix shared =
      generation.get_shared_prefix(std::exchange(consumer_generation_, generation.number));
  const uint64_t last_slot = shared.last_slot;
  for (size_t index = 0; index < next_slots_.size(); ++index) {
    SubscriberProcess& subscriber = simulation_.get_subscriber(index);
    subscriber.start();
    const bool has_reacted = simulation_.wait_until([&] {
      return subscriber.get_error() || subscriber.get_core().get_generation() == generation.number;
    });
    const std::optional<Error> error = subscriber.get_error();
    const bool is_expired = error && error->code == ErrorCode::kOutOfRetention &&
                            subscriber.get_next_slot() < first_slot;
    const bool has_abandoned_event = error && error->code == ErrorCode::kHistoryChanged &&
                                     subscriber.get_max_event_batch() > shared.batch_count;
    if (!has_reacted || (!is_expired && !has_abandoned_event &&
                         error.has_value() != (next_slots_[index] > last_slot + 1))) {
      simulation_.get_history().report_violation(
          "P4: {} was before slot {} with {} slots shared, and got {}", subscriber.get_name(),
          next_slots_[index], last_slot, error ? error->message : "no error");
    }
    if (error) {
      subscriber.restart_from(first_slot);
    }
  }
  next_slots_.clear();
  for (size_t index = 0; index < simulation_.get_clients().size(); ++index) {
    ClientProcess& client = simulation_.get_client(index);
    if (client.is_ready() && !simulation_.wait_until([&] {
          const std::optional<uint64_t> known = client.get_core().get_generation();
          // Only a read-only client has no generation, before its first read.
          return client.get_close_error() ||
                 (known ? known == generation.number : client.is_read_only());
        })) {
      simulation_.get_history().report_violation("P6: {} kept its session of an ended generation",
                                                 client.get_name());
    }
    client.restart();
  }
  if (first_slot == generation.surviving_origin.last_slot + 2) {
    SubscriberProcess& subscriber = simulation_.add_subscriber(first_slot - 1);
    subscriber.disable_session_events();
    subscriber.restart_from(first_slot - 1);
  }
  return first_slot;
}

uint64_t run_random_loss(Simulation& simulation, uint64_t first_retained_slot,
                         const std::vector<config::SignedRegistryChange>& logged_changes) {
  Random& random = simulation.get_random();
  LossOperator loss_operator(simulation);
  simulation.heal();
  simulation.start_load();
  MemoryProcess& source =
      simulation.get_memory_node(random.draw_below(simulation.get_memory_nodes().size()));
  if (!simulation.wait_until([&] { return source.is_healthy(); }, 4 * kRecoveryTimeout)) {
    simulation.get_history().report_violation("P5: {} did not become healthy", source.get_name());
  }
  const SimulatedDisk::Snapshot backup = source.get_disk().take_snapshot();
  // `restore` refuses a disk with a damaged segment.
  if (SimulatedDisk disk = make_disk(); !copy_backup(simulation.get_config(), backup, {}, disk)) {
    return first_retained_slot;
  }
  uint64_t first_slot = first_retained_slot;
  // A second loss restores the same backup, which is then one generation old.
  for (uint64_t loss_count = random.draw_between(1, 2); loss_count > 0; --loss_count) {
    simulation.run_for(random.draw_log_duration(10ms, 1s));
    if (random.draw_chance(50)) {
      simulation.get_leader().restart();
      simulation.run_for(random.draw_log_duration(1ms, 200ms));
    }
    damage_memory_majority(simulation, loss_operator, backup);
    // Acknowledgments and deliveries of the ending generation arrive.
    simulation.run_for(2s);
    for (const config::SignedRegistryChange& change : logged_changes) {
      loss_operator.get_log().changes.emplace(change.statement.number, change);
    }
    const uint64_t last_kept_slot = accept_loss_with_fault(simulation, loss_operator);
    // A second process with a replica's key is one more fault, and so ends with the outage.
    for (size_t index = simulation.get_config().get_replica_count();
         index < simulation.get_replicas().size(); ++index) {
      simulation.get_replica(index).crash();
    }
    // The backup can bring back history that the previous generation lacked.
    first_slot = loss_operator.resume_consumers(first_retained_slot);
    // The checker learns the kept slots that are not shared only from a subscriber.
    const auto& slots = simulation.get_history().get_slots();
    std::ignore = simulation.wait_until(
        [&] { return loss_count == 1 || last_kept_slot == 0 || slots.contains(last_kept_slot); });
  }
  return first_slot;
}

}  // namespace fenceline::simulation
