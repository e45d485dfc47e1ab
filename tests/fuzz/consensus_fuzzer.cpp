// Feeds frames from memory nodes, replicas and the operator to a replica's consensus layer, which
// starts with an open epoch, and the whole input to the layer's stored formats.
#include "consensus/replicated_log.h"
#include "unit/learner/scripted_memory.h"

namespace fenceline::learner {
namespace {

// Links 1 to 5 lead to memory nodes, 6 to 10 to replicas, and the last to the operator.
constexpr uint32_t kNodeCount = 5;
constexpr uint32_t kLinkCount = 2 * kNodeCount + 1;

void decode_formats(ByteView input) {
  if (const auto state = decode_checkpoint_state(input)) {
    FENCELINE_CHECK(std::ranges::equal(wire::encode(*state), input));
  }
  // Checkpoints re-encode the certificate, so its encoding must be unique.
  if (const auto certificate = wire::decode<Certificate>(input)) {
    FENCELINE_CHECK(std::ranges::equal(wire::encode(*certificate), input));
  }
  FENCELINE_CHECK(decode_batch_register(input).payload.size() <= input.size());
}

void feed_frames(ByteView input) {
  static const ScriptedLog first_log = ScriptedLog::open_first({0, 1}).add_batches("abc");
  wire::Reader reader(input);
  bool is_follower = false;
  if (!reader.read(is_follower)) {
    return;
  }
  const ReplicaId self{is_follower ? 1U : 0U};
  RecordingHost host;
  RecordingListener listener;
  consensus::ReplicatedLog log(host, get_test_cluster().config, self, get_replica_key(self.value),
                               listener);
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    const wire::LinkId link = get_memory_link(node);
    log.on_link_up(link, to_principal(MemoryNodeId{node}), true);
    log.on_link_up({link.value + kNodeCount}, to_principal(ReplicaId{node}), node != self.value);
    log.on_frame(link, wire::encode_message(make_table({0, 1})));
    log.on_frame(link, wire::encode_message(memory::LogReport{first_log.get_run(), {}}));
  }
  log.on_link_up({kLinkCount}, kOperatorPrincipal, false);
  log.poll();

  uint8_t link_index = 0;
  uint8_t delay_milliseconds = 0;
  uint8_t frame_size = 0;
  ByteView frame;
  while (reader.read(link_index, delay_milliseconds, frame_size) &&
         reader.read_raw(frame_size, frame)) {
    host.advance_time(std::chrono::milliseconds(delay_milliseconds));
    log.on_frame({link_index % kLinkCount + 1}, frame);
    log.poll();
  }
}

}  // namespace
}  // namespace fenceline::learner

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fenceline::learner::decode_formats({data, size});
  fenceline::learner::feed_frames({data, size});
  return 0;
}
