#include "mirror/archive_hold_reporter.h"

namespace fenceline::mirror {

bool ArchiveHoldReporter::handle_frame(const learner::RemoteMemory& nodes, wire::LinkId link,
                                       ByteView frame) {
  const auto message = wire::decode_message<std::variant<memory::ArchiveHold>>(frame);
  if (!message || std::ranges::none_of(nodes.get_node_ids(), [&](MemoryNodeId node) {
        return nodes.get_link(node) == link;
      })) {
    return false;
  }
  nodes_hold_ = std::max(nodes_hold_, std::get<memory::ArchiveHold>(*message));
  return true;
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
