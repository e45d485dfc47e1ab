#include "bench/arrival_schedule.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace fenceline::bench {
namespace {

// A step visits every selected client, so it yields at least one arrival for this many of them.
constexpr double kClientsPerArrival = 8;
constexpr double kMinArrivalsPerStep = 16;
// Bounds the time of a step in a phase that draws the orders of all clients.
constexpr double kMaxPeriodicStepSize = 256;

std::vector<double> list_client_weights(const Workload& workload) {
  std::vector<double> weights(workload.client_count);
  for (uint32_t client = 0; client < workload.client_count; ++client) {
    weights[client] = workload.get_client_weight(client);
  }
  return weights;
}

}  // namespace

double ArrivalSchedule::PoissonProcess::draw_interval() {
  return -mean_interval * std::log(1 - random.draw_fraction());
}

ArrivalSchedule::ArrivalSchedule(const Workload& workload, const std::vector<uint32_t>& client_ids)
    : phases_(workload.phases),
      random_(make_random_stream(workload.seed, SeedPurpose::kArrivals)),
      client_sampler_(list_client_weights(workload)),
      client_indexes_(workload.client_count),
      next_positions_(client_ids.size()) {
  const std::vector<double> weights = list_client_weights(workload);
  const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
  double selected_weight = 0;
  for (const uint32_t id : client_ids) {
    client_indexes_[id] = processes_.size();
    processes_.push_back({random_.derive_stream(id), total_weight / weights[id]});
    selected_weight += weights[id];
  }
  step_size_ = std::max(kMinArrivalsPerStep, client_ids.size() / kClientsPerArrival) *
               total_weight / selected_weight;
}

void ArrivalSchedule::draw_next_arrivals() {
  arrivals_.clear();
  next_index_ = 0;
  const Phase& phase = phases_[phase_index_];
  double end_position = phase.orders_per_second * phase.duration.count() / std::nano::den;
  if (phase.arrival != ArrivalProcess::kPoisson) {
    // The last burst of a phase is complete.
    end_position = std::ceil(end_position / phase.burst_size) * phase.burst_size;
  }
  if (position_ >= end_position) {
    phase_start_ += phase.duration;
    ++phase_index_;
    position_ = 0;
  } else if (phase.arrival == ArrivalProcess::kPoisson) {
    draw_poisson_arrivals(std::min(position_ + step_size_, end_position));
  } else {
    draw_periodic_arrivals(std::min(position_ + kMaxPeriodicStepSize, end_position));
  }
}

void ArrivalSchedule::draw_poisson_arrivals(double end_position) {
  const bool is_phase_start = std::exchange(position_, end_position) == 0;
  for (uint32_t index = 0; index < processes_.size(); ++index) {
    double& position = next_positions_[index];
    if (is_phase_start) {
      position = processes_[index].draw_interval();
    }
    for (; position < end_position; position += processes_[index].draw_interval()) {
      arrivals_.push_back({get_offset(position), index});
    }
  }
  std::ranges::sort(arrivals_, {}, &Arrival::offset);
}

void ArrivalSchedule::draw_periodic_arrivals(double end_position) {
  const uint64_t burst_size = phases_[phase_index_].burst_size;
  for (auto number = static_cast<uint64_t>(std::exchange(position_, end_position));
       number < static_cast<uint64_t>(end_position); ++number) {
    if (const std::optional<uint32_t> index =
            client_indexes_[client_sampler_.draw_index(random_)]) {
      arrivals_.push_back({get_offset(number - number % burst_size), *index});
    }
  }
}

Duration ArrivalSchedule::get_offset(double position) const {
  const Phase& phase = phases_[phase_index_];
  const Duration elapsed(static_cast<int64_t>(position * std::nano::den / phase.orders_per_second));
  // Rounding must not move an arrival into the next phase.
  return phase_start_ + std::min(elapsed, phase.duration - Duration(1));
}

}  // namespace fenceline::bench
