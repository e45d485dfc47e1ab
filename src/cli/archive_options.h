// What the commands that read an archive or a backup share.
#pragma once

#include "cli/command.h"
#include "history/archive_walk.h"
#include "history/wall_time_text.h"

namespace fenceline::cli {

// `name` LOCATION and --generation N. Returns the first.
inline CLI::Option* add_archive_options(CLI::App& parser, const std::string& name,
                                        history::ArchiveOptions& options) {
  CLI::Option* location =
      parser.add_option(name, options.location, "An archive or a backup")
          ->check([](const std::string& text) { return text.empty() ? "it is empty" : ""; });
  add_integer_option(parser, "--generation", options.generation, 0, INT64_MAX,
                     "The history generation to read from it; the default is the latest")
      ->needs(location);
  return location;
}

inline CLI::Option* add_time_option(CLI::App& parser, const std::string& name,
                                    std::optional<WallTime>& time, const std::string& description) {
  const auto parse_time = [&time, name](const std::string& text) {
    time = history::parse_wall_time(text);
    if (!time) {
      throw CLI::ValidationError(
          name, fmt::format("'{}' is not an RFC 3339 time such as 2027-01-08T16:30:00Z", text));
    }
  };
  return parser.add_option_function<std::string>(name, parse_time, description)->type_name("TIME");
}

}  // namespace fenceline::cli
