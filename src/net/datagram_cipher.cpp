#include "net/datagram_cipher.h"

namespace fenceline::net {

void DatagramCipher::seal_datagram(ByteView payload, MutableByteView datagram) {
  wire::Writer(datagram.subspan(DatagramHeader::kEncodedBytes)).write_raw(payload);
  seal_in_place(datagram);
}

void DatagramCipher::seal_in_place(MutableByteView datagram) {
  wire::Writer(datagram).write(next_header_);
  send_key_.encrypt(next_header_.sequence, datagram.first(DatagramHeader::kEncodedBytes),
                    datagram.subspan(DatagramHeader::kEncodedBytes));
  if (++next_header_.sequence % kDatagramsPerKey == 0) {
    send_key_ = send_key_.derive_next_key();
  }
}

std::optional<ByteView> DatagramCipher::open_datagram(MutableByteView datagram) {
  DatagramHeader header;
  if (!wire::Reader(datagram).read(header)) {
    return std::nullopt;
  }
  const MutableByteView body = datagram.subspan(DatagramHeader::kEncodedBytes);
  const TrafficKey* key = select_receive_key(header.sequence);
  if (key == nullptr ||
      !key->decrypt(header.sequence, datagram.first(DatagramHeader::kEncodedBytes), body, body)) {
    return std::nullopt;
  }
  if (key == next_receive_key_.get()) {
    receive_key_ = std::move(*next_receive_key_);
    next_receive_key_.reset();
  }
  record_sequence(header.sequence);
  return body.first(body.size() - crypto::kAeadTagBytes);
}

const TrafficKey* DatagramCipher::select_receive_key(uint64_t sequence) {
  if (const uint64_t age = highest_sequence_ - sequence;
      sequence <= highest_sequence_ &&
      (age >= kReplayWindowSize || (accepted_mask_ >> age & 1U) != 0)) {
    return nullptr;
  }
  const uint64_t update_count = sequence / kDatagramsPerKey - highest_sequence_ / kDatagramsPerKey;
  if (update_count != 1) {
    return update_count == 0 ? &receive_key_ : nullptr;
  }
  if (!next_receive_key_) {
    next_receive_key_ = std::make_unique<TrafficKey>(receive_key_.derive_next_key());
  }
  return next_receive_key_.get();
}

void DatagramCipher::record_sequence(uint64_t sequence) {
  if (sequence > highest_sequence_) {
    const uint64_t shift = sequence - std::exchange(highest_sequence_, sequence);
    accepted_mask_ = shift < kReplayWindowSize ? accepted_mask_ << shift : 0;
  }
  accepted_mask_ |= uint64_t{1} << (highest_sequence_ - sequence);
}

}  // namespace fenceline::net
