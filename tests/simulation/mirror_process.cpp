#include "simulation/mirror_process.h"

#include "base/error.h"

namespace fenceline::simulation {

MirrorProcess::MirrorProcess(const Environment& environment, ProcessIdentity identity,
                             std::shared_ptr<archive::ObjectStore> archive)
    : Process(environment.network, std::move(identity)),
      environment_(environment),
      disk_(environment.network.get_random().draw_integer(), [this] { return get_time(); }),
      archive_(std::move(archive)) {}

void MirrorProcess::restart_empty() {
  crash();
  disk_.crash_process();
  write_trace("disk wiped");
  disk_.wipe();
  start();
}

wire::Endpoint* MirrorProcess::create_endpoint() {
  disk_.crash_process();
  if (const Result<> opened = open_core(); !opened) {
    write_trace("cannot start: " + opened.error().message);
    destroy_endpoint();
  }
  return core_.get();
}

void MirrorProcess::destroy_endpoint() {
  tasks_.clear();
  core_.reset();
  store_.reset();
}

void MirrorProcess::on_round_end() {
  if (!tasks_.empty() && tasks_.front().first <= get_time()) {
    tasks_.front().second();
    tasks_.pop_front();
    request_round();
  }
  request_round(std::min(disk_.get_next_completion_time(),
                         tasks_.empty() ? kNoDeadline : tasks_.front().first));
}

void MirrorProcess::run_in_background(const std::function<void()>& task) {
  const Duration delay(environment_.network.get_random().draw_integer() % kMaxTaskDelay.count());
  tasks_.emplace_back(get_time() + delay, task);
}

Result<> MirrorProcess::open_core() {
  const MirrorId id{get_index()};
  auto store =
      storage::open_store(disk_, mirror::MirrorStore::make_store_options(environment_.config, id));
  FENCELINE_RETURN_IF_ERROR(store);
  store_ = std::move(*store);
  auto core = mirror::MirrorCore::create(
      *this, environment_.config, id, *store_,
      environment_.config.mirrors.at(id).archive_location.empty() ? nullptr : archive_, kLimits);
  FENCELINE_RETURN_IF_ERROR(core);
  core_ = std::move(*core);
  return {};
}

}  // namespace fenceline::simulation
