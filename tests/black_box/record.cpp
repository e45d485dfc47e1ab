#include "record.h"

#include <functional>

namespace fenceline::black_box {
namespace {

constexpr std::array kFields = {&Event::client_id,    &Event::order_number, &Event::slot,
                                &Event::payload_hash, &Event::timestamp_ns, &Event::read_id,
                                &Event::time_ms,      &Event::detail};
constexpr size_t kMaxVarintBytes = 10;

}  // namespace

int64_t hash_payload(std::string_view payload) {
  return payload.empty() ? 0 : static_cast<uint32_t>(std::hash<std::string_view>{}(payload));
}

void RecordWriter::append_event(Event event) {
  std::array<char, 1 + kFields.size() * kMaxVarintBytes> buffer;
  size_t size = 0;
  buffer[size++] = static_cast<char>(event.kind);

  const std::lock_guard lock(mutex_);
  event.time_ms = (std::chrono::steady_clock::now().time_since_epoch() + clock_offset_) /
                  std::chrono::milliseconds(1);
  Event& previous = previous_events_[static_cast<size_t>(event.kind)];
  for (const auto field : kFields) {
    const int64_t delta = event.*field - previous.*field;
    uint64_t zigzag = (static_cast<uint64_t>(delta) << 1) ^ static_cast<uint64_t>(delta >> 63);
    for (; zigzag >= 0x80; zigzag >>= 7) {
      buffer[size++] = static_cast<char>(zigzag | 0x80);
    }
    buffer[size++] = static_cast<char>(zigzag);
  }
  previous = event;
  output_.write(buffer.data(), size);
}

std::optional<uint64_t> RecordReader::read_varint() {
  uint64_t value = 0;
  for (size_t index = 0; index < kMaxVarintBytes; ++index) {
    const int byte = input_.sbumpc();
    if (byte < 0) {
      break;
    }
    value |= static_cast<uint64_t>(byte & 0x7f) << (7 * index);
    if (byte < 0x80) {
      return value;
    }
  }
  return std::nullopt;
}

std::optional<Event> RecordReader::read_event() {
  const auto kind = read_varint();
  if (!kind || *kind >= kEventKindCount) {
    return std::nullopt;
  }
  Event& event = previous_events_[*kind];
  event.kind = static_cast<EventKind>(*kind);
  for (const auto field : kFields) {
    const auto zigzag = read_varint();
    if (!zigzag) {
      return std::nullopt;
    }
    event.*field += static_cast<int64_t>((*zigzag >> 1) ^ -(*zigzag & 1));
  }
  return event;
}

}  // namespace fenceline::black_box
