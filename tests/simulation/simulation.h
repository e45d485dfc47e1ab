// A whole cluster of production cores in virtual time. The options, the seed among them, and the
// calls made determine the run completely.
//
//   Simulation simulation({.seed = 1});
//   ASSERT_TRUE(simulation.wait_until_ready());
//   simulation.start_load();
//   simulation.get_leader().crash();
//   simulation.run_for(1s);
//   EXPECT_THAT(check_promises(simulation), IsEmpty());
//
// Thread: one per simulation.
#pragma once

#include <cstdlib>

#include "config/cluster_generator.h"
#include "config/config_signatures.h"
#include "simulation/client_process.h"
#include "simulation/connection_process.h"
#include "simulation/memory_object_store.h"
#include "simulation/memory_process.h"
#include "simulation/mirror_process.h"
#include "simulation/nonce_monitor.h"
#include "simulation/replica_process.h"
#include "simulation/scripted_peer.h"
#include "simulation/subscriber_process.h"

namespace fenceline::simulation {

// P5: service resumes within this time of healing.
inline constexpr Duration kRecoveryTimeout = checker::kMaxWaitTime;

// 5 + 5 nodes, 4 clients and the default timeouts, with sizes so small that a few dozen batches
// cause a checkpoint.
[[nodiscard]] config::ClusterOptions make_small_cluster_options();

// 3 + 3 nodes and 3 mirrors, at other addresses.
[[nodiscard]] config::ClusterOptions make_standby_options();

struct SimulationOptions {
  uint64_t seed = 1;
  config::ClusterOptions cluster = make_small_cluster_options();
  // The last of the cluster's clients get no process, so that a ScriptedPeer can use their keys.
  uint32_t scripted_client_count = 0;
  uint32_t subscriber_count = 1;
  // The last of the cluster's mirrors follow the other ones.
  uint32_t downstream_mirror_count = 0;
  // The first ones write the archive.
  uint32_t archiving_mirror_count = 0;
  // The nodes of the first site start with a cluster file that predates it.
  std::optional<config::ClusterOptions> standby;
  NetworkOptions network;
  // This many consecutive client identifiers share a lease. With 0, sessions have none.
  uint32_t clients_per_lease = 0;
  // The clients with a lower identifier share their links.
  uint32_t sharing_client_count = 0;
  // Prints faults and the cores' logs to standard output.
  bool is_verbose = std::getenv("FENCELINE_TRACE") != nullptr;
};

// Open-loop load. Each step picks a client, lower identifiers more often.
struct LoadOptions {
  Duration mean_interval = std::chrono::milliseconds(5);
  size_t max_orders_per_step = 3;
  size_t max_payload_bytes = 64;
  // The share of steps that also start a read, by a client or a subscriber.
  uint32_t read_percent = 5;
};

class Simulation {
 public:
  // Starts every process. No virtual time passes.
  explicit Simulation(const SimulationOptions& options = {});

  [[nodiscard]] Scheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] Random& get_random() { return random_; }
  [[nodiscard]] Network& get_network() { return network_; }
  [[nodiscard]] History& get_history() { return history_; }
  [[nodiscard]] TimePoint get_time() const { return scheduler_.get_time(); }
  // A change applies to the processes that start afterwards, like an edit of the cluster file.
  [[nodiscard]] config::ClusterConfig& get_config() { return cluster_.config; }
  // The cluster after a promotion. No process of the first site, client or subscriber gets it.
  [[nodiscard]] const config::ClusterConfig& get_standby_config() const { return standby_config_; }
  // The key that `principal` had at the start.
  [[nodiscard]] const crypto::PrivateKey& get_key(Principal principal) const {
    return cluster_.keys.at(principal);
  }

  // Processes, indexed in order of creation. References stay valid.

  [[nodiscard]] ReplicaProcess& get_replica(size_t index) { return replicas_.at(index); }
  [[nodiscard]] MemoryProcess& get_memory_node(size_t index) { return memory_nodes_.at(index); }
  // All mirrors with an archive share it.
  [[nodiscard]] archive::MemoryObjectStore& get_archive() { return *archive_; }
  [[nodiscard]] MirrorProcess& get_mirror(size_t index) { return mirrors_.at(index); }
  [[nodiscard]] ClientProcess& get_client(size_t index) { return clients_.at(index); }
  [[nodiscard]] SubscriberProcess& get_subscriber(size_t index) { return subscribers_.at(index); }
  // Each returns the processes with the given indexes, or all of the kind if there are none.
  [[nodiscard]] ProcessGroup get_replicas(const std::vector<uint32_t>& indexes = {});
  [[nodiscard]] ProcessGroup get_memory_nodes(const std::vector<uint32_t>& indexes = {});
  [[nodiscard]] ProcessGroup get_mirrors(const std::vector<uint32_t>& indexes = {});
  [[nodiscard]] ProcessGroup get_clients(const std::vector<uint32_t>& indexes = {});
  [[nodiscard]] ProcessGroup get_subscribers(const std::vector<uint32_t>& indexes = {});
  [[nodiscard]] ProcessGroup get_standby_replicas();
  [[nodiscard]] ProcessGroup get_standby_memory_nodes();
  // get_mirrors includes them.
  [[nodiscard]] ProcessGroup get_standby_mirrors();
  // All servers of the first site, or of the standby.
  [[nodiscard]] ProcessGroup get_old_site();
  [[nodiscard]] ProcessGroup get_standby_site();
  // The hosts of the shared links so far.
  [[nodiscard]] ProcessGroup get_connections();

