// The encoding of whole-file values, the manifest and blobs: magic, format version, length,
// contents and an XXH3-64 checksum, then zeros up to a page boundary. Segments have the version
// of their manifest.
//
// Thread: any; the functions are pure.
#pragma once

#include <string_view>

#include "base/bytes.h"
#include "fenceline/result.h"
#include "wire/formats.h"

namespace fenceline::storage {

// `name` seeds the checksum, so a file that was copied over another does not decode.
[[nodiscard]] Bytes encode_envelope(std::string_view name, ByteView contents,
                                    uint32_t version = wire::kBaseFormat);
// The same without the zeros, so that the checksum covers every byte.
[[nodiscard]] Bytes encode_unpadded_envelope(std::string_view name, ByteView contents,
                                             uint32_t version);

struct Envelope {
  uint32_t version = 0;
  ByteView contents;
};

// The contents point into `input`. Fails with kCorrupt, or with kInvalidArgument for an intact
// envelope of a later version.
[[nodiscard]] Result<Envelope> decode_envelope(std::string_view name, ByteView input);

}  // namespace fenceline::storage
