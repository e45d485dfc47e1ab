#include "learner/source_probe.h"

namespace fenceline::learner {
namespace {

// The largest read of the history takes this long at 335 Mbit/s, so faster links see no probe.
constexpr Duration kMinReadTime = std::chrono::milliseconds(50);
// The flows of one congested link differ by less.
constexpr uint64_t kMinRateRatio = 4;
constexpr uint64_t kBytesPerProbe = 8 * memory::kReplyPaddingBytes;
// A link that has delivered less is not transferring the reply, and the read's timeout applies.
constexpr uint64_t kMinDeliveredBytes = 4 * kKiB;

}  // namespace

bool SourceProbe::poll_faster_source(RemoteMemory& memory, const PendingRead& read,
                                     NodeSet candidates) {
  const TimePoint now = memory.get_time();
  const Duration read_time = now - read.start_time;
  if (read_time < kMinReadTime) {
    return false;
  }
  if (std::exchange(request_id_, read.request_id) != read.request_id) {
    probe_.reset();
    counted_bytes_ = 0;
  }
  const uint64_t delivered_bytes =
      memory.get_host().get_received_byte_count(read.link) - read.start_byte_count;
  remaining_bytes_ -=
      std::min(remaining_bytes_, delivered_bytes - std::exchange(counted_bytes_, delivered_bytes));
  if (probe_ && memory.has_answered_ping(probe_->node, probe_->padded_ping_id)) {
    const Probe probe = *std::exchange(probe_, std::nullopt);
    // If the empty ping has returned too, the node's disk is the limit, and not its link.
    if (!memory.has_answered_ping(read.node, probe.source_ping_id) &&
        kMinRateRatio * delivered_bytes * std::chrono::duration<double>(now - probe.start_time) <
            memory::kReplyPaddingBytes * std::chrono::duration<double>(read_time)) {
      return true;
    }
  }
  if (remaining_bytes_ == 0 && delivered_bytes >= kMinDeliveredBytes) {
    start_probe(memory, read, candidates);
  }
  return false;
}

void SourceProbe::start_probe(RemoteMemory& memory, const PendingRead& read, NodeSet candidates) {
  const std::span<const MemoryNodeId> nodes = memory.get_node_ids();
  for (size_t count = 0; count < nodes.size(); ++count) {
    const MemoryNodeId node = nodes[next_rank_++ % nodes.size()];
    if (candidates[node.value] && node != read.node) {
      probe_ = {node, memory.get_time(), memory.start_ping(node, /*should_pad_reply=*/true),
                memory.start_ping(read.node)};
      remaining_bytes_ = kBytesPerProbe;
      return;
    }
  }
}

}  // namespace fenceline::learner
