#include "bench/workload.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <span>
#include <stdexcept>

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/files.h"
#include "config/cluster_config.h"
#include "fenceline/client_types.h"

namespace fenceline::bench {
namespace {

// The JSON library reports errors by exception, so the functions here do too, and parse_workload
// converts both kinds.
using Json = nlohmann::json;

// Each list of names is in the order of its enumeration.
constexpr std::array kArrivalNames = {"poisson", "uniform", "burst"};
constexpr std::array kActionNames = {
    "kill",      "restart", "restart_empty",     "restart_old", "pause",  "resume",
    "partition", "heal",    "reconnect_clients", "lie",         "upgrade"};
constexpr std::array kDynamicTargetNames = {"leader", "follower", "previous", "gateway"};
constexpr std::array kDistributionNames = {"uniform", "zipf"};
constexpr std::array kBehaviorNames = {
    "equivocate",  "forge",           "censor",       "slow",        "silent",
    "false_ack",   "depose",          "garbage",      "marginal",    "favor",
    "isolate",     "impersonate",     "slow_ingress", "void",        "withhold_moves",
    "false_hints", "rewrite_history", "malform",      "future_time", "stop_time"};

constexpr double kMaxValue = 1e9;
constexpr double kMaxSubscriberCount = 256;
constexpr double kMaxMirrorSubscriberCount = 2048;

double read_number(const Json& object, const char* field, double minimum, double maximum,
                   std::optional<double> default_value = std::nullopt) {
  if (default_value && !object.contains(field)) {
    return *default_value;
  }
  const Json value = object.value(field, Json());
  if (!value.is_number() || value < minimum || value > maximum) {
    throw std::invalid_argument(fmt::format(R"("{}" is {}; set it to a number from {} to {})",
                                            field, value.dump(), minimum, maximum));
  }
  return value;
}

bool read_boolean(const Json& object, const char* field) {
  const Json value = object.value(field, Json(false));
  if (!value.is_boolean()) {
    throw std::invalid_argument(
        fmt::format(R"("{}" is {}; set it to true or false)", field, value.dump()));
  }
  return value;
}

Duration read_milliseconds(const Json& object, const char* field, double minimum) {
  return std::chrono::round<Duration>(
      std::chrono::duration<double, std::milli>(read_number(object, field, minimum, kMaxValue)));
}

size_t find_name(const Json& value, const char* field, std::span<const char* const> names) {
  const auto name = std::find(names.begin(), names.end(), value);
  if (name == names.end()) {
    throw std::invalid_argument(fmt::format(R"("{}" is {}; set it to one of: {})", field,
                                            value.dump(), fmt::join(names, ", ")));
  }
  return name - names.begin();
}

size_t read_name(const Json& object, const char* field, std::span<const char* const> names) {
  return find_name(object.value(field, Json()), field, names);
}

template <typename Element>
std::vector<Element> read_list(const Json& object, const char* field, Element (*parse)(const Json&),
                               bool is_required) {
  const Json list = object.value(field, Json::array());
  if (!list.is_array() || (is_required && list.empty())) {
    throw std::invalid_argument(fmt::format(
        R"("{}" is {}; set it to a list with at least one element)", field, list.dump()));
  }
  std::vector<Element> elements;
  std::transform(list.begin(), list.end(), std::back_inserter(elements), parse);
  return elements;
}

Phase parse_phase(const Json& object) {
  Phase phase{.duration = read_milliseconds(object, "duration_ms", 1),
              .orders_per_second = read_number(object, "orders_per_second", 0, kMaxValue)};
  if (object.contains("arrival")) {
    phase.arrival = static_cast<ArrivalProcess>(read_name(object, "arrival", kArrivalNames));
  }
  if (phase.arrival == ArrivalProcess::kBurst) {
    phase.burst_size = read_number(object, "burst_size", 1, kMaxValue);
  }
  return phase;
}

PayloadSize parse_payload_size(const Json& object) {
  return {.size = static_cast<size_t>(read_number(object, "size", 1, kMaxOrderBytes)),
          .weight = read_number(object, "weight", 0, kMaxValue, 1)};
}

FaultTarget parse_target(const Json& value) {
  const std::string text = value;
  const size_t separator = text.find(':');
  if (separator == std::string::npos) {
    return static_cast<DynamicTarget>(find_name(value, "targets", kDynamicTargetNames));
  }
  const std::string kind = text.substr(0, separator);
  Principal node{kind == "replica" ? Role::kReplica : Role::kMemoryNode};
  if ((kind != "replica" && kind != "memory") ||
      !absl::SimpleAtoi(text.substr(separator + 1), &node.index)) {
    throw std::invalid_argument(
        fmt::format(R"("targets" has "{}"; write replica:N or memory:N)", text));
  }
  return node;
}

Fault parse_fault(const Json& object) {
  Fault fault{.offset = read_milliseconds(object, "at_ms", 0),
              .action = static_cast<FaultAction>(read_name(object, "action", kActionNames)),
              .fraction = read_number(object, "fraction", 0, 1, 1)};
  const bool needs_targets =
      fault.action != FaultAction::kHeal && fault.action != FaultAction::kReconnectClients;
  fault.targets = read_list(object, "targets", parse_target, needs_targets);
  if (object.contains("repeat_every_ms")) {
    fault.repeat_interval = read_milliseconds(object, "repeat_every_ms", 1);
  }
  if (fault.action == FaultAction::kLie) {
    fault.behavior = kBehaviorNames[read_name(object, "behavior", kBehaviorNames)];
  }
  return fault;
}

double parse_zipf_exponent(const Json& skew) {
  const std::string_view distribution =
      kDistributionNames[read_name(skew, "distribution", kDistributionNames)];
  return distribution == "zipf" ? read_number(skew, "exponent", 0, kMaxValue) : 0;
}

Workload parse_document(const Json& object) {
  Workload workload;
  workload.name = object.value("name", workload.name);
  workload.seed = object.value("seed", workload.seed);
  workload.client_count = read_number(object, "clients", 1, config::kMaxClientCount);
  if (object.contains("client_skew")) {
    workload.zipf_exponent = parse_zipf_exponent(object["client_skew"]);
  }
  workload.max_in_flight_per_client = read_number(object, "max_in_flight_per_client", 1, kMaxValue,
                                                  workload.max_in_flight_per_client);
  workload.should_share_links = read_boolean(object, "should_share_links");
  if (object.contains("payload_bytes")) {
    workload.payload_sizes =
        read_list(object, "payload_bytes", parse_payload_size, /*is_required=*/true);
  }
  std::erase_if(workload.payload_sizes, [](const PayloadSize& size) { return size.weight == 0; });
  if (workload.payload_sizes.empty()) {
    throw std::invalid_argument(R"(every "weight" is 0; give a size a positive weight)");
  }
  workload.phases = read_list(object, "phases", parse_phase, /*is_required=*/true);
  workload.subscriber_count =
      read_number(object, "subscribers", 0, kMaxSubscriberCount, workload.subscriber_count);
  workload.mirror_count = read_number(object, "mirrors", 0, kMaxMirrorCount, 0);
  workload.mirror_subscriber_count =
      read_number(object, "mirror_subscribers", 0, kMaxMirrorSubscriberCount, 0);
  workload.read_fraction = read_number(object, "read_fraction", 0, 1, workload.read_fraction);
  for (Fault& fault : read_list(object, "faults", parse_fault, /*is_required=*/false)) {
    do {
      workload.faults.push_back(fault);
      fault.offset += fault.repeat_interval;
    } while (fault.repeat_interval > Duration::zero() && fault.offset < workload.get_duration());
  }
  std::stable_sort(
      workload.faults.begin(), workload.faults.end(),
      [](const Fault& left, const Fault& right) { return left.offset < right.offset; });
  return workload;
}

}  // namespace

bool Fault::has_target(DynamicTarget target) const {
  return std::ranges::find(targets, FaultTarget(target)) != targets.end();
}

Duration Workload::get_duration() const {
  Duration duration{};
  for (const Phase& phase : phases) {
    duration += phase.duration;
  }
  return duration;
}

double Workload::get_client_weight(uint32_t client) const {
  return std::pow(client + 1, -zipf_exponent);
}

bool Workload::has_action(FaultAction action) const {
  return std::any_of(faults.begin(), faults.end(),
                     [action](const Fault& fault) { return fault.action == action; });
}

Result<Workload> parse_workload(std::string_view text) {
  try {
    return parse_document(Json::parse(text));
  } catch (const std::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid workload: {}", error.what());
  }
}

Result<Workload> load_workload(const std::filesystem::path& path) {
  return read_file(path, FileAccess::kPublic).and_then(parse_workload);
}

std::string_view get_action_name(FaultAction action) {
  return kActionNames[static_cast<size_t>(action)];
}

}  // namespace fenceline::bench
