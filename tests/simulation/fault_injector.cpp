#include "simulation/fault_injector.h"

#include <numeric>

#include "consensus/replica_protocol.h"
#include "simulation/read_set_lie.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

void restore_disk_settings(SimulatedDisk& disk) {
  disk.set_latency(100us, 500us);
  disk.set_capacity(UINT64_MAX);
}

// Cuts random links for good, except those among a witness quorum of `correct_replicas`, a memory
// majority, the clients and the subscribers.
void cut_spare_links(Simulation& simulation, const ProcessGroup& correct_replicas,
                     const ProcessGroup& victims) {
  Random& random = simulation.get_random();
  const auto choose_running = [&](ProcessGroup group, size_t count) {
    std::erase_if(group, std::not_fn(&Process::is_running));
    return random.draw_sample(group, count);
  };
  const config::Quorums quorums = simulation.get_config().get_quorums();
  const ProcessGroup memory_nodes = simulation.get_memory_nodes();
  ProcessGroup spare_nodes =
      subtract_group(simulation.get_replicas(), choose_running(correct_replicas, quorums.witness));
  std::ranges::copy(
      subtract_group(memory_nodes, choose_running(memory_nodes, quorums.memory_majority)),
      std::back_inserter(spare_nodes));

  Network& network = simulation.get_network();
  const auto cut_percent = random.draw_element<uint32_t>({10, 30, 60});
  for (Process* node : spare_nodes) {
    ProcessGroup peers = subtract_group(victims, {node});
    std::erase_if(peers, [&](const Process* /*peer*/) { return !random.draw_chance(cut_percent); });
    if (peers.empty()) {
      continue;
    }
    switch (random.draw_below(4)) {
      case 0:
        network.cut_one_way({node}, peers);
        break;
      case 1:
        network.cut_one_way(peers, {node});
        break;
      case 2:
        network.cut_both_ways({node}, peers);
        break;
      default:
        network.disconnect_groups({node}, peers);
    }
  }
}

}  // namespace

FaultInjector::FaultInjector(Simulation& simulation)
    : simulation_(simulation),
      random_(simulation.get_random()),
      network_(simulation.get_network()),
      budget_(simulation),
      lying_client_(simulation, ClientId{static_cast<uint32_t>(simulation.get_clients().size())}),
      operator_(simulation, budget_),
      max_fault_duration_(random_.draw_element<Duration>({50ms, 300ms, 1s, 4s})) {
  const std::vector<std::pair<Fault, size_t>> weighted_faults = {
      {&FaultInjector::crash_process, 8},    {&FaultInjector::crash_group, 2},
      {&FaultInjector::shut_down_leader, 2}, {&FaultInjector::shut_down_client, 2},
      {&FaultInjector::pause_process, 6},    {&FaultInjector::cut_process_power, 4},
      {&FaultInjector::cut_site_power, 1},   {&FaultInjector::wipe_disk, 4},
      {&FaultInjector::roll_back_disk, 6},   {&FaultInjector::roll_back_disk_in_site_restart, 3},
      {&FaultInjector::damage_disk, 1},      {&FaultInjector::slow_down_disk, 2},
      {&FaultInjector::fill_disk, 2},        {&FaultInjector::partition_network, 4},
      {&FaultInjector::cut_routes, 10},      {&FaultInjector::delay_routes, 4},
      {&FaultInjector::hold_frames, 6},      {&FaultInjector::reset_links, 4},
      {&FaultInjector::start_twin, 2},       {&FaultInjector::skew_clock, 1},
      {&FaultInjector::send_client_lie, 4},  {&FaultInjector::send_burst, 2},
      {&FaultInjector::replay_history, 1},   {&FaultInjector::limit_reachable_nodes, 10},
      {&FaultInjector::switch_majority, 10}, {&FaultInjector::transfer_leadership, 6},
      {&FaultInjector::set_retention, 1},    {&FaultInjector::change_client_registry, 2},
      {&FaultInjector::replace_node, 2},     {&FaultInjector::limit_client, 2},
      {&FaultInjector::suspend_client, 1},
  };
  enabled_faults_.assign(random_.draw_between(1, 4), &FaultInjector::start_lie);
  for (const auto& [fault, weight] : weighted_faults) {
    if (random_.draw_chance(50)) {
      enabled_faults_.insert(enabled_faults_.end(), weight, fault);
    }
  }
  if (!simulation.get_mirrors().empty()) {
    enabled_faults_.insert(enabled_faults_.end(),
                           {&FaultInjector::wipe_mirror, &FaultInjector::slow_down_mirror_disk,
                            &FaultInjector::replay_history});
  }
  // Low identifiers lead first, so they are the more interesting liars.
  const config::ClusterConfig& config = simulation.get_config();
  const size_t liar_count = random_.draw_chance(70) ? config.max_byzantine_replicas : 0;
  for (size_t index = 0; index < config.get_replica_count(); ++index) {
    if (liars_.size() < liar_count && random_.draw_chance(60)) {
      liars_.push_back(&simulation.get_replica(index));
    }
  }
}

