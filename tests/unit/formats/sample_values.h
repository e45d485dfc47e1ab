// Deterministic values in which every field is set, for any type that wire/codec.h encodes.
//
// A field's value depends on its rank among the declarations of its struct, so reordering a field
// list changes the encoding. Thread: any.
#pragma once

#include <algorithm>

#include "wire/codec.h"

namespace fenceline::formats {

class SampleGenerator {
 public:
  // Returns encoded samples of T that together hold every alternative of every variant in it.
  template <typename T>
  static std::vector<Bytes> encode_samples() {
    std::vector<Bytes> samples;
    // Each pass takes the next combination of alternatives, like an odometer.
    SampleGenerator generator;
    do {
      T value{};
      generator.choice_index_ = 0;
      generator.fill_value(value, 1);
      samples.push_back(wire::encode(wire::InFormat{wire::kCurrentFormat, value}));
    } while (generator.advance_choices());
    return samples;
  }

 private:
  struct Choice {
    size_t index = 0;
    size_t count = 0;
  };

  template <typename T>
  void fill_value(T& value, uint8_t seed) {
    using namespace wire::detail;
    if constexpr (std::is_same_v<T, bool>) {
      value = seed % 2 == 1;
    } else if constexpr (std::is_enum_v<T>) {
      value = T::kMaxValue;
    } else if constexpr (kIsScalar<T>) {
      std::memset(static_cast<void*>(&value), seed, sizeof(T));
    } else if constexpr (kIsByteString<T>) {
      static std::array<uint8_t, 256> bytes;
      bytes.at(seed) = seed;
      value = T(&bytes.at(seed), &bytes.at(seed) + 1);
    } else if constexpr (kIsInstance<T, std::vector>) {
      value.resize(1);
      fill_value(value.front(), seed);
    } else if constexpr (kIsInstance<T, std::optional>) {
      fill_value(value.emplace(), seed);
    } else if constexpr (kIsInstance<T, std::variant>) {
      fill_variant(value, seed, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (!std::is_empty_v<T>) {
      std::apply([&](auto&&... fields) { fill_fields(seed, get_member(fields)...); },
                 value.tie_fields());
    }
  }

  template <typename Field>
  static auto& get_member(Field& field) {
    if constexpr (wire::detail::kIsVersionedField<Field>) {
      return field.value;
    } else {
      return field;
    }
  }

  template <typename... Members>
  void fill_fields(uint8_t seed, Members&... members) {
    const auto get_rank = [&](const void* member) {
      return (std::less<const void*>()(&members, member) + ... + 0);
    };
    (fill_value(members, static_cast<uint8_t>(seed * 17 + get_rank(&members))), ...);
  }

  template <typename Variant, size_t... kIndexes>
  void fill_variant(Variant& value, uint8_t seed, std::index_sequence<kIndexes...> /*indexes*/) {
    if (choice_index_ == choices_.size()) {
      choices_.push_back({0, sizeof...(kIndexes)});
    }
    const size_t index = choices_[choice_index_++].index;
    ((index == kIndexes ? fill_value(value.template emplace<kIndexes>(), seed) : void()), ...);
  }

  bool advance_choices() {
    while (!choices_.empty() && ++choices_.back().index == choices_.back().count) {
      choices_.pop_back();
    }
    return !choices_.empty();
  }

  // The alternative of each variant, in the order in which a pass meets them.
  std::vector<Choice> choices_;
  size_t choice_index_ = 0;
};

}  // namespace fenceline::formats
