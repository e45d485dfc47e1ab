#include "bench/load_run.h"

#include <unistd.h>

#include <cmath>
#include <limits>

#include "base/error.h"
#include "config/cluster_directory.h"
#include "harness/wait.h"
#include "net/system_limits.h"

namespace fenceline::bench {
namespace {

// Every generator thread learns the start time before it comes.
constexpr Duration kStartDelay = std::chrono::milliseconds(50);
// An unbatched order costs a generator about 15 microseconds, so this keeps it half idle.
constexpr double kOrdersPerSecondPerThread = 37'500;
// On shared links it costs 2 to 3 microseconds.
constexpr double kSharedLinkOrdersPerSecondPerThread = 200'000;
// Of orders times matched streams. It keeps a partition of the checker half idle.
constexpr double kMatchesPerSecondPerPartition = 1'000'000;
constexpr uint32_t kMaxPartitionCount = 4;
constexpr size_t kReservedDescriptorCount = 512;
// Links to the ingress, the standby and a replica to which the client moves, and a datagram socket.
constexpr size_t kDescriptorsPerClient = 4;

double find_peak_rate(const Workload& workload) {
  double peak_rate = 1;
  for (const Phase& phase : workload.phases) {
    peak_rate = std::max(peak_rate, phase.orders_per_second);
  }
  return peak_rate;
}

uint32_t choose_partition_count(const Workload& workload, const CheckerOptions& checker) {
  const double match_rate = find_peak_rate(workload) * checker.matched_stream_count;
  return std::min<double>(kMaxPartitionCount,
                          std::ceil(match_rate / kMatchesPerSecondPerPartition));
}

size_t choose_thread_count(const Workload& workload, size_t cores_per_thread) {
  const size_t limit = std::max<size_t>(1, net::get_usable_core_count() / cores_per_thread);
  const double thread_rate =
      workload.should_share_links ? kSharedLinkOrdersPerSecondPerThread : kOrdersPerSecondPerThread;
  return std::min<size_t>(limit, std::ceil(find_peak_rate(workload) / thread_rate));
}

size_t get_max_clients_per_table() {
  return (::sysconf(_SC_OPEN_MAX) - kReservedDescriptorCount) / kDescriptorsPerClient;
}

size_t count_descriptor_tables(const Workload& workload, const Shard& shard) {
  return workload.client_count / shard.count / get_max_clients_per_table() + 1;
}

// Gives each client, from the busiest on, to the thread with the least load among those whose
// descriptor table is not full. No list is empty.
std::vector<std::vector<uint32_t>> assign_clients(const Workload& workload, const Shard& shard,
                                                  size_t thread_count) {
  const size_t max_client_count = get_max_clients_per_table();
  std::vector<std::vector<uint32_t>> client_lists(thread_count);
  std::vector<double> loads(thread_count);
  for (uint32_t client = 0; client < workload.client_count; ++client) {
    if (shard.contains(client)) {
      const size_t index = std::min_element(loads.begin(), loads.end()) - loads.begin();
      client_lists[index].push_back(client);
      loads[index] += client_lists[index].size() < max_client_count
                          ? workload.get_client_weight(client)
                          : std::numeric_limits<double>::infinity();
    }
  }
  std::erase(client_lists, std::vector<uint32_t>());
  return client_lists;
}

}  // namespace

LoadRun::LoadRun(Workload workload, LoadOptions options)
    : workload_(std::move(workload)), options_(std::move(options)) {
  if (options_.baseline_transport) {
    workload_.subscriber_count = 0;
    workload_.mirror_subscriber_count = 0;
    workload_.read_fraction = 0;
  }
}

Result<std::unique_ptr<LoadRun>> LoadRun::connect(Workload workload, LoadOptions options) {
  std::unique_ptr<LoadRun> run(new LoadRun(std::move(workload), std::move(options)));
  FENCELINE_RETURN_IF_ERROR(run->connect_clients());
  // Without a live subscriber, the final replay has index 0 and is matched with the orders.
  const CheckerOptions checker{
      .client_count = run->workload_.client_count,
      .shard = run->options_.shard,
      .first_slot = run->first_slot_,
      .matched_stream_count = std::max(1U, run->workload_.subscriber_count)};
  run->recorder_.emplace(run->options_.baseline_transport ? std::nullopt : std::optional(checker),
                         choose_partition_count(run->workload_, checker));
  FENCELINE_RETURN_IF_ERROR(run->connect_subscribers());
  return run;
}

Result<> LoadRun::connect_clients() {
  FENCELINE_RETURN_IF_ERROR(
      net::raise_descriptor_limit(kReservedDescriptorCount + kDescriptorsPerClient));
  const size_t table_count = count_descriptor_tables(workload_, options_.shard);
  const size_t thread_count = std::max<size_t>(
      table_count, options_.thread_count > 0
                       ? options_.thread_count
                       : choose_thread_count(workload_, options_.cores_per_thread));
  for (std::vector<uint32_t>& client_ids :
       assign_clients(workload_, options_.shard, thread_count)) {
    generators_.push_back(std::make_unique<GeneratorThread>(
        workload_, options_.baseline_transport ? options_.baseline_transport : options_.transport,
        TransportOptions{.cluster_directory = options_.cluster_directory,
                         .client_ids = std::move(client_ids),
                         .busy_poll = options_.busy_poll},
        table_count > 1 ? DescriptorTable::kPrivate : DescriptorTable::kShared,
        [this](ClientBatch batch) {
          mirror_followers_.record_orders(batch);
          recorder_->add_batch(std::move(batch));
        }));
  }
  for (const auto& generator : generators_) {
    const Result<uint64_t> latest_slot = generator->wait_until_connected();
    FENCELINE_RETURN_IF_ERROR(latest_slot);
    first_slot_ = std::max(first_slot_, *latest_slot + 1);
  }
  return {};
}

Result<> LoadRun::connect_subscribers() {
  for (uint32_t index = 0; index < workload_.subscriber_count; ++index) {
    auto follower = start_follower(index, first_slot_);
    FENCELINE_RETURN_IF_ERROR(follower);
    if (!harness::wait_until([&] { return (*follower)->is_live(); })) {
      return make_error(ErrorCode::kTimeout,
                        "subscriber {} did not reach the end of the log; run `fenceline status`",
                        index);
    }
    followers_.push_back(std::move(*follower));
  }
  // The two replays have the indexes in between.
  const auto connect = [this] {
    return mirror_followers_.connect_subscribers(
        {.cluster_directory = options_.cluster_directory,
         .subscriber_name = options_.subscriber_name,
         .stream_index = workload_.subscriber_count + 2,
         .from_slot = first_slot_,
         .on_batch = [this](StreamBatch batch) { recorder_->add_batch(std::move(batch)); }});
  };
  return options_.core_partition != nullptr ? options_.core_partition->start_consumers(connect)
                                            : connect();
}

Result<std::unique_ptr<StreamFollower>> LoadRun::start_follower(uint32_t stream_index,
                                                                uint64_t from_slot) {
  return StreamFollower::start(
      workload_,
      {.cluster_directory = options_.cluster_directory,
       .subscriber_name = options_.subscriber_name,
       .stream_index = stream_index,
       .from_slot = from_slot,
       .busy_poll = workload_.subscriber_count == 1 && stream_index == 0 ? options_.busy_poll
                                                                         : Duration::zero(),
       .on_batch = [this](StreamBatch batch) { recorder_->add_batch(std::move(batch)); }});
}

TimePoint LoadRun::start_arrivals() {
  const TimePoint start_time = std::chrono::steady_clock::now() + kStartDelay;
  recorder_->start_statistics(workload_, start_time);
  for (const auto& generator : generators_) {
    generator->start_arrivals(start_time);
  }
  return start_time;
}

void LoadRun::stop_arrivals() {
  for (const auto& generator : generators_) {
    generator->post_command(&OrderGenerator::stop_arrivals);
  }
}

void LoadRun::reconnect_clients(double fraction) {
  const RandomStream random = make_random_stream(workload_.seed, SeedPurpose::kReconnects);
  for (const auto& generator : generators_) {
    generator->post_command(
        [=](OrderGenerator& target) { target.reconnect_clients(random, fraction); });
  }
}

Result<> LoadRun::start_replay() {
  auto follower = start_follower(workload_.subscriber_count + 1, first_slot_);
  FENCELINE_RETURN_IF_ERROR(follower);
  replay_follower_ = std::move(*follower);
  replay_follower_->request_catch_up();
  return {};
}

uint64_t LoadRun::count_acknowledged_orders() const {
  uint64_t count = 0;
  for (const auto& generator : generators_) {
    count += generator->get_acknowledged_count();
  }
  return count;
}

Result<CatchUp> LoadRun::replay_history(uint64_t from_slot, Duration stall_timeout) {
  const auto follower = start_follower(workload_.subscriber_count, from_slot);
  FENCELINE_RETURN_IF_ERROR(follower);
  (*follower)->request_catch_up();
  Result<CatchUp> result = (*follower)->finish_stream(stall_timeout, /*is_final=*/true);
  // If the older part was removed, try the newer half.
  const uint64_t middle_slot = (from_slot + first_slot_ + count_acknowledged_orders()) / 2;
  if (options_.has_retention && !result && result.error().code == ErrorCode::kOutOfRetention &&
      middle_slot > from_slot) {
    return replay_history(middle_slot, stall_timeout);
  }
  return result;
}

LoadResult LoadRun::finish_run(Duration drain_timeout, const std::vector<ServicePeriod>& periods,
                               Duration resume_limit) {
  const auto is_drained = [this] {
    return std::all_of(generators_.begin(), generators_.end(),
                       std::mem_fn(&GeneratorThread::is_drained));
  };
  // After a timeout, the remaining orders are recorded as unacknowledged.
  std::ignore = harness::wait_until(is_drained, drain_timeout);
  for (const auto& generator : generators_) {
    generator->finish_records();
  }

  std::vector<Violation> stream_failures;
  const auto check_catch_up = [&](const Result<CatchUp>& result, std::string_view subscriber) {
    if (!result && periods.back().expectation == ServiceExpectation::kRequired) {
      stream_failures.push_back(
          {"P5", fmt::format("{} did not catch up: {}", subscriber, result.error().message)});
    }
    return result ? std::optional(*result) : std::nullopt;
  };
  for (const auto& follower : followers_) {
    follower->request_catch_up();
    check_catch_up(follower->finish_stream(drain_timeout, /*is_final=*/true), "a live subscriber");
  }
  for (const Result<CatchUp>& result : mirror_followers_.finish_streams(drain_timeout)) {
    check_catch_up(result, "a subscriber of the mirrors");
  }
  std::optional<CatchUp> concurrent_replay;
  if (replay_follower_) {
    concurrent_replay =
        check_catch_up(replay_follower_->finish_stream(drain_timeout, /*is_final=*/false),
                       "the concurrent replay");
  }
  std::optional<CatchUp> final_replay;
  if (!options_.baseline_transport) {
    final_replay = check_catch_up(replay_history(first_slot_, drain_timeout), "the final replay");
  }

  RecordedHistory history = recorder_->finish_recording();
  append_violations(history.violations, stream_failures);
  for (const Wait& gap : history.orders.acks.list_gaps()) {
    history.orders.waits.add_wait(gap);
  }
  const checker::AvailabilityVerdict verdict =
      check_availability(history.orders.waits, periods, resume_limit);
  append_violations(history.violations, verdict.violations);
  return {std::move(history),
          concurrent_replay,
          final_replay,
          static_cast<uint32_t>(generators_.size()),
          verdict.longest_wait_times,
          mirror_followers_.compute_latency()};
}

}  // namespace fenceline::bench
