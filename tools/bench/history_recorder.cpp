#include "bench/history_recorder.h"

#include <pthread.h>

namespace fenceline::bench {
namespace {

// The thread polls, so a producer never makes a system call to wake it.
constexpr Duration kPollInterval = std::chrono::milliseconds(2);

}  // namespace

HistoryRecorder::Consumer::Consumer(std::function<void(const Batch&)> handle_batch)
    : handle_batch_(std::move(handle_batch)), thread_([this](const std::stop_token& stop) {
        ::pthread_setname_np(::pthread_self(), "recorder");
        // A wake-up under this policy does not preempt a thread that is being measured.
        const sched_param parameters{};
        ::pthread_setschedparam(::pthread_self(), SCHED_BATCH, &parameters);
        while (!stop.stop_requested()) {
          handle_batches();
          std::this_thread::sleep_for(kPollInterval);
        }
        handle_batches();
      }) {}

void HistoryRecorder::Consumer::add_batch(std::shared_ptr<const Batch> batch) {
  std::unique_lock lock(mutex_);
  while (queued_batches_.size() >= kMaxQueuedBatches) {
    lock.unlock();
    std::this_thread::sleep_for(kPollInterval);
    lock.lock();
  }
  queued_batches_.push_back(std::move(batch));
}

void HistoryRecorder::Consumer::handle_batches() {
  std::vector<std::shared_ptr<const Batch>> batches;
  {
    const std::lock_guard lock(mutex_);
    batches.swap(queued_batches_);
  }
  for (std::shared_ptr<const Batch>& batch : batches) {
    core_avoidance_.update_affinity(std::chrono::steady_clock::now());
    handle_batch_(*batch);
    batch.reset();
  }
}

HistoryRecorder::HistoryRecorder(const std::optional<CheckerOptions>& checker_options,
                                 uint32_t partition_count) {
  consumers_.emplace_back([this](const Batch& batch) {
    if (const auto* client_batch = std::get_if<ClientBatch>(&batch)) {
      statistics_->add_batch(*client_batch);
    }
  });
  for (uint32_t index = 0; checker_options && index < partition_count; ++index) {
    CheckerOptions options = *checker_options;
    options.partition = {index, partition_count};
    consumers_.emplace_back([&checker = checkers_.emplace_back(options)](const Batch& batch) {
      std::visit([&](const auto& records) { checker.add_batch(records); }, batch);
    });
  }
}

void HistoryRecorder::add_batch(Batch batch) {
  const auto shared_batch = std::make_shared<const Batch>(std::move(batch));
  for (Consumer& consumer : consumers_) {
    consumer.add_batch(shared_batch);
  }
}

RecordedHistory HistoryRecorder::finish_recording() {
  consumers_.clear();
  RecordedHistory history{.orders = std::move(*statistics_)};
  for (HistoryChecker& checker : checkers_) {
    append_violations(history.violations, checker.finish_check());
    history.delivery_latency.add_histogram(checker.get_delivery_latency());
  }
  return history;
}

}  // namespace fenceline::bench
