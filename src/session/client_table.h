// The ClientState of every client that was ever registered, indexed by client identifier.
//
// It can yield a *snapshot* element by element while it changes: the first edit of an element that
// the snapshot has not yet yielded saves a copy.
// Thread: that of its owner.
#pragma once

#include <deque>

#include "session/client_state.h"

namespace fenceline::session {

class ClientTable {
 public:
  [[nodiscard]] const std::vector<ClientState>& get_states() const { return states_; }
  [[nodiscard]] size_t size() const { return states_.size(); }
  [[nodiscard]] const ClientState& operator[](size_t index) const { return states_[index]; }
  // The reference must not be used after begin_snapshot.
  [[nodiscard]] ClientState& edit_state(ClientId client) {
    if (client.value >= snapshot_index_ && client.value < saved_numbers_.size() &&
        saved_numbers_[client.value] == 0) {
      saved_states_.push_back(states_[client.value]);
      saved_numbers_[client.value] = saved_states_.size();
    }
    return states_[client.value];
  }
  void push_back(const ClientState& state) { states_.push_back(state); }
  // Appends unregistered clients until the table includes `client`.
  void extend_to(ClientId client) { states_.resize(std::max<size_t>(size(), client.value + 1)); }

  // Replaces the previous snapshot.
  void begin_snapshot() {
    saved_states_.clear();
    saved_numbers_.assign(size(), 0);
    snapshot_index_ = 0;
  }
  // Returns the snapshot's next element, which is valid until the table changes, or null after the
  // last.
  [[nodiscard]] const ClientState* take_snapshot_state() {
    if (snapshot_index_ >= saved_numbers_.size()) {
      saved_states_.clear();
      return nullptr;
    }
    const size_t index = snapshot_index_++;
    return saved_numbers_[index] == 0 ? &states_[index] : &saved_states_[saved_numbers_[index] - 1];
  }

 private:
  std::vector<ClientState> states_;
  // For each element of the snapshot, 1 + the index of its copy in `saved_states_`, or 0.
  std::vector<uint32_t> saved_numbers_;
  std::deque<ClientState> saved_states_;
  size_t snapshot_index_ = 0;

 public:
  FENCELINE_FIELDS(states_)
};

}  // namespace fenceline::session
