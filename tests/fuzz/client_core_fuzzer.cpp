// Replicas send arbitrary frames to a client with pending orders and reads. The input is a run of
// (sender, delay in milliseconds, frame). Frames without valid MACs must never settle anything.
#include "scripted_cluster.h"

namespace fenceline::client {
namespace {

void run_input(ByteView input) {
  ScriptedCluster cluster;
  ClientCore& client = cluster.start_ready_client({.timeout = Duration::max()});
  FENCELINE_CHECK(client.submit("committed"));
  cluster.serve_requests();
  FENCELINE_CHECK(client.submit("pending"));
  size_t reply_count = 0;
  client.read_slot(1, [&](const auto& /*result*/) { ++reply_count; });
  client.read_latest_slot([&](const auto& /*result*/) { ++reply_count; });

  wire::Reader reader(input);
  uint8_t sender = 0;
  uint8_t delay_ms = 0;
  uint16_t size = 0;
  ByteView frame;
  while (reader.read(sender, delay_ms, size) &&
         reader.read_raw(std::min<size_t>(size, reader.get_remaining().size()), frame)) {
    cluster.advance_time(std::chrono::milliseconds(delay_ms));
    cluster.connect_dialed_replicas();
    cluster.deliver_frame(sender % ScriptedCluster::kReplicaCount, frame);
  }
  FENCELINE_CHECK(client.is_ready() && cluster.outcomes.size() == 1 && reply_count == 0);
}

}  // namespace
}  // namespace fenceline::client

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fenceline::client::run_input({data, size});
  return 0;
}
