// The contents of cluster.toml: members, public keys, fault model and tuning. It holds no secret.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "config/membership.h"
#include "crypto/keys.h"
#include "fenceline/result.h"
#include "wire/endpoint.h"

namespace fenceline::config {

using ClusterId = std::array<uint8_t, 16>;

// Client identifiers are below this.
inline constexpr uint32_t kMaxClientCount = 32768;

enum class Durability : uint8_t { kDisk, kMemory, kMaxValue = kMemory };

[[nodiscard]] constexpr const char* get_durability_name(Durability durability) {
  return durability == Durability::kDisk ? "disk" : "memory";
}

struct NodeConfig {
  std::string host;
  // For other nodes, subscribers and the operator.
  uint16_t port = 0;
  // For trading clients; 0 on a memory node.
  uint16_t client_port = 0;
  uint16_t metrics_port = 0;
  crypto::PublicKey key{};
  // The first version of the node's membership, plus the number of times that it was replaced.
  uint64_t key_version = 0;
  // The operator's, on the node's identifier, `key` and `key_version`.
  crypto::Signature key_signature{};
  FENCELINE_FIELDS(host, port, client_port, metrics_port, key, key_version, key_signature)

  // The number of moves since the key was installed, and the operator's signature on the last one.
  // They are not encoded, so a replacement resets them. See replica_moves.h.
  uint64_t move_count = 0;
  crypto::Signature move_signature{};
  // The nodes of one zone can fail together. It is empty if unknown, and only `status` reads it.
  std::string zone;

  friend bool operator==(const NodeConfig&, const NodeConfig&) = default;

  [[nodiscard]] wire::Address get_address() const { return {host, port}; }
  [[nodiscard]] wire::Address get_client_address() const { return {host, client_port}; }
  [[nodiscard]] wire::CertifiedKey get_certified_key() const {
    return {key, key_version, key_signature};
  }
};

// A mirror follows the decided log and serves it to subscribers. It is in no quorum.
struct MirrorConfig {
  NodeConfig node;
  // The mirrors that it follows, in order of preference. Each has a lower identifier, so they form
  // no cycle. If there is none, it follows the memory nodes.
  std::vector<MirrorId> upstream_ids;
  // The limits on its history; 0 is no limit. With neither, it keeps what the memory nodes keep.
  uint64_t retention_max_bytes = 0;
  Duration retention_max_age{};
  // An absolute directory or an s3:// address; empty if the mirror writes no archive.
  std::string archive_location;
  // Rises whenever `add-mirror` sets a location, so that no earlier watermark or release applies.
  uint64_t archive_number = 0;
  // As ClusterConfig::site or Standby::site. It can also name a site that was replaced.
  std::string site;
};

// The next membership, whose nodes wait at another site for `admin promote`. See standby.h.
struct Standby {
  std::string site;
  uint32_t max_byzantine_replicas = 0;
  std::vector<NodeConfig> replicas;
  std::vector<NodeConfig> memory_nodes;
  // The current membership, with the keys that it had when `signature` was made.
  Membership predecessor;
  // The ClusterConfig::signature of the next membership.
  crypto::Signature signature{};
};

// The [tuning] table. No value affects safety. Timeouts are lower bounds that adapt upwards.
struct Tuning {
  // Without progress for this long, a follower requests the next term.
  Duration leader_timeout = std::chrono::milliseconds(100);
  // Without a fast quorum for this long, the leader aborts to the backup path.
  Duration abort_timeout = std::chrono::milliseconds(40);
  // A client whose oldest request has waited this long at one ingress moves to the next. It exceeds
  // a leader change, and two lying ingresses and two lying leaders in a row still fit in 3 s.
  Duration ingress_timeout = std::chrono::milliseconds(500);
  // A thread polls for at most this long after its last event; see net/poll_policy.h.
  Duration busy_poll = std::chrono::milliseconds(10);
  // While a batch is undecided, the next partial one follows no sooner than this. It is about the
  // time that a memory node needs to report a batch.
  Duration min_batch_interval = std::chrono::microseconds(100);
  uint64_t max_batch_bytes = 256 * kKiB;
  uint64_t max_batch_entries = 4096;
  // Batches that the leader has written and not yet seen decided.
  uint64_t max_batches_in_flight = 256;
  // The most log bytes between checkpoints. Nodes can differ in it; see learner/checkpointer.h.
  uint64_t checkpoint_interval_bytes = 32 * kMiB;
  // Log bytes that a memory node accepts beyond its trim point.
  uint64_t region_window_bytes = 192 * kMiB;
  uint64_t segment_bytes = 64 * kMiB;
  // Threads of a replica that serve client sockets; 0 chooses by the number of cores.
  uint64_t client_io_threads = 0;
  // Submissions per second above which an ingress makes its clients merge more orders into each.
  uint64_t ingress_max_rate = 500'000;
  // While some commits take less than this, the leader is the ingress of all clients, which saves
  // them one message delay. Otherwise its machine or network has no spare capacity, and they spread
  // evenly.
  Duration leader_ingress_commit_time = std::chrono::milliseconds(2);
  // A leader that commits this much counts as overloaded, and not as slow. The default fits a link
  // of 1 Gbit/s, which carries each batch five times. Above this load, a liar can feign overload.
  uint64_t min_leader_bytes_per_second = 15'000'000;

