// The writer, the reader and the walk, on a history of numbered batches.
#include <gmock/gmock.h>

#include "archive/archive_reader.h"
#include "archive/archive_writer.h"
#include "config/cluster_generator.h"
#include "config/lost_history.h"
#include "history/archive_walk.h"
#include "memory_object_store.h"

namespace fenceline::archive {
namespace {

using testing::HasSubstr;

template <typename T>
std::string get_message(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

// Batch i takes slot i + 1 at second i + 1.
struct History {
  // Those from `fork_batch` on differ from the batches of the default history.
  explicit History(uint64_t batch_count, uint64_t fork_batch = UINT64_MAX) {
    for (uint64_t index = 0; index < batch_count; ++index) {
      batches.push_back(wire::encode(index, index >= fork_batch));
      digests.push_back(crypto::extend_digest(digests.back(), batches.back()));
    }
  }

  [[nodiscard]] CheckpointObject make_checkpoint(uint64_t batch_count) const {
    const Bytes state = wire::encode(batch_count);
    return {{{.prefix = {{}, batch_count + 1},
              .batch_count = batch_count,
              .history_digest = digests[batch_count],
              .state_digest = crypto::compute_digest(state),
              .seek_key = batch_count,
              .timestamp = WallTime(std::chrono::seconds(batch_count))}},
            state};
  }

  [[nodiscard]] Bytes pack_batches(uint64_t first_batch, uint64_t end_batch) const {
    Bytes packed;
    for (uint64_t batch = first_batch; batch < end_batch; ++batch) {
      memory::append_register(packed, batches[batch]);
    }
    return packed;
  }

  std::vector<Bytes> batches;
  std::vector<crypto::Digest> digests{1};
};

class BatchCounter final : public history::HistoryVisitor {
 public:
  Result<> on_start(const history::LoadedCheckpoint& /*loaded*/) override { return {}; }
  Result<> on_batch(ByteView /*batch*/) override {
    ++batch_count;
    return {};
  }
  Result<> on_checkpoint(const history::LoadedCheckpoint& /*loaded*/) override { return {}; }

  uint64_t batch_count = 0;
};

class ArchiveTest : public testing::Test {
 protected:
  static constexpr uint64_t kInterval = 100;

  ArchiveWriter create_writer(const config::SignedGeneration& generation = {}) {
    return {store, cluster.config.id, generation};
  }

  // Resumes as a mirror does, and writes segments of `segment_size` batches.
  Result<> write_history(const History& history, uint64_t segment_size = 30,
                         const config::SignedGeneration& generation = {}) {
    ArchiveWriter writer = create_writer(generation);
    FENCELINE_RETURN_IF_ERROR(writer.write_generation());
    const auto last = writer.find_last_checkpoint();
    FENCELINE_RETURN_IF_ERROR(last);
    uint64_t checkpoint = *last ? (*last)->batch_count : 0;
    FENCELINE_RETURN_IF_ERROR(writer.start_at(history.make_checkpoint(checkpoint)));
    while (writer.get_batch_count() < history.batches.size()) {
      const uint64_t first = writer.get_batch_count();
      FENCELINE_RETURN_IF_ERROR(writer.write_batches({history.pack_batches(
          first, std::min<uint64_t>(first + segment_size, history.batches.size()))}));
      while (checkpoint + kInterval <= writer.get_batch_count()) {
        checkpoint += kInterval;
        FENCELINE_RETURN_IF_ERROR(writer.write_checkpoint(history.make_checkpoint(checkpoint)));
      }
    }
    return {};
  }

  Result<std::vector<Bytes>> read_history(std::optional<uint64_t> generation = {}) {
    Result<ArchiveReader> reader = ArchiveReader::open(store, cluster.config, generation);
    FENCELINE_RETURN_IF_ERROR(reader);
    std::vector<Bytes> batches;
    for (Position position; position.batch_count < reader->get_batch_count();) {
      const Result<ByteView> batch = reader->read_batch(position);
      FENCELINE_RETURN_IF_ERROR(batch);
      batches.push_back(copy_bytes(*batch));
    }
    return batches;
  }

  Result<uint64_t> count_walked_batches() {
    ArchiveReader reader = ArchiveReader::open(store, cluster.config).value();
    BatchCounter counter;
    return history::find_archive_start(reader, 0)
        .and_then([&](const CheckpointName& start) {
          return walk_archive(reader, cluster.config, start, reader.get_batch_count(), counter);
        })
        .map([&] { return counter.batch_count; });
  }

  // The archive holds batches 0 to 249, and `generation` continues it with batches 400 to 599.
  void write_history_with_gap(const config::SignedGeneration& generation) {
    store.objects.clear();
    ASSERT_TRUE(write_history(History(250)));
    ASSERT_TRUE(create_writer(generation).start_at(History(400).make_checkpoint(400)));
    ASSERT_TRUE(write_history(History(600), 30, generation));
  }

  config::SignedGeneration make_generation(uint64_t shared_batch_count,
                                           const std::vector<config::LostRange>& lost_ranges = {},
                                           uint64_t parent = 0) {
    config::Generation generation = config::make_generation(
        cluster.config, std::max(config::kMinGenerationNumber, parent + 1), parent);
    generation.shared_prefixes = {{0, shared_batch_count, shared_batch_count}};
    if (parent != 0) {
      generation.shared_prefixes.push_back({parent, shared_batch_count, shared_batch_count});
    }
    config::store_lost_ranges(lost_ranges, generation);
    return config::sign_statement(generation, cluster.config.id,
                                  cluster.keys.at(kOperatorPrincipal));
  }

  config::GeneratedCluster cluster = config::generate_cluster({}, {1}).value();
  MemoryObjectStore store;
};

TEST_F(ArchiveTest, ReaderReturnsEveryBatchAcrossDirectories) {
  const History history(2 * kBatchesPerDirectory + 55);
  ASSERT_TRUE(write_history(history, 777));
  EXPECT_EQ(read_history().value(), history.batches);
}

TEST_F(ArchiveTest, FailureAtAnyStepLeavesAPrefixFromWhichTheWriterResumes) {
  const History history(250);
  size_t failure_count = 0;
  for (size_t failed_step = 0; failure_count == failed_step; ++failed_step) {
    store.objects.clear();
    store.should_fail = [&, step = size_t{0}]() mutable { return step++ >= failed_step; };
    failure_count += write_history(history) ? 0 : 1;
    store.should_fail = [] { return false; };
    if (!store.list_names("checkpoints").empty()) {
      const std::vector<Bytes> prefix = read_history().value();
      ASSERT_TRUE(std::equal(prefix.begin(), prefix.end(), history.batches.begin()));
    }
    ASSERT_TRUE(write_history(history, 45)) << "step " << failed_step;
    ASSERT_EQ(read_history().value(), history.batches) << "step " << failed_step;
  }
  EXPECT_GT(failure_count, 30);
}

TEST_F(ArchiveTest, SecondWriterStoresNothingTwice) {
  const History history(95);
  ASSERT_TRUE(write_history(history));
  const auto objects = store.objects;
  ASSERT_TRUE(write_history(history, 7));
  EXPECT_EQ(store.objects, objects);
}

TEST_F(ArchiveTest, OverlappingSegmentsOfTwoWritersReplaceEachOther) {
  const History history(250);
  ASSERT_TRUE(write_history(history, 70));
  std::map<std::string, Bytes> other_objects = std::exchange(store.objects, {});
  ASSERT_TRUE(write_history(history));
  store.objects.merge(other_objects);
  for (const std::string& name : store.list_names("batches")) {
    store.objects[name].back() ^= 1;
    EXPECT_EQ(read_history().value(), history.batches) << name;
    store.objects[name].back() ^= 1;
  }
}

TEST_F(ArchiveTest, DamageToAnyByteOfASegmentIsNamed) {
  ASSERT_TRUE(write_history(History(100)));
  const std::string name = store.list_names("batches").at(1);
  for (uint8_t& byte : store.objects[name]) {
    byte ^= 1;
    ASSERT_THAT(get_message(read_history()), HasSubstr(name + " is damaged"));
    byte ^= 1;
  }
}

TEST_F(ArchiveTest, MissingSegmentIsNamedAndIsNoGap) {
  ASSERT_TRUE(write_history(History(100)));
  for (const std::string& name : store.list_names("batches")) {
    auto object = store.objects.extract(name);
    EXPECT_THAT(get_message(read_history()),
                HasSubstr(name.substr(0, name.find('-')) + "-* is missing"));
    store.objects.insert(std::move(object));
  }
}

TEST_F(ArchiveTest, SegmentOfAnotherHistoryIsNamed) {
  ASSERT_TRUE(write_history(History(90, 10)));
  const auto foreign = store.objects.extract(store.list_names("batches").at(1));
  store.objects.clear();
  ASSERT_TRUE(write_history(History(90)));
  store.objects.erase(store.list_names("batches").at(1));
  store.objects[foreign.key()] = foreign.mapped();
  EXPECT_THAT(get_message(read_history()), HasSubstr(foreign.key() + " does not continue"));
  EXPECT_THAT(get_message(write_history(History(90))), HasSubstr("belongs to another history"));
}

TEST_F(ArchiveTest, CheckpointIsRefusedAfterASegmentHasDisappeared) {
  const History history(kInterval);
  ArchiveWriter writer = create_writer();
  ASSERT_TRUE(writer.start_at(history.make_checkpoint(0)));
  ASSERT_TRUE(writer.write_batches({history.pack_batches(0, kInterval)}));
  store.objects.erase(store.list_names("batches").at(0));
  EXPECT_THAT(get_message(writer.write_checkpoint(history.make_checkpoint(kInterval))),
              HasSubstr("has disappeared"));
}

TEST_F(ArchiveTest, CheckpointIsRefusedUnlessTheBatchesHashToIt) {
  const History history(kInterval);
  ArchiveWriter writer = create_writer();
  ASSERT_TRUE(writer.start_at(history.make_checkpoint(0)));
  ASSERT_TRUE(writer.write_batches({History(kInterval, 50).pack_batches(0, kInterval)}));
  EXPECT_THAT(get_message(writer.write_checkpoint(history.make_checkpoint(kInterval))),
              HasSubstr("do not match their checkpoint"));
}

TEST_F(ArchiveTest, StartBeyondTheStoredBatchesReportsAGap) {
  ASSERT_TRUE(write_history(History(250)));
  const History history(400);
  EXPECT_FALSE(create_writer().start_at(history.make_checkpoint(240)).value());
  EXPECT_TRUE(create_writer().start_at(history.make_checkpoint(300)).value());
  EXPECT_THAT(get_message(read_history()), HasSubstr("no object holds batches 250 to 299"));
}

TEST_F(ArchiveTest, LaterGenerationReadsOnlyTheSharedPrefixOfAnEarlierOne) {
  const History abandoned(350);
  const History kept(270, 145);
  ASSERT_TRUE(write_history(abandoned));
  ASSERT_TRUE(write_history(kept, 30, make_generation(145)));
  EXPECT_EQ(read_history().value(), kept.batches);
  EXPECT_EQ(read_history(0).value(), abandoned.batches);
  EXPECT_THAT(store.list_names("1000000000/batches").at(0), HasSubstr("/0000000000000145-"));

  const std::string name = get_generation_name(config::kMinGenerationNumber);
  store.objects.erase(name);
  EXPECT_THAT(get_message(read_history()), HasSubstr(name + " is missing"));
}

TEST_F(ArchiveTest, EarlierGenerationIncludesWhatALaterOneHasArchivedOfIt) {
  ASSERT_TRUE(write_history(History(50)));
  ASSERT_TRUE(write_history(History(400, 250), 30, make_generation(250)));
  EXPECT_EQ(read_history(0).value(), History(250).batches);
}

TEST_F(ArchiveTest, GenerationZeroIsReadWithoutItsObjectOnlyIfItIsNamed) {
  const History history(150);
  ASSERT_TRUE(write_history(history));
  store.objects.erase(get_generation_name(0));
  EXPECT_THAT(get_message(read_history()), HasSubstr("pass --generation"));
  EXPECT_EQ(read_history(0).value(), history.batches);
}

TEST_F(ArchiveTest, WalkCrossesOnlyAGapThatItsGenerationHasAccepted) {
  write_history_with_gap(make_generation(400, {{{230}, {400}}}));
  EXPECT_EQ(count_walked_batches().value(), 450);
  // The range is absent, begins after the gap, ends after it, or only states where the nodes start.
  for (const std::vector<config::LostRange>& ranges : std::vector<std::vector<config::LostRange>>{
           {}, {{{260}, {400}}}, {{{230}, {500}}}, {{{0}, {400}}}}) {
    write_history_with_gap(make_generation(500, ranges));
    EXPECT_THAT(get_message(count_walked_batches()), HasSubstr("holds batches 250 to 399"));
  }
}

TEST_F(ArchiveTest, AcceptedGapOutlastsAGenerationThatListsExpiredBatchesAsLost) {
  const config::SignedGeneration first = make_generation(400, {{{230}, {400}}});
  write_history_with_gap(first);
  ASSERT_TRUE(write_history(History(700), 30,
                            make_generation(600, {{{0}, {500}}}, first.statement.number)));
  EXPECT_EQ(count_walked_batches().value(), 550);
}

TEST_F(ArchiveTest, LostRangeExcusesNoObjectThatWasArchived) {
  for (const uint64_t first_lost_batch : {0, 50}) {
    store.objects.clear();
    ASSERT_TRUE(write_history(History(400)));
    const std::vector<std::string> names = store.list_names("batches");
    ASSERT_TRUE(
        write_history(History(500), 30, make_generation(400, {{{first_lost_batch}, {300}}})));
    ASSERT_EQ(count_walked_batches().value(), 500);
    for (const std::string& name : names) {
      auto object = store.objects.extract(name);
      EXPECT_THAT(get_message(count_walked_batches()), HasSubstr("is missing")) << name;
      store.objects.insert(std::move(object));
    }
  }
}

TEST_F(ArchiveTest, GenerationThatOutlastsALaterOneMustBeChosen) {
  const History history(kInterval);
  ASSERT_TRUE(write_history(history));
  ASSERT_TRUE(write_history(history, 30, make_generation(kInterval)));
  ASSERT_TRUE(read_history());
  CheckpointObject checkpoint = History(kInterval + 1).make_checkpoint(kInterval + 1);
  checkpoint.certified.checkpoint.timestamp += std::chrono::seconds(config::kMinGenerationNumber);
  ASSERT_TRUE(create_writer().start_at(checkpoint));
  EXPECT_THAT(get_message(read_history()), HasSubstr("choose with --generation"));
  EXPECT_TRUE(read_history(config::kMinGenerationNumber));
}

TEST_F(ArchiveTest, ArchiveOfAnotherClusterIsRefused) {
  ASSERT_TRUE(write_history(History(10)));
  cluster = config::generate_cluster({}, {2}).value();
  EXPECT_THAT(get_message(write_history(History(10))), HasSubstr("another cluster"));
  EXPECT_THAT(get_message(read_history()), HasSubstr("another cluster"));
}

TEST_F(ArchiveTest, SearchInFiveYearsListsFewDirectoriesAndReadsNoObject) {
  // 10,000 batches a second.
  constexpr uint64_t kBatchCount = 1'600'000'000'000;
  constexpr uint64_t kStep = kBatchCount / 100'000 + 7;
  ASSERT_TRUE(create_writer().write_generation());
  for (uint64_t batch_count = kStep; batch_count < kBatchCount; batch_count += kStep) {
    store.objects[to_string(CheckpointName{0, batch_count, 200 * batch_count})];
  }
  ArchiveReader reader = ArchiveReader::open(store, cluster.config).value();
  for (const uint64_t slot : {uint64_t{5}, 200 * kStep, 200 * 777 * kStep - 1, 131 * kBatchCount}) {
    store.list_count = 0;
    const std::optional<CheckpointName> found =
        reader.find_last_checkpoint([&](const auto& name) { return name.last_slot <= slot; })
            .value();
    EXPECT_EQ(found ? found->batch_count : 0, slot / 200 / kStep * kStep);
    EXPECT_LT(store.list_count, 120);
  }
  EXPECT_EQ(store.get_count, 1);
}

}  // namespace
}  // namespace fenceline::archive
