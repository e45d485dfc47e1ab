#include "order_load.h"

#include "base/error.h"
#include "fenceline/client.h"

namespace fenceline::engine_bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint64_t kOrdersPerThreadSecond = 150'000;
constexpr Duration kTimeout = 60s;

std::string make_payload(const LoadOptions& options, uint32_t client_id, uint64_t round) {
  if ((round / 2 + client_id / 2) % options.trade_interval == 0) {
    return fmt::format("{} 1{}", (round + client_id) % 2 == 0 ? "SELL" : "BUY", kTradingPrice);
  }
  return round % 2 == 0 ? "BUY 1 50" : fmt::format("CANCEL {}", round);
}

// The clients of one thread, which are pairs of neighbours.
class ClientGroup {
 public:
  Result<> connect_clients(const Cluster& cluster, const LoadOptions& options, uint32_t index,
                           uint32_t thread_count) {
    FENCELINE_RETURN_IF_ERROR(poller_);
    for (uint32_t id = 0; id < options.client_count; ++id) {
      if (id / 2 % thread_count == index) {
        Result<Client> client =
            Client::connect(*poller_, cluster, id, {.should_share_links = true});
        FENCELINE_RETURN_IF_ERROR(client);
        clients_.emplace_back(id, *std::move(client));
      }
    }
    return wait_for_clients([](const Client& client) { return client.is_ready(); });
  }

  Result<> submit_orders(const LoadOptions& options, TimePoint start_time) {
    TimePoint now = Clock::now();
    for (uint64_t round = 0; round < options.round_count; ++round) {
      for (auto& [id, client] : clients_) {
        for (const TimePoint time = start_time + options.get_send_delay(id, round + 1); now < time;
             now = Clock::now()) {
          FENCELINE_RETURN_IF_ERROR(poller_->poll(time - now));
        }
        FENCELINE_RETURN_IF_ERROR(client.submit(make_payload(options, id, round)));
      }
    }
    return wait_for_clients([](const Client& client) { return client.get_pending_count() == 0; });
  }

 private:
  Result<> wait_for_clients(bool (*condition)(const Client&)) {
    for (const auto& entry : clients_) {
      if (!poller_->poll_until([&] { return condition(entry.second); }, kTimeout)) {
        return make_error(ErrorCode::kTimeout, "client {} has stalled", entry.first);
      }
    }
    return {};
  }

  Result<Poller> poller_ = Poller::create();
  std::vector<std::pair<uint32_t, Client>> clients_;
};

}  // namespace

OrderLoad::OrderLoad(const Cluster& cluster, const LoadOptions& options) {
  std::promise<TimePoint> start_time;
  start_time_ = start_time.get_future();
  const auto thread_count =
      static_cast<uint32_t>((options.orders_per_second - 1) / kOrdersPerThreadSecond + 1);
  std::vector<std::future<void>> connections;
  for (uint32_t index = 0; index < thread_count; ++index) {
    std::promise<void> connection;
    connections.push_back(connection.get_future());
    threads_.push_back(std::async(
        std::launch::async,
        [=, start_time = start_time_, connection = std::move(connection)]() mutable {
          ClientGroup group;
          const Result<> result = group.connect_clients(cluster, options, index, thread_count);
          connection.set_value();
          return result.and_then([&] { return group.submit_orders(options, start_time.get()); });
        }));
  }
  for (const std::future<void>& connection : connections) {
    connection.wait();
  }
  start_time.set_value(Clock::now() + 1s);
}

Result<> OrderLoad::wait_for_end() {
  for (std::future<Result<>>& thread : threads_) {
    FENCELINE_RETURN_IF_ERROR(thread.get());
  }
  return {};
}

}  // namespace fenceline::engine_bench
