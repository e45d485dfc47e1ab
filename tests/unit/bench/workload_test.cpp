#include "bench/workload.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "bench/arrival_schedule.h"
#include "bench/payload_generator.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kWorkloadText = R"({
  "name": "example", "seed": 7, "clients": 4,
  "client_skew": {"distribution": "zipf", "exponent": 1},
  "payload_bytes": [{"size": 19, "weight": 3}, {"size": 8192, "weight": 1}],
  "phases": [
    {"duration_ms": 3, "orders_per_second": 1000, "arrival": "uniform"},
    {"duration_ms": 7, "orders_per_second": 0, "arrival": "poisson"},
    {"duration_ms": 4, "orders_per_second": 1000, "arrival": "burst", "burst_size": 2}],
  "faults": [
    {"at_ms": 9, "action": "heal"},
    {"at_ms": 5, "action": "partition", "targets": ["follower", "memory:3"]}]
})";

std::vector<Arrival> list_arrivals(const Workload& workload,
                                   const std::vector<uint32_t>& client_ids = {0, 1, 2, 3}) {
  ArrivalSchedule schedule(workload, client_ids);
  std::vector<Arrival> arrivals;
  while (const std::optional<Arrival> arrival = schedule.draw_arrival()) {
    arrivals.push_back(*arrival);
  }
  return arrivals;
}

std::string get_parse_error(const char* patch) {
  nlohmann::json document = nlohmann::json::parse(kWorkloadText);
  document.merge_patch(nlohmann::json::parse(patch));
  const Result<Workload> workload = parse_workload(document.dump());
  return workload ? "" : workload.error().message;
}

TEST(WorkloadTest, ParsesEveryShippedFile) {
  size_t file_count = 0;
  for (const auto& entry :
       std::filesystem::directory_iterator(FENCELINE_SOURCE_DIRECTORY "/workloads")) {
    if (entry.path().extension() == ".json") {
      const Result<Workload> workload = load_workload(entry);
      ASSERT_TRUE(workload) << entry.path() << workload.error().message;
      EXPECT_EQ(workload->name, entry.path().stem());
      ++file_count;
    }
  }
  EXPECT_GT(file_count, 0);
}

TEST(WorkloadTest, SortsFaultsAndParsesTargets) {
  const Workload workload = parse_workload(kWorkloadText).value();
  ASSERT_EQ(workload.faults.size(), 2);
  EXPECT_EQ(workload.faults[0].action, FaultAction::kPartition);
  EXPECT_THAT(workload.faults[0].targets,
              ElementsAre(DynamicTarget::kFollower, Principal{Role::kMemoryNode, 3}));
  EXPECT_EQ(workload.faults[1].offset, 9ms);
}

TEST(WorkloadTest, ErrorNamesFieldAndValidValues) {
  EXPECT_THAT(get_parse_error(R"({"clients": -1})"), HasSubstr(R"("clients" is -1)"));
  EXPECT_THAT(get_parse_error(R"({"phases": null})"), HasSubstr("phases"));
  EXPECT_THAT(get_parse_error(R"({"payload_bytes": [{"size": 8193}]})"), HasSubstr("1 to 8192"));
  EXPECT_THAT(get_parse_error(R"({"faults": [{"at_ms": 1, "action": "crash"}]})"),
              HasSubstr("kill, restart"));
  EXPECT_THAT(get_parse_error(R"({"faults": [{"at_ms": 1, "action": "kill"}]})"),
              HasSubstr("targets"));
  EXPECT_THAT(
      get_parse_error(R"({"faults": [{"at_ms": 1, "action": "kill", "targets": ["disk:1"]}]})"),
      HasSubstr("replica:N"));
  EXPECT_THAT(get_parse_error(R"({"should_share_links": 1})"), HasSubstr("true or false"));
  EXPECT_FALSE(parse_workload("{"));
}

TEST(ArrivalScheduleTest, FollowsUniformIdleAndBurstPhases) {
  std::vector<Duration> offsets;
  for (const Arrival& arrival : list_arrivals(parse_workload(kWorkloadText).value())) {
    offsets.push_back(arrival.offset);
  }
  EXPECT_THAT(offsets, ElementsAre(0ms, 1ms, 2ms, 10ms, 10ms, 12ms, 12ms));
}

TEST(ArrivalScheduleTest, PoissonPhaseHasRateGapsAndSkewOfWorkload) {
  Workload workload = parse_workload(kWorkloadText).value();
  workload.phases = {{.duration = 1s, .orders_per_second = 100'000}};
  const std::vector<Arrival> arrivals = list_arrivals(workload);
  size_t first_client_count = 0;
  size_t long_gap_count = 0;
  for (size_t index = 1; index < arrivals.size(); ++index) {
    first_client_count += arrivals[index].client_index == 0 ? 1 : 0;
    long_gap_count += arrivals[index].offset - arrivals[index - 1].offset > 10us ? 1 : 0;
  }
  EXPECT_NEAR(arrivals.size(), 100'000, 1000);
  EXPECT_NEAR(first_client_count, 100'000 / (1 + 1.0 / 2 + 1.0 / 3 + 1.0 / 4), 1000);
  EXPECT_NEAR(long_gap_count, 100'000 * std::exp(-1), 1000);

  EXPECT_TRUE(list_arrivals(workload) == arrivals);
  ++workload.seed;
  EXPECT_FALSE(list_arrivals(workload) == arrivals);
}

TEST(ArrivalScheduleTest, TimesOfAClientDoNotDependOnTheSelection) {
  Workload workload = parse_workload(kWorkloadText).value();
  workload.phases = {{10ms, 100'000, ArrivalProcess::kPoisson},
                     {10ms, 100'000, ArrivalProcess::kBurst, 300},
                     {10ms, 50'000, ArrivalProcess::kPoisson}};
  std::vector<Arrival> expected = list_arrivals(workload, {2, 0, 1, 3});
  EXPECT_TRUE(std::ranges::is_sorted(expected, {}, &Arrival::offset));
  std::erase_if(expected, [](const Arrival& arrival) { return arrival.client_index != 0; });
  EXPECT_GT(expected.size(), 300);
  EXPECT_TRUE(list_arrivals(workload, {2}) == expected);
}

TEST(PayloadGeneratorTest, PayloadsAreDistinctRepeatableAndWeighted) {
  PayloadGenerator generator(parse_workload(kWorkloadText).value());
  std::set<std::string> payloads;
  size_t small_count = 0;
  for (uint32_t index = 0; index < 4000; ++index) {
    const std::string_view payload = generator.generate_payload(index % 40, index / 40);
    small_count += payload.size() == 19 ? 1 : 0;
    payloads.emplace(payload);
  }
  EXPECT_EQ(payloads.size(), 4000);
  EXPECT_NEAR(small_count, 3000, 100);
  EXPECT_TRUE(payloads.contains(std::string(generator.generate_payload(3, 17))));
}

}  // namespace
}  // namespace fenceline::bench
