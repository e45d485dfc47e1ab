#include "client/session/session_state.h"

#include <fmt/format.h>

namespace fenceline::client {
namespace {

using enum SessionPhase;

bool is_valid_transition(SessionPhase from, SessionPhase to) {
  switch (to) {
    case kUnnumbered:
      return false;
    case kOpening:
      return from == kUnnumbered || from == kOpening || from == kMoving;
    case kOpen:
      return from == kOpening || from == kMoving;
    case kMoving:
      return from == kOpen || from == kMoving;
    case kEnding:
      return from != kEnded;
    case kEnded:
      return from == kEnding;
  }
  return false;
}

std::string_view to_string(SessionPhase phase) {
  constexpr std::array<std::string_view, 6> kNames{"unnumbered", "opening", "open",
                                                   "moving",     "ending",  "ended"};
  return kNames.at(static_cast<size_t>(phase));
}

}  // namespace

void SessionState::start_opening(uint64_t number, const session::Nonce& nonce) {
  FENCELINE_CHECK(number >= number_);
  number_ = number;
  nonce_ = nonce;
  set_phase(kOpening, "a quorum has stated the latest session number");
}

void SessionState::set_phase(SessionPhase phase, std::string_view cause) {
  FENCELINE_CHECK(is_valid_transition(phase_, phase));
  phase_ = phase;
  context_.host.write_log(wire::LogLevel::kInfo,
                          fmt::format("session {} is {}: {}", number_, to_string(phase), cause));
}

}  // namespace fenceline::client