  // The window must hold an interval, and the log that is written during its trim.
  [[nodiscard]] uint64_t get_max_checkpoint_interval() const {
    return region_window_bytes -
           std::min(region_window_bytes, std::max(region_window_bytes / 2, 2 * max_batch_bytes));
  }
};

struct ClusterConfig {
  ClusterId id{};
  uint32_t max_byzantine_replicas = 2;
  Durability durability = Durability::kDisk;
  // A directory that does not survive a reboot, for the memory nodes' high-water marks.
  std::string runtime_directory = "/dev/shm";
  crypto::PublicKey operator_key{};
  // Stream key 0. Until the first rotation, clients encrypt orders for it, and it identifies the
  // subscribers without a name.
  crypto::PublicKey stream_key{};
  // Indexed by node identifier. Replacing a node rewrites its element.
  std::vector<NodeConfig> replicas;
  std::vector<NodeConfig> memory_nodes;
  // The files of other hosts can list fewer: a mirror proves its role by its key_signature.
  std::map<MirrorId, MirrorConfig> mirrors;
  // The client registry at the start of the log, indexed by client identifier. It never changes:
  // additions and revocations are log entries.
  std::vector<crypto::PublicKey> initial_client_keys;
  // The memberships that precede the one above, by number. History is judged under its own.
  std::vector<Membership> former_memberships;
  // The operator's, on the durability and the values that are fixed for the life of the membership.
  crypto::Signature signature{};
  Tuning tuning;
  // The name of the site that runs `replicas` and `memory_nodes`; empty for the first site.
  std::string site;
  std::optional<Standby> standby;

  [[nodiscard]] uint32_t get_replica_count() const { return replicas.size(); }
  [[nodiscard]] uint32_t get_memory_node_count() const { return memory_nodes.size(); }
  [[nodiscard]] ReplicaId get_leader(uint64_t term) const {
    return {static_cast<uint32_t>(term % replicas.size())};
  }
  [[nodiscard]] Quorums get_quorums() const {
    return compute_quorums(get_memory_node_count(), max_byzantine_replicas);
  }
  // The number of the membership that `replicas` and `memory_nodes` form.
  [[nodiscard]] uint32_t get_membership_number() const { return former_memberships.size(); }
  [[nodiscard]] bool has_membership(uint64_t number) const {
    return number <= get_membership_number();
  }
  // Requires has_membership(number).
  [[nodiscard]] Membership get_membership(uint64_t number) const;
  // Every replica, then every memory node.
  [[nodiscard]] std::vector<Principal> list_nodes() const;
  [[nodiscard]] std::vector<Principal> list_mirrors() const;
  // Whether `id` is a mirror of the standby site. Consumers use it only after the promotion.
  [[nodiscard]] bool is_standby_mirror(MirrorId id) const {
    return standby && mirrors.contains(id) && mirrors.at(id).site == standby->site;
  }
  [[nodiscard]] std::vector<MirrorId> list_standby_mirrors() const;
  // list_nodes(), then list_mirrors().
  [[nodiscard]] std::vector<Principal> list_servers() const;
  [[nodiscard]] bool has_node(Principal node) const {
    return (node.role == Role::kReplica && node.index < replicas.size()) ||
           (node.role == Role::kMemoryNode && node.index < memory_nodes.size());
  }
  // Fails unless `node` is in list_servers().
  [[nodiscard]] Result<> validate_node(Principal node) const;
  // `node` must be in list_servers().
  [[nodiscard]] const NodeConfig& get_node(Principal node) const {
    return node.role == Role::kMirror
               ? mirrors.at({node.index}).node
               : (node.role == Role::kReplica ? replicas : memory_nodes).at(node.index);
  }
  [[nodiscard]] NodeConfig& get_node(Principal node) {
    return const_cast<NodeConfig&>(std::as_const(*this).get_node(node));
  }
  // Finds the server, subscriber or operator that holds `key`. Clients are in the registry.
  [[nodiscard]] std::optional<Principal> find_principal(const crypto::PublicKey& key) const;
};

// Returns `config` with the nodes of membership `number`, by which the consensus rules judge the
// logs of that membership. Former nodes have no addresses. Requires config.has_membership(number).
[[nodiscard]] ClusterConfig select_membership(ClusterConfig config, uint64_t number);

// Checks the counts against their limits and the fault model.
[[nodiscard]] Result<> validate_sizes(uint64_t replica_count, uint64_t memory_node_count,
                                      uint64_t max_byzantine_replicas, uint64_t client_count);
// Checks the sizes and key versions, that keys and ports are distinct, and the tuning ranges.
[[nodiscard]] Result<> validate_config(const ClusterConfig& config);

}  // namespace fenceline::config
