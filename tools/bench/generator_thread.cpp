#include "bench/generator_thread.h"

#include <sched.h>
#include <sys/prctl.h>

#include "base/bytes.h"
#include "base/heap.h"

namespace fenceline::bench {
namespace {

// Enough for 10,000 TLS handshakes on two cores.
constexpr Duration kConnectTimeout = std::chrono::seconds(120);
// The longest delay of a command.
constexpr Duration kMaxWait = std::chrono::milliseconds(2);
// Holds the clients and the backlog of a burst, whose page faults would count as latency.
constexpr size_t kHeapBytes = 48 * kMiB;

}  // namespace

GeneratorThread::GeneratorThread(const Workload& workload, TransportFactory create_transport,
                                 TransportOptions options, DescriptorTable descriptor_table,
                                 std::function<void(ClientBatch)> on_batch)
    : generator_(workload, std::move(on_batch)) {
  std::promise<Result<uint64_t>> promise;
  connection_result_ = promise.get_future();
  thread_ = std::jthread(
      [this, descriptor_table, promise = std::move(promise), options = std::move(options),
       factory = std::move(create_transport)](const std::stop_token& stop) mutable {
        ::pthread_setname_np(::pthread_self(), "generator");
        // The default slack would submit an order up to 50 microseconds late after a sleep.
        ::prctl(PR_SET_TIMERSLACK, 1);
        reserve_heap(kHeapBytes);
        const Result<uint64_t> result =
            descriptor_table == DescriptorTable::kPrivate && ::unshare(CLONE_FILES) != 0
                ? make_system_error("cannot create a descriptor table")
                : generator_.connect_clients(factory, options, kConnectTimeout);
        promise.set_value(result);
        if (result) {
          run_rounds(stop);
        }
        has_stopped_rounds_.count_down();
        may_disconnect_.wait();
        generator_.disconnect_clients();
      });
}

void GeneratorThread::run_rounds(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (has_commands_) {
      const std::lock_guard lock(mutex_);
      for (const Command& command : std::exchange(commands_, {})) {
        command(generator_);
      }
      has_commands_ = false;
    }
    generator_.run_round(kMaxWait);
    acknowledged_count_.store(generator_.get_acknowledged_count(), std::memory_order_relaxed);
    if (has_started_ && generator_.is_drained()) {
      is_drained_ = true;
    }
  }
}

void GeneratorThread::start_arrivals(TimePoint start_time) {
  post_command([this, start_time](OrderGenerator& generator) {
    generator.start_arrivals(start_time);
    has_started_ = true;
  });
}

void GeneratorThread::post_command(Command command) {
  const std::lock_guard lock(mutex_);
  commands_.push_back(std::move(command));
  has_commands_ = true;
}

void GeneratorThread::finish_records() {
  thread_.request_stop();
  has_stopped_rounds_.wait();
  generator_.finish_records();
}

}  // namespace fenceline::bench
