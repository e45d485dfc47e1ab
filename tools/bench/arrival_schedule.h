// The scheduled times of the orders of some of a workload's clients. A client's times depend on the
// workload alone, and not on which other clients a generator thread or a load machine has.
//
// In a Poisson phase each client is a Poisson process of its own, so the cost is proportional to
// the selected clients' orders. In any other phase, each schedule draws the client of every order.
//
// Thread: one.
#pragma once

#include <optional>

#include "bench/sampling.h"
#include "bench/workload.h"

namespace fenceline::bench {

struct Arrival {
  // From the start of the first phase.
  Duration offset{};
  // In the schedule's `client_ids`.
  uint32_t client_index = 0;

  friend bool operator==(const Arrival&, const Arrival&) = default;
};

class ArrivalSchedule {
 public:
  // `client_ids` must not be empty.
  ArrivalSchedule(const Workload& workload, const std::vector<uint32_t>& client_ids);

  // Offsets never decrease. Returns nullopt after the last phase.
  [[nodiscard]] std::optional<Arrival> draw_arrival() {
    while (next_index_ == arrivals_.size()) {
      if (phase_index_ == phases_.size()) {
        return std::nullopt;
      }
      draw_next_arrivals();
    }
    return arrivals_[next_index_++];
  }

 private:
  // Positions count the mean intervals between the orders of all clients since the phase's start.
  struct PoissonProcess {
    RandomStream random;
    double mean_interval = 0;

    [[nodiscard]] double draw_interval();
  };

  // Replaces arrivals_ by those of the next positions, which may be none.
  void draw_next_arrivals();
  void draw_poisson_arrivals(double end_position);
  void draw_periodic_arrivals(double end_position);
  [[nodiscard]] Duration get_offset(double position) const;

  std::vector<Phase> phases_;
  RandomStream random_;
  WeightedSampler client_sampler_;
  // By client identifier; empty for a client that is not selected.
  std::vector<std::optional<uint32_t>> client_indexes_;
  // These two have one element for each selected client.
  std::vector<PoissonProcess> processes_;
  std::vector<double> next_positions_;
  // The positions that one step of a Poisson phase covers.
  double step_size_ = 0;
  size_t phase_index_ = 0;
  Duration phase_start_{};
  // The arrivals before this position are drawn.
  double position_ = 0;
  std::vector<Arrival> arrivals_;
  size_t next_index_ = 0;
};

}  // namespace fenceline::bench
