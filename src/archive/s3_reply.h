// The XML of an S3 listing or error.
//
// Thread: any; this is a value and a pure function.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace fenceline::archive {

struct S3Reply {
  // The text of the first element at `path`, or an empty string.
  [[nodiscard]] std::string get_text(const std::string& path) const;

  // The texts of the elements by their path, such as "/Error/Code".
  std::map<std::string, std::vector<std::string>> texts;
};

// Returns nullopt unless `xml` is a whole document.
[[nodiscard]] std::optional<S3Reply> parse_s3_reply(std::string_view xml);

}  // namespace fenceline::archive