void FaultInjector::enable_rotations() {
  operator_.add_subscriber();
  if (!simulation_.wait_until([&] { return !has_pending_change(); })) {
    simulation_.get_history().report_violation("P5: the addition of a subscriber did not complete");
  }
  enabled_faults_.insert(enabled_faults_.end(), enabled_faults_.size() / 4 + 1,
                         &FaultInjector::rotate_stream_key);
}

void FaultInjector::run_faults(Duration duration) {
  const Duration mean_interval = random_.draw_element<Duration>({15ms, 50ms, 150ms});
  const TimePoint end_time = simulation_.get_time() + duration;
  while (simulation_.get_time() < end_time && simulation_.get_history().get_violations().empty()) {
    wait_for_trigger(mean_interval);
    do {
      (this->*random_.draw_element(enabled_faults_))();
    } while (random_.draw_chance(25));
  }
}

void FaultInjector::end_faults() {
  has_ended_ = true;
  for (size_t index = 0; index < simulation_.get_memory_nodes().size(); ++index) {
    restore_disk_settings(simulation_.get_memory_node(index).get_disk());
  }
  for (size_t index = 0; index < simulation_.get_mirrors().size(); ++index) {
    restore_disk_settings(simulation_.get_mirror(index).get_disk());
  }
  simulation_.heal();
  attest_intact_disks();
  if (twin_ != nullptr) {
    twin_->crash();
  }
  if (random_.draw_chance(40)) {
    // A core that was lied to by its own filter need not recover, so it gets a fresh start.
    for (ReplicaProcess* liar : std::exchange(liars_, {})) {
      liar->set_behavior(faulty::Behavior::kHonest);
      liar->restart();
    }
  }
  if (random_.draw_chance(30)) {
    stop_spare_nodes();
  }
  if (budget_.are_all_nodes_healthy() && random_.draw_chance(50)) {
    cut_spare_links(simulation_, get_correct_replicas(), get_victims());
  }
}

// Most of the time passes in the steady state, so half of the faults wait for a message that marks
// a short-lived step of the protocol, and occur within a few message delays of it.
void FaultInjector::wait_for_trigger(Duration mean_interval) {
  const Duration timeout = random_.draw_duration(Duration::zero(), 2 * mean_interval);
  if (random_.draw_chance(50)) {
    simulation_.run_for(timeout);
    return;
  }
  const auto trigger_type = random_.draw_element<wire::MessageType>(
      {memory::FenceRequest::kType, memory::SyncRequest::kType, memory::SyncReply::kType,
       consensus::CertifyReply::kType, memory::TermRequest::kType, memory::TrimRequest::kType,
       memory::WriteRequest::kType});
  bool is_triggered = false;
  network_.set_frame_filter([&](Process& /*sender*/, Process& /*receiver*/, ByteView frame) {
    is_triggered = is_triggered || (!frame.empty() && frame.front() == trigger_type);
    return FrameAction::kDeliver;
  });
  if (simulation_.run_until([&] { return is_triggered; }, 2 * timeout)) {
    simulation_.run_for(random_.draw_log_duration(10us, 20 * network_.get_options().max_delay));
  }
  network_.set_frame_filter(nullptr);
}

void FaultInjector::schedule_repair(std::function<void()> repair) {
  simulation_.get_scheduler().schedule_after(random_.draw_log_duration(2ms, max_fault_duration_),
                                             [this, repair = std::move(repair)] {
                                               if (!has_ended_) {
                                                 repair();
                                               }
                                             });
}

Process& FaultInjector::choose_process() {
  return random_.draw_chance(30) ? simulation_.get_leader() : *random_.draw_element(get_victims());
}

ProcessGroup FaultInjector::choose_group() {
  switch (random_.draw_below(6)) {
    case 0:
      return random_.draw_subset(get_victims());
    case 1:
      return random_.draw_subset(simulation_.get_replicas());
    case 2:
    case 3:
      return random_.draw_subset(simulation_.get_memory_nodes());
    default:
      return {&choose_process()};
  }
}

