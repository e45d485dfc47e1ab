// A point between two callbacks of a Subscriber, at which another one continues without a gap or a
// repeat, also after retention has removed the last order and across a restore that has kept it.
//
// Thread: any; it is a value.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "fenceline/result.h"

namespace fenceline {

// For SubscriberOptions::generation, if the application holds no state from earlier slots.
inline constexpr uint64_t kCurrentGeneration = UINT64_MAX;
// For SubscriberOptions::generation, if the application has saved none. Slot `from_slot` - 1 must
// then be equal in all generations.
inline constexpr uint64_t kUnknownGeneration = UINT64_MAX - 1;

// Store it whole, as the text of format_position. The default is the start of the log.
struct StreamPosition {
  uint64_t next_slot = 1;
  // The remaining members are the library's. These three are as in SubscriberOptions.
  uint64_t generation = kUnknownGeneration;
  std::optional<uint64_t> delivered_batch_count = std::nullopt;
  uint64_t last_event_batch = 0;
  // The delivered session events of batch `last_event_batch` that follow slot `next_slot` - 1.
  uint64_t batch_event_count = 0;

  friend bool operator==(const StreamPosition&, const StreamPosition&) = default;
};

// At most 104 ASCII characters. C++, Python and `fenceline tail` use the same text.
[[nodiscard]] std::string format_position(const StreamPosition& position);
[[nodiscard]] Result<StreamPosition> parse_position(std::string_view text);

}  // namespace fenceline
