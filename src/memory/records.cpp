#include "memory/records.h"

#include "migration/node_records.h"

namespace fenceline::memory {
namespace {

template <typename T>
std::optional<T> decode_stored(ByteView bytes) {
  const FormatLevel format = bytes.empty() ? 0 : bytes.front();
  if (format == 0 || format > wire::kCurrentFormat) {
    return std::nullopt;
  }
  return format == 1 ? migration::decode_format_1<T>(bytes.subspan(1))
                     : wire::decode<T>(bytes.subspan(1), format);
}

}  // namespace

std::optional<NodeRecord> decode_record(ByteView bytes) { return decode_stored<NodeRecord>(bytes); }

std::optional<NodeSnapshot> decode_snapshot(ByteView bytes) {
  return decode_stored<NodeSnapshot>(bytes);
}

}  // namespace fenceline::memory
