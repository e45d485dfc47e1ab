#include "ingress/rate_meter.h"

namespace fenceline::ingress {
namespace {

uint32_t get_second(WallTime time) { return time.time_since_epoch() / std::chrono::seconds(1); }

bool is_recent(uint32_t second, uint32_t current_second) {
  return std::chrono::seconds(current_second - second) <= RateMeter::kPeakLifetime;
}

}  // namespace

void RateMeter::History::add_second(const Counter& counter) {
  previous = counter.current;
  previous_second = get_second(counter.last_order_time);
  const auto raise_peak = [this](Peak& peak, uint32_t value) {
    if (value >= peak.value || !is_recent(peak.second, previous_second)) {
      peak = {value, previous_second};
    }
  };
  raise_peak(orders, previous.order_count);
  raise_peak(bytes, previous.byte_count);
}

void RateMeter::prepare_counter(const session::EntryRecord& record) {
  counters_.resize(state_.get_clients().size());
  histories_.resize(counters_.size());
  end_time_ = std::chrono::floor<std::chrono::seconds>(record.timestamp) + std::chrono::seconds(1);
}

void RateMeter::start_second(ClientId client) {
  histories_[client.value].add_second(counters_[client.value]);
  counters_[client.value].current = {};
}

RateMeter::Rate RateMeter::get_rate(ClientId client) const {
  if (client.value >= counters_.size()) {
    return {};
  }
  const uint32_t second = get_second(state_.get_timestamp()) - 1;
  if (const Counter& counter = counters_[client.value];
      get_second(counter.last_order_time) == second) {
    return counter.current;
  }
  const History& history = histories_[client.value];
  return history.previous_second == second ? history.previous : Rate{};
}

Duration RateMeter::get_idle_duration(ClientId client) const {
  const WallTime last_order_time =
      client.value < counters_.size() ? counters_[client.value].last_order_time : WallTime{};
  return std::clamp(state_.get_timestamp() - std::max(last_order_time, restore_time_),
                    Duration::zero(), session::kMaxAllowanceAge);
}

void RateMeter::add_peak_metrics(const char* name, Peak History::*peak, Metrics& metrics) const {
  const uint32_t current_second = get_second(state_.get_timestamp());
  // In descending rate. The last element takes each candidate.
  std::array<std::pair<uint32_t, ClientId>, kBusiestClientCount + 1> busiest{};
  for (ClientId client; client.value < counters_.size(); ++client.value) {
    History history = histories_[client.value];
    history.add_second(counters_[client.value]);
    if (const auto [value, second] = history.*peak;
        value > busiest[kBusiestClientCount - 1].first && is_recent(second, current_second)) {
      busiest.back() = {value, client};
      std::ranges::sort(busiest, std::greater());
    }
  }
  for (const auto& [value, client] : std::span(busiest).first(kBusiestClientCount)) {
    if (value > 0) {
      metrics.add_gauge(name, value, {"client", std::to_string(client.value)});
    }
  }
}

void RateMeter::collect_metrics(Metrics& metrics) const {
  add_peak_metrics("busiest_client_orders_per_second", &History::orders, metrics);
  add_peak_metrics("busiest_client_bytes_per_second", &History::bytes, metrics);
  const session::ControlTable& controls = state_.get_controls();
  metrics.add_gauge("limited_clients", std::ranges::count_if(controls.limits, [](const auto& row) {
                      return !row.limit.rate.is_unlimited();
                    }));
  const size_t client_count = state_.get_clients().size();
  const config::ClientSet& suspended = controls.suspended_clients;
  const size_t listed_count = std::ranges::count_if(
      suspended.clients, [&](ClientId client) { return client.value < client_count; });
  metrics.add_gauge("halted", suspended.is_complement);
  metrics.add_gauge("suspended_clients",
                    suspended.is_complement ? client_count - listed_count : listed_count);
}

}  // namespace fenceline::ingress
