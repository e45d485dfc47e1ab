// `fenceline tail`: prints the decrypted total order.
#include "cli/command.h"
#include "cli/output.h"
#include "cli/timeout_error.h"
#include "fenceline/subscriber.h"

namespace fenceline::cli {
namespace {

struct TailOptions {
  std::filesystem::path directory;
  uint64_t from_slot = 1;
  uint64_t generation = 0;
  bool should_stop_at_end = false;
  bool is_json = false;
  bool should_print_events = false;
  Duration timeout = std::chrono::seconds(60);
};

// Empty in generation 0.
std::string format_generation_member(const Subscriber& subscriber) {
  const uint64_t generation = subscriber.get_generation().value_or(0);
  return generation == 0 ? "" : fmt::format(R"(, "generation": {})", generation);
}

Result<> print_stream(const TailOptions& options) {
  const Result<Cluster> cluster = Cluster::load(options.directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  Result<Poller> poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(poller);

  std::string line;
  Result<Subscriber> subscriber = tl::make_unexpected(Error{});
  const auto print_record = [&](const auto& record, const auto&... extra_members) {
    line.clear();
    options.is_json ? append_json_line(line, record, extra_members...)
                    : append_text_line(line, record);
    write_output(line);
  };
  std::optional<Result<>> result;
  subscriber = Subscriber::connect(
      *poller, *cluster,
      {.from_slot = options.from_slot,
       .on_order =
           [&](const DeliveredOrder& order) {
             print_record(order, format_generation_member(*subscriber));
           },
       // With events, the slot before from_slot must be retained too.
       .on_session_event = options.should_print_events
                               ? std::function<void(const SessionEvent&)>(print_record)
                               : nullptr,
       .on_error = [&](const Error& error) { result = tl::make_unexpected(error); },
       .generation = options.generation});
  FENCELINE_RETURN_IF_ERROR(subscriber);
  bool is_caught_up = false;
  subscriber->catch_up([&](uint64_t /*last_slot*/) {
    is_caught_up = true;
    if (options.should_stop_at_end) {
      result.emplace();
    }
  });

  while (!result) {
    line.clear();
    const uint64_t batch_count = subscriber->get_applied_batch_count();
    const bool has_progressed = poller->poll_until(
        [&] {
          return result || !line.empty() || subscriber->get_applied_batch_count() > batch_count;
        },
        options.timeout);
    FENCELINE_RETURN_IF_ERROR(flush_output());
    if (!has_progressed && !is_caught_up) {
      return make_timeout_error("the end of the log was not confirmed", options.timeout,
                                subscriber->get_connection_error());
    }
  }
  return *result;
}

}  // namespace

void add_tail_command(CLI::App& app) {
  auto [parser, options] = add_command(app, "tail", "Print the ordered stream", print_stream);
  add_cluster_option(parser, options.directory);
  add_integer_option(parser, "--from", options.from_slot, 1, INT64_MAX, "First slot")
      ->capture_default_str();
  add_integer_option(parser, "--generation", options.generation, 0, INT64_MAX,
                     "History generation in which the slots before --from were read")
      ->capture_default_str();
  parser.add_flag("--no-follow", options.should_stop_at_end,
                  "Exit after all orders that were acknowledged before the start");
  parser.add_flag("--json", options.is_json, "Print one JSON object per slot");
  parser.add_flag("--events", options.should_print_events,
                  "Also print the openings and closes of sessions");
  add_duration_option(parser, "--timeout", options.timeout,
                      "Longest outage to wait for before the end of the log is reached");
}

}  // namespace fenceline::cli
