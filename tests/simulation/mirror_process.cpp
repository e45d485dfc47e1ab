#include "simulation/mirror_process.h"

#include "base/error.h"

namespace fenceline::simulation {

MirrorProcess::MirrorProcess(const Environment& environment, ProcessIdentity identity)
    : Process(environment.network, std::move(identity)),
      environment_(environment),
      disk_(environment.network.get_random().draw_integer(), [this] { return get_time(); }) {}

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
  core_.reset();
  store_.reset();
}

Result<> MirrorProcess::open_core() {
  const MirrorId id{get_index()};
  auto store =
      storage::open_store(disk_, mirror::MirrorStore::make_store_options(environment_.config, id));
  FENCELINE_RETURN_IF_ERROR(store);
  store_ = std::move(*store);
  auto core = mirror::MirrorCore::create(*this, environment_.config, id, *store_, kLimits);
  FENCELINE_RETURN_IF_ERROR(core);
  core_ = std::move(*core);
  return {};
}

}  // namespace fenceline::simulation
