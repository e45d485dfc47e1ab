// Tells the memory nodes how much history the mirror's archive holds, and learns from their replies
// what they rely on it for. See memory/history/archive_holds.h.
//
// Invariant: it reports only watermarks that the Archiver has confirmed. Until the first one, its
// report is the lowest hold, which changes no stored one.
// Thread: the mirror's.
#pragma once

#include "learner/remote_memory.h"
#include "mirror/mirror_store.h"

namespace fenceline::mirror {

// What the archive must hold before the mirror may continue it.
struct ArchivePromise {
  // The highest watermark that the mirror or a node has stored. Absent for a new archive.
  std::optional<memory::ArchiveHold> watermark;
  // The operator has allowed a gap.
  bool is_released = false;
  // A memory majority has stated its hold, so no higher watermark has released any history.
  bool is_confirmed = false;
};

class ArchiveHoldReporter {
 public:
  // Each new value costs the nodes a record.
  static constexpr Duration kReportInterval = std::chrono::seconds(1);

  // `store` must outlive the reporter.
  ArchiveHoldReporter(MirrorId id, uint64_t archive_number, MirrorStore& store)
      : store_(&store), hold_{id, archive_number}, nodes_hold_{id} {}

  // Returns false unless `frame` is a reply of one of `nodes`.
  bool handle_frame(const learner::RemoteMemory& nodes, wire::LinkId link, ByteView frame);
  // `watermark` is that of Archiver::find_watermark.
  TimePoint poll(learner::RemoteMemory& nodes, std::optional<uint64_t> watermark);

  [[nodiscard]] bool is_released() const { return nodes_hold_.is_released && nodes_hold_ > hold_; }
  [[nodiscard]] ArchivePromise get_promise(const learner::RemoteMemory& nodes) const;

 private:
  MirrorStore* store_;
  memory::ArchiveHold hold_;
  // The highest that a node has stored.
  memory::ArchiveHold nodes_hold_;
  learner::NodeSet replied_nodes_;
  TimePoint next_report_time_;
};

}  // namespace fenceline::mirror
