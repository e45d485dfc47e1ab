#include "cli/usage_error.h"

#include <algorithm>
#include <numeric>

#include <absl/strings/escaping.h>

namespace fenceline::cli {
namespace {

constexpr size_t kMaxEditDistance = 3;

size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<size_t> distances(right.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char character : left) {
    size_t diagonal = distances[0]++;
    for (size_t index = 1; index < distances.size(); ++index) {
      const size_t substitution = diagonal + (character == right[index - 1] ? 0 : 1);
      diagonal = distances[index];
      distances[index] = std::min({substitution, diagonal + 1, distances[index - 1] + 1});
    }
  }
  return distances.back();
}

struct Suggestion {
  std::string command_line;
  size_t distance = SIZE_MAX;
};

// Searches two levels, so that `fenceline set-retention` leads to `fenceline admin set-retention`.
Suggestion find_nearest_command(const CLI::App& root, std::string_view word) {
  Suggestion nearest;
  const auto compare_name = [&](const std::string& prefix, const CLI::App& command) {
    if (const size_t distance = compute_edit_distance(word, command.get_name());
        distance < nearest.distance) {
      nearest = {prefix + " " + command.get_name(), distance};
    }
  };
  for (const CLI::App* command : root.get_subcommands({})) {
    compare_name(root.get_name(), *command);
    for (const CLI::App* subcommand : command->get_subcommands({})) {
      compare_name(root.get_name() + " " + command->get_name(), *subcommand);
    }
  }
  return nearest;
}

}  // namespace

std::string describe_usage_error(const CLI::App* app, const CLI::Error& error) {
  const CLI::App* innermost = app;
  while (!innermost->get_subcommands().empty()) {
    innermost = innermost->get_subcommands().front();
  }
  const std::vector<std::string> words = app->remaining(/*recurse=*/true);
  if (innermost->get_require_subcommand_min() == 0 || words.empty() || words[0].starts_with('-')) {
    return CLI::FailureMessage::simple(app, error);
  }
  const Suggestion nearest = find_nearest_command(*app, words[0]);
  const bool is_near = nearest.distance <= std::min(kMaxEditDistance, words[0].size() / 2);
  return fmt::format("fenceline: unknown command '{}'. {}\n", absl::CHexEscape(words[0]),
                     is_near ? fmt::format("Did you mean `{}`?", nearest.command_line)
                             : "Run with --help for the list.");
}

}  // namespace fenceline::cli
