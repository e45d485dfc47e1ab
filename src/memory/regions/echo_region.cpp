#include "memory/regions/echo_region.h"

namespace fenceline::memory {

void EchoRegion::write_echo(const LogPrefix& prefix, wire::CausalPath path, const LogRegion& log) {
  contents_.state.length = prefix.length;
  contents_.state.digest = prefix.digest;
  contents_.pending.push_back(prefix);
  last_path_ = path;
  match_pending(log);
}

bool EchoRegion::match_pending(const LogRegion& log) {
  std::vector<LogPrefix>& pending = contents_.pending;
  bool has_matched = false;
  auto echo = pending.begin();
  for (; echo != pending.end() && echo->length <= log.get_length(); ++echo) {
    if (log.holds_prefix(*echo)) {
      contents_.state.matched_length = echo->length;
      contents_.state.path = last_path_;
      has_matched = true;
    }
  }
  pending.erase(pending.begin(), echo);
  return has_matched;
}

}  // namespace fenceline::memory
