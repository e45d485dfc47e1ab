// A RecordLayer agrees with a model of RFC 8446 sections 4.6.3 and 5 on authentic records with any
// inner plaintext, mixed with forged bytes, wherever the stream is split. Its output stays
// readable.
#include "net/record_layer.h"

namespace fenceline::net {
namespace {

constexpr crypto::Secret kPeerSecret{1};
constexpr crypto::Secret kOwnSecret{2};
constexpr uint8_t kHandshake = 22;
constexpr uint8_t kApplicationData = 23;

// Holds the peer's key, and predicts what a receiver makes of its records.
struct ModelPeer {
  void append_record(Bytes inner_plaintext) {
    const size_t length = inner_plaintext.size() + crypto::kAeadTagBytes;
    const Bytes header{kApplicationData, 3, 3, static_cast<uint8_t>(length >> 8U),
                       static_cast<uint8_t>(length)};
    Bytes body = inner_plaintext;
    body.resize(length);
    key.encrypt(sequence++, header, body);
    append_bytes(stream, header);
    append_bytes(stream, body);
    has_failed = has_failed || (!is_forged && !apply_record(std::move(inner_plaintext)));
  }

  // Returns false if the record ends the link.
  bool apply_record(Bytes content) {
    const bool is_oversized = content.size() > RecordLayer::kMaxContentBytes + 1;
    while (!content.empty() && content.back() == 0) {
      content.pop_back();
    }
    if (is_oversized || content.empty()) {
      return false;
    }
    const uint8_t type = content.back();
    content.pop_back();
    if (type == kApplicationData && handshake_message.empty()) {
      append_bytes(expected_plaintext, content);
      return true;
    }
    if (type != kHandshake || content.empty()) {
      return false;
    }
    append_bytes(handshake_message, content);
    if (handshake_message == Bytes{24, 0, 0, 1, 0} || handshake_message == Bytes{24, 0, 0, 1, 1}) {
      handshake_message.clear();
      key = key.derive_next_key();
      sequence = 0;
      key_updates.push_back({stream.size(), expected_plaintext.size()});
    }
    return to_string_view(Bytes{24, 0, 0, 1}).starts_with(to_string_view(handshake_message));
  }

  // The receiver gets `size` bytes from `offset` of the stream as one input.
  void apply_key_update_limit(size_t offset, size_t size) {
    size_t update_count = 0;
    for (const KeyUpdate& update : key_updates) {
      if (update.end_offset > offset && update.end_offset <= offset + size &&
          ++update_count > RecordLayer::kMaxKeyUpdatesPerInput) {
        expected_plaintext.resize(std::min(expected_plaintext.size(), update.plaintext_size));
        has_failed = true;
      }
    }
  }

  struct KeyUpdate {
    size_t end_offset;
    size_t plaintext_size;
  };

  std::vector<KeyUpdate> key_updates;
  TrafficKey key{kPeerSecret};
  uint64_t sequence = 0;
  Bytes stream;
  Bytes handshake_message;
  Bytes expected_plaintext;
  bool has_failed = false;
  // Forged bytes fail once they complete a record.
  bool is_forged = false;
};

// Each step of `script` is a byte with an operation and a size, and then that many bytes.
ModelPeer run_script(ByteView script) {
  ModelPeer peer;
  while (!script.empty()) {
    const uint8_t operation = script[0] / 32;
    const size_t size = std::min<size_t>(script[0] % 32, script.size() - 1);
    Bytes bytes = copy_bytes(script.subspan(1, size));
    script = script.subspan(1 + size);
    if (operation == 0) {
      append_bytes(peer.stream, bytes);
      peer.is_forged |= size > 0;
    } else if (operation == 1) {
      peer.append_record({24, 0, 0, 1, static_cast<uint8_t>(size), kHandshake});
    } else {
      // Operation 2 pads the record to a size near the limit.
      bytes.resize(operation == 2 && !peer.has_failed ? RecordLayer::kMaxContentBytes + size % 3
                                                      : size);
      peer.append_record(std::move(bytes));
    }
  }
  return peer;
}

void check_output(RecordLayer& sender, RecordLayer& receiver, ByteView plaintext) {
  Bytes records;
  sender.seal_records(plaintext, records);
  Bytes output(records.size());
  const RecordLayer::Opened opened = receiver.open_records(records, output);
  FENCELINE_CHECK(!opened.failure && opened.consumed_size == records.size());
  FENCELINE_CHECK(std::ranges::equal(ByteView(output).first(opened.plaintext_size), plaintext));
}

void check_records(ByteView script, size_t chunk_size) {
  ModelPeer peer = run_script(script);
  RecordLayer layer(kOwnSecret, kPeerSecret, /*max_bytes_per_key=*/100);
  RecordLayer echo_receiver(kPeerSecret, kOwnSecret);
  Bytes input;
  Bytes plaintext;
  bool has_failed = false;
  for (ByteView rest = peer.stream; !rest.empty();) {
    // A long record takes few calls, so that the fuzzer stays fast.
    const size_t size = std::min(std::max(chunk_size, input.size() / 8), rest.size());
    peer.apply_key_update_limit(peer.stream.size() - rest.size(), size);
    append_bytes(input, rest.first(size));
    rest = rest.subspan(size);
    Bytes output(input.size());
    const RecordLayer::Opened opened = layer.open_records(input, output);
    FENCELINE_CHECK(!has_failed || opened.failure);
    has_failed = opened.failure.has_value();
    chunk_size = has_failed ? rest.size() : chunk_size;
    input.erase(input.begin(), input.begin() + opened.consumed_size);
    FENCELINE_CHECK(input.size() < RecordLayer::kMaxRecordBytes);
    output.resize(opened.plaintext_size);
    append_bytes(plaintext, output);
    check_output(layer, echo_receiver, output);
  }
  FENCELINE_CHECK(plaintext == peer.expected_plaintext);
  FENCELINE_CHECK(has_failed == peer.has_failed || (has_failed && peer.is_forged));
}

}  // namespace
}  // namespace fenceline::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) {
    fenceline::net::check_records({data + 1, size - 1}, data[0] + 1);
  }
  return 0;
}
