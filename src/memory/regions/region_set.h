// The untrimmed regions of all epochs, each in two versions: as applied, which writes are checked
// against, and as published, which readers see.
//
// Invariant: a write is published only after its record is committed, and in the order applied.
// Thread: the memory node's.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "memory/regions/echo_region.h"
#include "memory/regions/log_region.h"

namespace fenceline::memory {

struct EpochRegions {
  struct Echo {
    EchoRegion region;
    EchoState published;
    // RegionSet::get_version() when `published` last changed; 0 if it never has.
    uint64_t published_version = 0;
  };

  LogRegion log;
  uint64_t published_length = 0;
  std::vector<Echo> echoes;
  // In a backup epoch, how much of `log` a witness quorum has reported as decided.
  uint64_t decided_length = 0;
  // Indexed by replica: how much of `log` it has reported as decided to this process.
  std::array<uint64_t, kMaxNodeCount> reported_lengths{};

  // Appends the published echoes that changed after `version`.
  void collect_echoes(uint64_t version, std::vector<EchoState>& output) const;
  [[nodiscard]] EpochSummary make_summary() const;
};

class RegionSet {
 public:
  RegionSet(const config::ClusterConfig& config, ChunkPool& pool);

  // Ignores a record that is not the next register, as replay meets after damage.
  void apply_register(const RegisterRecord& record, wire::CausalPath path,
                      storage::Position position);
  void apply_echo(const EchoRecord& record, wire::CausalPath path, storage::Position position);
  // `replica` has decided the first `length` registers of `prefix`. Returns the prefix that a
  // witness quorum has now reported, if it exceeds EpochRegions::decided_length.
  [[nodiscard]] std::optional<LogPrefix> record_reported_length(ReplicaId replica,
                                                                const LogPrefix& prefix,
                                                                uint64_t length);
  // Ignores a prefix that the epoch's log does not hold.
  void apply_decided_prefix(const LogPrefix& prefix);
  // Publishes the writes whose records lie below `committed_position`.
  void publish_writes(storage::Position committed_position);

  // Removes and returns the logs that cannot continue from `prefix`: those of lower epochs, and
  // that of its own epoch unless it holds the prefix.
  [[nodiscard]] std::vector<LogRegion> remove_superseded_logs(const LogPrefix& prefix);
  // Makes the log of the checkpoint's epoch start after it. Follows remove_superseded_logs.
  void trim_to(const Checkpoint& checkpoint);
  // Evicts the bytes of the oldest logs below `current_epoch` until one window of them is left.
  void evict_sealed_logs(Epoch current_epoch);

  [[nodiscard]] const std::map<Epoch, EpochRegions>& get_epochs() const { return epochs_; }
  [[nodiscard]] const EpochRegions* find_epoch(Epoch epoch) const;
  [[nodiscard]] const LogRegion* find_log(Epoch epoch) const;
  [[nodiscard]] const EchoRegion* find_echo(Epoch epoch, ReplicaId replica) const;
  [[nodiscard]] uint64_t get_term_cost(uint64_t term) const;
  [[nodiscard]] size_t get_ram_bytes() const;
  // For each log from `first_term` on, the prefix that a witness quorum has reported as decided.
  [[nodiscard]] std::vector<DecidedRange> list_witnessed_ranges(uint64_t first_term) const;
  // Rises whenever the published regions change.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  // The base of the last log that trim_to had to create.
  [[nodiscard]] const LogPrefix& get_last_replacement() const { return last_replacement_; }

  [[nodiscard]] std::vector<EpochSnapshot> make_snapshot() const;
  // Adds an epoch and returns its log, into which the caller reloads the registers.
  LogRegion& restore_epoch(const EpochSnapshot& snapshot);
  // Ends a restart: all that was restored or replayed is on disk.
  void publish_all();

 private:
  struct UnpublishedWrite {
    storage::Position position;
    Epoch epoch;
    uint64_t log_length;
    std::optional<EchoState> echo;
  };

  EpochRegions& add_epoch(const LogSnapshot& start);
  EpochRegions& find_or_add_epoch(Epoch epoch);

  config::ClusterId cluster_id_;
  uint64_t window_bytes_;
  // Indexed by membership: a restored disk holds the logs of a former one.
  std::vector<uint32_t> witness_quorums_;
  ChunkPool& pool_;
  std::map<Epoch, EpochRegions> epochs_;
  // Bounded by the windows and EchoRegion::kMaxPendingEchoes.
  std::deque<UnpublishedWrite> unpublished_;
  uint64_t version_ = 0;
  LogPrefix last_replacement_;
};

}  // namespace fenceline::memory
