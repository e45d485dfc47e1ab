// A DatagramCipher accepts exactly the authentic datagrams that are new, within the replay window
// and under its current or next key, whatever it has rejected before.
#include "net/datagram_cipher.h"

#include <set>

namespace fenceline::net {
namespace {

constexpr crypto::Secret kPeerSecret{1};
constexpr uint64_t kDatagramsPerKey = DatagramCipher::kDatagramsPerKey;

struct Step {
  // The sequence number is near the start of this key's range.
  uint8_t key_index = 0;
  uint8_t sequence_offset = 0;
  uint8_t payload_size = 0;
  // Below 64 it flips a bit at `damage_offset`, and below 96 it truncates the datagram there.
  uint8_t damage = 0;
  uint8_t damage_offset = 0;
  FENCELINE_FIELDS(key_index, sequence_offset, payload_size, damage, damage_offset)
};

Bytes seal_datagram(uint64_t sequence, ByteView payload) {
  TrafficKey key(kPeerSecret);
  for (uint64_t index = 0; index < sequence / kDatagramsPerKey; ++index) {
    key = key.derive_next_key();
  }
  Bytes datagram = wire::encode(DatagramHeader{{}, sequence});
  Bytes body = copy_bytes(payload);
  body.resize(payload.size() + crypto::kAeadTagBytes);
  key.encrypt(sequence, datagram, body);
  append_bytes(datagram, body);
  return datagram;
}

void check_datagrams(ByteView script) {
  DatagramCipher receiver({}, crypto::Secret{2}, kPeerSecret);
  Bytes forged = copy_bytes(script);
  FENCELINE_CHECK(!receiver.open_datagram(forged));

  std::set<uint64_t> accepted;
  wire::Reader reader(script);
  for (Step step; reader.read(step);) {
    const uint64_t sequence =
        std::max<uint64_t>(step.key_index % 4 * kDatagramsPerKey, 128) - 128 + step.sequence_offset;
    const Bytes payload(step.payload_size, step.sequence_offset);
    Bytes datagram = seal_datagram(sequence, payload);
    if (step.damage < 64) {
      datagram[step.damage_offset % datagram.size()] ^= 1U << step.damage % 8;
    } else if (step.damage < 96) {
      datagram = copy_bytes(ByteView(datagram).first(step.damage_offset % datagram.size()));
    }
    const uint64_t highest = accepted.empty() ? 0 : *accepted.rbegin();
    const bool is_acceptable = step.damage >= 96 && !accepted.contains(sequence) &&
                               sequence + DatagramCipher::kReplayWindowSize > highest &&
                               sequence / kDatagramsPerKey >= highest / kDatagramsPerKey &&
                               sequence / kDatagramsPerKey <= highest / kDatagramsPerKey + 1;
    const std::optional<ByteView> opened = receiver.open_datagram(datagram);
    FENCELINE_CHECK(opened.has_value() == is_acceptable);
    if (opened) {
      FENCELINE_CHECK(std::ranges::equal(*opened, payload));
      accepted.insert(sequence);
    }
  }
}

}  // namespace
}  // namespace fenceline::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fenceline::net::check_datagrams({data, size});
  return 0;
}
