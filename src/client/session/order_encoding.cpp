#include "client/session/order_encoding.h"

#include "fenceline/client_types.h"
#include "migration/format_1_entries.h"
#include "session/session_crypto.h"
#include "wire/codec.h"

namespace fenceline::client {

void encode_order(const OrderContent& order, MutableByteView output) {
  wire::Writer writer(output);
  if (order.recipient) {
    writer.write(static_cast<uint16_t>(order.payload.size() | kRecipientFlag), *order.recipient);
  } else {
    writer.write(static_cast<uint16_t>(order.payload.size()));
  }
  writer.write_raw(to_byte_view(order.payload));
}

void encrypt_orders(const crypto::AeadKey& key, uint64_t sequence,
                    const crypto::Digest& previous_digest, const OrderRun& run,
                    MutableByteView payload) {
  wire::Writer writer(payload);
  writer.write(run.first_order_number);
  writer.write_raw(run.encoded_orders);
  key.encrypt(sequence, session::make_associated_data(previous_digest, run.order_count),
              payload.first(run.get_payload_size() - crypto::kAeadTagBytes), payload);
}

bool OrderDecryptor::decrypt_entry(const crypto::AeadKey& key, const session::EntryRecord& record) {
  if (record.payload.size() < crypto::kAeadTagBytes) {
    return false;
  }
  buffer_.resize(std::max(buffer_.size(), record.payload.size()));
  const MutableByteView plaintext(buffer_.data(), record.payload.size() - crypto::kAeadTagBytes);
  return key.decrypt(record.entry.sequence,
                     session::make_associated_data(record.previous_digest, record.order_count),
                     record.payload, plaintext) &&
         parse_plaintext(plaintext, record);
}

[[gnu::flatten]] bool OrderDecryptor::parse_plaintext(ByteView plaintext,
                                                      const session::EntryRecord& record) {
  plaintext_ = plaintext;
  wire::Reader reader(plaintext);
  if (!reader.read(first_order_number_) || first_order_number_ == 0 ||
      first_order_number_ > UINT64_MAX - record.order_count) {
    return false;
  }
  // A version 1 entry with the flag was void, and must stay so.
  const bool can_have_recipient = !migration::is_format_1_entry(record);
  orders_.clear();
  while (orders_.size() < record.order_count) {
    OrderContent& order = orders_.emplace_back();
    uint16_t size = 0;
    if (!reader.read(size)) {
      return false;
    }
    if (size >= kRecipientFlag && can_have_recipient && reader.read(order.recipient.emplace())) {
      size -= kRecipientFlag;
    }
    ByteView payload;
    if (size == 0 || size > kMaxOrderBytes || !reader.read_raw(size, payload)) {
      return false;
    }
    order.payload = to_string_view(payload);
  }
  return reader.is_at_end();
}

}  // namespace fenceline::client
