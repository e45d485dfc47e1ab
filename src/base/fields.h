// Field lists, from which wire/codec.h derives a struct's encoding.
#pragma once

#include <tuple>

namespace fenceline {

// A call depends on `Dependency`, which defers the instantiation of a struct's std::tuple to the
// files that use it. Instantiating all of them would take a sixth of the compile time.
template <typename Dependency, typename... Fields>
std::tuple<Fields...> make_field_tuple(Fields&&... fields) {
  return std::tuple<Fields...>(std::forward<Fields>(fields)...);
}

}  // namespace fenceline

// Lists a struct's encoded members in wire order. Changing a list changes the format.
#define FENCELINE_FIELDS(...)                                      \
  template <typename Dependency = void>                            \
  auto tie_fields() {                                              \
    return ::fenceline::make_field_tuple<Dependency>(__VA_ARGS__); \
  }                                                                \
  template <typename Dependency = void>                            \
  auto tie_fields() const {                                        \
    return ::fenceline::make_field_tuple<Dependency>(__VA_ARGS__); \
  }