ClientProcess& FaultInjector::choose_client() {
  return simulation_.get_client(random_.draw_below(simulation_.get_clients().size()));
}

MemoryProcess& FaultInjector::choose_memory_node() {
  return simulation_.get_memory_node(random_.draw_below(simulation_.get_memory_nodes().size()));
}

MirrorProcess& FaultInjector::choose_mirror() {
  return simulation_.get_mirror(random_.draw_below(simulation_.get_mirrors().size()));
}

ProcessGroup FaultInjector::choose_memory_minority() {
  const ProcessGroup nodes = simulation_.get_memory_nodes();
  const size_t max_count = nodes.size() - simulation_.get_config().get_quorums().memory_majority;
  return random_.draw_sample(nodes, random_.draw_chance(70) ? max_count : 1);
}

ProcessGroup FaultInjector::get_victims() {
  return subtract_group(network_.get_processes(), simulation_.get_subscribers({0}));
}

ProcessGroup FaultInjector::get_correct_replicas() {
  ProcessGroup excluded(liars_.begin(), liars_.end());
  excluded.push_back(twin_);
  return subtract_group(simulation_.get_replicas(), excluded);
}

void FaultInjector::disconnect_groups(const ProcessGroup& left, const ProcessGroup& right) {
  network_.disconnect_groups(left, right);
  schedule_repair([=, this] { network_.restore_routes(left, right); });
}

void FaultInjector::crash_and_restart(Process& process) {
  process.crash();
  schedule_repair([&process] { process.start(); });
}

void FaultInjector::cut_power(Process& process) {
  const bool is_synced = simulation_.get_config().durability == config::Durability::kDisk;
  if (process.get_principal().role != Role::kMemoryNode ||
      budget_.reserve_fault(process.get_index(),
                            is_synced ? DiskFault::kReboot : DiskFault::kDataLoss)) {
    process.cut_power();
    schedule_repair([&process] { process.start(); });
  }
}

void FaultInjector::stop_spare_nodes() {
  const config::Quorums quorums = simulation_.get_config().get_quorums();
  const auto stop_all_but = [this](const ProcessGroup& group, size_t required_count) {
    const size_t count = random_.draw_between(0, group.size() - required_count);
    for (Process* process : random_.draw_sample(group, count)) {
      process->crash();
    }
  };
  stop_all_but(get_correct_replicas(), quorums.witness);
  if (budget_.are_all_nodes_healthy()) {
    stop_all_but(simulation_.get_memory_nodes(), quorums.memory_majority);
  }
}

// With 3 or 4 memory nodes, the peers of an exposed rollback are a bare majority.
void FaultInjector::attest_intact_disks() {
  const config::ClusterConfig& config = simulation_.get_config();
  const std::optional<uint32_t> rolled_back_node = budget_.find_rolled_back_node();
  std::vector<uint32_t> intact_nodes(config.get_memory_node_count());
  std::iota(intact_nodes.begin(), intact_nodes.end(), 0);
  if (std::erase(intact_nodes, rolled_back_node) > 0 &&
      intact_nodes.size() == config.get_quorums().memory_majority) {
    simulation_.attest_disks(intact_nodes);
  }
}

void FaultInjector::crash_process() { crash_and_restart(choose_process()); }

void FaultInjector::crash_group() {
  for (Process* process : choose_group()) {
    crash_and_restart(*process);
  }
}

// The shutdown gets a random time to complete.
void FaultInjector::shut_down_leader() {
  ReplicaProcess& leader = simulation_.get_leader();
  if (leader.is_running()) {
    leader.write_trace("shutdown");
    leader.get_core().begin_shutdown();
    leader.request_round();
    simulation_.run_for(random_.draw_log_duration(100us, 50ms));
    crash_and_restart(leader);
  }
}

void FaultInjector::shut_down_client() {
  ClientProcess& client = choose_client();
  client.close_session();
  simulation_.run_for(random_.draw_log_duration(100us, 50ms));
  client.get_options().has_standby_connections = random_.draw_chance(50);
  // Client 0 is the one that a censor ignores. Another client must remain to trade.
  client.get_options().is_read_only =
      client.get_index() == 0 && simulation_.get_clients().size() > 1 && random_.draw_chance(50);
  crash_and_restart(client);
}

void FaultInjector::pause_process() {
  Process& process = choose_process();
  process.pause();
  schedule_repair([&process] { process.resume(); });
}

