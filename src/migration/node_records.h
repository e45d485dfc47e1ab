// The records and snapshots of earlier releases, where they lack more than the fields that `since`
// marks. Records are converted as they are read and never rewritten, so a crash during an upgrade
// needs no recovery of its own. The node's next snapshot has the current format.
//
// Thread: any.
#pragma once

#include "memory/records.h"
#include "storage/store.h"

namespace fenceline::migration {

// Decodes the fields of a NodeRecord or NodeSnapshot of format 1.
template <typename T>
[[nodiscard]] std::optional<T> decode_format_1(ByteView fields);
template <>
std::optional<memory::NodeRecord> decode_format_1(ByteView fields);
template <>
std::optional<memory::NodeSnapshot> decode_format_1(ByteView fields);

// Adds to `snapshot`, the decoded metadata of `store`, what formats 1 and 2 only imply.
void complete_snapshot(const storage::Store& store, memory::NodeSnapshot& snapshot);

}  // namespace fenceline::migration
