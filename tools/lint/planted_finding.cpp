// scripts/lint requires a finding here, which shows that the plugin leaves the checks on.

#include <string>
#include <utility>

std::string use_after_move(std::string text) {
  const std::string moved_text = std::move(text);
  return text + moved_text;
}
