// Copies of an engine through crashes, pauses, partitions and restores: every message is in the log
// once and in order, and all copies have the state of one that replays the log from its start.
#include <gmock/gmock.h>

#include <numeric>

#include "engine_copy.h"
#include "simulation/loss_operator.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr ClientId kEngineId{3};

SimulationOptions make_options(uint64_t seed, uint32_t mirror_count) {
  SimulationOptions options{
      .seed = seed, .scripted_client_count = 1, .archiving_mirror_count = mirror_count};
  options.cluster.mirror_count = mirror_count;
  return options;
}

bool has_paused_application(const EngineCopy& copy) {
  return copy.get_log().find("pausing the application") != std::string::npos;
}

class EngineScenario : public testing::Test {
 protected:
  explicit EngineScenario(uint64_t seed = 1, uint32_t mirror_count = 0)
      : simulation_(make_options(seed, mirror_count)) {}

  EngineCopy& add_copy() {
    EngineCopy& copy = copies_.emplace_back(simulation_, fmt::format("engine-{}", copies_.size()),
                                            kEngineId, options_, application_options_);
    copy.start();
    return copy;
  }

  // Starts a publisher and a standby under load.
  void start_two_copies() {
    ASSERT_TRUE(simulation_.wait_until_ready());
    EngineCopy& publisher = add_copy();
    ASSERT_TRUE(simulation_.wait_until([&] { return publisher.get_status().is_publisher; }));
    add_copy();
    start_load();
    simulation_.run_for(500ms);
  }

  void start_load() { simulation_.start_load({.mean_interval = 10ms, .read_percent = 0}); }

  // The longest time for which `copy` has messages and sees none published.
  Duration measure_longest_gap(EngineCopy& copy, Duration duration) {
    Duration longest_gap{};
    Duration gap{};
    for (Duration time{}; time < duration; time += 1ms) {
      const uint64_t published_count = copy.get_status().published_count;
      simulation_.run_for(1ms);
      const EngineStatus status = copy.get_status();
      const bool waits = status.published_count == published_count && status.unpublished_count > 0;
      gap = waits ? gap + 1ms : Duration{};
      longest_gap = std::max(longest_gap, gap);
    }
    return longest_gap;
  }

  void send_command(const memory::OperatorRequest& request) {
    simulation_.add_scripted_peer(kOperatorPrincipal)
        .send_to(simulation_.get_memory_nodes(), request);
  }

  // The standby is down until retention has removed the history after its snapshot.
  void outrun_standby() {
    start_two_copies();
    copies_[1].crash();
    const uint64_t last_slot = copies_[0].get_status().last_slot;
    send_command({memory::RetentionRule{.max_bytes = 128 * kKiB}});
    simulation_.start_load({.max_payload_bytes = kKiB, .read_percent = 0});
    ASSERT_TRUE(simulation_.wait_until(
        [&] { return simulation_.get_memory_node(0).get_metric("retention_slot") > 4 * last_slot; },
        20s));
    start_load();
    copies_[1].start();
  }

  void take_backup() { backup_ = simulation_.get_memory_node(0).get_disk().take_snapshot(); }

  void restore_backup() {
    simulation_.stop_load();
    for (size_t index = 0; index < 5; ++index) {
      operator_.restore_node(simulation_.get_memory_node(index), backup_);
    }
    ASSERT_TRUE(operator_.accept_loss().value().has_value());
    for (Process* client : simulation_.get_clients()) {
      client->restart();
    }
  }

  // The numbers with which the log's messages start.
  std::vector<uint64_t> read_message_numbers() {
    std::vector<uint64_t> numbers;
    bool is_caught_up = false;
    SubscriberOptions options{.on_order = [&](const DeliveredOrder& order) {
      if (order.message) {
        numbers.push_back(std::stoull(std::string(order.message->payload)));
      }
    }};
    if (!simulation_.get_mirrors().empty()) {
      options.source = SubscriberSource::kMirrors;
    }
    const auto reader = reader_.start_core(reader_.get_key(), options);
    reader->catch_up([&](uint64_t /*last_slot*/) { is_caught_up = true; });
    EXPECT_TRUE(simulation_.wait_until([&] { return is_caught_up; }));
    return numbers;
  }