void FaultInjector::cut_process_power() { cut_power(choose_process()); }

void FaultInjector::cut_site_power() {
  for (Process* process : get_victims()) {
    cut_power(*process);
  }
}

void FaultInjector::wipe_disk() {
  MemoryProcess& node = choose_memory_node();
  if (budget_.reserve_fault(node.get_index(), DiskFault::kDataLoss)) {
    node.restart_empty();
  }
}

void FaultInjector::roll_back_disk() {
  MemoryProcess& node = choose_memory_node();
  const auto snapshot = disk_snapshots_.find(node.get_index());
  if (snapshot == disk_snapshots_.end() || random_.draw_chance(30)) {
    disk_snapshots_[node.get_index()] = node.get_disk().take_snapshot();
  } else if (budget_.reserve_fault(node.get_index(), DiskFault::kDataLoss)) {
    if (random_.draw_chance(30)) {
      node.cut_power();
    }
    node.restart_old(snapshot->second);
  }
}

// The lost writes are recent, so that no peer exposes the disk, and often reached a bare quorum.
void FaultInjector::roll_back_disk_in_site_restart() {
  const config::ClusterConfig& config = simulation_.get_config();
  if (config.durability != config::Durability::kDisk || !budget_.are_all_nodes_healthy()) {
    return;
  }
  MemoryProcess& node = choose_memory_node();
  const ProcessGroup peers = subtract_group(simulation_.get_memory_nodes(), {&node});
  const ProcessGroup other_members =
      random_.draw_sample(peers, config.get_quorums().memory_majority - 1);
  disconnect_groups(simulation_.get_replicas(),
                    random_.draw_sample(other_members, random_.draw_between(1, 2)));
  SimulatedDisk::Snapshot snapshot = node.get_disk().take_snapshot();
  simulation_.run_for(random_.draw_log_duration(2ms, 100ms));
  if (!budget_.are_all_nodes_healthy()) {
    return;
  }
  // The budget clears the fault of a healthy node, so the power cut comes first.
  cut_site_power();
  if (!budget_.reserve_fault(node.get_index(), DiskFault::kRollback)) {
    return;
  }
  node.write_trace("disk rolled back");
  node.get_disk().restore_snapshot(std::move(snapshot));
  ProcessGroup read_set = other_members;
  read_set.push_back(&node);
  for (ReplicaProcess* liar : liars_) {
    pick_read_set(*liar, read_set);
  }
}

void FaultInjector::damage_disk() {
  MemoryProcess& node = choose_memory_node();
  if (!budget_.reserve_fault(node.get_index(), DiskFault::kPermanent)) {
    return;
  }
  node.write_trace("disk damaged");
  if (random_.draw_chance(70)) {
    node.get_disk().flip_random_bit();
  } else {
    node.get_disk().truncate_random_file();
  }
  if (random_.draw_chance(50)) {
    node.restart();
  }
}

void FaultInjector::slow_down_disk() {
  MemoryProcess& node = choose_memory_node();
  node.write_trace("disk slow");
  node.get_disk().set_latency(1ms, random_.draw_log_duration(2ms, 100ms));
  schedule_repair([&node] { restore_disk_settings(node.get_disk()); });
}

void FaultInjector::fill_disk() {
  for (const Process* process : random_.draw_subset(simulation_.get_memory_nodes())) {
    MemoryProcess& node = simulation_.get_memory_node(process->get_index());
    node.write_trace("disk full");
    node.get_disk().set_capacity(node.get_disk().get_used_bytes());
    schedule_repair([&node] { restore_disk_settings(node.get_disk()); });
  }
}

void FaultInjector::partition_network() {
  const ProcessGroup left = choose_group();
  const ProcessGroup right = subtract_group(get_victims(), left);
  network_.cut_both_ways(left, right);
  schedule_repair([=, this] { network_.restore_routes(left, right); });
}

void FaultInjector::cut_routes() {
  const ProcessGroup senders = choose_group();
  const ProcessGroup receivers = choose_group();
  network_.cut_one_way(senders, receivers);
  schedule_repair([=, this] { network_.restore_routes(senders, receivers); });
}

void FaultInjector::delay_routes() {
  const ProcessGroup senders = choose_group();
  const ProcessGroup receivers = choose_group();
  network_.set_extra_delay(senders, receivers, random_.draw_log_duration(1ms, 200ms));
  schedule_repair([=, this] { network_.set_extra_delay(senders, receivers, Duration::zero()); });
}

