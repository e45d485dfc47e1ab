#include <deque>

#include "base/error.h"
#include "config/cluster_directory.h"
#include "history/node_link.h"
#include "memory/memory_core.h"
#include "storage/overlay_disk.h"

namespace fenceline::history {
namespace {

constexpr wire::LinkId kLink{1};

// Hosts a MemoryCore that has no peers and whose clock stands still, so that it neither mirrors nor
// applies retention by age.
class OfflineLink final : public NodeLink, wire::Host {
 public:
  explicit OfflineLink(std::unique_ptr<storage::OverlayDisk> disk) : disk_(std::move(disk)) {}

  Result<> start_node(const config::ClusterConfig& config, MemoryNodeId id) {
    storage::StoreOptions options = storage::make_store_options(config, id);
    // Background syncs wait for the clock.
    options.durability = config::Durability::kDisk;
    options.should_skip_unreadable_data = true;
    auto store = storage::open_store(*disk_, options);
    FENCELINE_RETURN_IF_ERROR(store);
    store_ = std::move(*store);
    if (store_->get_condition() == storage::DiskCondition::kEmpty ||
        store_->get_condition() == storage::DiskCondition::kFormatted) {
      return make_error(ErrorCode::kNotFound, "its data directory is empty");
    }
    auto core = memory::MemoryCore::create(*this, config, id, *store_);
    FENCELINE_RETURN_IF_ERROR(core);
    core_ = std::move(*core);
    core_->on_link_up(kLink, kOperatorPrincipal, /*is_outgoing=*/false);
    return {};
  }

  Result<> send_frame(ByteView frame) override {
    core_->on_frame(kLink, frame);
    return {};
  }

  Result<Bytes> receive_frame() override {
    for (bool has_work = true; frames_.empty() && has_work;) {
      has_work = core_->poll() <= get_time() || disk_->has_pending_requests();
    }
    if (frames_.empty()) {
      return make_error(ErrorCode::kUnavailable, "the recovered node sent no reply");
    }
    Bytes frame = std::move(frames_.front());
    frames_.pop_front();
    return frame;
  }

  bool has_found_damage() const override { return store_->has_found_damage(); }

 private:
  TimePoint get_time() const override { return {}; }
  WallTime get_wall_time() const override { return {}; }
  void fill_random(MutableByteView output) override { crypto::fill_random(output); }
  void write_log(wire::LogLevel /*level*/, std::string_view /*message*/) override {}
  void connect(Principal /*peer*/, const wire::Address& /*address*/,
               const crypto::PublicKey& /*key*/) override {}
  void disconnect(Principal /*peer*/) override {}
  void close_link(wire::LinkId /*link*/) override {}
  MutableByteView allocate_frame(wire::LinkId /*link*/, size_t size) override {
    return frames_.emplace_back(size);
  }
  size_t get_backlog_bytes(wire::LinkId /*link*/) const override { return 0; }
  void set_reading(wire::LinkId /*link*/, bool /*is_enabled*/) override {}
  FormatLevel get_link_format(wire::LinkId /*link*/) const override { return get_format(); }

  std::unique_ptr<storage::OverlayDisk> disk_;
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<memory::MemoryCore> core_;
  // The replies to one request.
  std::deque<Bytes> frames_;
};

}  // namespace

Result<std::unique_ptr<NodeLink>> open_offline_link(const config::ClusterConfig& config,
                                                    MemoryNodeId id,
                                                    const std::filesystem::path& directory) {
  auto disk = storage::OverlayDisk::open(config::get_data_directory(directory, id),
                                         config::get_runtime_directory(config, id));
  FENCELINE_RETURN_IF_ERROR(disk);
  auto link = std::make_unique<OfflineLink>(std::move(*disk));
  FENCELINE_RETURN_IF_ERROR(link->start_node(config, id));
  return link;
}

}  // namespace fenceline::history
