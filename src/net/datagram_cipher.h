// The format and protection of a link's datagrams: a DatagramHeader, then frames, encrypted
// under keys from the link's TLS exporter. A datagram without frames is a probe.
//
// Invariants: each direction has its own key, and a sequence number is sealed and accepted at most
// once. A rejected datagram changes nothing. It does no I/O. Thread: one at a time.
#pragma once

#include <optional>

#include "net/traffic_key.h"
#include "wire/endpoint.h"

namespace fenceline::net {

// What an MTU of 1,500 bytes leaves after the IPv6 and UDP headers.
inline constexpr size_t kMaxDatagramBytes = 1452;

// Where the accepting side serves a link.
struct DatagramRoute {
  // The first byte of each datagram. The kernel steers by it.
  uint8_t socket_index = 0;
  wire::LinkId link;
  FENCELINE_FIELDS(socket_index, link)
};

struct DatagramHeader {
  static constexpr size_t kEncodedBytes = 17;
  DatagramRoute route;
  uint64_t sequence = 0;
  FENCELINE_FIELDS(route, sequence)
};

inline constexpr size_t kDatagramOverheadBytes =
    DatagramHeader::kEncodedBytes + crypto::kAeadTagBytes;
inline constexpr size_t kMaxDatagramPayloadBytes = kMaxDatagramBytes - kDatagramOverheadBytes;

class DatagramCipher {
 public:
  // The sequence number selects the key, so an update needs no message.
  static constexpr uint64_t kDatagramsPerKey = uint64_t{1} << 17U;
  // A datagram that this many later ones have overtaken counts as lost.
  static constexpr uint64_t kReplayWindowSize = 64;

  DatagramCipher(DatagramRoute route, const crypto::Secret& send_secret,
                 const crypto::Secret& receive_secret)
      : next_header_{route}, send_key_(send_secret), receive_key_(receive_secret) {}

  // `datagram` is kDatagramOverheadBytes longer than `payload`.
  void seal_datagram(ByteView payload, MutableByteView datagram);
  // As seal_datagram, for a payload that already follows the space for the header.
  void seal_in_place(MutableByteView datagram);
  // Decrypts in place and returns the payload, or nullopt for a forged, repeated or old datagram.
  [[nodiscard]] std::optional<ByteView> open_datagram(MutableByteView datagram);

 private:
  // Returns nullptr unless `sequence` is new, and belongs to the current key or the next.
  [[nodiscard]] const TrafficKey* select_receive_key(uint64_t sequence);
  void record_sequence(uint64_t sequence);

  DatagramHeader next_header_;
  uint64_t highest_sequence_ = 0;
  // Bit i is set if `highest_sequence_` - i was accepted.
  uint64_t accepted_mask_ = 0;
  TrafficKey send_key_;
  TrafficKey receive_key_;
  // Kept once derived, so that forged sequence numbers cost no further derivation.
  std::unique_ptr<TrafficKey> next_receive_key_;
};

}  // namespace fenceline::net
