// The archive holds every decided batch, whatever happens to its store and its mirrors, and
// retention waits for it.
#include <gmock/gmock.h>

#include "history/verify_archive.h"
#include "simulation/loss_operator.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Duration kMaxArchiveLag = 2s;

SimulationOptions make_archive_options(uint32_t mirror_count, uint64_t seed = 1) {
  SimulationOptions options{.seed = seed, .archiving_mirror_count = mirror_count};
  options.cluster.mirror_count = mirror_count;
  return options;
}

class ArchiveScenario : public testing::Test {
 protected:
  explicit ArchiveScenario(const SimulationOptions& options = make_archive_options(1))
      : simulation_(options) {}

  // The nodes started without the archive in their cluster file, so this acts as `add-mirror`.
  void SetUp() override {
    ASSERT_TRUE(simulation_.wait_until_ready());
    for (const auto& [id, mirror] : simulation_.get_config().mirrors) {
      send_command({memory::SetArchiveHold{id}});
    }
    simulation_.run_for(100ms);
  }

  MirrorProcess& get_mirror(uint32_t id = 0) { return simulation_.get_mirror(id); }
  uint64_t get_known_slot() { return simulation_.get_history().get_known_slot(); }
  uint64_t count_removed_slots() {
    return sum_metric(simulation_.get_memory_nodes(), "retention_slot") +
           sum_metric(simulation_.get_mirrors(), "retention_slot");
  }

  void trade_for(Duration duration) {
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.start_load({.max_payload_bytes = kKiB});
    simulation_.run_for(duration);
    simulation_.stop_load();
    ASSERT_TRUE(simulation_.wait_until_ready());
  }

  void send_command(const memory::OperatorRequest& request) {
    simulation_.add_scripted_peer(kOperatorPrincipal)
        .send_to(simulation_.get_memory_nodes(), request);
  }
  void enable_retention() { send_command({memory::RetentionRule{.max_bytes = 128 * kKiB}}); }
  void set_outage(bool has_outage) {
    simulation_.get_archive().should_fail = [has_outage] { return has_outage; };
  }

  history::VerifiedArchive verify_archive(std::optional<uint64_t> generation = {}) {
    archive::ArchiveReader reader =
        archive::ArchiveReader::open(simulation_.get_archive(), simulation_.get_config(),
                                     generation)
            .value();
    return history::verify_archive(reader, simulation_.get_config(), 0).value();
  }

  void expect_whole_history(Duration delay, uint64_t last_slot,
                            std::optional<uint64_t> generation = {}) {
    simulation_.run_for(delay);
    const history::VerifiedArchive verified = verify_archive(generation);
    for (const Error& problem : verified.problems) {
      ADD_FAILURE() << problem.message;
    }
    EXPECT_EQ(verified.first_slot, 1);
    EXPECT_EQ(verified.last_slot, last_slot);
    EXPECT_GT(verified.last_signed_slot, last_slot / 2);
  }

  Simulation simulation_;
};

TEST_F(ArchiveScenario, ArchiveFollowsTheLogAndRetentionFollowsTheArchive) {
  enable_retention();
  trade_for(3s);
  EXPECT_LT(get_mirror().get_metric("archive_lag_microseconds"), kMaxArchiveLag / 1us);
  expect_whole_history(kMaxArchiveLag, get_known_slot());
  EXPECT_GT(simulation_.get_memory_node(0).get_metric("retention_slot"), get_known_slot() / 2);
  EXPECT_GT(get_mirror().get_metric("retention_slot"), 0);
}

