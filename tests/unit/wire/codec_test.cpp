#include "wire/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/ids.h"
#include "base/time.h"
#include "wire/message.h"

namespace fenceline::wire {
namespace {

struct Sample {
  uint64_t number = 0;
  bool flag = false;
  std::string text;
  std::vector<uint16_t> list;
  std::optional<Epoch> epoch;
  std::variant<Duration, Bytes> alternative;
  FENCELINE_FIELDS(number, flag, text, list, epoch, alternative)
};

Sample generate_sample() {
  Sample sample{.number = *rc::gen::arbitrary<uint64_t>(),
                .flag = *rc::gen::arbitrary<bool>(),
                .text = *rc::gen::arbitrary<std::string>(),
                .list = *rc::gen::arbitrary<std::vector<uint16_t>>()};
  if (*rc::gen::arbitrary<bool>()) {
    sample.epoch = Epoch{*rc::gen::arbitrary<uint64_t>(), *rc::gen::arbitrary<uint32_t>()};
  }
  if (*rc::gen::arbitrary<bool>()) {
    sample.alternative = *rc::gen::arbitrary<Bytes>();
  }
  return sample;
}

RC_GTEST_PROP(Codec, DecodingInvertsEncoding, ()) {
  const Sample sample = generate_sample();
  const std::optional<Sample> decoded = decode<Sample>(encode(sample));
  RC_ASSERT(decoded.has_value());
  const bool is_equal = decoded->tie_fields() == sample.tie_fields();
  RC_ASSERT(is_equal);
}

RC_GTEST_PROP(Codec, RejectsTruncatedAndExtendedInput, ()) {
  Bytes bytes = encode(generate_sample());
  RC_ASSERT_FALSE(decode<Sample>(ByteView(bytes).first(*rc::gen::inRange<size_t>(0, bytes.size())))
                      .has_value());
  bytes.push_back(0);
  RC_ASSERT_FALSE(decode<Sample>(bytes).has_value());
}

RC_GTEST_PROP(Codec, AcceptsOnlyCanonicalEncodings, (uint8_t replacement)) {
  Bytes bytes = encode(generate_sample());
  bytes[*rc::gen::inRange<size_t>(0, bytes.size())] = replacement;
  const std::optional<Sample> decoded = decode<Sample>(bytes);
  RC_ASSERT((!decoded || encode(*decoded) == bytes));
}

struct ExtendedElement {
  uint8_t first = 0;
  uint8_t added = 9;
  uint8_t last = 0;
  FENCELINE_FIELDS(first, since<8>(added), last)
};

struct AddedAlternative {
  static constexpr FormatLevel kFirstFormat = 8;
};

TEST(Codec, EarlierFormatOmitsALaterFieldAtAnyDepth) {
  using Elements = std::vector<std::optional<ExtendedElement>>;
  const Elements elements{ExtendedElement{1, 2, 3}};
  const Bytes earlier = encode(InFormat{7, elements});
  const Bytes later = encode(InFormat{8, elements});
  EXPECT_EQ(earlier, (Bytes{1, 0, 0, 0, 1, 1, 3}));
  EXPECT_EQ(encode(InFormat{8, decode<Elements>(earlier, 7).value_or(Elements())}),
            (Bytes{1, 0, 0, 0, 1, 1, 9, 3}));
  EXPECT_EQ(later, (Bytes{1, 0, 0, 0, 1, 1, 2, 3}));
  EXPECT_EQ(encode(InFormat{8, decode<Elements>(later, 8).value_or(Elements())}), later);
  EXPECT_FALSE(decode<Elements>(later, 7));
  EXPECT_FALSE(decode<Elements>(earlier, 8));
}

TEST(Codec, EarlierFormatRejectsALaterAlternative) {
  using Alternatives = std::variant<uint8_t, AddedAlternative>;
  const Bytes encoded = encode(Alternatives(AddedAlternative{}));
  EXPECT_TRUE(decode<Alternatives>(encoded, 8));
  EXPECT_FALSE(decode<Alternatives>(encoded, 7));
}

TEST(Codec, EncodesLittleEndianWithLengthPrefixes) {
  EXPECT_EQ(encode(uint16_t{0x0102}, std::string("ab"), std::optional<uint8_t>(7)),
            (Bytes{2, 1, 2, 0, 0, 0, 'a', 'b', 1, 7}));
}

TEST(Codec, RejectsValuesOutOfRange) {
  EXPECT_FALSE(decode<bool>(Bytes{2}).has_value());
  EXPECT_FALSE(decode<Role>(Bytes{static_cast<uint8_t>(Role::kMaxValue) + 1}).has_value());
  EXPECT_FALSE((decode<std::variant<uint8_t, bool>>(Bytes{2, 0}).has_value()));
  EXPECT_FALSE(decode<std::vector<uint64_t>>(Bytes{0xff, 0xff, 0xff, 0xff}).has_value());
}

TEST(Message, DecodesOnlyTheListedTypes) {
  const Bytes frame = encode_message(StatusRequest{});
  const auto message = decode_message<std::variant<StatusReply, StatusRequest>>(frame);
  ASSERT_TRUE(message.has_value());
  EXPECT_TRUE(std::holds_alternative<StatusRequest>(*message));
  EXPECT_FALSE(decode_message<std::variant<StatusReply>>(frame).has_value());
  EXPECT_FALSE(decode_message<std::variant<StatusRequest>>({}).has_value());
}

}  // namespace
}  // namespace fenceline::wire
