// Format version 3 lacks ControlState::rejoin_counts. Records are converted as they are read.
#include "memory/records.h"

namespace fenceline::memory {
namespace {

// Decodes `fields`, in which `reader` has reached a ControlState.
template <typename T>
std::optional<T> decode_with_rejoin_counts(ByteView fields, wire::Reader reader) {
  ControlState control;
  if (!reader.read(control.epoch, control.grant_holder, control.is_waiting, control.disk_trust,
                   control.restart_epoch, control.abstention_epoch, control.lost_epoch,
                   control.met_nodes, control.retention, control.retention_version,
                   control.node_changes)) {
    return std::nullopt;
  }
  Bytes extended = copy_bytes(fields.first(fields.size() - reader.get_remaining().size()));
  wire::append_encoded(extended, control.rejoin_counts);
  append_bytes(extended, reader.get_remaining());
  return wire::decode<T>(extended);
}

}  // namespace

template <>
std::optional<NodeRecord> decode_version_3(ByteView fields) {
  wire::Reader reader(fields);
  uint8_t index = 0;
  GenerationState generation;
  const bool has_control =
      reader.read(index) &&
      (index == NodeRecord(ControlState{}).index() ||
       (index == NodeRecord(GenerationRecord{}).index() && reader.read(generation)));
  return has_control ? decode_with_rejoin_counts<NodeRecord>(fields, reader)
                     : wire::decode<NodeRecord>(fields);
}

template <>
std::optional<NodeSnapshot> decode_version_3(ByteView fields) {
  wire::Reader reader(fields);
  NodeSnapshot snapshot;
  return reader.read(snapshot.position, snapshot.accounted_position)
             ? decode_with_rejoin_counts<NodeSnapshot>(fields, reader)
             : std::nullopt;
}

}  // namespace fenceline::memory
