// The TLS 1.3 record protocol after the handshake (RFC 8446 sections 4.6.3 and 5). As with kernel
// TLS, OpenSSL negotiates the traffic secrets, and the records are standard. KeyUpdate is the only
// handshake message that it accepts, since no peer issues tickets. See journal/record-layer.md.
//
// It does no I/O. Thread: one at a time.
#pragma once

#include "net/link.h"
#include "net/traffic_key.h"

namespace fenceline::net {

class RecordLayer {
 public:
  static constexpr size_t kHeaderBytes = 5;
  static constexpr size_t kMaxContentBytes = 16 * kKiB;
  static constexpr size_t kMaxRecordBytes = kHeaderBytes + kMaxContentBytes + 256;
  // Far below the usage limit of AES-GCM.
  static constexpr size_t kMaxBytesPerKey = 256 * kMiB;
  // An update costs 100 times as much as another record of its size. More of them in one call of
  // open_records end the link, so that a peer cannot hold the thread.
  static constexpr size_t kMaxKeyUpdatesPerInput = 8;

  struct Opened {
    // What remains of the input is one incomplete record.
    size_t consumed_size = 0;
    size_t plaintext_size = 0;
    // The plaintext before a failure is authentic. All later input fails too.
    std::optional<CloseCause> failure;
  };

  // No record may have used either secret.
  RecordLayer(const crypto::Secret& send_secret, const crypto::Secret& receive_secret,
              size_t max_bytes_per_key = kMaxBytesPerKey)
      : send_key_(send_secret),
        receive_key_(receive_secret),
        max_bytes_per_key_(max_bytes_per_key) {}

  // Appends `plaintext` to `output` as application data, with key updates where they are due.
  void seal_records(ByteView plaintext, Bytes& output);
  // Appends the alert that answers the failure of open_records.
  void seal_alert(Bytes& output);
  // Writes the application data of the complete records in `input` to `output`, which is at least
  // as long.
  [[nodiscard]] Opened open_records(ByteView input, MutableByteView output);

 private:
  enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };
  enum class Alert : uint8_t {
    kCloseNotify = 0,
    kUnexpectedMessage = 10,
    kBadRecordMac = 20,
    kRecordOverflow = 22,
    kIllegalParameter = 47,
  };

  void seal_record(ContentType type, ByteView content, Bytes& output);
  // Returns the size of the application data that it wrote to `output`, or sets `alert_`.
  [[nodiscard]] size_t open_record(ByteView record, MutableByteView output);
  void receive_handshake_bytes(ByteView content);

  TrafficKey send_key_;
  TrafficKey receive_key_;
  uint64_t send_sequence_ = 0;
  uint64_t receive_sequence_ = 0;
  size_t max_bytes_per_key_;
  size_t bytes_under_key_ = 0;
  // A KeyUpdate message may span records. This counts its bytes so far.
  uint8_t key_update_offset_ = 0;
  // In the current call of open_records.
  uint8_t key_update_count_ = 0;
  bool is_key_update_requested_ = false;
  // Set by the first failure.
  std::optional<Alert> alert_;
};

}  // namespace fenceline::net