  void expect_agreement() {
    simulation_.stop_load();
    simulation_.get_network().heal();
    for (EngineCopy& copy : copies_) {
      copy.start();
      copy.resume();
    }
    simulation_.run_for(1s);
    ASSERT_TRUE(simulation_.wait_until_ready());
    EngineCopy& reference = add_copy();
    simulation_.run_for(1s);
    ASSERT_TRUE(simulation_.wait_until([&] {
      return std::ranges::all_of(copies_, [&](EngineCopy& copy) {
        return !copy.get_error().empty() ||
               (copy.get_status().unpublished_count == 0 &&
                copy.get_status().last_slot == reference.get_status().last_slot);
      });
    }));
    for (EngineCopy& copy : copies_) {
      EXPECT_EQ(copy.get_error(), "") << copy.get_log();
      EXPECT_EQ(copy.get_core().compute_digest(), reference.get_core().compute_digest());
    }
    EXPECT_GT(reference.get_application().get_timer_count(), 0);
    std::vector<uint64_t> expected_numbers(
        options_.client_id ? reference.get_application().get_message_count() : 0);
    std::iota(expected_numbers.begin(), expected_numbers.end(), 1);
    EXPECT_EQ(read_message_numbers(), expected_numbers);
  }

  Simulation simulation_;
  LossOperator operator_{simulation_};
  SimulatedDisk::Snapshot backup_;
  EngineOptions options_{
      .client_id = kEngineId.value, .snapshot_period = 300ms, .snapshot_slot_interval = 101};
  HashApplication::Options application_options_;
  CoreProcess<client::SubscriberCore> reader_{simulation_, "reader", kSubscriberPrincipal};
  std::deque<EngineCopy> copies_;
};

TEST_F(EngineScenario, StandbyTakesOverWithinHalfASecondOfEachFault) {
  start_two_copies();
  EXPECT_THAT(copies_[1].get_log(), Not(HasSubstr("taking over")));
  Network& network = simulation_.get_network();
  const std::vector<std::function<void(EngineCopy&)>> faults{
      &EngineCopy::crash, &EngineCopy::pause,
      [&](EngineCopy& copy) { network.isolate_group({&copy.get_stream_process()}); },
      [&](EngineCopy& copy) { network.isolate_group({&copy.get_client_process()}); }};
  for (size_t index = 0; index < faults.size(); ++index) {
    EngineCopy& publisher = copies_[index % 2];
    EngineCopy& standby = copies_[1 - index % 2];
    ASSERT_TRUE(publisher.get_status().is_publisher) << index;
    faults[index](publisher);
    EXPECT_LT(measure_longest_gap(standby, 1s), 300ms) << index;
    network.heal();
    publisher.start();
    publisher.resume();
    simulation_.run_for(2s);
    EXPECT_FALSE(publisher.get_status().is_publisher) << index;
  }
  EXPECT_GT(copies_[0].get_status().first_slot, 1);
  expect_agreement();
}

TEST_F(EngineScenario, StandbyTakesOverAtOnceAfterAStop) {
  start_two_copies();
  copies_[0].get_core().request_stop();
  EXPECT_LT(measure_longest_gap(copies_[1], 500ms), 100ms);
  EXPECT_FALSE(copies_[0].get_core().has_client());
  ASSERT_TRUE(copies_[0].get_core().save_final_snapshot());
  const uint64_t last_slot = copies_[0].get_status().last_slot;
  copies_[0].crash();
  expect_agreement();
  EXPECT_EQ(copies_[0].get_status().first_slot, last_slot + 1);
}

