// Five simulated memory nodes without replica cores. A test scripts the replicas, a reader and the
// operator; each method lets its messages arrive and its disk writes complete before it returns.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scripted_log.h"
#include "simulation/simulation.h"

namespace fenceline::memory {

using namespace std::chrono_literals;

// Memory node indexes; an empty list means all nodes.
using Nodes = std::vector<uint32_t>;

inline constexpr Epoch kFirstEpoch{0, 1};
inline constexpr uint64_t kWindowBytes = kMiB;

[[nodiscard]] std::vector<Bytes> copy_registers(PackedRegisters registers);

class MemoryFixture : public testing::Test {
 protected:
  explicit MemoryFixture(config::Durability durability = config::Durability::kDisk,
                         uint64_t window_bytes = kWindowBytes);

  simulation::Simulation& get_simulation() { return simulation_; }
  simulation::MemoryProcess& get_node(uint32_t node) { return simulation_.get_memory_node(node); }
  simulation::ProcessGroup get_nodes(const Nodes& nodes = {}) {
    return simulation_.get_memory_nodes(nodes);
  }
  simulation::ScriptedPeer& get_replica(uint32_t replica) { return *replicas_.at(replica); }
  simulation::ScriptedPeer& get_leader(Epoch epoch) { return get_replica(epoch.term % 5); }
  void run_for(Duration duration = 10ms) { simulation_.run_for(duration); }

  template <typename Message>
  void send_message(simulation::ScriptedPeer& sender, const Message& message,
                    const Nodes& nodes = {}) {
    send_frame(sender, wire::encode_message(message), nodes);
  }
  void send_frame(simulation::ScriptedPeer& sender, const Bytes& frame, const Nodes& nodes = {});

  // Requests the term on three replicas and claims the round.
  void enter_epoch(Epoch epoch, const Nodes& nodes = {});
  // Enters kFirstEpoch on all nodes and writes `batch_count` batches to `nodes`.
  ScriptedLog start_log(size_t batch_count, const Nodes& nodes = {});
  ScriptedLog start_successor(const ScriptedLog& log, Epoch epoch, size_t batch_count,
                              const Nodes& nodes = {});
  void write_log(const ScriptedLog& log, uint64_t first_index, const Nodes& nodes = {});
  void write_batches(ScriptedLog& log, size_t count, const Nodes& nodes = {}, size_t size = 32);
  TrimRequest make_trim(const Checkpoint& checkpoint, uint32_t replica);
  // Three replicas request a trim to the whole of `log`, and supply its state.
  void trim_log(const ScriptedLog& log, const Nodes& nodes = {});
  void write_intervals(ScriptedLog& log, size_t interval_count, const Nodes& nodes = {});
  // Answers the StateRequests that `replica` has received.
  void supply_state(uint32_t replica, ByteView state);

  // The views in the reply are valid until the next query.
  template <typename Reply, typename Message>
  Reply query_node(uint32_t node, const Message& request) {
    operator_.clear_received();
    operator_.send_to(get_nodes({node}), request);
    FENCELINE_CHECK(
        simulation_.run_until([&] { return !operator_.get_received<Reply>().empty(); }));
    return operator_.get_received<Reply>().front();
  }
  SummaryReply read_summary(uint32_t node) {
    return query_node<SummaryReply>(node, SummaryRequest{});
  }
  PermissionTable read_table(uint32_t node) { return read_summary(node).table; }
  CheckpointReply seek_checkpoint(uint32_t node, uint64_t seek_key);
  // Reads until the node has no next batch.
  std::vector<Bytes> read_history(uint32_t node, uint64_t first_batch = 0);
  OperatorReply run_command(uint32_t node, const OperatorRequest& request) {
    return query_node<OperatorReply>(node, request);
  }
  template <typename Statement>
  config::OperatorSigned<Statement> sign_statement(const Statement& statement) {
    return config::sign_statement(statement, simulation_.get_config().id, operator_.get_key());
  }

  // Flips a bit in the first copy of `pattern` in each of the node's files.
  void corrupt_bytes(uint32_t node, ByteView pattern);
  // Sets `rule` on a bare majority, from which the other nodes adopt it.
  void set_retention(const RetentionRule& rule);

  // These return once the nodes have had time to exchange several statuses.
  void start_nodes(const Nodes& nodes);
  void reboot_nodes(const Nodes& nodes);
  void crash_nodes(const Nodes& nodes);
  [[nodiscard]] bool wait_until_metric(uint32_t node, std::string_view name, uint64_t min_value);

 private:
  simulation::Simulation simulation_;
  simulation::ScriptedPeer& operator_;
  std::vector<simulation::ScriptedPeer*> replicas_;
};

}  // namespace fenceline::memory