TEST_F(ArchiveScenario, SubscribersOfTheMirrorReadRemovedHistoryFromTheArchive) {
  enable_retention();
  trade_for(3s);
  simulation_.run_for(kMaxArchiveLag);
  const uint64_t removed_slot = get_mirror().get_metric("retention_slot");
  ASSERT_GT(removed_slot, 100);
  // The history checks each delivered slot. More subscribers read than segments are cached.
  std::vector<SubscriberProcess*> subscribers;
  for (uint64_t index = 0; index < 6; ++index) {
    subscribers.push_back(&simulation_.add_subscriber(1 + index * removed_slot / 6, MirrorId{0}));
  }
  for (SubscriberProcess* subscriber : subscribers) {
    EXPECT_TRUE(
        simulation_.wait_until([&] { return subscriber->get_next_slot() > get_known_slot(); }));
  }

  simulation_.get_archive().objects.erase(simulation_.get_archive().list_names("batches").at(1));
  get_mirror().restart();
  SubscriberProcess& late = simulation_.add_subscriber(1, MirrorId{0});
  ASSERT_TRUE(simulation_.wait_until([&] { return late.get_error().has_value(); }));
  EXPECT_EQ(late.get_error()->code, ErrorCode::kOutOfRetention);
  EXPECT_THAT(simulation_.get_history().get_violations(), testing::IsEmpty());
}

TEST_F(ArchiveScenario, SubscriberWaitsWhileTheArchiveIsUnmounted) {
  enable_retention();
  trade_for(3s);
  simulation_.run_for(kMaxArchiveLag);
  ASSERT_GT(get_mirror().get_metric("retention_slot"), 100);
  auto objects = std::exchange(simulation_.get_archive().objects, {});
  get_mirror().restart();
  SubscriberProcess& subscriber = simulation_.add_subscriber(1, MirrorId{0});
  simulation_.run_for(7s);
  ASSERT_FALSE(subscriber.get_error().has_value());
  EXPECT_EQ(subscriber.get_next_slot(), 1U);
  simulation_.get_archive().objects = std::move(objects);
  EXPECT_TRUE(
      simulation_.wait_until([&] { return subscriber.get_next_slot() > get_known_slot(); }));
}

TEST_F(ArchiveScenario, RetentionWaitsThroughAnOutageAndRestarts) {
  set_outage(true);
  simulation_.get_config().mirrors.at({0}).retention_max_bytes = 128 * kKiB;
  get_mirror().restart();
  enable_retention();
  trade_for(3s);
  EXPECT_EQ(get_mirror().get_metric("archive_failing"), 1);
  EXPECT_GE(get_mirror().get_metric("archive_lag_microseconds"), 2'000'000);
  EXPECT_EQ(count_removed_slots(), 0);

  // Neither the mirror nor the cluster file reminds the nodes of the hold.
  get_mirror().crash();
  simulation_.get_config().mirrors.at({0}).archive_location = "";
  simulation_.get_memory_node(0).restart_empty();
  simulation_.get_memory_node(1).restart();
  trade_for(2s);
  for (uint32_t index = 0; index < 5; ++index) {
    EXPECT_EQ(simulation_.get_memory_node(index).get_metric("retention_slot"), 0) << index;
    EXPECT_GT(simulation_.get_memory_node(index).get_metric("unarchived_bytes"), 512 * kKiB);
  }

  simulation_.get_config().mirrors.at({0}).archive_location = "/archive";
  set_outage(false);
  get_mirror().restart_empty();
  expect_whole_history(4s, get_known_slot());
  EXPECT_GT(count_removed_slots(), 0);
}

TEST_F(ArchiveScenario, FullDisksRemoveNothingThatTheArchiveLacks) {
  set_outage(true);
  enable_retention();
  trade_for(1s);
  for (uint32_t index = 0; index < 5; ++index) {
    SimulatedDisk& disk = simulation_.get_memory_node(index).get_disk();
    disk.set_capacity(disk.get_used_bytes());
  }
  simulation_.start_load({.max_payload_bytes = 4 * kKiB});
  ASSERT_TRUE(simulation_.wait_until(
      [&] { return sum_metric(simulation_.get_memory_nodes(), "disk_full") >= 3; }));
  simulation_.stop_load();
  simulation_.run_for(2s);
  EXPECT_EQ(count_removed_slots(), 0);

  set_outage(false);
  ASSERT_TRUE(simulation_.wait_until_ready(15s));
  expect_whole_history(4s, get_known_slot());
}

