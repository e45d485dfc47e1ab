#include "memory_fixture.h"

namespace fenceline::memory {
namespace {

constexpr uint32_t kWitnessCount = 3;

simulation::SimulationOptions make_options(config::Durability durability, uint64_t window_bytes) {
  simulation::SimulationOptions options;
  options.subscriber_count = 0;
  options.cluster.durability = durability;
  options.cluster.tuning.region_window_bytes = window_bytes;
  options.cluster.tuning.segment_bytes = 2 * kMiB;
  return options;
}

}  // namespace

std::vector<Bytes> copy_registers(PackedRegisters registers) {
  std::vector<Bytes> copies;
  for (const ByteView value : registers) {
    copies.push_back(copy_bytes(value));
  }
  return copies;
}

MemoryFixture::MemoryFixture(config::Durability durability, uint64_t window_bytes)
    : simulation_(make_options(durability, window_bytes)),
      operator_(simulation_.add_scripted_peer(kOperatorPrincipal)) {
  for (simulation::Process* client : simulation_.get_clients()) {
    client->crash();
  }
  for (simulation::Process* replica : simulation_.get_replicas()) {
    replica->crash();
    replicas_.push_back(&simulation_.add_scripted_peer(replica->get_principal()));
  }
  run_for(1s);
}

void MemoryFixture::send_frame(simulation::ScriptedPeer& sender, const Bytes& frame,
                               const Nodes& nodes) {
  for (const simulation::Process* node : get_nodes(nodes)) {
    if (node->is_running()) {
      sender.send_frame(node->get_principal(), frame);
    }
  }
  run_for();
}

void MemoryFixture::enter_epoch(Epoch epoch, const Nodes& nodes) {
  for (uint32_t replica = 0; replica < kWitnessCount; ++replica) {
    send_message(get_replica(replica), TermRequest{epoch.term}, nodes);
  }
  send_message(get_leader(epoch), FenceRequest{epoch, kLeaderIncarnation}, nodes);
}

ScriptedLog MemoryFixture::start_log(size_t batch_count, const Nodes& nodes) {
  ScriptedLog log(simulation_.get_config().id, kFirstEpoch);
  log.append_batches(batch_count);
  enter_epoch(kFirstEpoch);
  write_log(log, 0, nodes);
  return log;
}

ScriptedLog MemoryFixture::start_successor(const ScriptedLog& log, Epoch epoch, size_t batch_count,
                                           const Nodes& nodes) {
  ScriptedLog successor = log.make_successor(epoch, log.get_length());
  successor.append_batches(batch_count);
  enter_epoch(epoch);
  write_log(successor, 0, nodes);
  return successor;
}

void MemoryFixture::write_log(const ScriptedLog& log, uint64_t first_index, const Nodes& nodes) {
  send_frame(get_leader(log.get_epoch()), log.encode_write(first_index), nodes);
}

void MemoryFixture::write_batches(ScriptedLog& log, size_t count, const Nodes& nodes, size_t size) {
  log.append_batches(count, size);
  write_log(log, log.get_length() - count, nodes);
}

TrimRequest MemoryFixture::make_trim(const Checkpoint& checkpoint, uint32_t replica) {
  return {checkpoint,
          sign_checkpoint(checkpoint, simulation_.get_config().id, get_replica(replica).get_key())};
}

void MemoryFixture::trim_log(const ScriptedLog& log, const Nodes& nodes) {
  const Checkpoint checkpoint = log.make_checkpoint(operator_.get_wall_time());
  const Bytes state = log.make_state();
  for (uint32_t replica = 0; replica < kWitnessCount; ++replica) {
    send_message(get_replica(replica), make_trim(checkpoint, replica), nodes);
  }
  const TimePoint end_time = simulation_.get_time() + 2 * TrimService::kLogTimeout;
  for (uint32_t step = 0; simulation_.get_time() < end_time; ++step) {
    supply_state(step % kWitnessCount, state);
  }
}

void MemoryFixture::write_intervals(ScriptedLog& log, size_t interval_count, const Nodes& nodes) {
  for (; interval_count > 0; --interval_count) {
    write_batches(log, 10, nodes, 40 * kKiB);
    trim_log(log, nodes);
  }
}

void MemoryFixture::supply_state(uint32_t replica, ByteView state) {
  simulation::ScriptedPeer& peer = get_replica(replica);
  for (simulation::Process* node : get_nodes()) {
    if (!peer.get_received<StateRequest>(node).empty()) {
      peer.send_to({node}, StateReply{state});
    }
  }
  peer.clear_received();
  run_for();
}

CheckpointReply MemoryFixture::seek_checkpoint(uint32_t node, uint64_t seek_key) {
  return query_node<CheckpointReply>(
      node, CheckpointRequest{1, CheckpointSelector::kSeekKeyAtMost, seek_key});
}

std::vector<Bytes> MemoryFixture::read_history(uint32_t node, uint64_t first_batch) {
  std::vector<Bytes> batches;
  while (true) {
    const HistoryRequest request{1, first_batch + batches.size(), UINT64_MAX, 1};
    const auto reply = query_node<HistoryReply>(node, request);
    if (reply.status != ReadStatus::kOk) {
      return batches;
    }
    for (const ByteView batch : reply.batches) {
      batches.push_back(copy_bytes(batch));
    }
  }
}

void MemoryFixture::corrupt_bytes(uint32_t node, ByteView pattern) {
  for (auto& [name, file] : get_node(node).get_disk().get_files()) {
    Bytes& bytes = file.contents;
    const auto found = std::search(bytes.begin(), bytes.end(), pattern.begin(), pattern.end());
    if (found != bytes.end()) {
      *found ^= 1;
    }
  }
}

void MemoryFixture::set_retention(const RetentionRule& rule) {
  for (uint32_t node = 0; node < 3; ++node) {
    ASSERT_TRUE(run_command(node, {rule}).is_accepted);
  }
  run_for(1s);
}

void MemoryFixture::start_nodes(const Nodes& nodes) {
  for (simulation::Process* node : get_nodes(nodes)) {
    node->start();
  }
  run_for(1s);
}

void MemoryFixture::reboot_nodes(const Nodes& nodes) {
  crash_nodes(nodes);
  for (simulation::Process* node : get_nodes(nodes)) {
    node->cut_power();
  }
  start_nodes(nodes);
}

void MemoryFixture::crash_nodes(const Nodes& nodes) {
  for (simulation::Process* node : get_nodes(nodes)) {
    node->crash();
  }
}

bool MemoryFixture::wait_until_metric(uint32_t node, std::string_view name, uint64_t min_value) {
  return simulation_.wait_until([&] { return get_node(node).get_metric(name) >= min_value; }, 30s);
}

}  // namespace fenceline::memory
