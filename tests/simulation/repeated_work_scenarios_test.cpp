// Several processes of one client do the same numbered work, while they pause, crash and supersede
// each other under wrong clocks. The stream must hold that work exactly once.
#include <gmock/gmock.h>

#include "simulation/simulation.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

constexpr ClientId kClient{0};
constexpr uint64_t kOrderCount = 400;

std::string make_order(uint64_t order_number) { return fmt::format("BUY {}", order_number % 7); }

// Submits the orders from `first_order_number` to kOrderCount, a few at a time.
class WorkerProcess final : public Process {
 public:
  WorkerProcess(Simulation& simulation, size_t index, uint64_t first_order_number)
      : Process(simulation.get_network(), {fmt::format("worker-{}", index), to_principal(kClient),
                                           simulation.get_key(to_principal(kClient))}),
        config_(simulation.get_config()),
        next_order_number_(first_order_number) {}

  std::vector<OrderOutcome> committed_outcomes;
  std::optional<TimePoint> ready_time;
  std::optional<Error> close_error;

 private:
  wire::Endpoint* create_endpoint() override {
    core_ = std::make_unique<client::ClientCore>(
        *this, config_, kClient, get_key(),
        ClientOptions{.on_ready = [this](uint64_t /*order_number*/) { ready_time = get_time(); },
                      .on_outcome = std::bind_front(&WorkerProcess::record_outcome, this),
                      .on_closed = [this](const Error& error) { close_error = error; },
                      .first_order_number = next_order_number_,
                      .max_pending_orders = 5});
    submit_orders();
    return core_.get();
  }
  void destroy_endpoint() override { core_.reset(); }

  void record_outcome(const OrderOutcome& outcome) {
    if (outcome.status == OrderStatus::kCommitted) {
      committed_outcomes.push_back(outcome);
      submit_orders();
    }
  }
  void submit_orders() {
    while (next_order_number_ <= kOrderCount && core_->submit(make_order(next_order_number_))) {
      ++next_order_number_;
    }
    request_round();
  }

  config::ClusterConfig config_;
  uint64_t next_order_number_;
  std::unique_ptr<client::ClientCore> core_;
};

// Unlike a SubscriberProcess, it needs no record of each submission in the History.
class ReaderProcess final : public Process {
 public:
  explicit ReaderProcess(Simulation& simulation)
      : Process(simulation.get_network(),
                {"reader", kSubscriberPrincipal, simulation.get_key(kSubscriberPrincipal)}),
        config_(simulation.get_config()) {}

  // Of the orders that are not void.
  std::vector<uint64_t> slots;
  bool has_caught_up = false;

 private:
  wire::Endpoint* create_endpoint() override {
    const auto record_order = [this](const DeliveredOrder& order) {
      if (!order.is_void) {
        slots.push_back(order.slot);
        EXPECT_EQ(order.order_number, slots.size());
        EXPECT_EQ(order.payload, make_order(slots.size()));
      }
    };
    core_ = std::make_unique<client::SubscriberCore>(*this, config_, get_key(),
                                                     SubscriberOptions{.on_order = record_order});
    core_->catch_up([this](uint64_t /*last_slot*/) { has_caught_up = true; });
    return core_.get();
  }
  void destroy_endpoint() override { core_.reset(); }

  config::ClusterConfig config_;
  std::unique_ptr<client::SubscriberCore> core_;
};

struct Coverage {
  size_t skipped_count = 0;
  // Workers that opened their session after one that had started later.
  size_t late_opening_count = 0;
  size_t void_slot_count = 0;
};

void run_workers(Simulation& simulation, std::deque<WorkerProcess>& workers) {
  Random& random = simulation.get_random();
  for (int step = 0; step < 30; ++step) {
    uint64_t last_order_number = 0;
    for (const WorkerProcess& worker : workers) {
      if (!worker.committed_outcomes.empty()) {
        last_order_number =
            std::max(last_order_number, worker.committed_outcomes.back().order_number);
      }
    }
    WorkerProcess& newest = workers.emplace_back(simulation, workers.size(),
                                                 random.draw_between(1, last_order_number + 1));
    newest.set_clock_skew(random.draw_log_duration(1ms, 1h) * (random.draw_chance(50) ? 1 : -1));
    newest.start();
    simulation.run_for(random.draw_log_duration(50us, 30ms));
    if (random.draw_chance(50)) {
      newest.pause();
    } else if (random.draw_chance(30)) {
      newest.crash();
    }
    workers[random.draw_below(workers.size())].resume();
    if (random.draw_chance(5)) {
      simulation.get_leader().restart();
    }
  }
  for (WorkerProcess& worker : workers) {
    worker.resume();
  }
  simulation.run_for(kRecoveryTimeout);
}

void check_repeated_work(uint64_t seed, Coverage& coverage) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  Simulation simulation({.seed = seed, .scripted_client_count = 4, .subscriber_count = 0});
  simulation.run_for(1s);
  if (seed % 3 == 0) {
    simulation.get_replica(0).set_behavior(faulty::Behavior::kVoid);
  }
  std::deque<WorkerProcess> workers;
  run_workers(simulation, workers);

  WorkerProcess& last_worker = workers.emplace_back(simulation, workers.size(), 1);
  last_worker.start();
  ASSERT_TRUE(
      simulation.wait_until([&] { return last_worker.committed_outcomes.size() == kOrderCount; }));
  ReaderProcess reader(simulation);
  reader.start();
  ASSERT_TRUE(simulation.wait_until([&] { return reader.has_caught_up; }));
  ASSERT_EQ(reader.slots.size(), kOrderCount);
  coverage.void_slot_count += reader.slots.back() - kOrderCount;
  TimePoint latest_ready_time;
  for (const WorkerProcess& worker : workers) {
    for (const OrderOutcome& outcome : worker.committed_outcomes) {
      ASSERT_EQ(outcome.slot, reader.slots.at(outcome.order_number - 1));
      coverage.skipped_count += outcome.was_skipped ? 1 : 0;
    }
    if (worker.close_error) {
      EXPECT_THAT(worker.close_error->message, testing::HasSubstr("opened a session as client 0"));
    }
    if (worker.ready_time) {
      coverage.late_opening_count += *worker.ready_time < latest_ready_time ? 1 : 0;
      latest_ready_time = *worker.ready_time;
    }
  }
}

TEST(RepeatedWorkScenario, PausedFormerProcessesWithWrongClocksRepeatNoOrder) {
  Coverage coverage;
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    check_repeated_work(seed, coverage);
  }
  EXPECT_GT(coverage.skipped_count, 0);
  EXPECT_GT(coverage.late_opening_count, 0);
  EXPECT_GT(coverage.void_slot_count, 0);
}

}  // namespace
}  // namespace fenceline::simulation