TEST_F(ArchiveScenario, ReleasedHoldLeavesAGapThatIsReported) {
  trade_for(2s);
  set_outage(true);
  enable_retention();
  trade_for(2s);
  const uint64_t held_slot = get_mirror().get_metric("archive_watermark_slot");
  send_command({memory::SetArchiveHold{.mirror = {0}, .is_released = true}});
  trade_for(2s);
  ASSERT_GT(get_mirror().get_metric("retention_slot"), held_slot);

  set_outage(false);
  trade_for(3s);
  EXPECT_EQ(get_mirror().get_metric("archive_gaps_total"), 1);
  const history::VerifiedArchive verified = verify_archive();
  ASSERT_EQ(verified.problems.size(), 1);
  EXPECT_THAT(verified.problems[0].message, HasSubstr("no object holds batches"));

  // The hold has returned.
  set_outage(true);
  trade_for(2s);
  EXPECT_LE(simulation_.get_memory_node(0).get_metric("retention_slot"),
            get_mirror().get_metric("archive_watermark_slot"));
}

TEST_F(ArchiveScenario, EmptiedStoreStopsTheWatermark) {
  enable_retention();
  trade_for(3s);
  auto objects = std::exchange(simulation_.get_archive().objects, {});
  const uint64_t held_slot = get_mirror().get_metric("archive_watermark_slot");
  trade_for(3s);
  EXPECT_EQ(get_mirror().get_metric("archive_failing"), 1);
  EXPECT_EQ(get_mirror().get_metric("archive_watermark_slot"), held_slot);
  simulation_.get_archive().objects = std::move(objects);
  expect_whole_history(4s, get_known_slot());
}

TEST_F(ArchiveScenario, RestartBeforeTheVolumeIsMountedStartsNoSecondArchive) {
  enable_retention();
  trade_for(3s);
  simulation_.run_for(kMaxArchiveLag);
  auto objects = std::exchange(simulation_.get_archive().objects, {});
  simulation_.get_network().isolate_group({&get_mirror()});
  get_mirror().restart();
  trade_for(1s);
  simulation_.heal();
  trade_for(3s);
  EXPECT_EQ(get_mirror().get_metric("archive_failing"), 1);
  simulation_.get_archive().objects = std::move(objects);
  expect_whole_history(4s, get_known_slot());

  // The operator gives up an archive that is lost for good.
  simulation_.get_archive().objects.clear();
  get_mirror().restart();
  send_command({memory::SetArchiveHold{.mirror = {0}, .is_released = true}});
  trade_for(3s);
  simulation_.run_for(kMaxArchiveLag);
  EXPECT_EQ(verify_archive().last_slot, get_known_slot());
}

TEST_F(ArchiveScenario, RestoredClusterStartsNoSecondArchive) {
  // The nodes' hold in this backup covers no batch, so only the mirror knows of the archive.
  set_outage(true);
  trade_for(500ms);
  const SimulatedDisk::Snapshot backup = simulation_.get_memory_node(0).get_disk().take_snapshot();
  set_outage(false);
  trade_for(3s);
  simulation_.run_for(kMaxArchiveLag);
  get_mirror().crash();
  auto objects = std::exchange(simulation_.get_archive().objects, {});
  LossOperator loss_operator(simulation_);
  for (uint32_t index = 0; index < 5; ++index) {
    loss_operator.restore_node(simulation_.get_memory_node(index), backup);
  }
  ASSERT_TRUE(loss_operator.accept_loss().value().has_value());
  loss_operator.resume_consumers();
  for (int start = 0; start < 2; ++start) {
    get_mirror().restart();
    trade_for(2s);
    EXPECT_EQ(get_mirror().get_metric("archive_failing"), 1);
    EXPECT_EQ(simulation_.get_archive().objects.size(), 0);
  }
  simulation_.get_archive().objects = std::move(objects);
  expect_whole_history(4s, get_known_slot());
}

