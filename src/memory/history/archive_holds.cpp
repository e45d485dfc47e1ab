#include "memory/history/archive_holds.h"

namespace fenceline::memory {

ArchiveHold get_archive_hold(const ControlState& control, MirrorId mirror,
                             uint64_t archive_number) {
  const auto hold = std::ranges::find(control.archive_holds, mirror, &ArchiveHold::mirror);
  const ArchiveHold initial{mirror, archive_number};
  return hold == control.archive_holds.end() ? initial : std::max(*hold, initial);
}

bool raise_archive_hold(ControlState& control, const ArchiveHold& hold) {
  const auto stored = std::ranges::find(control.archive_holds, hold.mirror, &ArchiveHold::mirror);
  if (stored == control.archive_holds.end() && hold.mirror.value < kMaxMirrorCount) {
    control.archive_holds.push_back(hold);
    return true;
  }
  if (stored != control.archive_holds.end() && *stored < hold) {
    *stored = hold;
    return true;
  }
  return false;
}

void handle_archive_report(NodeContext& context, wire::LinkId link, const ArchiveHold& report) {
  ControlState control = context.state.get_control();
  // A waiting node removes nothing, and later learns the hold from its peers.
  if (!control.is_waiting && raise_archive_hold(control, {report.mirror, report.archive_number,
                                                          report.generation, report.batch_count})) {
    context.state.write_settings(control);
  }
  context.host.send(
      link, get_archive_hold(context.state.get_control(), report.mirror, report.archive_number));
}

uint64_t find_unarchived_batch(const NodeContext& context) {
  const ControlState& control = context.state.get_control();
  const config::Generation& generation = context.state.get_generation().current.statement;
  uint64_t batch = UINT64_MAX;
  const auto apply_hold = [&](const ArchiveHold& hold) {
    if (!hold.is_released) {
      batch = std::min(
          {batch, hold.batch_count, generation.get_shared_prefix(hold.generation).batch_count});
    }
  };
  std::ranges::for_each(control.archive_holds, apply_hold);
  for (const auto& [id, mirror] : context.config.mirrors) {
    if (!mirror.archive_location.empty()) {
      apply_hold(get_archive_hold(control, id, mirror.archive_number));
    }
  }
  return batch;
}

}  // namespace fenceline::memory
