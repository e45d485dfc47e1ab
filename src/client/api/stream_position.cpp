#include "fenceline/stream_position.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/error.h"

namespace fenceline {

std::string format_position(const StreamPosition& position) {
  const std::optional<uint64_t>& batch_count = position.delivered_batch_count;
  return fmt::format("{}:{}:{}:{}:{}", position.next_slot, position.generation,
                     batch_count ? std::to_string(*batch_count) : "", position.last_event_batch,
                     position.batch_event_count);
}

Result<StreamPosition> parse_position(std::string_view text) {
  std::vector<std::string> fields = absl::StrSplit(std::string(text), ':');
  // Release 0.3.0 printed positions only between batches.
  if (fields.size() == 4) {
    fields.emplace_back("0");
  }
  StreamPosition position;
  if (fields.size() != 5 || !absl::SimpleAtoi(fields[0], &position.next_slot) ||
      position.next_slot == 0 || !absl::SimpleAtoi(fields[1], &position.generation) ||
      (!fields[2].empty() &&
       !absl::SimpleAtoi(fields[2], &position.delivered_batch_count.emplace())) ||
      !absl::SimpleAtoi(fields[3], &position.last_event_batch) ||
      !absl::SimpleAtoi(fields[4], &position.batch_event_count)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the position '{}' is invalid; pass the text of a subscriber's position, or "
                      "a value that `tail --print-positions` has printed",
                      absl::CHexEscape(std::string(text)));
  }
  return position;
}

}  // namespace fenceline
