// Decides whether a login may open the session after the account's latest, which can belong to a
// newer login on another gateway. It may at once if the gateway knew of that session before the
// member connected. Otherwise:
//  - A delayed login asks the index. It is rejected if the log dates the session after the
//    connection, or if orders follow the login and the session is not proven older.
//  - If the session is open, the member must acknowledge a probe.
//
// Invariant: the same session never causes the rejection of the member's next connection.
// Thread: that of its Worker.
#pragma once

#include "fenceline/client_types.h"
#include "gateway/session.h"

namespace fenceline::gateway {

class PrecedenceCheck {
 public:
  explicit PrecedenceCheck(const SessionContext& context) : context_(context) {}

  // For ClientOptions::can_open_session. If it returns false, it has started a check.
  [[nodiscard]] bool can_open_session(const LatestSession& latest);
  [[nodiscard]] bool is_running() const { return state_ != State::kIdle; }
  // Returns true when the check passes; can_open_session then accepts that session.
  [[nodiscard]] Result<bool> continue_check();

 private:
  enum class State { kIdle, kAwaitingIndex, kAwaitingMember };

  [[nodiscard]] Result<> consult_index();
  void probe_member();

  const SessionContext& context_;
  State state_ = State::kIdle;
  // The subject of the running or passed check.
  LatestSession latest_;
  TimePoint start_time_;
};

}  // namespace fenceline::gateway
