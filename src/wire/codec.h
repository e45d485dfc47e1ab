// The binary encoding of every wire and disk structure, derived from FENCELINE_FIELDS.
//
//   integer, duration, time point   fixed width, little endian
//   bool, enum                      the underlying integer; an enum declares kMaxValue
//   std::array<uint8_t, N>          N bytes
//   ByteView, Bytes, std::string    uint32 length, then the bytes
//   std::vector                     uint32 count, then the elements
//   std::optional, std::variant     uint8 presence flag or alternative index, then the value
//   struct                          its fields in order, without those of a later format
//
// A struct that declares `kFirstFormat`, such as a new message or alternative, does not decode in
// an earlier format. The format is kBaseFormat unless the caller names another, so a new field
// changes no signature, digest or nested value until its code passes a format.
//
// Each value has exactly one encoding in a format, so encodings can be signed and compared.
// Decoding is total: it checks every bound and allocates in proportion to the input. A decoded
// ByteView points into the input.
#pragma once

#include <array>
#include <bit>
#include <chrono>
#include <concepts>
#include <cstring>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "wire/formats.h"

namespace fenceline::wire {

static_assert(std::endian::native == std::endian::little);

// Passed to any encoding function, it encodes `value` in `format`.
template <typename T>
struct InFormat {
  FormatLevel format;
  const T& value;
};
template <typename T>
InFormat(FormatLevel, const T&) -> InFormat<T>;

namespace detail {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Args>
inline constexpr bool kIsInstance<Template<Args...>, Template> = true;

template <typename T>
inline constexpr bool kIsByteArray = false;
template <size_t N>
inline constexpr bool kIsByteArray<std::array<uint8_t, N>> = true;

template <typename T>
inline constexpr bool kIsVersionedField = false;
template <FormatLevel kLevel, typename T>
inline constexpr bool kIsVersionedField<VersionedField<kLevel, T>> = true;

template <typename T>
constexpr bool is_in_format([[maybe_unused]] FormatLevel format) {
  if constexpr (requires { T::kFirstFormat; }) {
    return format >= T::kFirstFormat;
  } else {
    return true;
  }
}

// Types whose object representation is their encoding.
template <typename T>
inline constexpr bool kIsScalar =
    std::is_integral_v<T> || std::is_enum_v<T> || kIsByteArray<T> ||
    kIsInstance<T, std::chrono::duration> || kIsInstance<T, std::chrono::time_point>;

template <typename T>
inline constexpr bool kIsByteString =
    std::is_same_v<T, ByteView> || std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>;

// Passes the encoding of `value` to sink(data, size), piece by piece.
template <typename T, typename Sink>
inline void emit_value(const T& value, Sink& sink, FormatLevel format = kBaseFormat) {
  if constexpr (kIsScalar<T>) {
    sink(&value, sizeof(T));
  } else if constexpr (kIsByteString<T>) {
    emit_value(static_cast<uint32_t>(value.size()), sink);
    sink(value.data(), value.size());
  } else if constexpr (kIsInstance<T, std::vector>) {
    emit_value(static_cast<uint32_t>(value.size()), sink);
    for (const auto& element : value) {
      emit_value(element, sink, format);
    }
  } else if constexpr (kIsInstance<T, std::optional>) {
    emit_value(value.has_value(), sink);
    if (value) {
      emit_value(*value, sink, format);
    }
  } else if constexpr (kIsInstance<T, std::variant>) {
    emit_value(static_cast<uint8_t>(value.index()), sink);
    std::visit([&](const auto& alternative) { emit_value(alternative, sink, format); }, value);
  } else if constexpr (kIsInstance<T, InFormat>) {
    emit_value(value.value, sink, value.format);
  } else if constexpr (kIsVersionedField<T>) {
    if (is_in_format<T>(format)) {
      emit_value(value.value, sink, format);
    }
  } else if constexpr (!std::is_empty_v<T>) {
    std::apply([&](const auto&... fields) { (emit_value(fields, sink, format), ...); },
               value.tie_fields());
  }
}

}  // namespace detail

template <typename... Values>
[[nodiscard]] size_t get_encoded_size(const Values&... values) {
  size_t total_size = 0;
  auto sink = [&](const void* /*data*/, size_t size) { total_size += size; };
  (detail::emit_value(values, sink), ...);
  return total_size;
}

// Encodes into a buffer that the caller sized with get_encoded_size.
class Writer {
 public:
  explicit Writer(MutableByteView output) : remaining_(output) {}

  template <typename... Values>
  void write(const Values&... values) {
    auto sink = [this](const void* data, size_t size) {
      write_raw({static_cast<const uint8_t*>(data), size});
    };
    (detail::emit_value(values, sink), ...);
  }