TEST_F(EngineScenario, CopiesThatNeedLongerThanTheTimeoutStillPublish) {
  start_two_copies();
  copies_[0].crash();
  copies_[0].set_ready_delay(2s);
  copies_[1].set_ready_delay(2s);
  copies_[0].start();
  simulation_.run_for(100ms);
  const uint64_t published_count = copies_[1].get_status().published_count;
  ASSERT_TRUE(simulation_.wait_until(
      [&] { return copies_[1].get_status().published_count > published_count; }, 10s));
  EXPECT_THAT(copies_[0].get_log() + copies_[1].get_log(),
              testing::ContainsRegex("for (800|1600) ms"));
  expect_agreement();
}

TEST_F(EngineScenario, NewPublisherWaitsForMessagesThatItsStreamLacks) {
  start_two_copies();
  Network& network = simulation_.get_network();
  // The standby suspects a publisher that then continues, before the standby's opening commits.
  const ProcessGroup client{&copies_[1].get_client_process()};
  const ProcessGroup stream{&copies_[1].get_stream_process()};
  network.isolate_group(client);
  copies_[0].pause();
  ASSERT_TRUE(simulation_.wait_until([&] { return copies_[1].get_core().has_client(); }));
  network.hold_frames(simulation_.get_memory_nodes(), stream);
  copies_[0].resume();
  simulation_.run_for(50ms);
  network.restore_routes(client, simulation_.get_replicas());
  ASSERT_TRUE(simulation_.wait_until([&] { return !copies_[0].get_status().is_publisher; }));
  simulation_.run_for(100ms);
  ASSERT_GT(copies_[0].get_status().published_count, copies_[1].get_status().published_count);
  EXPECT_FALSE(copies_[1].get_status().is_publisher);
  network.release_frames(simulation_.get_memory_nodes(), stream);
  EXPECT_TRUE(simulation_.wait_until([&] { return copies_[1].get_status().is_publisher; }));
  expect_agreement();
}

TEST_F(EngineScenario, RunningAndStoppedCopiesReturnToASnapshotThatTheRestoreKeeps) {
  start_two_copies();
  take_backup();
  simulation_.run_for(1s);
  copies_[1].crash();
  restore_backup();
  copies_[1].start();
  start_load();
  simulation_.run_for(1s);
  expect_agreement();
  EXPECT_EQ(copies_[0].get_status().rollback_count, 1);
  for (size_t index = 0; index < 2; ++index) {
    EXPECT_GT(copies_[index].get_status().first_slot, 1);
    EXPECT_THAT(copies_[index].get_log(), HasSubstr("has abandoned the snapshot"));
  }
}

TEST_F(EngineScenario, RestoreThatAbandonsOnlyTheTimeOfATimerRevertsIt) {
  options_.client_id.reset();
  application_options_ = {.timer_delay = 1s};
  ASSERT_TRUE(simulation_.wait_until_ready());
  add_copy();
  add_copy();
  simulation_.get_client(0).submit_orders(1);
  simulation_.run_for(200ms);
  take_backup();
  simulation_.run_for(2s);
  ASSERT_EQ(copies_[0].get_application().get_timer_count(), 1);
  copies_[1].crash();
  // The closes of the new generation have the time of the backup, so they precede the timer.
  restore_backup();
  expect_agreement();
  EXPECT_EQ(copies_[0].get_status().rollback_count, 1);
}

TEST_F(EngineScenario, SessionOfANewGenerationPublishesNothingOfTheAbandonedOne) {
  start_two_copies();
  Network& network = simulation_.get_network();
  network.isolate_group({&copies_[1].get_client_process()});
  simulation_.stop_load();
  simulation_.run_for(1s);
  copies_[0].crash();
  take_backup();
  simulation_.get_client(0).submit_orders(5);
  ASSERT_TRUE(simulation_.wait_until([&] { return copies_[1].get_core().has_client(); }));
  network.isolate_group({&copies_[1].get_stream_process()});
  restore_backup();
  network.restore_routes({&copies_[1].get_client_process()}, simulation_.get_replicas());
  EXPECT_TRUE(simulation_.wait_until([&] { return !copies_[1].get_core().has_client(); }, 30s));
  EXPECT_THAT(copies_[1].get_log(), HasSubstr("different history generations"));
  expect_agreement();
}

