#include "net/record_layer.h"

namespace fenceline::net {
namespace {

// The message type and a 24-bit length of 1, then update_not_requested.
constexpr std::array<uint8_t, 5> kKeyUpdate{24, 0, 0, 1, 0};
constexpr size_t kRequestUpdateOffset = kKeyUpdate.size() - 1;
constexpr uint8_t kWarningLevel = 1;
constexpr uint8_t kFatalLevel = 2;

}  // namespace

void RecordLayer::seal_records(ByteView plaintext, Bytes& output) {
  while (!plaintext.empty()) {
    if (std::exchange(is_key_update_requested_, false) || bytes_under_key_ >= max_bytes_per_key_) {
      seal_record(ContentType::kHandshake, kKeyUpdate, output);
      send_key_ = send_key_.derive_next_key();
      send_sequence_ = bytes_under_key_ = 0;
    }
    const size_t size = std::min(plaintext.size(), kMaxContentBytes);
    seal_record(ContentType::kApplicationData, plaintext.first(size), output);
    plaintext = plaintext.subspan(size);
  }
}

void RecordLayer::seal_alert(Bytes& output) {
  const Alert alert = alert_.value_or(Alert::kCloseNotify);
  const uint8_t level = alert == Alert::kCloseNotify ? kWarningLevel : kFatalLevel;
  seal_record(ContentType::kAlert, std::array{level, static_cast<uint8_t>(alert)}, output);
}

void RecordLayer::seal_record(ContentType type, ByteView content, Bytes& output) {
  const size_t length = content.size() + sizeof(type) + crypto::kAeadTagBytes;
  const std::array<uint8_t, kHeaderBytes> header{
      static_cast<uint8_t>(ContentType::kApplicationData), 3, 3, static_cast<uint8_t>(length >> 8U),
      static_cast<uint8_t>(length)};
  const std::array<uint8_t, sizeof(type) + crypto::kAeadTagBytes> trailer{
      static_cast<uint8_t>(type)};
  append_bytes(output, header);
  append_bytes(output, content);
  append_bytes(output, trailer);
  send_key_.encrypt(send_sequence_++, header, MutableByteView(output).last(length));
  bytes_under_key_ += length;
}

RecordLayer::Opened RecordLayer::open_records(ByteView input, MutableByteView output) {
  Opened opened;
  key_update_count_ = 0;
  for (ByteView rest = input; rest.size() >= kHeaderBytes && !alert_;) {
    const size_t size = kHeaderBytes + (size_t{rest[3]} << 8U | rest[4]);
    if (static_cast<ContentType>(rest[0]) != ContentType::kApplicationData) {
      alert_ = Alert::kUnexpectedMessage;
    } else if (size > kMaxRecordBytes) {
      alert_ = Alert::kRecordOverflow;
    } else if (size > rest.size()) {
      break;
    } else {
      opened.plaintext_size += open_record(rest.first(size), output.subspan(opened.plaintext_size));
      opened.consumed_size += size;
      rest = rest.subspan(size);
    }
  }
  if (alert_) {
    opened.consumed_size = input.size();
    opened.failure = alert_ == Alert::kCloseNotify ? CloseCause::kPeer : CloseCause::kInvalidRecord;
  }
  return opened;
}

size_t RecordLayer::open_record(ByteView record, MutableByteView output) {
  if (!receive_key_.decrypt(receive_sequence_++, record.first(kHeaderBytes),
                            record.subspan(kHeaderBytes), output)) {
    alert_ = Alert::kBadRecordMac;
    return 0;
  }
  size_t size = record.size() - kHeaderBytes - crypto::kAeadTagBytes;
  if (size > kMaxContentBytes + sizeof(ContentType)) {
    alert_ = Alert::kRecordOverflow;
    return 0;
  }
  // The content type is the last byte that is not padding.
  ContentType type{};
  while (type == ContentType{} && size > 0) {
    type = static_cast<ContentType>(output[--size]);
  }
  if (type == ContentType::kApplicationData && key_update_offset_ == 0) {
    return size;
  }
  if (type == ContentType::kHandshake && size > 0) {
    receive_handshake_bytes(output.first(size));
  } else {
    // Any alert of the peer ends the link.
    alert_ =
        type == ContentType::kAlert && size == 2 ? Alert::kCloseNotify : Alert::kUnexpectedMessage;
  }
  return 0;
}

void RecordLayer::receive_handshake_bytes(ByteView content) {
  for (; !content.empty() && key_update_offset_ < kRequestUpdateOffset;
       content = content.subspan(1)) {
    if (content[0] != kKeyUpdate[key_update_offset_++]) {
      alert_ = Alert::kUnexpectedMessage;
      return;
    }
  }
  if (content.empty()) {
    return;
  }
  // A message that changes the key must end its record.
  if (content.size() > 1 || content[0] > 1) {
    alert_ = content.size() > 1 ? Alert::kUnexpectedMessage : Alert::kIllegalParameter;
    return;
  }
  if (++key_update_count_ > kMaxKeyUpdatesPerInput) {
    alert_ = Alert::kUnexpectedMessage;
    return;
  }
  is_key_update_requested_ |= content[0] == 1;
  receive_key_ = receive_key_.derive_next_key();
  receive_sequence_ = key_update_offset_ = 0;
}

}  // namespace fenceline::net
