#include "memory/history/archive_holds.h"

#include "config/mirror_key.h"

namespace fenceline::memory {

ArchiveHold get_archive_hold(const std::vector<ArchiveHold>& holds, MirrorId mirror,
                             uint64_t archive_number) {
  const auto hold = std::ranges::find(holds, mirror, &ArchiveHold::mirror);
  const ArchiveHold initial{mirror, archive_number};
  return hold == holds.end() ? initial : std::max(*hold, initial);
}

bool raise_archive_hold(std::vector<ArchiveHold>& holds, const ArchiveHold& hold) {
  const auto stored = std::ranges::find(holds, hold.mirror, &ArchiveHold::mirror);
  if (stored == holds.end() && hold.mirror.value < kMaxMirrorCount) {
    holds.push_back(hold);
    return true;
  }
  if (stored != holds.end() && *stored < hold) {
    *stored = hold;
    return true;
  }
  return false;
}

std::vector<ArchiveHold> add_configured_holds(std::vector<ArchiveHold> holds,
                                              const config::ClusterConfig& config) {
  for (const auto& [id, mirror] : config.mirrors) {
    if (!mirror.archive_location.empty()) {
      raise_archive_hold(holds, {id, mirror.archive_number});
    }
  }
  return holds;
}

bool handle_archive_report(NodeContext& context, wire::LinkId link, Principal sender,
                           const ArchiveHold& report) {
  if (sender != to_principal(report.mirror) && sender != config::kUnlistedMirrorPrincipal) {
    return false;
  }
  ControlState control = context.state.get_control();
  // A waiting node removes nothing, and later learns the hold from its peers.
  if (!control.is_waiting &&
      raise_archive_hold(control.archive_holds, {report.mirror, report.archive_number,
                                                 report.generation, report.batch_count})) {
    context.state.write_settings(control);
  }
  context.host.send(link, get_archive_hold(context.state.get_control().archive_holds, report.mirror,
                                           report.archive_number));
  return true;
}

uint64_t find_unarchived_batch(const NodeContext& context) {
  const config::Generation& generation = context.state.get_generation().current.statement;
  uint64_t batch = UINT64_MAX;
  for (const ArchiveHold& hold :
       add_configured_holds(context.state.get_control().archive_holds, context.config)) {
    if (!hold.is_released) {
      batch = std::min(
          {batch, hold.batch_count, generation.get_shared_prefix(hold.generation).batch_count});
    }
  }
  return batch;
}

}  // namespace fenceline::memory
