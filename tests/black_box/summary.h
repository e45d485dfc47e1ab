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

inline void add_wait(checker::WaitLog& log, Operation operation, int64_t client_id,
                     int64_t start_ms, int64_t end_ms) {
  log.add_wait({operation, client_id, to_time_point(start_ms), to_time_point(end_ms)});
}

struct ClientEvent {
  int64_t client_id = 0;
  int64_t time_ms = 0;
};

// One Client object or login that has had an order acknowledged.
struct ClientInstance {
  int64_t client_id = 0;
  int64_t connect_ms = 0;
  int64_t ready_ms = 0;
  // Of its last acknowledged order.
  int64_t submission_ms = 0;
};

// A client was told that it is suspended, or the stream closed its session with that cause.
struct SuspensionReport {
  int64_t client_id = 0;
  // Of the client's instance; 0 for the stream, which can lag.
  int64_t connect_ms = 0;
  int64_t time_ms = 0;
};

// One acknowledged order, and its ordinal among those of its client.
struct CommitSample {
  int64_t submission_ms = 0;
  int64_t commit_ms = 0;
  int64_t commit_count = 0;
};

// The end of a subscriber with the shared key, which the first rotation revokes.
struct SharedKeyEnd {
  int64_t last_slot = 0;
  int64_t time_ms = 0;
  bool is_refused = false;
};

struct Summary {
  static constexpr std::chrono::milliseconds kResolution{10};
  // The lowest identifiers are the busiest clients. Samples of all would be too large to copy.
  static constexpr int64_t kSampledClientCount = 16;
  static constexpr int64_t kSampleIntervalMs = 250;

  Violations violations;
  std::map<std::string, int64_t> counts;
  // The clients that this recorder drove.
  std::set<int64_t> client_ids;
  // By client, for all clients in the stream.
  std::map<int64_t, int64_t> last_delivered_numbers;
  // By client: the orders without an outcome at the end, each of which breaks P5.
  std::map<int64_t, std::set<int64_t>> pending_numbers;
  // The running digest of the stream, by slot.
  std::map<int64_t, uint64_t> stream_digests;
  checker::WaitLog waits{kResolution};
  checker::WaitLog feed_waits{kResolution};
  // From a client's stop until the stream closes its session.
  checker::WaitLog close_waits{kResolution};
  // From an order's timestamp until its submission.
  checker::WaitLog timestamp_lags{kResolution};
  // The most that a timestamp was ahead of the recorder's clock.
  int64_t timestamp_lead_ms = 0;
  std::vector<ClientEvent> lost_leases;
  // As a client or the stream reported them.
  std::vector<ClientEvent> key_refusals;
  std::vector<ClientInstance> instances;
  std::vector<SuspensionReport> suspension_reports;
  // By client.
  std::map<int64_t, std::vector<CommitSample>> commit_samples;
  std::vector<SharedKeyEnd> shared_key_ends;
  // The closes with the cause new_generation during the load.
  std::vector<ClientEvent> generation_closes;
  int64_t generation = 0;
  // The end of the stream when the load started.
  int64_t start_slot = 0;
  bool has_seen_restore = false;
  // The last slot of a subscriber that then entered the next generation without an error.
  int64_t continued_slot = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violations, evidence)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientEvent, client_id, time_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientInstance, client_id, connect_ms, ready_ms, submission_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SuspensionReport, client_id, connect_ms, time_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CommitSample, submission_ms, commit_ms, commit_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SharedKeyEnd, last_slot, time_ms, is_refused)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, violations, counts, client_ids, last_delivered_numbers,
                                   pending_numbers, stream_digests, waits, feed_waits, close_waits,
                                   timestamp_lags, timestamp_lead_ms, lost_leases, key_refusals,
                                   instances, suspension_reports, commit_samples, shared_key_ends,
                                   generation_closes, generation, start_slot, has_seen_restore,
                                   continued_slot)

}  // namespace fenceline::black_box
