// The result of checking one record. It is small enough to copy between machines, and holds what
// the checks across records need.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "checker/availability.h"

// A time is stored in milliseconds.
template <>
struct nlohmann::adl_serializer<fenceline::TimePoint> {
  static void to_json(json& output, fenceline::TimePoint time) {
    output = time.time_since_epoch() / std::chrono::milliseconds(1);
  }
  static void from_json(const json& input, fenceline::TimePoint& time) {
    time = fenceline::TimePoint(std::chrono::milliseconds(input.get<int64_t>()));
  }
};

namespace fenceline::checker {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Wait, operation, client, start_time, end_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WaitLog, longest_waits, first_commits)
}  // namespace fenceline::checker

namespace fenceline::black_box {

struct Violations {
  static constexpr size_t kMaxEvidenceCount = 20;

  // By promise. Evidence beyond kMaxEvidenceCount is dropped.
  std::map<std::string, std::vector<std::string>> evidence;

  template <typename... Arguments>
  void add_violation(const std::string& promise, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
    if (auto& lines = evidence[promise]; lines.size() < kMaxEvidenceCount) {
      lines.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }
};

using checker::Operation;

inline TimePoint to_time_point(int64_t time_ms) {
  return TimePoint(std::chrono::milliseconds(time_ms));
}

struct Summary {
  Violations violations;
  std::map<std::string, int64_t> counts;
  // The clients that this recorder drove.
  std::set<int64_t> client_ids;
  // By client, for all clients in the stream.
  std::map<int64_t, int64_t> last_delivered_numbers;
  // The running digest of the stream, by slot.
  std::map<int64_t, uint64_t> stream_digests;
  checker::WaitLog waits{.resolution = std::chrono::milliseconds(10)};

  void add_wait(Operation operation, int64_t client_id, int64_t start_ms, int64_t end_ms) {
    waits.add_wait({operation, client_id, to_time_point(start_ms), to_time_point(end_ms)});
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violations, evidence)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, violations, counts, client_ids, last_delivered_numbers,
                                   stream_digests, waits)

}  // namespace fenceline::black_box
