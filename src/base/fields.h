// Field lists, from which wire/codec.h derives a struct's encoding.
#pragma once

#include <cstdint>
#include <tuple>

namespace fenceline {

// The number of a format of frames or stored data. wire/formats.h lists them.
using FormatLevel = uint8_t;

template <FormatLevel kLevel, typename T>
struct VersionedField {
  static constexpr FormatLevel kFirstFormat = kLevel;
  T& value;

  bool operator==(const VersionedField& other) const { return value == other.value; }
};

// Marks a member of a field list that formats below `kLevel` lack. Encoding in such a format omits
// the member, and decoding leaves it at its default.
template <FormatLevel kLevel, typename T>
VersionedField<kLevel, T> since(T& value) {
  return {value};
}

// A call depends on `Dependency`, which defers the instantiation of a struct's std::tuple to the
// files that use it. Instantiating all of them would take a sixth of the compile time.
template <typename Dependency, typename... Fields>
std::tuple<Fields...> make_field_tuple(Fields&&... fields) {
  return std::tuple<Fields...>(std::forward<Fields>(fields)...);
}

}  // namespace fenceline

// Lists a struct's encoded members in wire order. A released list changes only by gaining members
// that are marked with `since`.
#define FENCELINE_FIELDS(...)                                      \
  template <typename Dependency = void>                            \
  auto tie_fields() {                                              \
    return ::fenceline::make_field_tuple<Dependency>(__VA_ARGS__); \
  }                                                                \
  template <typename Dependency = void>                            \
  auto tie_fields() const {                                        \
    return ::fenceline::make_field_tuple<Dependency>(__VA_ARGS__); \
  }
