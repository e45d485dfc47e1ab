#include <gtest/gtest.h>

#include "storage/envelope.h"
#include "storage/manifest.h"

namespace fenceline::storage {
namespace {

TEST(FormatTest, RecordIsValidOnlyAtItsPositionAndWithItsSalt) {
  Bytes encoded;
  append_record(encoded, {to_byte_view("or"), to_byte_view("der")}, 512, 7);
  EXPECT_EQ(to_string_view(decode_record(encoded, 512, 7).value().payload), "order");
  EXPECT_FALSE(decode_record(encoded, 1024, 7));
  EXPECT_FALSE(decode_record(encoded, 512, 8));
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_record(ByteView(encoded).first(size), 512, 7));
  }
}

TEST(FormatTest, TrailerIsFoundAfterInvalidBytes) {
  Bytes bytes(100, static_cast<uint8_t>(RecordKind::kTrailer));
  EXPECT_EQ(find_durable_position(bytes, 4096, 7), std::nullopt);
  append_trailer(bytes, 2048, 4096 + bytes.size(), 4096 + kSectorBytes, 7);
  EXPECT_EQ(find_durable_position(bytes, 4096, 7), 2048);
}

TEST(FormatTest, EnvelopeDistinguishesAnotherVersionFromDamage) {
  const ByteView contents = to_byte_view("contents");
  EXPECT_EQ(to_string_view(decode_envelope("a", encode_envelope("a", contents)).value().contents),
            "contents");
  EXPECT_EQ(decode_envelope("b", encode_envelope("a", contents)).error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(
      decode_envelope("a", encode_envelope("a", contents, wire::kCurrentFormat + 1)).error().code,
      ErrorCode::kInvalidArgument);
}

TEST(FormatTest, ManifestWithContradictoryFieldsIsCorrupt) {
  EXPECT_TRUE(decode_manifest(encode_manifest({.layout = {kPageBytes}, .end_segment = 1})));
  EXPECT_FALSE(decode_manifest(encode_manifest({.layout = {0}})));
  EXPECT_FALSE(decode_manifest(encode_manifest({.layout = {kPageBytes}, .replay_position = 1})));
}

TEST(FormatTest, OnlyExactSegmentFileNamesParse) {
  EXPECT_EQ(parse_segment_file_name(get_segment_file_name(42)), 42);
  for (const char* file_name : {"", "42.seg", "0000000042.seg.tmp", "manifest.0"}) {
    EXPECT_EQ(parse_segment_file_name(file_name), std::nullopt) << file_name;
  }
}

}  // namespace
}  // namespace fenceline::storage
