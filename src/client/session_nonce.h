// The nonce of an opening: the StartTime of its client, and 64 random bits.
#pragma once

#include "session/entry.h"
#include "wire/endpoint.h"

namespace fenceline::client {

[[nodiscard]] inline sequencer::Nonce make_session_nonce(WallTime connect_time,
                                                         sequencer::Nonce random_nonce) {
  wire::Writer(random_nonce).write(connect_time);
  return random_nonce;
}

[[nodiscard]] inline WallTime get_connect_time(const sequencer::Nonce& nonce) {
  return wire::decode<WallTime>(ByteView(nonce).first(sizeof(WallTime))).value_or(WallTime{});
}

}  // namespace fenceline::client
