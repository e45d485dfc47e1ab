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

ArchivePromise ArchiveHoldReporter::get_promise(const learner::RemoteMemory& nodes) const {
  ArchivePromise promise{
      .is_released = is_released(),
      .is_confirmed = replied_nodes_.count() >= nodes.get_config().get_quorums().memory_majority};
  // A node's hold of no batch may be the one that `add-mirror` has placed.
  for (const std::optional<memory::ArchiveHold>& hold :
       {store_->get_archive_watermark(),
        nodes_hold_.batch_count > 0 ? std::optional(nodes_hold_) : std::nullopt}) {
    if (hold && hold->mirror == hold_.mirror && hold->archive_number == hold_.archive_number) {
      promise.watermark = std::max(promise.watermark, hold);
    }
  }
  return promise;
}

TimePoint ArchiveHoldReporter::poll(learner::RemoteMemory& nodes,
                                    std::optional<uint64_t> watermark) {
  if (watermark) {
    hold_.generation = store_->get_generation().statement.number;
    hold_.batch_count = *watermark;
    store_->raise_archive_watermark(hold_);
  }
  if (nodes.get_time() >= next_report_time_) {
    next_report_time_ = nodes.get_time() + kReportInterval;
    nodes.set_standing_request(hold_);
  }
  return next_report_time_;
}

}  // namespace fenceline::mirror