TEST_F(EngineScenario, CopyBehindRetentionStops) {
  outrun_standby();
  ASSERT_TRUE(simulation_.wait_until([&] { return !copies_[1].get_error().empty(); }));
  EXPECT_THAT(copies_[1].get_error(), HasSubstr("snapshot of another copy"));
}

class MirroredEngineScenario : public EngineScenario {
 protected:
  MirroredEngineScenario() : EngineScenario(/*seed=*/1, /*mirror_count=*/1) {}
};

TEST_F(MirroredEngineScenario, CopyBehindRetentionCatchesUpFromTheArchiveAndTakesOver) {
  ASSERT_TRUE(simulation_.wait_until_ready());
  send_command({memory::SetArchiveHold{MirrorId{0}}});
  outrun_standby();
  copies_[0].crash();
  ASSERT_TRUE(simulation_.wait_until([&] { return copies_[1].get_status().is_publisher; }, 10s));
  EXPECT_THAT(copies_[1].get_log(), HasSubstr("reading it from a mirror"));
  expect_agreement();
}

TEST_F(EngineScenario, DamagedSnapshotIsSkipped) {
  start_two_copies();
  simulation_.run_for(500ms);
  copies_[1].crash();
  copies_[1].get_snapshots().rbegin()->second.back() ^= 1;
  expect_agreement();
  EXPECT_THAT(copies_[1].get_log(), HasSubstr("skipping the snapshot"));
  EXPECT_GT(copies_[1].get_status().first_slot, 1);
}

TEST_F(EngineScenario, CopyWithOtherResultsStopsAndPublishesNothing) {
  start_two_copies();
  application_options_.has_timer_messages = false;
  EngineCopy& copy = add_copy();
  ASSERT_TRUE(simulation_.wait_until([&] { return !copy.get_error().empty(); }));
  EXPECT_THAT(copy.get_error(), HasSubstr("compute different results"));
  EXPECT_THAT(copy.get_log(), Not(HasSubstr("taking over")));
}

TEST_F(EngineScenario, UnpublishedMessagesAreLimited) {
  options_.max_unpublished_bytes = 4096;
  start_two_copies();
  ASSERT_EQ(copies_[1].get_error(), "");
  copies_[0].crash();
  simulation_.get_network().isolate_group({&copies_[1].get_client_process()});
  ASSERT_TRUE(simulation_.wait_until([&] { return has_paused_application(copies_[1]); }));
  const EngineStatus status = copies_[1].get_status();
  simulation_.run_for(3s);
  EXPECT_EQ(copies_[1].get_status().unpublished_count, status.unpublished_count);
  EXPECT_EQ(copies_[1].get_status().last_slot, status.last_slot);
  expect_agreement();
}

TEST_F(EngineScenario, BacklogAboveTheLimitIsPublishedOnceAcrossCrashes) {
  options_.max_unpublished_bytes = 2048;
  start_two_copies();
  std::ranges::for_each(copies_, &EngineCopy::crash);
  simulation_.run_for(3s);
  for (size_t index = 0; index < 8; ++index) {
    copies_[index % 2].crash();
    copies_[index % 2].start();
    simulation_.run_for(index * 70ms);
  }
  expect_agreement();
  EXPECT_TRUE(std::ranges::any_of(copies_, has_paused_application));
}