  // Each starts one more process. A node listens on the addresses that get_config() has for `id`;
  // a dialer reaches a random one of the running processes that share an address.
  ReplicaProcess& add_replica(ReplicaId id, const crypto::PrivateKey& key);
  MemoryProcess& add_memory_node(MemoryNodeId id, const crypto::PrivateKey& key);
  ClientProcess& add_client(ClientId id, const crypto::PrivateKey& key);
  // The key file of the subscribers that are added from now on; at first the shared key.
  void set_subscriber_keys(const config::StreamKeyRing& keys) { subscriber_keys_ = keys; }
  // With `preferred_mirror`, it follows the mirrors.
  SubscriberProcess& add_subscriber(uint64_t from_slot = 1,
                                    std::optional<MirrorId> preferred_mirror = std::nullopt);
  // For the subscribers that start afterwards, such as those of check_promises.
  void set_subscriber_release(const Release& release) { subscriber_release_ = &release; }
  // It holds get_key(principal).
  ScriptedPeer& add_scripted_peer(Principal principal, bool dials_standby_nodes = false);

  // The operator's change that gives `node` the key `new_key`.
  [[nodiscard]] config::ReplaceNode make_replacement(Principal node,
                                                     const crypto::PrivateKey& new_key) const;
  // Rewrites the cluster file, and restarts the node with `new_key` and, if it has one, an empty
  // disk.
  void start_replacement(const config::ReplaceNode& action, const crypto::PrivateKey& new_key);

  // Sends `admin vote-from-disk` to the memory nodes with `indexes`, once each is reachable.
  void attest_disks(const std::vector<uint32_t>& indexes);

  // The highest epoch of a running memory node, and its leader.
  [[nodiscard]] Epoch get_epoch() const;
  [[nodiscard]] ReplicaProcess& get_leader();

  // Replaces the current load.
  void start_load(const LoadOptions& options = {});
  void stop_load() { ++load_generation_; }

  // Repairs the network and the clocks, resumes every paused process and starts every stopped one.
  // Lies and disk settings stay.
  void heal();
  // States that only tolerated faults remain. Until it is called, the whole run counts for P5.
  void end_outage() { history_.get_waits().end_outage(); }

  void run_for(Duration duration);
  // Tests `condition` after every event, so it can stop between two steps of the protocol.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition,
                               Duration timeout = kRecoveryTimeout);
  // Tests `condition` once per virtual millisecond. Use this for conditions on metrics.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition,
                                Duration timeout = kRecoveryTimeout);
  // Waits until every client that is running and not closed has a session and nothing pending.
  [[nodiscard]] bool wait_until_ready(Duration timeout = kRecoveryTimeout);

 private:
  [[nodiscard]] ProcessIdentity make_identity(Principal principal, const crypto::PrivateKey& key,
                                              std::vector<wire::Address> listen_addresses = {});
  void start_standby(const config::ClusterOptions& options);
  [[nodiscard]] std::shared_ptr<client::Lease> select_lease(ClientId id);
  [[nodiscard]] client::ConnectionHost start_connection(const crypto::PrivateKey& key,
                                                        wire::Endpoint& connection);
  void schedule_load_step(const LoadOptions& options);
  void run_load_step(const LoadOptions& options);

  Scheduler scheduler_;
  Random random_;
  Network network_;
  History history_;
  NonceMonitor nonce_monitor_{history_};
  config::GeneratedCluster cluster_;
  config::StreamKeyRing subscriber_keys_{get_key(kSubscriberPrincipal)};
  faulty::SharedKeys liar_keys_;
  Environment environment_{network_, history_, cluster_.config, liar_keys_};
  config::ClusterConfig standby_config_;
  faulty::SharedKeys standby_liar_keys_;
  Environment standby_environment_{network_, history_, standby_config_, standby_liar_keys_};
  std::map<Principal, uint32_t> process_counts_;
  uint32_t clients_per_lease_;
  std::map<uint32_t, std::shared_ptr<client::Lease>> leases_;
  std::deque<MemoryProcess> memory_nodes_;
  std::deque<ReplicaProcess> replicas_;
  std::deque<MemoryProcess> standby_memory_nodes_;
  std::deque<ReplicaProcess> standby_replicas_;
  std::shared_ptr<archive::MemoryObjectStore> archive_ =
      std::make_shared<archive::MemoryObjectStore>();
  std::deque<MirrorProcess> mirrors_;
  uint32_t sharing_client_count_;
  std::deque<ConnectionProcess> connections_;
  std::shared_ptr<client::ConnectionPool> connection_pool_ =
      std::make_shared<client::ConnectionPool>(
          std::bind_front(&Simulation::start_connection, this));
  std::deque<ClientProcess> clients_;
  std::deque<SubscriberProcess> subscribers_;
  const Release* subscriber_release_ = nullptr;
  std::deque<ScriptedPeer> scripted_peers_;
  // Scheduled load steps of another generation are obsolete.
  uint64_t load_generation_ = 0;
};

// Sums Process::get_metric over `group`. A restart resets a process's counters.
[[nodiscard]] uint64_t sum_metric(const ProcessGroup& group, std::string_view name,
                                  std::string_view label_value = {});

}  // namespace fenceline::simulation