TEST_F(ArchiveScenario, ArchiveThatWasRolledBackBelowItsHoldIsRefused) {
  enable_retention();
  trade_for(2s);
  const auto early_objects = simulation_.get_archive().objects;
  trade_for(3s);
  simulation_.run_for(kMaxArchiveLag);
  auto objects = std::exchange(simulation_.get_archive().objects, early_objects);
  get_mirror().restart_empty();
  trade_for(3s);
  EXPECT_EQ(get_mirror().get_metric("archive_failing"), 1);
  EXPECT_EQ(simulation_.get_archive().objects.size(), early_objects.size());
  simulation_.get_archive().objects = std::move(objects);
  expect_whole_history(4s, get_known_slot());
}

TEST_F(ArchiveScenario, MirrorLeavesNoGapThatTheNodesCanFill) {
  trade_for(2s);
  config::MirrorConfig& mirror = simulation_.get_config().mirrors.at({0});
  const std::string location = std::exchange(mirror.archive_location, "");
  mirror.retention_max_bytes = 128 * kKiB;
  get_mirror().restart();
  trade_for(3s);
  mirror.archive_location = location;
  ++mirror.archive_number;
  get_mirror().restart();
  trade_for(2s);
  EXPECT_EQ(get_mirror().get_metric("archive_failing"), 1);
  get_mirror().restart_empty();
  expect_whole_history(5s, get_known_slot());
}

TEST_F(ArchiveScenario, NewHoldCoversTheHistoryBeforeTheArchivesStart) {
  trade_for(3s);
  simulation_.run_for(kMaxArchiveLag);
  get_mirror().crash();
  // A mirror with a shorter history has started the location.
  archive::MemoryObjectStore& store = simulation_.get_archive();
  const std::string last_checkpoint = store.list_names("checkpoints").back();
  std::erase_if(store.objects, [&](const auto& entry) {
    return entry.first.starts_with("history/") && entry.first != last_checkpoint;
  });
  ++simulation_.get_config().mirrors.at({0}).archive_number;
  get_mirror().start();
  expect_whole_history(5s, get_known_slot());
}

TEST_F(ArchiveScenario, SubscriberGetsNothingFromTheArchiveOfAClonedCluster) {
  Simulation clone(make_archive_options(1));
  ASSERT_EQ(clone.get_config().id, simulation_.get_config().id);
  ASSERT_TRUE(clone.wait_until_ready());
  clone.start_load({.mean_interval = 5ms});
  clone.run_for(1s);
  const auto short_objects = clone.get_archive().objects;
  clone.run_for(3s);

  enable_retention();
  trade_for(3s);
  simulation_.run_for(kMaxArchiveLag);
  ASSERT_GT(get_mirror().get_metric("retention_slot"), 100);
  ASSERT_GT(clone.get_mirror(0).get_metric("archive_batches"),
            get_mirror().get_metric("delivered_batches"));
  // The first of its archives ends before the mirror's history starts.
  const archive::MemoryObjectStore& store = simulation_.get_archive();
  auto objects = std::exchange(simulation_.get_archive().objects, short_objects);
  ASSERT_FALSE(store.list_names("batches").empty());
  SubscriberProcess& subscriber = simulation_.add_subscriber(1, MirrorId{0});
  simulation_.run_for(2s);
  simulation_.get_archive().objects = clone.get_archive().objects;
  simulation_.run_for(3s);
  EXPECT_EQ(subscriber.get_next_slot(), 1U);
  simulation_.get_archive().objects = std::move(objects);
  EXPECT_TRUE(
      simulation_.wait_until([&] { return subscriber.get_next_slot() > get_known_slot(); }));
  EXPECT_THAT(simulation_.get_history().get_violations(), testing::IsEmpty());
}