void FaultInjector::hold_frames() {
  const ProcessGroup senders = choose_group();
  const ProcessGroup receivers = choose_group();
  network_.hold_frames(senders, receivers);
  schedule_repair([=, this] { network_.release_frames(senders, receivers); });
}

void FaultInjector::reset_links() {
  const ProcessGroup left = choose_group();
  network_.reset_links(left, choose_group());
}

void FaultInjector::limit_reachable_nodes() {
  for (Process* replica : random_.draw_subset(simulation_.get_replicas())) {
    network_.restore_routes({replica}, simulation_.get_memory_nodes());
    disconnect_groups({replica}, choose_memory_minority());
  }
}

// The hardest recovery: the last writes reach a bare quorum, and the next leader reads another.
void FaultInjector::switch_majority() {
  const ProcessGroup replicas = simulation_.get_replicas();
  network_.restore_routes(replicas, simulation_.get_memory_nodes());
  const ProcessGroup lagging_nodes = choose_memory_minority();
  network_.cut_one_way(replicas, lagging_nodes);
  simulation_.run_for(random_.draw_log_duration(2ms, 100ms));

  crash_and_restart(simulation_.get_leader());
  network_.reset_links(replicas, lagging_nodes);
  network_.restore_routes(replicas, lagging_nodes);
  disconnect_groups(replicas, choose_memory_minority());
  if (random_.draw_chance(30)) {
    wipe_disk();
  }
}

void FaultInjector::start_lie() {
  // Equivocation is the only lie that attacks agreement itself, so it gets extra weight.
  const auto behavior =
      random_.draw_chance(25)
          ? faulty::Behavior::kEquivocate
          : static_cast<faulty::Behavior>(random_.draw_below(faulty::kBehaviorNames.size()));
  const size_t liar_count = random_.draw_chance(50) ? liars_.size() : 1;
  for (ReplicaProcess* liar : random_.draw_sample(liars_, liar_count)) {
    liar->set_behavior(behavior);
  }
}

void FaultInjector::start_twin() {
  if (twin_ == nullptr) {
    const Process& original = simulation_.get_leader();
    twin_ = &simulation_.add_replica(ReplicaId{original.get_index()}, original.get_key());
  }
  twin_->start();
  schedule_repair([this] { twin_->crash(); });
}

void FaultInjector::skew_clock() {
  Process& process = choose_process();
  // A step that exceeds kRetentionAge must remove no history, unless a witness quorum takes it.
  const Principal principal = process.get_principal();
  const bool is_tolerated = principal.role == Role::kMemoryNode ||
                            (principal.role == Role::kReplica &&
                             principal.index < simulation_.get_config().max_byzantine_replicas);
  const Duration magnitude = random_.draw_log_duration(100ms, is_tolerated ? 100 * 24h : 60s);
  const Duration skew = random_.draw_chance(50) ? magnitude : -magnitude;
  process.write_trace(fmt::format("clock skew {} ms", skew / 1ms));
  process.set_clock_skew(skew);
  schedule_repair([&process] { process.set_clock_skew(Duration::zero()); });
}

void FaultInjector::send_client_lie() { lying_client_.send_random_lie(); }

void FaultInjector::send_burst() {
  ClientProcess& client = choose_client();
  client.write_trace("burst");
  // A short timeout ends some orders as refused, which leaves gaps in the order numbers.
  const Duration timeout = random_.draw_log_duration(100us, 10s);
  if (random_.draw_chance(50)) {
    client.submit_orders(random_.draw_between(1, 600), 32, timeout);
  } else {
    client.submit_orders(random_.draw_between(1, 20), kMaxOrderBytes, timeout);
  }
}

void FaultInjector::wipe_mirror() { choose_mirror().restart_empty(); }

void FaultInjector::slow_down_mirror_disk() {
  SimulatedDisk& disk = choose_mirror().get_disk();
  disk.set_latency(5ms, 200ms);
  schedule_repair([&disk] { restore_disk_settings(disk); });
}

void FaultInjector::replay_history() {
  const size_t mirror_count = simulation_.get_mirrors().size();
  // The subscribers of the mirrors follow subscriber 1.
  const size_t index = mirror_count == 0 ? 1 : 1 + random_.draw_below(mirror_count + 1);
  simulation_.get_subscriber(index).restart_from(
      random_.draw_between(1, simulation_.get_history().get_known_slot() + 1));
}

}  // namespace fenceline::simulation
