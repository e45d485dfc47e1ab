// The latest dial failure of each peer that has not connected since.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "fenceline/result.h"

namespace fenceline::client {

class ConnectionErrors {
 public:
  void record_error(Principal peer, const Error& error) {
    clear_error(peer);
    errors_.emplace_back(peer, error);
  }
  void clear_error(Principal peer) {
    std::erase_if(errors_, [&](const auto& element) { return element.first == peer; });
  }
  [[nodiscard]] std::optional<Error> get_latest_error() const {
    return errors_.empty() ? std::nullopt : std::optional(errors_.back().second);
  }

 private:
  std::vector<std::pair<Principal, Error>> errors_;
};

}  // namespace fenceline::client
