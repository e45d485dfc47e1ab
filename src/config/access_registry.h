// The subscribers and stream keys that a history has applied. Part of session::LogState.
//
// Invariant: `rotated_keys` only grows, so a key number never changes its meaning in one history.
// Thread: that of its owner.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::config {

struct AccessRegistry {
  // Its version is 0 until the first change.
  SignedAccessList list;
  // Element i is stream key i + 1. Key 0 is ClusterConfig::stream_key.
  std::vector<RotatedKey> rotated_keys;
  // Of the last rotation: its grants, and the version of its list.
  std::vector<crypto::WrappedKey> grants;
  uint64_t rotation_version = 0;
  FENCELINE_FIELDS(list, rotated_keys, grants, rotation_version)

  [[nodiscard]] uint32_t get_key_number() const { return rotated_keys.size(); }
  // `number` is at most get_key_number().
  [[nodiscard]] const crypto::PublicKey& get_stream_key(const ClusterConfig& config,
                                                        uint32_t number) const {
    return number == 0 ? config.stream_key : rotated_keys.at(number - 1).key;
  }

  // Whether `update`, or later changes, have had all of its effects.
  [[nodiscard]] bool includes_update(const UpdateAccess& update) const {
    return update.list.statement.version <=
           (update.rotation ? rotation_version : list.statement.version);
  }
  // Returns whether it rotates the stream key.
  bool apply_update(const UpdateAccess& update) {
    const uint64_t version = update.list.statement.version;
    if (version > list.statement.version) {
      list = update.list;
    }
    if (!update.rotation || version <= rotation_version ||
        rotated_keys.size() >= kMaxRotationCount) {
      return false;
    }
    rotated_keys.push_back(update.rotation->next);
    grants = update.rotation->grants;
    rotation_version = version;
    return true;
  }
};

}  // namespace fenceline::config
