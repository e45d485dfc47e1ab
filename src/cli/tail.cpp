// `fenceline tail`: prints the decrypted total order.
#include "base/ids.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/timeout_error.h"
#include "cli/write_text.h"
#include "config/cluster_directory.h"
#include "fenceline/subscriber.h"

namespace fenceline::cli {
namespace {

constexpr std::chrono::seconds kPositionInterval(1);
constexpr uint64_t kLatestSlot = INT64_MAX;

struct TailOptions {
  std::filesystem::path directory;
  // kLatestSlot for `--from latest`.
  uint64_t from_slot = 1;
  uint64_t to_slot = UINT64_MAX;
  SubscriberSource source = SubscriberSource::kMemoryNodes;
  std::optional<uint32_t> preferred_mirror_id;
  std::string subscriber_name;
  uint64_t generation = kUnknownGeneration;
  bool should_stop_at_end = false;
  bool is_json = false;
  bool should_print_events = false;
  bool should_print_positions = false;
  std::optional<std::string> position;
  Duration timeout = std::chrono::seconds(60);
};

// Empty in generation 0.
std::string format_generation_member(const Subscriber& subscriber) {
  const uint64_t generation = subscriber.get_generation().value_or(0);
  return generation == 0 ? "" : fmt::format(R"(, "generation": {})", generation);
}

// Sets only the members that select the source and the start of the stream.
Result<SubscriberOptions> parse_start(const TailOptions& options) {
  SubscriberOptions start{.from_slot = options.from_slot,
                          .generation = options.generation,
                          .source = options.source,
                          .preferred_mirror_id = options.preferred_mirror_id,
                          .name = options.subscriber_name};
  if (options.position) {
    const Result<StreamPosition> position = parse_position(*options.position);
    FENCELINE_RETURN_IF_ERROR(position);
    start.position = *position;
  }
  return start;
}

// Prints the value of --position that resumes after all earlier lines, once that is known.
void print_position(const Subscriber& subscriber, bool is_json) {
  if (subscriber.get_generation()) {
    const std::string position = format_position(subscriber.get_position());
    write_output(is_json ? fmt::format("{{\"position\": \"{}\"}}\n", position)
                         : fmt::format("position\t{}\n", position));
  }
}

// Moves `start` behind every order that is acknowledged now.
Result<> seek_to_end(Poller& poller, const Cluster& cluster, Duration timeout,
                     SubscriberOptions& start) {
  std::optional<Result<>> result;
  SubscriberOptions options = start;
  options.generation = kCurrentGeneration;
  options.on_order = [](const DeliveredOrder& /*order*/) {};
  options.on_error = [&](const Error& error) { result = tl::make_unexpected(error); };
  Result<Subscriber> subscriber = Subscriber::connect(poller, cluster, options);
  FENCELINE_RETURN_IF_ERROR(subscriber);
  subscriber->catch_up([&](uint64_t last_slot) {
    start.from_slot = last_slot + 1;
    start.generation = subscriber->get_generation().value_or(kUnknownGeneration);
    start.can_omit_leading_session_events = true;
    result.emplace();
  });
  if (!poller.poll_until([&] { return result.has_value(); }, timeout)) {
    return make_timeout_error("the end of the log was not confirmed", timeout,
                              subscriber->get_connection_error());
  }
  return *result;
}

Result<> print_stream(const TailOptions& options, bool& has_printed) {
  Result<SubscriberOptions> start = parse_start(options);
  FENCELINE_RETURN_IF_ERROR(start);
  const Result<Cluster> cluster = Cluster::load(options.directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  Result<Poller> poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(poller);
  if (options.from_slot == kLatestSlot) {
    start->from_slot = UINT64_MAX;
    FENCELINE_RETURN_IF_ERROR(seek_to_end(*poller, *cluster, options.timeout, *start));
  }
  const uint64_t first_slot = start->position ? start->position->next_slot : start->from_slot;
  if (options.to_slot < first_slot) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--to is {}, but the stream starts at slot {}; give a later slot",
                      options.to_slot, first_slot);
  }

