// The nonce of an opening: the OpeningTime of its client, and 32 random bits.
#pragma once

#include "session/entry.h"
#include "wire/endpoint.h"

namespace fenceline::client {

// When the client of an opening started.
struct OpeningTime {
  // On the replicas' clock.
  WallTime time;
  // How far the host's clock is ahead of that, rounded down and saturated.
  int32_t host_offset_ms = 0;
  FENCELINE_FIELDS(time, host_offset_ms)
};

[[nodiscard]] inline session::Nonce make_session_nonce(OpeningTime time,
                                                       session::Nonce random_nonce) {
  wire::Writer(random_nonce).write(time);
  return random_nonce;
}

[[nodiscard]] inline OpeningTime get_opening_time(const session::Nonce& nonce) {
  constexpr size_t kSize = sizeof(OpeningTime::time) + sizeof(OpeningTime::host_offset_ms);
  return wire::decode<OpeningTime>(ByteView(nonce).first(kSize)).value_or(OpeningTime{});
}

}  // namespace fenceline::client
