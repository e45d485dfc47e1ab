#include "simulation/simulation.h"

#include <stdexcept>

#include "config/standby.h"

namespace fenceline::simulation {
namespace {

config::GeneratedCluster generate_cluster(const config::ClusterOptions& options, Random& random) {
  crypto::Secret seed{};
  random.fill_bytes(seed);
  Result<config::GeneratedCluster> cluster = config::generate_cluster(options, seed);
  if (!cluster) {
    throw std::invalid_argument(cluster.error().message);
  }
  return std::move(*cluster);
}

template <typename ProcessType>
ProcessGroup select_processes(std::deque<ProcessType>& processes,
                              const std::vector<uint32_t>& indexes) {
  ProcessGroup group;
  for (size_t index = 0; index < (indexes.empty() ? processes.size() : indexes.size()); ++index) {
    group.push_back(&processes.at(indexes.empty() ? index : indexes[index]));
  }
  return group;
}

template <typename ProcessType>
ProcessType& start_process(ProcessType& process) {
  process.start();
  return process;
}

}  // namespace

config::ClusterOptions make_small_cluster_options() {
  config::ClusterOptions options;
  options.client_count = 4;
  options.tuning.max_batch_bytes = 64 * kKiB;
  options.tuning.checkpoint_interval_bytes = 32 * kKiB;
  options.tuning.region_window_bytes = 512 * kKiB;
  options.tuning.segment_bytes = 512 * kKiB;
  return options;
}

config::ClusterOptions make_standby_options() {
  config::ClusterOptions options = make_small_cluster_options();
  options.replica_count = 3;
  options.memory_node_count = 3;
  options.max_byzantine_replicas = 1;
  options.mirror_count = 3;
  options.base_port += 1000;
  return options;
}

Simulation::Simulation(const SimulationOptions& options)
    : scheduler_(options.is_verbose),
      random_(options.seed),
      network_(scheduler_, random_, options.network),
      history_(scheduler_),
      cluster_(generate_cluster(options.cluster, random_)),
      clients_per_lease_(options.clients_per_lease),
      sharing_client_count_(options.sharing_client_count) {
  for (MemoryNodeId id; id.value < options.cluster.memory_node_count; ++id.value) {
    add_memory_node(id, get_key(to_principal(id)));
  }
  for (ReplicaId id; id.value < options.cluster.replica_count; ++id.value) {
    add_replica(id, get_key(to_principal(id)));
  }
  const uint32_t upstream_count = options.cluster.mirror_count - options.downstream_mirror_count;
  for (auto& [id, mirror] : cluster_.config.mirrors) {
    for (MirrorId upstream; id.value >= upstream_count && upstream.value < upstream_count;
         ++upstream.value) {
      mirror.upstream_ids.push_back(upstream);
    }
    mirror.archive_location = id.value < options.archiving_mirror_count ? "/archive" : "";
    start_process(mirrors_.emplace_back(
        environment_,
        make_identity(to_principal(id), get_key(to_principal(id)), {mirror.node.get_address()}),
        archive_));
  }
  if (options.standby) {
    start_standby(*options.standby);
  }
  const uint32_t client_count = options.cluster.client_count - options.scripted_client_count;
  for (ClientId id; id.value < client_count; ++id.value) {
    add_client(id, get_key(to_principal(id)));
  }
  while (subscribers_.size() < options.subscriber_count) {
    add_subscriber();
  }
}

void Simulation::start_standby(const config::ClusterOptions& options) {
  crypto::Secret seed{};
  random_.fill_bytes(seed);
  const Result<config::GeneratedCluster> standby = config::generate_standby(
      cluster_.config, "standby", options, seed, get_key(kOperatorPrincipal));
  if (!standby) {
    throw std::invalid_argument(standby.error().message);
  }
  cluster_.config = standby->config;
  standby_config_ = config::get_standby_config(cluster_.config);
  // In the product, they read the new file while they run.
  std::ranges::for_each(mirrors_, &Process::restart);
  for (const auto& [server, key] : standby->keys) {
    const config::NodeConfig& node = standby_config_.get_node(server);
    ProcessIdentity identity{"standby-" + to_string(server), server, key, {node.get_address()}};
    Process* process = nullptr;
    if (server.role == Role::kReplica) {
      identity.listen_addresses.push_back(node.get_client_address());
      process = &standby_replicas_.emplace_back(standby_environment_, identity);
    } else if (server.role == Role::kMemoryNode) {
      process = &standby_memory_nodes_.emplace_back(standby_environment_, identity);
    } else {
      process = &mirrors_.emplace_back(environment_, identity, archive_);
      cluster_.keys.emplace(server, key);
    }
    process->set_key(key, node.get_certified_key());
    process->start();
  }
}

ProcessGroup Simulation::get_standby_replicas() { return select_processes(standby_replicas_, {}); }

ProcessGroup Simulation::get_standby_memory_nodes() {
  return select_processes(standby_memory_nodes_, {});
}

ProcessGroup Simulation::get_standby_mirrors() {
  ProcessGroup group = get_mirrors();
  std::erase_if(group, [&](const Process* mirror) {
    return !cluster_.config.is_standby_mirror({mirror->get_index()});
  });
  return group;
}

ProcessGroup Simulation::get_old_site() {
  ProcessGroup group = get_replicas();
  std::ranges::copy(get_memory_nodes(), std::back_inserter(group));
  std::ranges::copy_if(get_mirrors(), std::back_inserter(group), [&](const Process* mirror) {
    return !cluster_.config.is_standby_mirror({mirror->get_index()});
  });
  return group;
}

ProcessGroup Simulation::get_standby_site() {
  ProcessGroup group = get_standby_replicas();
  std::ranges::copy(get_standby_memory_nodes(), std::back_inserter(group));
  std::ranges::copy(get_standby_mirrors(), std::back_inserter(group));
  return group;
}

ProcessGroup Simulation::get_replicas(const std::vector<uint32_t>& indexes) {
  return select_processes(replicas_, indexes);
}

ProcessGroup Simulation::get_memory_nodes(const std::vector<uint32_t>& indexes) {
  return select_processes(memory_nodes_, indexes);
}

ProcessGroup Simulation::get_mirrors(const std::vector<uint32_t>& indexes) {
  return select_processes(mirrors_, indexes);
}

ProcessGroup Simulation::get_clients(const std::vector<uint32_t>& indexes) {
  return select_processes(clients_, indexes);
}

ProcessGroup Simulation::get_subscribers(const std::vector<uint32_t>& indexes) {
  return select_processes(subscribers_, indexes);
}

ProcessGroup Simulation::get_connections() { return select_processes(connections_, {}); }

ReplicaProcess& Simulation::add_replica(ReplicaId id, const crypto::PrivateKey& key) {
  const config::NodeConfig& node = cluster_.config.replicas.at(id.value);
  return start_process(replicas_.emplace_back(
      environment_,
      make_identity(to_principal(id), key, {node.get_address(), node.get_client_address()})));
}

MemoryProcess& Simulation::add_memory_node(MemoryNodeId id, const crypto::PrivateKey& key) {
  const config::NodeConfig& node = cluster_.config.memory_nodes.at(id.value);
  return start_process(memory_nodes_.emplace_back(
      environment_, make_identity(to_principal(id), key, {node.get_address()})));
}

ClientProcess& Simulation::add_client(ClientId id, const crypto::PrivateKey& key) {
  return start_process(
      clients_.emplace_back(environment_, make_identity(to_principal(id), key), select_lease(id),
                            id.value < sharing_client_count_ ? connection_pool_ : nullptr));
}

client::ConnectionHost Simulation::start_connection(const crypto::PrivateKey& key,
                                                    wire::Endpoint& connection) {
  const auto available = std::ranges::find_if(connections_, &ConnectionProcess::is_available);
  if (available != connections_.end()) {
    return available->start_connection(key, connection);
  }
  const ProcessIdentity identity{
      fmt::format("connection-{}", connections_.size()), {Role::kClient}, key};
  return connections_.emplace_back(network_, identity).start_connection(key, connection);
}

std::shared_ptr<client::Lease> Simulation::select_lease(ClientId id) {
  if (clients_per_lease_ == 0) {
    return nullptr;
  }
  std::shared_ptr<client::Lease>& lease = leases_[id.value / clients_per_lease_];
  if (!lease) {
    crypto::Secret seed{};
    random_.fill_bytes(seed);
    lease = std::make_shared<client::Lease>(crypto::PrivateKey(seed));
  }
  return lease;
}

SubscriberProcess& Simulation::add_subscriber(uint64_t from_slot,
                                              std::optional<MirrorId> preferred_mirror) {
  SubscriberProcess& subscriber = subscribers_.emplace_back(
      environment_, make_identity(kSubscriberPrincipal, subscriber_keys_.get_own_key()),
      subscriber_keys_, from_slot, preferred_mirror);
  if (subscriber_release_ != nullptr) {
    subscriber.set_release(*subscriber_release_);
  }
  return start_process(subscriber);
}

ScriptedPeer& Simulation::add_scripted_peer(Principal principal, bool dials_standby_nodes) {
  return start_process(
      scripted_peers_.emplace_back(dials_standby_nodes ? standby_environment_ : environment_,
                                   make_identity(principal, get_key(principal))));
}

config::ReplaceNode Simulation::make_replacement(Principal node,
                                                 const crypto::PrivateKey& new_key) const {
  return config::make_replacement(cluster_.config, node, new_key.get_public_key(),
                                  get_key(kOperatorPrincipal));
}

void Simulation::start_replacement(const config::ReplaceNode& action,
                                   const crypto::PrivateKey& new_key) {
  cluster_.config.get_node(action.node) = action.replacement;
  for (Process* process : network_.get_processes()) {
    if (process->get_principal() == action.node) {
      process->crash();
      process->write_trace("new key");
      process->set_key(new_key, action.replacement.get_certified_key());
    }
  }
  if (action.node.role == Role::kReplica) {
    get_replica(action.node.index).start();
  } else {
    get_memory_node(action.node.index).restart_empty();
  }
}

void Simulation::attest_disks(const std::vector<uint32_t>& indexes) {
  add_scripted_peer(kOperatorPrincipal)
      .send_to(get_memory_nodes(indexes), memory::OperatorRequest{memory::VoteFromDisk{}});
}

Epoch Simulation::get_epoch() const {
  Epoch epoch;
  for (const MemoryProcess& node : memory_nodes_) {
    const Metrics metrics = node.get_metrics();
    epoch = std::max(
        epoch, Epoch{metrics.get_value("term"), static_cast<uint32_t>(metrics.get_value("round"))});
  }
  return epoch;
}

ReplicaProcess& Simulation::get_leader() {
  return get_replica(cluster_.config.get_leader(get_epoch().term).value);
}

void Simulation::start_load(const LoadOptions& options) {
  stop_load();
  schedule_load_step(options);
}

void Simulation::heal() {
  network_.heal();
  for (Process* process : network_.get_processes()) {
    process->set_clock_skew(Duration::zero());
    process->resume();
    process->start();
  }
}

void Simulation::run_for(Duration duration) {
  static_cast<void>(scheduler_.run_until([] { return false; }, duration));
}

bool Simulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  return scheduler_.run_until(condition, timeout);
}