  std::string line;
  Result<Subscriber> subscriber = tl::make_unexpected(Error{});
  const auto print_record = [&](const auto& record, const auto&... extra_members) {
    line.clear();
    options.is_json ? append_json_line(line, record, extra_members...)
                    : append_text_line(line, record);
    write_output(line);
    has_printed = true;
  };
  const std::function<void(const SessionEvent&)> print_event = [&](const SessionEvent& event) {
    print_record(event);
  };
  std::optional<Result<>> result;
  start->on_order = [&](const DeliveredOrder& order) {
    print_record(order, format_generation_member(*subscriber));
    if (order.slot == options.to_slot) {
      subscriber->pause_delivery();
      result.emplace();
    }
  };
  // With events and no --position, the slot before from_slot must be retained too.
  start->on_session_event = options.should_print_events ? print_event : nullptr;
  start->on_error = [&](const Error& error) { result = tl::make_unexpected(error); };
  subscriber = Subscriber::connect(*poller, *cluster, *start);
  FENCELINE_RETURN_IF_ERROR(subscriber);
  bool is_caught_up = false;
  subscriber->catch_up([&](uint64_t /*last_slot*/) {
    is_caught_up = true;
    if (options.should_stop_at_end) {
      result.emplace();
    }
  });

  TimePoint next_position_time;
  while (!result) {
    line.clear();
    const uint64_t batch_count = subscriber->get_applied_batch_count();
    const bool has_progressed = poller->poll_until(
        [&] {
          return result || !line.empty() || subscriber->get_applied_batch_count() > batch_count;
        },
        options.timeout);
    if (const TimePoint now = std::chrono::steady_clock::now();
        options.should_print_positions && (result || now >= next_position_time)) {
      next_position_time = now + kPositionInterval;
      print_position(*subscriber, options.is_json);
    }
    FENCELINE_RETURN_IF_ERROR(flush_output());
    if (!has_progressed && !is_caught_up) {
      return make_timeout_error("the end of the log was not confirmed", options.timeout,
                                subscriber->get_connection_error());
    }
  }
  return *result;
}

// A mirror with an archive serves the history that the memory nodes have removed.
Result<> run_tail(const TailOptions& options) {
  bool has_printed = false;
  Result<> result = print_stream(options, has_printed);
  if (result || result.error().code != ErrorCode::kOutOfRetention || has_printed ||
      options.source == SubscriberSource::kMirrors) {
    return result;
  }
  const Result<config::ClusterConfig> config = config::load_config(options.directory);
  FENCELINE_RETURN_IF_ERROR(config);
  for (const auto& [id, mirror] : config->mirrors) {
    if (!mirror.archive_location.empty()) {
      write_diagnostic("the memory nodes have removed that history; reading it from mirror-{}\n",
                       id.value);
      TailOptions from_mirror = options;
      from_mirror.source = SubscriberSource::kMirrors;
      from_mirror.preferred_mirror_id = id.value;
      return print_stream(from_mirror, has_printed);
    }
  }
  return result;
}

}  // namespace

void add_tail_command(CLI::App& app) {
  auto [parser, options] = add_command(app, "tail", "Print the ordered stream", run_tail);
  add_cluster_option(parser, options.directory);
  // The transform that is added last runs first.
  add_integer_option(parser, "--from", options.from_slot, 1, INT64_MAX,
                     "First slot, or `latest` for the next one")
      ->transform([](const std::string& text) {
        return text == "latest" ? std::to_string(kLatestSlot) : text;
      })
      ->capture_default_str();
  add_integer_option(parser, "--to", options.to_slot, 1, INT64_MAX, "Exit after this slot");
  add_subscriber_option(parser, options.subscriber_name);
  add_source_option(parser, options.source);
  add_integer_option(parser, "--mirror", options.preferred_mirror_id, 0, kMaxMirrorCount - 1,
                     "With --source mirrors, the one to try first");
  add_integer_option(parser, "--generation", options.generation, 0, INT64_MAX,
                     "History generation in which the slots before --from were read");
  parser.add_flag("--no-follow", options.should_stop_at_end,
                  "Exit after all orders that were acknowledged before the start");
  parser.add_flag("--json", options.is_json, "Print one JSON object per slot");
  parser.add_flag("--events", options.should_print_events,
                  "Also print the openings and closes of sessions");
  parser.add_flag("--print-positions", options.should_print_positions,
                  "Print a value for --position every second, and at the end");
  parser
      .add_option("--position", options.position,
                  "Resume at a printed position, even if retention has removed the slot before it")
      ->excludes("--from", "--generation");
  add_duration_option(parser, "--timeout", options.timeout,
                      "Longest outage to wait for before the end of the log is reached");
}

}  // namespace fenceline::cli
