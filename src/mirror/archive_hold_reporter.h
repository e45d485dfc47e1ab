// Tells the memory nodes how much history the mirror's archive holds, and learns from their replies
// whether the operator has released the hold. See memory/history/archive_holds.h.
//
// Thread: the mirror's.
#pragma once

#include "learner/remote_memory.h"

namespace fenceline::mirror {

class ArchiveHoldReporter {
 public:
  // Each new value costs the nodes a record.
  static constexpr Duration kReportInterval = std::chrono::seconds(1);

  ArchiveHoldReporter(MirrorId id, uint64_t archive_number)
      : hold_{id, archive_number}, nodes_hold_{id} {}

  // Returns false unless `frame` is a reply of one of `nodes`.
  bool handle_frame(const learner::RemoteMemory& nodes, wire::LinkId link, ByteView frame);
  TimePoint poll(learner::RemoteMemory& nodes, uint64_t generation, uint64_t watermark);

  // The first batch that the mirror's own retention must keep.
  [[nodiscard]] uint64_t get_held_batch() const {
    return nodes_hold_.is_released && nodes_hold_ > hold_ ? UINT64_MAX : hold_.batch_count;
  }
  // How many batches the nodes rely on the archive for. Nullopt until a majority has replied.
  [[nodiscard]] std::optional<uint64_t> find_promised_count(
      const learner::RemoteMemory& nodes) const;

 private:
  memory::ArchiveHold hold_;
  // The highest that a node has stored.
  memory::ArchiveHold nodes_hold_;
  learner::NodeSet replied_nodes_;
  TimePoint next_report_time_;
};

}  // namespace fenceline::mirror
