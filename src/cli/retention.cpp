#include "cli/retention.h"

#include <absl/strings/ascii.h>

#include "cli/duration_text.h"
#include "cli/output.h"
#include "config/lost_history.h"
#include "history/operator_log.h"
#include "memory/history/archive_holds.h"
#include "monitoring/node_health.h"
#include "net/status_query.h"

namespace fenceline::cli {
namespace {

// A smaller value more likely has the wrong unit.
constexpr uint64_t kMinPlausibleBytes = 1'000'000'000;
constexpr std::chrono::seconds kMinPlausibleAge = std::chrono::hours(1);

// CLI11 would read a leading zero as octal or hexadecimal, and wrap a negative number around.
std::string require_decimal_size(const std::string& text) {
  std::string size = remove_leading_zeros(text);
  if (size.empty() || !absl::ascii_isdigit(size[0])) {
    throw CLI::ValidationError(
        fmt::format("'{}' is not a whole number with an optional unit, such as 500GB", text));
  }
  return size;
}

template <typename Reply, typename Request>
std::vector<Reply> collect_replies(const OperatorClient& client,
                                   const std::vector<Principal>& nodes, const Request& request) {
  const net::NodeQuery query{
      .nodes = nodes, .request = wire::encode_message(request), .reply_type = Reply::kType};
  std::vector<Reply> replies;
  for (const Result<Bytes>& frame :
       net::query_nodes(client.get_config(), client.get_key(), query)) {
    if (const auto reply = wire::decode_message<std::variant<Reply>>(frame.value_or(Bytes()))) {
      replies.push_back(std::get<Reply>(*reply));
    }
  }
  return replies;
}

// The newest generation of any reachable memory node.
Result<config::Generation> read_newest_generation(const OperatorClient& client) {
  std::map<uint64_t, std::vector<Principal>, std::greater<>> generations{{0, {}}};
  for (const NodeStatus& node : client.get_status().nodes) {
    if (node.node.role == Role::kMemoryNode && node.metrics) {
      generations[node.metrics->get_value("history_generation")].push_back(node.node);
    }
  }
  const auto& [number, nodes] = *generations.begin();
  if (number == 0) {
    return config::Generation{};
  }
  const auto reports = collect_replies<memory::GenerationReport>(
      client, nodes, memory::WatchRequest{memory::WatchMode::kTableOnly});
  if (reports.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "the command was not sent, because no memory node of generation {} answered; "
                      "see `fenceline status`",
                      number);
  }
  return reports[0].generation.current.statement;
}

// A node whose checkpoint `generation` has abandoned keeps its data for the operator, and its slots
// are not those of the current history.
void exclude_abandoned_histories(OperatorClient& client, const config::Generation& generation) {
  const std::vector<NodeStatus> nodes = client.get_status().nodes;
  for (const NodeStatus& node : nodes) {
    if (node.node.role != Role::kMemoryNode || !node.metrics) {
      continue;
    }
    const uint64_t number = node.metrics->get_value("history_generation");
    if (number >= generation.number) {
      continue;
    }
    const auto summaries =
        collect_replies<memory::SummaryReply>(client, {node.node}, memory::SummaryRequest{});
    if (summaries.empty()) {
      client.exclude_node(node.node, {ErrorCode::kTimeout, "it has stopped answering"});
    } else if (summaries[0].checkpoint.value_or(memory::Checkpoint{}).batch_count >
               generation.get_shared_prefix(number).batch_count) {
      client.exclude_node(
          node.node, {ErrorCode::kHistoryChanged,
                      fmt::format("it keeps history that generation {} has abandoned; stop the "
                                  "node, move its data directory away and start it again",
                                  generation.number)});
    }
  }
}

uint64_t get_max_trim_slot(const ClusterStatus& status) {
  uint64_t trim_slot = 0;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.role == Role::kMemoryNode && node.metrics) {
      trim_slot = std::max(trim_slot, node.metrics->get_value("trim_slot"));
    }
  }
  return trim_slot;
}

// Whether `estimate` removes more stored slots than it keeps up to the newest checkpoint.
bool removes_most_history(const memory::RetentionEstimate& estimate, const ClusterStatus& status,
                          const config::Generation& generation) {
  const uint64_t trim_slot = std::max(estimate.seek_key_after, get_max_trim_slot(status));
  const config::LostHistory lost_history(generation);
  const auto count_surviving_slots = [&](uint64_t last_slot) {
    uint64_t count = last_slot;
    for (const config::LostRange& range : lost_history.get_ranges()) {
      count -=
          std::min(last_slot, range.end.last_slot) - std::min(last_slot, range.begin.last_slot);
    }
    return count;
  };
  const uint64_t expired_count = count_surviving_slots(estimate.seek_key_after);
  return expired_count - count_surviving_slots(estimate.seek_key_before) >
         count_surviving_slots(trim_slot) - expired_count;
}

// The estimate of an empty, mirroring or stale node omits the history that it lacks.
bool is_whole_history_reachable(const ClusterStatus& status) {
  const uint64_t max_trim_slot = get_max_trim_slot(status);
  return std::ranges::any_of(status.nodes, [&](const NodeStatus& node) {
    return node.node.role == Role::kMemoryNode && node.metrics &&
           node.metrics->get_value("history_gaps") == 0 &&
           (node.metrics->get_value("voting") != 0 ||
            (max_trim_slot > 0 && node.metrics->get_value("trim_slot") == max_trim_slot));
  });
}

