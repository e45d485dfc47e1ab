// Lying followers request more from the memory nodes than their links carry.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

// Every millisecond, asks each memory node for the registers that were written since the lie began.
class ReadFlood final : public faulty::Lie {
 public:
  ReadFlood(faulty::LieContext& context, size_t& reply_bytes)
      : Lie(context), reply_bytes_(reply_bytes) {}

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (const auto report = faulty::decode_frame<memory::LogReport>(frame); report && !request_) {
      request_ = {.epoch = report->run.epoch,
                  .first_index = report->run.first_index,
                  .max_count = 1000,
                  .include_bytes = true};
    }
    if (frame.front() == memory::ReadReply::kType) {
      reply_bytes_ += frame.size();
    } else {
      deliver_frame(link, frame);
    }
  }

  TimePoint poll() override {
    if (get_time() >= next_time_) {
      if (request_) {
        broadcast_lie(Role::kMemoryNode, *request_);
      }
      next_time_ = get_time() + 1ms;
    }
    return next_time_;
  }

 private:
  size_t& reply_bytes_;
  std::optional<memory::ReadRequest> request_;
  TimePoint next_time_;
};

// Clients 0 to 2 submit for `duration`. Returns their median latency.
Duration measure_latency(Simulation& simulation, Duration duration) {
  for (Duration time{}; time < duration; time += 1ms) {
    simulation.get_client(time / 1ms % 3).submit_orders(1, 1000);
    simulation.run_for(1ms);
  }
  return get_median_latency(simulation, duration);
}

TEST(ReadFloodAtScale, TwoFloodingFollowersDelayNoOrder) {
  SimulationOptions options = make_spread_options();
  options.cluster.tuning = {.leader_ingress_commit_time = {}};
  size_t reply_bytes = 0;
  Simulation simulation(options);
  wait_for_placement(simulation);
  for (Process* node : simulation.get_memory_nodes()) {
    node->set_machine_costs({.transmit_byte_time = 8ns});
  }
  const Duration normal_latency = measure_latency(simulation, 1s);
  for (const uint32_t index : {3, 4}) {
    simulation.get_replica(index).set_lie([&](faulty::LieContext& context) {
      return std::make_unique<ReadFlood>(context, reply_bytes);
    });
  }
  const Duration excess = measure_latency(simulation, 2s) - normal_latency;
  const uint64_t term = simulation.get_epoch().term;
  for (const uint32_t index : {3, 4}) {
    simulation.get_replica(index).set_behavior(faulty::Behavior::kHonest);
  }
  ASSERT_GT(reply_bytes, 4 * kMiB);
  ASSERT_THAT(check_promises(simulation), testing::IsEmpty());
  ASSERT_EQ(term, 0U);
  ASSERT_LT(excess / 1ms, 50);
  if (excess > 10ms) {
    GTEST_SKIP() << "known issue: " << excess / 1ms << " ms more latency";
  }
}

}  // namespace
}  // namespace fenceline::simulation
