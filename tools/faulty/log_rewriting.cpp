#include "faulty/log_rewriting.h"

namespace fenceline::faulty {

std::optional<EditableBatch> EditableBatch::decode_register(ByteView value) {
  EditableBatch batch;
  wire::Reader reader(value);
  bool is_valid = reader.read(batch.term) && (reader.is_at_end() || reader.read(batch.header));
  while (is_valid && !reader.is_at_end()) {
    is_valid = reader.read(batch.bundles.emplace_back());
  }
  return is_valid ? std::optional(batch) : std::nullopt;
}

Bytes EditableBatch::encode_register() const {
  Bytes value = wire::encode(term, header);
  for (const session::Bundle& bundle : bundles) {
    wire::append_encoded(value, bundle);
  }
  return value;
}

Bytes rewrite_registers(memory::WriteRequest request,
                        const std::function<Bytes(uint64_t, ByteView)>& rewrite) {
  Bytes packed;
  uint64_t index = request.first_index;
  for (const ByteView value : request.registers) {
    memory::append_register(packed, rewrite(index++, value));
  }
  request.registers = {packed};
  return wire::encode_message(request);
}

}  // namespace fenceline::faulty