// The restore abandons messages that the copy has previewed, and no event that it has applied.
TEST_F(EngineScenario, RestoreRepeatsMessagesThatOnlyAPreviewHasSeen) {
  options_.max_unpublished_bytes = 2048;
  start_two_copies();
  EngineCopy& copy = copies_[1];
  copies_[0].crash();
  simulation_.get_network().isolate_group({&copy.get_client_process()});
  ASSERT_TRUE(simulation_.wait_until([&] { return has_paused_application(copy); }));
  simulation_.run_for(1s);
  take_backup();
  simulation_.get_network().heal();
  ASSERT_TRUE(simulation_.run_until([&] { return copy.get_status().unpublished_count == 0; }));
  copy.pause();
  restore_backup();
  copy.resume();
  simulation_.run_for(3s);
  expect_agreement();
  EXPECT_THAT(copy.get_log(), HasSubstr("may lack messages that were published"));
}

TEST_F(EngineScenario, SubscriberResumesAtThePositionOfEachEvent) {
  ASSERT_TRUE(simulation_.wait_until_ready());
  take_backup();
  // A new generation closes all sessions in one batch.
  restore_backup();
  ASSERT_TRUE(simulation_.wait_until_ready());
  simulation_.get_client(0).submit_orders(3);
  simulation_.get_client(0).close_session();
  simulation_.run_for(100ms);
  std::vector<StreamPosition> positions;
  const auto read_events = [&](StreamPosition start) {
    std::vector<std::string> events;
    std::optional<decltype(reader_)::Handle> reader;
    const auto record_event = [&](std::string event) {
      events.push_back(std::move(event));
      positions.push_back((*reader)->get_position());
    };
    const SubscriberOptions options{
        .on_order = [&](const auto& order) { record_event(std::to_string(order.slot)); },
        .on_session_event =
            [&](const SessionEvent& event) {
              record_event(fmt::format("{} {} {}", event.client_id, event.session_number,
                                       event.cause.has_value()));
            },
        .position = start};
    reader = reader_.start_core(reader_.get_key(), options);
    simulation_.run_for(200ms);
    return events;
  };
  std::vector<std::string> events = read_events({});
  ASSERT_EQ(events.size(), 13);
  EXPECT_THAT(positions, testing::Contains(testing::Field(&StreamPosition::batch_event_count, 3)));
  for (const StreamPosition& position : std::vector(positions)) {
    events.erase(events.begin());
    EXPECT_EQ(read_events(position), events);
  }
}

class RandomEngineScenario : public EngineScenario, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomEngineScenario() : EngineScenario(GetParam()) {}
};

TEST_P(RandomEngineScenario, CopiesAgreeAndPublishEachMessageOnce) {
  // The shorter timeouts are below a commit's latency, so most suspicions are wrong.
  options_.takeover_timeout = std::array{1ms, 20ms, 200ms}[GetParam() % 3];
  // The later seeds also fill the outboxes.
  if (GetParam() > 6) {
    options_.max_unpublished_bytes = 4096;
  }
  start_two_copies();
  add_copy();
  Network& network = simulation_.get_network();
  std::mt19937_64 random(GetParam());
  for (int step = 0; step < 24; ++step) {
    EngineCopy& copy = copies_[random() % copies_.size()];
    const std::vector<std::function<void()>> actions{
        [&] { copy.crash(); },
        [&] { copy.pause(); },
        [&] { copy.start(); },
        [&] { copy.resume(); },
        [&] { network.isolate_group({&copy.get_stream_process()}); },
        [&] { network.isolate_group({&copy.get_client_process()}); },
        [&] { network.heal(); },
        [&] { simulation_.get_leader().restart(); }};
    actions[random() % actions.size()]();
    simulation_.run_for(random() % 300 * 1ms);
    if (step == 8) {
      take_backup();
    } else if (step == 16 && GetParam() % 2 == 0) {
      restore_backup();
      start_load();
    }
  }
  expect_agreement();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomEngineScenario, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace fenceline::simulation
