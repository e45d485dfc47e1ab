#include "simulation/memory_process.h"

#include "base/error.h"
#include "simulation/release.h"

namespace fenceline::simulation {

MemoryProcess::MemoryProcess(const Environment& environment, ProcessIdentity identity)
    : Process(environment.network, std::move(identity)),
      environment_(environment),
      fence_monitor_(environment.history, get_name()),
      disk_(environment.network.get_random().draw_integer(), [this] { return get_time(); }) {
  const Result<> formatted = storage::format_store(
      disk_, storage::make_store_options(environment.config, MemoryNodeId{get_index()}));
  FENCELINE_CHECK(formatted.has_value());
}

void MemoryProcess::restart_empty() {
  crash();
  disk_.crash_process();
  write_trace("disk wiped");
  disk_.wipe();
  start();
}

void MemoryProcess::restart_old(SimulatedDisk::Snapshot snapshot) {
  crash();
  disk_.crash_process();
  write_trace("disk rolled back");
  disk_.restore_snapshot(std::move(snapshot));
  start();
}

wire::Endpoint* MemoryProcess::create_endpoint() {
  disk_.crash_process();
  if (const Result<> opened = open_core(); !opened) {
    write_trace("cannot start: " + opened.error().message);
    destroy_endpoint();
  }
  return core_.get();
}

void MemoryProcess::destroy_endpoint() {
  core_.reset();
  store_.reset();
}

void MemoryProcess::on_frame_received(Principal peer, ByteView frame) {
  fence_monitor_.observe_request(peer, frame);
}

Result<> MemoryProcess::open_core() {
  config_ = environment_.config;
  const MemoryNodeId id{get_index()};
  auto store = get_release().open_store(disk_, storage::make_store_options(config_, id));
  FENCELINE_RETURN_IF_ERROR(store);
  store_ = std::move(*store);
  write_trace(fmt::format("disk condition: {}", to_string(store_->get_condition())));
  if (store_->get_condition() != storage::DiskCondition::kCurrent) {
    fence_monitor_.forget_fence();
  }
  auto core =
      get_release().create_memory_core(*this, config_, id, *store_, &get_key(), store_identity_);
  FENCELINE_RETURN_IF_ERROR(core);
  core_ = std::move(*core);
  return {};
}

}  // namespace fenceline::simulation
