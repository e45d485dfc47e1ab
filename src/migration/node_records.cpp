#include "migration/node_records.h"

#include "base/overloaded.h"

namespace fenceline::migration {

using namespace memory;

namespace {

struct Version1Control {
  Epoch epoch;
  Incarnation grant_holder;
  Version1Grant trust_grant;
  std::optional<std::array<uint8_t, 72>> trust_revocation;
  bool is_waiting = true;
  DiskTrust disk_trust = DiskTrust::kOutdated;
  std::optional<Epoch> restart_epoch;
  std::optional<Epoch> abstention_epoch;
  std::optional<Epoch> lost_epoch;
  uint32_t met_nodes = 0;
  RetentionRule retention;
  RetentionVersion retention_version;
  std::vector<NodeChange> node_changes;
  FENCELINE_FIELDS(epoch, grant_holder, trust_grant, trust_revocation, is_waiting, disk_trust,
                   restart_epoch, abstention_epoch, lost_epoch, met_nodes, retention,
                   retention_version, node_changes)
};

using Version1Record = std::variant<RegisterRecord, EchoRecord, Version1Control,
                                    CheckpointPartRecord, TrimRecord, MirrorRecord>;

ControlState convert_control(const Version1Control& control) {
  ControlState converted{.epoch = control.epoch,
                         .grant_holder = control.grant_holder,
                         .is_waiting = control.is_waiting,
                         .disk_trust = control.disk_trust,
                         .restart_epoch = control.restart_epoch,
                         .abstention_epoch = control.abstention_epoch,
                         .lost_epoch = control.lost_epoch,
                         .met_nodes = control.met_nodes,
                         .retention = control.retention,
                         .retention_version = control.retention_version,
                         .node_changes = control.node_changes};
  // The upgrade ends a granted term, so its leader cannot certify one of its epochs a second time.
  if (control.trust_grant) {
    converted.enter_epoch({control.epoch.term + 1, 0});
  }
  return converted;
}

}  // namespace

template <>
std::optional<NodeRecord> decode_format_1(ByteView fields) {
  const std::optional<Version1Record> record = wire::decode<Version1Record>(fields, 1);
  if (!record) {
    return std::nullopt;
  }
  return std::visit(Overloaded{[](const Version1Control& control) {
                                 return NodeRecord(convert_control(control));
                               },
                               [](const auto& unchanged) { return NodeRecord(unchanged); }},
                    *record);
}

template <>
std::optional<NodeSnapshot> decode_format_1(ByteView fields) {
  NodeSnapshot snapshot;
  Version1Control control;
  wire::Reader reader(fields, 1);
  if (!reader.read(snapshot.position, snapshot.accounted_position, control, snapshot.checkpoint,
                   snapshot.epochs, snapshot.intervals, snapshot.resolver) ||
      !reader.is_at_end()) {
    return std::nullopt;
  }
  snapshot.control = convert_control(control);
  return snapshot;
}

void complete_snapshot(const storage::Store& store, NodeSnapshot& snapshot) {
  // They do not say why the history starts late. Outside a backup it is retention.
  if (store.get_metadata().front() <= 2 && !snapshot.intervals.empty() &&
      store.get_condition() != storage::DiskCondition::kDamaged) {
    snapshot.annotations = {.expired_batch_count = snapshot.intervals.front().batch_count,
                            .origin_size_limit = snapshot.control.retention.max_bytes};
  }
}

}  // namespace fenceline::migration
