// A lying client encrypts arbitrary bytes. The entry must be void, or decode to orders whose
// encoding is exactly those bytes.
#include <algorithm>

#include "client/session/order_encoding.h"
#include "wire/codec.h"

namespace fenceline::client {
namespace {

void run_input(ByteView input) {
  static const crypto::AeadKey key(crypto::Secret{});
  wire::Reader reader(input);
  uint64_t first_order_number = 0;
  uint8_t order_count = 0;
  if (!reader.read(first_order_number, order_count)) {
    return;
  }
  const OrderRun run{first_order_number, order_count, reader.get_remaining()};
  Bytes payload(run.get_payload_size());
  encrypt_orders(key, 0, {}, run, payload);
  OrderDecryptor decryptor;
  if (!decryptor.decrypt_entry(
          key, {.order_count = order_count, .binding = {.move_number = 1}, .payload = payload})) {
    return;
  }
  Bytes encoded_orders;
  for (size_t index = 0; index < order_count; ++index) {
    const OrderContent order{decryptor.get_payload(index), decryptor.get_recipient(index)};
    Bytes encoded_order(order.get_encoded_size());
    encode_order(order, encoded_order);
    append_bytes(encoded_orders, encoded_order);
  }
  FENCELINE_CHECK(encoded_orders == copy_bytes(reader.get_remaining()));
}

}  // namespace
}  // namespace fenceline::client

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fenceline::client::run_input({data, size});
  return 0;
}
