#include "cli/command.h"

#include "base/version.h"
#include "cli/duration_text.h"
#include "cli/output.h"
#include "cli/write_text.h"
#include "config/cluster_config.h"

namespace fenceline::cli {

void set_action(CLI::App& command, std::function<Result<>()> action) {
  command.callback([name = command.get_name(), action = std::move(action)] {
    set_program_name(name);
    const Result<> result = action().and_then(flush_output);
    if (!result) {
      std::ignore = flush_output();
      write_diagnostic("fenceline: {}\n", result.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

std::string remove_leading_zeros(const std::string& text) {
  return text.substr(std::min(text.find_first_not_of('0'), text.empty() ? 0 : text.size() - 1));
}

std::string normalize_decimal(const std::string& text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
    throw CLI::ValidationError(fmt::format("'{}' must consist of decimal digits", text));
  }
  return remove_leading_zeros(text);
}

void add_cluster_option(CLI::App& parser, std::filesystem::path& directory) {
  parser.add_option("--cluster", directory, "Cluster directory")
      ->type_name("DIR")
      ->envname("FENCELINE_CLUSTER")
      ->required();
}

void add_client_option(CLI::App& parser, uint32_t& client_id) {
  add_integer_option(parser, "--client", client_id, 0, config::kMaxClientCount - 1,
                     "Client identifier")
      ->required();
}

void add_subscriber_option(CLI::App& parser, std::string& name) {
  parser
      .add_option("--subscriber", name,
                  "Read with keys/subscriber-NAME.key instead of keys/subscriber.key")
      ->type_name("NAME")
      ->envname("FENCELINE_SUBSCRIBER");
}

void add_source_option(CLI::App& parser, SubscriberSource& source) {
  parser
      .add_option_function<std::string>(
          "--source",
          [&source](const std::string& name) {
            source =
                name == "mirrors" ? SubscriberSource::kMirrors : SubscriberSource::kMemoryNodes;
          },
          "Where to read the ordered stream")
      ->check(CLI::IsMember({"memory-nodes", "mirrors"}))
      ->default_str("memory-nodes");
}

void add_duration_option(CLI::App& parser, const std::string& name, Duration& duration,
                         const std::string& description) {
  const auto store_duration = [&duration, name](const std::string& text) {
    const std::optional<Duration> parsed = parse_duration(text);
    if (!parsed) {
      throw CLI::ValidationError(
          name,
          fmt::format(
              "'{}' is not a duration from 1ms to 11574d, such as 500ms, 90s, 15m, 12h or 30d",
              text));
    }
    duration = *parsed;
  };
  parser.add_option_function<std::string>(name, store_duration, description)
      ->type_name("DURATION")
      ->default_str(format_duration(duration));
}

}  // namespace fenceline::cli
