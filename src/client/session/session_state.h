// The number, nonce and phase of a client's session.
//
// Invariant: only set_phase changes the phase, and only as is_valid_transition allows.
// Thread: the core's.
#pragma once

#include "client/client_context.h"
#include "session/entry.h"

namespace fenceline::client {

enum class SessionPhase : uint8_t {
  // The client has not chosen a session number.
  kUnnumbered,
  // It has chosen one, and its opening is not acknowledged.
  kOpening,
  // The session takes entries.
  kOpen,
  // A move is not acknowledged, or the outcomes of the entries before it are unknown.
  kMoving,
  // The session has ended, and the outcomes of its pending entries are unknown.
  kEnding,
  kEnded
};

class SessionState {
 public:
  explicit SessionState(const ClientContext& context) : context_(context) {}

  // Enters kOpening, also after an opening that has lost its number, and at a promoted site.
  void start_opening(uint64_t number, const session::Nonce& nonce);
  void set_phase(SessionPhase phase, std::string_view cause);

  [[nodiscard]] SessionPhase get_phase() const { return phase_; }
  [[nodiscard]] bool is_open() const {
    return phase_ == SessionPhase::kOpen || phase_ == SessionPhase::kMoving;
  }
  [[nodiscard]] bool has_ended() const { return phase_ >= SessionPhase::kEnding; }
  // Whether the client has chosen a number, and the session has not ended.
  [[nodiscard]] bool is_active() const { return phase_ == SessionPhase::kOpening || is_open(); }
  // 0 in kUnnumbered.
  [[nodiscard]] uint64_t get_number() const { return number_; }
  [[nodiscard]] const session::Nonce& get_nonce() const { return nonce_; }

 private:
  const ClientContext& context_;
  SessionPhase phase_ = SessionPhase::kUnnumbered;
  uint64_t number_ = 0;
  session::Nonce nonce_{};
};

}  // namespace fenceline::client