// The slots that are gone before and after the rule, on the node from which it removes the most,
// and the highest confirmation number of any node.
Result<memory::RetentionEstimate> estimate_removal(const OperatorClient& client,
                                                   const memory::RetentionRule& rule) {
  const auto estimates = collect_replies<memory::RetentionEstimate>(
      client, client.get_status().list_reachable_nodes(Role::kMemoryNode),
      memory::RetentionQuery{rule});
  const uint32_t majority = client.get_config().get_quorums().memory_majority;
  if (estimates.size() < majority) {
    return make_error(ErrorCode::kUnavailable,
                      "the command was not sent, because {} memory nodes answered and it needs {}; "
                      "`fenceline status` shows those to start",
                      estimates.size(), majority);
  }
  using Estimate = memory::RetentionEstimate;
  Estimate estimate = std::ranges::max(estimates, {}, &Estimate::get_removed_count);
  estimate.confirmation_number =
      std::ranges::max(estimates, {}, &Estimate::confirmation_number).confirmation_number;
  return estimate;
}

// The time keeps the number rising even if every node that knew `last_number` is down or empty.
// The preceding number stays free for accept-loss.
uint32_t make_confirmation_number(uint32_t last_number) {
  const std::time_t now = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
  return std::max(last_number + 2, static_cast<uint32_t>(now));
}

// `last_number` is that of the last confirmation.
Result<> apply_retention_rule(const OperatorClient& client, const memory::RetentionRule& rule,
                              uint32_t last_number) {
  // The nodes' own cluster files can predate an archive.
  for (const memory::ArchiveHold& hold : memory::add_configured_holds({}, client.get_config())) {
    FENCELINE_RETURN_IF_ERROR(
        client.command_memory_majority({memory::SetArchiveHold{hold.mirror, hold.archive_number}}));
  }
  FENCELINE_RETURN_IF_ERROR(client.command_memory_majority({rule}));
  const uint32_t number = make_confirmation_number(last_number);
  FENCELINE_RETURN_IF_ERROR(history::save_operator_record(
      client.get_directory(), config::sign_statement(history::RetentionChange{number},
                                                     client.get_config().id, client.get_key())));
  // A node confirms only what it has stored. One with a disk fault adopts the rule from its peers.
  const size_t writable_count =
      std::ranges::count_if(client.get_status().nodes, [](const NodeStatus& node) {
        return node.node.role == Role::kMemoryNode && node.metrics &&
               !monitoring::assess_node_health(Role::kMemoryNode, *node.metrics).has_disk_fault;
      });
  FENCELINE_RETURN_IF_ERROR(client.command_memory_nodes(
      {memory::ConfirmRetention{rule, number}},
      std::max<size_t>(writable_count, client.get_config().get_quorums().memory_majority)));
  return {};
}

}  // namespace

void add_retention_limit_options(CLI::App& parser, memory::RetentionRule& rule) {
  // The transform that is added last runs first.
  parser.add_option("--max-bytes", rule.max_bytes, "History per node, such as 500GB")
      ->transform(CLI::AsSizeValue(true))
      ->transform(require_decimal_size);
  add_duration_option(parser, "--max-age", rule.max_age, "Age of the oldest history");
}

void add_retention_options(CLI::App& parser, RetentionOptions& options) {
  add_retention_limit_options(parser, options.rule);
  add_duration_option(parser, "--min-age", options.rule.min_age,
                      "History that stays even beyond --max-bytes, such as 30d");
  parser.add_flag("--force", options.is_forced,
                  "Accept a very small limit, or one that removes most of the history");
}

bool has_implausible_limit(const memory::RetentionRule& rule) {
  return (rule.max_bytes > 0 && rule.max_bytes < kMinPlausibleBytes) ||
         (rule.max_age > Duration::zero() && rule.max_age < kMinPlausibleAge);
}

std::string describe_implausible_limits() {
  return fmt::format("A limit below {} bytes or {} seconds", kMinPlausibleBytes,
                     kMinPlausibleAge.count());
}

Result<> set_retention(OperatorClient& client, const RetentionOptions& options) {
  if (options.rule.max_age > Duration::zero() && options.rule.min_age > options.rule.max_age) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--min-age {} exceeds --max-age {}; lower the first, or raise the second",
                      format_duration(options.rule.min_age), format_duration(options.rule.max_age));
  }
  const Result<config::Generation> generation = read_newest_generation(client);
  FENCELINE_RETURN_IF_ERROR(generation);
  exclude_abandoned_histories(client, *generation);
  const memory::RetentionRule& rule = options.rule;
  const Result<memory::RetentionEstimate> estimate = estimate_removal(client, rule);
  FENCELINE_RETURN_IF_ERROR(estimate);
  const uint64_t removed_count = estimate->get_removed_count();
  const bool is_estimate_partial = (rule.max_bytes > 0 || rule.max_age > Duration::zero()) &&
                                   !is_whole_history_reachable(client.get_status());
  const std::string effect = fmt::format(
      "keeps {}, and removes {} now{}", describe_retention(rule),
      removed_count == 0
          ? "no slot"
          : fmt::format("slots {} to {}", estimate->seek_key_before + 1, estimate->seek_key_after),
      is_estimate_partial
          ? "; it may remove most of the history, which no reachable memory node holds in full"
          : "");

  const bool is_implausible = is_estimate_partial || has_implausible_limit(rule) ||
                              removes_most_history(*estimate, client.get_status(), *generation);
  if (is_implausible && !options.is_forced) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the rule was not set: it {}. {}, or one "
                      "that removes most of the history, needs --force",
                      effect, describe_implausible_limits());
  }
  FENCELINE_RETURN_IF_ERROR(apply_retention_rule(client, rule, estimate->confirmation_number));
  write_output(fmt::format("The rule {}.\n", effect));
  return {};
}

}  // namespace fenceline::cli
