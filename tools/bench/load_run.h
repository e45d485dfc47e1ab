// The clients and subscribers of a workload on a running cluster, with the recording and the check
// of their history. It injects no fault: the benchmark and the cluster tests do that meanwhile.
//
// Thread: the owner's. The load runs on other threads.
#pragma once

#include "bench/core_partition.h"
#include "bench/generator_thread.h"
#include "bench/history_recorder.h"
#include "bench/mirror_followers.h"

namespace fenceline::bench {

struct LoadOptions {
  std::filesystem::path cluster_directory;
  // The path of the orders into the cluster.
  TransportFactory transport = create_client_transport;
  // If set, orders go to this system instead. It is only measured: no read, subscriber or check.
  TransportFactory baseline_transport;
  // A retention rule may remove history, so the final replay may start at a later slot.
  bool has_retention = false;
  Shard shard;
  // Generator threads; 0 chooses by the rate and the number of cores. There are more if the
  // descriptor limit requires it.
  uint32_t thread_count = 0;
  // Limits the default number of threads, so that the servers have cores too.
  size_t cores_per_thread = 4;
  // Of the generators and of a sole subscriber; see Poller::create.
  Duration busy_poll{};
  // If set, the subscribers of the mirrors run on its consumers' cores.
  const CorePartition* core_partition = nullptr;
  // As SubscriberOptions::name.
  std::string subscriber_name;
};

struct LoadResult {
  RecordedHistory history;
  // Of LoadRun::start_replay, if it was called and succeeded.
  std::optional<CatchUp> concurrent_replay;
  // Of the replay after the load, if it succeeded.
  std::optional<CatchUp> final_replay;
  uint32_t thread_count = 0;
  // As P5 counts them.
  std::map<Operation, Duration> longest_wait_times;
  Histogram mirror_delivery_latency;
};

class LoadRun {
 public:
  // Returns once every session is open and every subscriber is live.
  [[nodiscard]] static Result<std::unique_ptr<LoadRun>> connect(Workload workload,
                                                                LoadOptions options);

  // Returns the start of the first phase, which is a few milliseconds ahead.
  TimePoint start_arrivals();
  // Ends the phases early.
  void stop_arrivals();
  // The seed selects the clients, so equal fractions select the same ones.
  void reconnect_clients(double fraction);
  // Starts one more subscriber, which replays the run's history up to now and then ends.
  [[nodiscard]] Result<> start_replay();
  // Orders that are acknowledged so far.
  [[nodiscard]] uint64_t count_acknowledged_orders() const;

  // Waits at most `drain_timeout` for outstanding orders, replays the history to a new subscriber,
  // and checks the promises. A subscriber that stalls for as long violates P5 if the last of
  // `periods` requires service.
  [[nodiscard]] LoadResult finish_run(Duration drain_timeout,
                                      const std::vector<ServicePeriod>& periods,
                                      Duration resume_limit = checker::kMaxWaitTime);

 private:
  LoadRun(Workload workload, LoadOptions options);
  [[nodiscard]] Result<> connect_clients();
  [[nodiscard]] Result<> connect_subscribers();
  [[nodiscard]] Result<std::unique_ptr<StreamFollower>> start_follower(uint32_t stream_index,
                                                                       uint64_t from_slot);
  [[nodiscard]] Result<CatchUp> replay_history(uint64_t from_slot, Duration stall_timeout);

  Workload workload_;
  LoadOptions options_;

  uint64_t first_slot_ = 1;
  std::optional<HistoryRecorder> recorder_;
  MirrorFollowers mirror_followers_{workload_};
  std::vector<std::unique_ptr<GeneratorThread>> generators_;
  std::vector<std::unique_ptr<StreamFollower>> followers_;
  std::unique_ptr<StreamFollower> replay_follower_;
};

}  // namespace fenceline::bench
