#include "session/client_table.h"

#include "base/prefetch.h"

namespace fenceline::session {

void ClientTable::begin_snapshot(FormatLevel format) {
  snapshot_format_ = format;
  snapshot_index_ = 0;
  saved_ranges_.assign(size(), {});
  saved_bytes_.clear();
  saved_bytes_.reserve(size() * sizeof(ClientState));
}

[[gnu::flatten]] void ClientTable::save_state(size_t index) {
  const size_t offset = saved_bytes_.size();
  wire::append_encoded(saved_bytes_, wire::InFormat{snapshot_format_, states_[index]});
  saved_ranges_[index] = {static_cast<uint32_t>(offset),
                          static_cast<uint32_t>(saved_bytes_.size() - offset)};
}

[[gnu::flatten]] bool ClientTable::append_snapshot_state(Bytes& output) {
  constexpr size_t kPrefetchDistance = 4;
  if (snapshot_index_ >= saved_ranges_.size()) {
    return false;
  }
  const size_t index = snapshot_index_++;
  if (index + kPrefetchDistance < saved_ranges_.size()) {
    prefetch_bytes(saved_bytes_.data() + saved_ranges_[index + kPrefetchDistance].offset,
                   sizeof(ClientState));
  }
  if (const SavedRange range = saved_ranges_[index]; range.size > 0) {
    append_bytes(output, ByteView(saved_bytes_).subspan(range.offset, range.size));
  } else {
    wire::append_encoded(output, wire::InFormat{snapshot_format_, states_[index]});
  }
  return true;
}

}  // namespace fenceline::session
