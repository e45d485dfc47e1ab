// The ClientState of every client that was ever registered, indexed by client identifier.
//
// It can yield a *snapshot* element by element while it changes: the first edit of an element that
// the snapshot has not yet yielded saves its encoding.
// Thread: that of its owner.
#pragma once

#include "session/client_state.h"

namespace fenceline::session {

class ClientTable {
 public:
  [[nodiscard]] const std::vector<ClientState>& get_states() const { return states_; }
  [[nodiscard]] size_t size() const { return states_.size(); }
  [[nodiscard]] const ClientState& operator[](size_t index) const { return states_[index]; }
  // The reference must not be used after begin_snapshot.
  [[nodiscard]] ClientState& edit_state(ClientId client) {
    if (is_unsaved(client)) {
      save_state(client.value);
    }
    return states_[client.value];
  }
  void push_back(const ClientState& state) { states_.push_back(state); }
  // Appends unregistered clients until the table includes `client`.
  void extend_to(ClientId client) { states_.resize(std::max<size_t>(size(), client.value + 1)); }

  // Replaces the previous snapshot by one that is encoded in `format`.
  void begin_snapshot(FormatLevel format);
  // Appends the encoding of the snapshot's next element. Returns false after the last.
  [[nodiscard]] bool append_snapshot_state(Bytes& output);
  // Whether the next edit of `client` reads its whole state, to save it for the snapshot.
  [[nodiscard]] bool is_unsaved(ClientId client) const {
    return client.value >= snapshot_index_ && client.value < saved_ranges_.size() &&
           saved_ranges_[client.value].size == 0;
  }

 private:
  // In `saved_bytes_`.
  struct SavedRange {
    uint32_t offset = 0;
    uint32_t size = 0;
  };

  void save_state(size_t index);

  std::vector<ClientState> states_;
  size_t snapshot_index_ = 0;
  // For each element of the snapshot; empty unless it has been edited.
  std::vector<SavedRange> saved_ranges_;
  // A copy of a ClientState would allocate twice, and 10,000 of them delay orders by milliseconds.
  Bytes saved_bytes_;
  FormatLevel snapshot_format_ = 0;

 public:
  FENCELINE_FIELDS(states_)
};

}  // namespace fenceline::session