  // Writes `bytes` without a length prefix.
  void write_raw(ByteView bytes) {
    FENCELINE_CHECK(bytes.size() <= remaining_.size());
    if (!bytes.empty()) {
      std::memcpy(remaining_.data(), bytes.data(), bytes.size());
      remaining_ = remaining_.subspan(bytes.size());
    }
  }

  [[nodiscard]] MutableByteView get_remaining() const { return remaining_; }

 private:
  MutableByteView remaining_;
};

// Decodes untrusted bytes. After a read fails, its outputs and the position are unspecified.
class Reader {
 public:
  explicit Reader(ByteView input, FormatLevel format = kBaseFormat)
      : remaining_(input), format_(format) {}

  template <typename... Values>
  [[nodiscard]] bool read(Values&... values) {
    return (read_value(values) && ...);
  }

  // Reads `size` bytes that have no length prefix.
  [[nodiscard]] bool read_raw(size_t size, ByteView& bytes) {
    if (size > remaining_.size()) {
      return false;
    }
    bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return true;
  }

  [[nodiscard]] ByteView get_remaining() const { return remaining_; }
  [[nodiscard]] FormatLevel get_format() const { return format_; }
  [[nodiscard]] bool is_at_end() const { return remaining_.empty(); }

 private:
  template <typename T>
  bool read_value(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      return read_bounded<uint8_t>(value, true);
    } else if constexpr (std::is_enum_v<T>) {
      return read_bounded<std::make_unsigned_t<T>>(value, T::kMaxValue);
    } else if constexpr (detail::kIsScalar<T>) {
      ByteView bytes;
      if (!read_raw(sizeof(T), bytes)) {
        return false;
      }
      std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(T));
      return true;
    } else if constexpr (detail::kIsByteString<T>) {
      return read_byte_string(value);
    } else if constexpr (detail::kIsInstance<T, std::vector>) {
      return read_vector(value);
    } else if constexpr (detail::kIsInstance<T, std::optional>) {
      bool is_present = false;
      value.reset();
      return read(is_present) && (!is_present || read(value.emplace()));
    } else if constexpr (detail::kIsInstance<T, std::variant>) {
      return read_variant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (detail::kIsVersionedField<T>) {
      return !detail::is_in_format<T>(format_) || read(value.value);
    } else if constexpr (std::is_empty_v<T>) {
      return detail::is_in_format<T>(format_);
    } else {
      return detail::is_in_format<T>(format_) &&
             std::apply([this](auto&&... fields) { return this->read(fields...); },
                        value.tie_fields());
    }
  }

  template <typename Integer, typename T>
  bool read_bounded(T& value, T max_value) {
    Integer integer = 0;
    if (!read(integer) || integer > static_cast<Integer>(max_value)) {
      return false;
    }
    value = static_cast<T>(integer);
    return true;
  }

  template <typename T>
  bool read_byte_string(T& value) {
    uint32_t size = 0;
    ByteView bytes;
    if (!read(size) || !read_raw(size, bytes)) {
      return false;
    }
    value = T(bytes.data(), bytes.data() + bytes.size());
    return true;
  }

  template <typename Element>
  bool read_vector(std::vector<Element>& elements) {
    uint32_t count = 0;
    if (!read(count) || count > remaining_.size()) {
      return false;
    }
    elements.clear();
    while (elements.size() < count) {
      if (!read(elements.emplace_back())) {
        return false;
      }
    }
    return true;
  }

  template <typename Variant, size_t... Indexes>
  bool read_variant(Variant& value, std::index_sequence<Indexes...> /*indexes*/) {
    uint8_t index = 0;
    return read(index) && ((index == Indexes && read(value.template emplace<Indexes>())) || ...);
  }

  ByteView remaining_;
  FormatLevel format_;
};

// Appends the encodings of `values`, none of which may point into `output`.
template <typename... Values>
void append_encoded(Bytes& output, const Values&... values) {
  const size_t offset = output.size();
  output.resize(offset + get_encoded_size(values...));
  Writer(MutableByteView(output).subspan(offset)).write(values...);
}

template <typename... Values>
[[nodiscard]] Bytes encode(const Values&... values) {
  Bytes output(get_encoded_size(values...));
  Writer(output).write(values...);
  return output;
}

// Returns nullopt unless `input` is exactly one encoded T.
template <typename T>
[[nodiscard]] std::optional<T> decode(ByteView input, FormatLevel format = kBaseFormat) {
  Reader reader(input, format);
  T value{};
  if (!reader.read(value) || !reader.is_at_end()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace fenceline::wire
