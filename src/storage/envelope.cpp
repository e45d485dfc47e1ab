#include "storage/envelope.h"

#include "base/error.h"
#include "storage/checksum.h"
#include "storage/disk.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

using Magic = std::array<uint8_t, 8>;
constexpr Magic kMagic = {'F', 'E', 'N', 'C', 'E', 'L', 'I', 'N'};

uint64_t compute_checksum(std::string_view name, ByteView bytes) {
  return compute_xxh3(bytes, compute_xxh3(to_byte_view(name)));
}

}  // namespace

Bytes encode_envelope(std::string_view name, ByteView contents, uint32_t version) {
  const size_t covered_size = wire::get_encoded_size(kMagic, version, contents);
  Bytes output(align_up(covered_size + sizeof(uint64_t), kPageBytes));
  wire::Writer writer(output);
  writer.write(kMagic, version, contents);
  writer.write(compute_checksum(name, ByteView(output).first(covered_size)));
  return output;
}

Bytes encode_unpadded_envelope(std::string_view name, ByteView contents, uint32_t version) {
  Bytes output = encode_envelope(name, contents, version);
  output.resize(wire::get_encoded_size(kMagic, version, contents) + sizeof(uint64_t));
  return output;
}

Result<Envelope> decode_envelope(std::string_view name, ByteView input) {
  Magic magic{};
  uint32_t version = 0;
  ByteView contents;
  uint64_t checksum = 0;
  if (!wire::Reader(input).read(magic, version, contents, checksum) || magic != kMagic ||
      checksum !=
          compute_checksum(name, input.first(wire::get_encoded_size(magic, version, contents)))) {
    return make_error(ErrorCode::kCorrupt, "{} is truncated or fails its checksum", name);
  }
  if (version > wire::kCurrentFormat) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has disk format version {}, but this program reads up to version {}; "
                      "run the release that wrote it",
                      name, version, wire::kCurrentFormat);
  }
  return Envelope{version, contents};
}

}  // namespace fenceline::storage
