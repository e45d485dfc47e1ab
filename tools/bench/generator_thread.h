// The thread of one OrderGenerator. It connects, then runs rounds and posted commands. Only that
// thread opens, uses and closes the connections, since it may have its own descriptor table.
//
// Thread: the owner's.
#pragma once

#include <atomic>
#include <future>
#include <latch>
#include <mutex>
#include <thread>

#include "bench/order_generator.h"

namespace fenceline::bench {

// RLIMIT_NOFILE applies to each table. ThreadSanitizer identifies a descriptor by its number alone,
// so it reports false races between private tables.
enum class DescriptorTable { kShared, kPrivate };

class GeneratorThread {
 public:
  using Command = std::function<void(OrderGenerator&)>;

  GeneratorThread(const Workload& workload, TransportFactory create_transport,
                  TransportOptions options, DescriptorTable descriptor_table,
                  std::function<void(ClientBatch)> on_batch);
  ~GeneratorThread() { may_disconnect_.count_down(); }

  // Returns the result of OrderGenerator::connect_clients. Call it once.
  [[nodiscard]] Result<uint64_t> wait_until_connected() { return connection_result_.get(); }
  void start_arrivals(TimePoint start_time);
  // Runs `command` on the thread, between two rounds.
  void post_command(Command command);
  // True once the arrivals have started and OrderGenerator::is_drained holds.
  [[nodiscard]] bool is_drained() const { return is_drained_; }
  [[nodiscard]] uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  // Stops the rounds and records the orders that have no outcome. The connections stay open.
  void finish_records();

 private:
  void run_rounds(const std::stop_token& stop);

  OrderGenerator generator_;
  // Only the thread uses this.
  bool has_started_ = false;
  std::future<Result<uint64_t>> connection_result_;
  std::mutex mutex_;
  std::vector<Command> commands_;
  std::atomic<bool> has_commands_ = false;
  std::atomic<bool> is_drained_ = false;
  std::atomic<uint64_t> acknowledged_count_ = 0;
  std::latch has_stopped_rounds_{1};
  std::latch may_disconnect_{1};
  std::jthread thread_;
};

}  // namespace fenceline::bench
