// The operator of a simulated cluster with a standby. It runs the production code of `promote`.
#pragma once

#include "history/promotion.h"
#include "simulation/random_run.h"
#include "simulation/simulation.h"

namespace fenceline::simulation {

class PromotionOperator {
 public:
  explicit PromotionOperator(Simulation& simulation) : simulation_(simulation) {}

  // `hook` runs before each frame that the operator sends, and may inject faults.
  void set_frame_hook(std::function<void()> hook) { frame_hook_ = std::move(hook); }

  [[nodiscard]] const history::OperatorLog& get_log() const { return log_; }

  // Waits until every running mirror of the standby is current.
  [[nodiscard]] bool wait_for_mirrors();
  [[nodiscard]] Result<> fence_standby(bool is_old_site_sealed);
  // After a promotion without loss, the history keeps every promise across both generations.
  [[nodiscard]] Result<config::Generation> promote_standby(bool is_old_site_stopped,
                                                           bool can_skip_unreadable_data = false);
  // Reports a violation unless every client with a session of the old site closes, and exactly the
  // subscribers that have passed the kept history fail. Restarts those.
  void resume_after_loss(const config::Generation& generation);

 private:
  [[nodiscard]] std::unique_ptr<history::NodeLink> open_link(const config::ClusterConfig& site,
                                                             Principal server, Duration timeout);
  void record_generation(const config::Generation& generation);

  Simulation& simulation_;
  history::OperatorLog log_;
  std::function<void()> frame_hook_ = [] {};
  // Each subscriber's next slot when the generation was signed.
  std::vector<uint64_t> next_slots_;
};

// One seed: a planned or unplanned promotion under load, with liars, dead nodes and restarts at
// both sites, and then the return of the old site. Returns the violations.
[[nodiscard]] RunResult run_promotion_seed(uint64_t seed, bool is_verbose);

}  // namespace fenceline::simulation
