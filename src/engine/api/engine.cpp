#include "fenceline/engine.h"

#include <atomic>
#include <csignal>

#include "base/error.h"
#include "engine/api/snapshot_files.h"
#include "engine/engine_core.h"
#include "fenceline/client.h"
#include "fenceline/subscriber.h"

namespace fenceline {
namespace {

constexpr Duration kCloseTimeout = std::chrono::seconds(5);
// The longest delay between a signal and its effect.
constexpr Duration kPollTimeout = std::chrono::milliseconds(100);

// Records SIGINT and SIGTERM during its lifetime.
class StopSignals {
 public:
  StopSignals() {
    has_signal_ = false;
    struct sigaction action {};
    action.sa_handler = [](int /*signal_number*/) { has_signal_ = true; };
    action.sa_flags = SA_RESTART;
    ::sigaction(SIGINT, &action, &interrupt_action_);
    ::sigaction(SIGTERM, &action, &termination_action_);
  }
  StopSignals(const StopSignals&) = delete;
  StopSignals& operator=(const StopSignals&) = delete;
  ~StopSignals() {
    ::sigaction(SIGINT, &interrupt_action_, nullptr);
    ::sigaction(SIGTERM, &termination_action_, nullptr);
  }

  [[nodiscard]] static bool has_signal() { return has_signal_; }

 private:
  static inline std::atomic<bool> has_signal_ = false;
  struct sigaction interrupt_action_ {};
  struct sigaction termination_action_ {};
};

void write_to_standard_error(std::string_view line) {
  std::ignore = std::fputs(fmt::format("{}\n", line).c_str(), stderr);
}

}  // namespace

class Engine::Impl final : private engine::EngineHost {
 public:
  Impl(Poller& poller, const Cluster& cluster, std::unique_ptr<engine::SnapshotFiles> files,
       EngineApplication& application, EngineOptions options)
      : poller_(poller),
        cluster_(cluster),
        files_(std::move(files)),
        core_(*this, files_.get(), application, std::move(options), cluster.get_id()) {}

  // A forked child lacks the thread of a snapshot's write, so it must not wait for it.
  ~Impl() override {
    if (!poller_.validate_process()) {
      std::ignore = files_.release();
    }
  }

  [[nodiscard]] engine::EngineCore& get_core() { return core_; }

  [[nodiscard]] Result<> poll(Duration timeout) {
    FENCELINE_RETURN_IF_ERROR(poller_.poll(timeout));
    return core_.poll();
  }

  [[nodiscard]] Result<> stop() {
    FENCELINE_RETURN_IF_ERROR(poller_.validate_process());
    core_.request_stop();
    const TimePoint deadline = get_time() + kCloseTimeout;
    while (core_.has_client() && get_time() < deadline) {
      FENCELINE_RETURN_IF_ERROR(poll(kPollTimeout));
    }
    return core_.save_final_snapshot();
  }

 private:
  [[nodiscard]] TimePoint get_time() const override { return std::chrono::steady_clock::now(); }

  [[nodiscard]] Result<std::unique_ptr<engine::SubscriberPort>> connect_subscriber(
      SubscriberOptions options) override {
    Result<Subscriber> subscriber = Subscriber::connect(poller_, cluster_, std::move(options));
    FENCELINE_RETURN_IF_ERROR(subscriber);
    return std::make_unique<engine::SubscriberAdapter<Result<Subscriber>>>(std::move(subscriber));
  }

  [[nodiscard]] Result<std::unique_ptr<engine::ClientPort>> connect_client(
      uint32_t client_id, ClientOptions options) override {
    Result<Client> client = Client::connect(poller_, cluster_, client_id, std::move(options));
    FENCELINE_RETURN_IF_ERROR(client);
    return std::make_unique<engine::ClientAdapter<Result<Client>>>(std::move(client));
  }

  Poller& poller_;
  Cluster cluster_;
  std::unique_ptr<engine::SnapshotFiles> files_;
  engine::EngineCore core_;
};

Result<Engine> Engine::start(Poller& poller, const Cluster& cluster, EngineApplication& application,
                             EngineOptions options) {
  FENCELINE_RETURN_IF_ERROR(engine::validate_options(options));
  if (!options.on_log) {
    options.on_log = write_to_standard_error;
  }
  // A standby must not first notice a missing key when it takes over.
  if (options.client_id) {
    FENCELINE_RETURN_IF_ERROR(
        Client::connect(poller, cluster, *options.client_id, {.is_read_only = true}));
  }
  Result<std::unique_ptr<engine::SnapshotFiles>> files;
  if (!options.snapshot_path.empty()) {
    files = engine::SnapshotFiles::open_path(options.snapshot_path);
    FENCELINE_RETURN_IF_ERROR(files);
  }
  auto impl =
      std::make_unique<Impl>(poller, cluster, *std::move(files), application, std::move(options));
  FENCELINE_RETURN_IF_ERROR(impl->get_core().poll());
  return Engine(std::move(impl));
}

Engine::Engine(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Engine::Engine(Engine&&) noexcept = default;
Engine& Engine::operator=(Engine&&) noexcept = default;
Engine::~Engine() = default;

Result<> Engine::poll(std::chrono::nanoseconds timeout) { return impl_->poll(timeout); }

bool Engine::is_finished() const { return impl_->get_core().is_finished(); }

Result<> Engine::stop() { return impl_->stop(); }

EngineStatus Engine::get_status() const { return impl_->get_core().get_status(); }

std::string Engine::compute_digest() const { return impl_->get_core().compute_digest(); }

Result<EngineSummary> run_engine(const std::filesystem::path& cluster_directory,
                                 EngineApplication& application, EngineOptions options) {
  const StopSignals signals;
  const Result<Cluster> cluster = Cluster::load(cluster_directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  Result<Poller> poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(poller);
  Result<Engine> engine = Engine::start(*poller, *cluster, application, std::move(options));
  FENCELINE_RETURN_IF_ERROR(engine);
  while (!engine->is_finished() && !StopSignals::has_signal()) {
    FENCELINE_RETURN_IF_ERROR(engine->poll(kPollTimeout));
  }
  FENCELINE_RETURN_IF_ERROR(engine->stop());
  return EngineSummary{engine->get_status(), engine->compute_digest()};
}

}  // namespace fenceline
