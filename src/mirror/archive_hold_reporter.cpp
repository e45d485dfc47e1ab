#include "mirror/archive_hold_reporter.h"

namespace fenceline::mirror {
namespace {

learner::NodeSet find_sender(const learner::RemoteMemory& nodes, wire::LinkId link) {
  learner::NodeSet senders;
  for (const MemoryNodeId node : nodes.get_node_ids()) {
    senders[node.value] = nodes.get_link(node) == link;
  }
  return senders;
}

}  // namespace

bool ArchiveHoldReporter::handle_frame(const learner::RemoteMemory& nodes, wire::LinkId link,
                                       ByteView frame) {
  const auto message = wire::decode_message<std::variant<memory::ArchiveHold>>(
      frame, nodes.get_host().get_link_format(link));
  const learner::NodeSet senders = message ? find_sender(nodes, link) : learner::NodeSet();
  if (senders.none()) {
    return false;
  }
  replied_nodes_ |= senders;
  nodes_hold_ = std::max(nodes_hold_, std::get<memory::ArchiveHold>(*message));
  return true;
}

std::optional<uint64_t> ArchiveHoldReporter::find_promised_count(
    const learner::RemoteMemory& nodes) const {
  if (replied_nodes_.count() < nodes.get_config().get_quorums().memory_majority) {
    return std::nullopt;
  }
  return nodes_hold_.is_released ? 0 : nodes_hold_.batch_count;
}

TimePoint ArchiveHoldReporter::poll(learner::RemoteMemory& nodes, uint64_t generation,
                                    uint64_t watermark) {
  hold_.generation = generation;
  hold_.batch_count = watermark;
  if (nodes.get_time() >= next_report_time_) {
    next_report_time_ = nodes.get_time() + kReportInterval;
    nodes.set_standing_request(hold_);
  }
  return next_report_time_;
}

}  // namespace fenceline::mirror
