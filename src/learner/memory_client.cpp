#include "learner/memory_client.h"

#include "base/check.h"

namespace fenceline::learner {

TimePoint MemoryClient::poll() {
  update_decision();
  return remote_.get_deadline();
}

void MemoryClient::update_decision() {
  if (evaluated_version_ == remote_.get_version() && !verifier_.is_reading()) {
    return;
  }
  verifier_.check_logs();
  // A decision from before the generation was fixed may belong to an abandoned history.
  const bool is_final = std::exchange(is_decision_final_, remote_.find_generation() != nullptr);
  const Position previous_position = decision_.position;
  decision_ =
      find_decision(remote_.get_config(), remote_.get_views(), is_final ? decision_ : Decision{});
  FENCELINE_CHECK(!is_final || !decision_.position.is_before(previous_position));
  evaluated_version_ = remote_.get_version();
}

void MemoryClient::collect_metrics(Metrics& metrics) const {
  remote_.collect_metrics(metrics);
  verifier_.collect_metrics(metrics);
}

}  // namespace fenceline::learner