bool Simulation::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  while (!condition()) {
    if (get_time() >= deadline) {
      return false;
    }
    run_for(std::chrono::milliseconds(1));
  }
  return true;
}

bool Simulation::wait_until_ready(Duration timeout) {
  const auto is_waiting = [](const ClientProcess& client) { return client.is_waiting(); };
  return wait_until([&] { return std::none_of(clients_.begin(), clients_.end(), is_waiting); },
                    timeout);
}

ProcessIdentity Simulation::make_identity(Principal principal, const crypto::PrivateKey& key,
                                          std::vector<wire::Address> listen_addresses) {
  const uint32_t earlier_count = process_counts_[principal]++;
  const std::string suffix = earlier_count == 0 ? "" : fmt::format("+{}", earlier_count);
  return {to_string(principal) + suffix, principal, key, std::move(listen_addresses)};
}

void Simulation::schedule_load_step(const LoadOptions& options) {
  scheduler_.schedule_after(random_.draw_duration(Duration::zero(), 2 * options.mean_interval),
                            [this, options, generation = load_generation_] {
                              if (generation == load_generation_) {
                                run_load_step(options);
                                schedule_load_step(options);
                              }
                            });
}

void Simulation::run_load_step(const LoadOptions& options) {
  ClientProcess& client = clients_[random_.draw_below(random_.draw_between(1, clients_.size()))];
  const size_t order_count = random_.draw_between(1, options.max_orders_per_step);
  client.submit_orders(order_count, random_.draw_between(1, options.max_payload_bytes));
  if (!random_.draw_chance(options.read_percent)) {
    return;
  }
  ClientProcess& reader = clients_[random_.draw_below(clients_.size())];
  if (!subscribers_.empty() && random_.draw_chance(30)) {
    subscribers_[random_.draw_below(subscribers_.size())].catch_up();
  } else if (random_.draw_chance(40)) {
    reader.read_latest_slot();
  } else {
    // Half of these reads race with the assignment of their slot.
    const uint64_t known_slot = std::max<uint64_t>(history_.get_known_slot(), 1);
    const uint64_t min_slot = random_.draw_chance(50) ? 1 : known_slot;
    reader.read_slot(random_.draw_between(min_slot, known_slot + 3));
  }
}

uint64_t sum_metric(const ProcessGroup& group, std::string_view name,
                    std::string_view label_value) {
  uint64_t sum = 0;
  for (const Process* process : group) {
    sum += process->get_metric(name, label_value);
  }
  return sum;
}

}  // namespace fenceline::simulation