TEST_F(ArchiveScenario, VerificationFindsForgedCheckpoints) {
  trade_for(2s);
  get_mirror().crash();
  archive::MemoryObjectStore& store = simulation_.get_archive();
  const std::string name = store.list_names("checkpoints").back();
  Bytes buffer;
  const auto genuine = archive::read_object<archive::CheckpointObject>(store, name, buffer).value();
  const auto find_problem = [&](const archive::CheckpointObject& object) {
    store.objects.erase(name);
    EXPECT_TRUE(archive::write_object(store, name, object));
    const std::vector<Error> problems = verify_archive().problems;
    return problems.empty() ? "" : problems.front().message;
  };
  EXPECT_EQ(find_problem(genuine), "");

  archive::CheckpointObject forged = genuine;
  forged.certified.signatures.resize(simulation_.get_config().get_quorums().witness - 1);
  EXPECT_THAT(find_problem(forged), HasSubstr(name + " lacks the signatures"));

  forged = genuine;
  const crypto::PublicKey& key = simulation_.get_config().initial_client_keys[1];
  const auto match = std::search(forged.state.begin(), forged.state.end(), key.begin(), key.end());
  ASSERT_NE(match, forged.state.end());
  *match ^= 1U;
  EXPECT_THAT(find_problem(forged), HasSubstr(name + " is damaged"));
  forged.certified.checkpoint.state_digest = crypto::compute_digest(forged.state);
  EXPECT_THAT(find_problem(forged), HasSubstr("differs from the result of replaying"));
}

TEST_F(ArchiveScenario, EachGenerationKeepsItsOwnHistory) {
  trade_for(500ms);
  simulation_.run_for(300ms);
  const SimulatedDisk::Snapshot backup = simulation_.get_memory_node(0).get_disk().take_snapshot();
  trade_for(1s);
  const uint64_t abandoned_slot = get_known_slot();
  simulation_.run_for(kMaxArchiveLag);
  LossOperator loss_operator(simulation_);
  for (uint32_t index = 0; index < 5; ++index) {
    loss_operator.restore_node(simulation_.get_memory_node(index), backup);
  }
  ASSERT_LT(loss_operator.accept_loss().value().value().last_kept_slot, abandoned_slot);
  loss_operator.resume_consumers();
  enable_retention();
  trade_for(3s);
  expect_whole_history(kMaxArchiveLag, get_known_slot());
  expect_whole_history(0s, abandoned_slot, 0);
  EXPECT_GT(count_removed_slots(), 0);
}

class RandomArchiveScenario : public ArchiveScenario, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomArchiveScenario() : ArchiveScenario(make_archive_options(1 + GetParam() % 2, GetParam())) {}
};

TEST_P(RandomArchiveScenario, FailuresAndKillsOfOneOrTwoWritersLoseNothing) {
  Random& random = simulation_.get_network().get_random();
  simulation_.get_archive().should_fail = [&] { return random.draw_integer() % 60 == 0; };
  enable_retention();
  simulation_.start_load({.max_payload_bytes = kKiB});
  for (int step = 0; step < 8; ++step) {
    simulation_.run_for(Duration(random.draw_integer() % Duration(1500ms).count()));
    MirrorProcess& mirror = get_mirror(random.draw_integer() % simulation_.get_mirrors().size());
    if (step % 4 == 3) {
      mirror.restart_empty();
    } else {
      step % 2 == 0 ? mirror.cut_power() : mirror.crash();
      mirror.start();
    }
  }
  simulation_.stop_load();
  ASSERT_TRUE(simulation_.wait_until_ready());
  set_outage(false);
  expect_whole_history(5s, get_known_slot());
  EXPECT_GT(count_removed_slots(), 0);
  EXPECT_EQ(sum_metric(simulation_.get_mirrors(), "archive_gaps_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomArchiveScenario, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace fenceline::simulation
