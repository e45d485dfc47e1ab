#include <deque>

#include "base/error.h"
#include "history/node_link.h"
#include "net/tls_host.h"

namespace fenceline::history {
namespace {

constexpr std::chrono::seconds kTimeout(10);

class RemoteLink final : public NodeLink, wire::Endpoint {
 public:
  RemoteLink(std::unique_ptr<net::EventLoop> loop, std::unique_ptr<net::Dialer> dialer,
             const config::ClusterConfig& config, Principal server, const crypto::PrivateKey& key)
      : loop_(std::move(loop)),
        dialer_(std::move(dialer)),
        host_(*loop_, *dialer_, key, {.cluster_id = config.id}) {
    const config::NodeConfig& node = config.get_node(server);
    host_.connect(server, node.get_address(), node.key);
    host_.start(*this);
  }

  Result<> open_connection() override {
    return wait_until([this] { return link_.has_value(); });
  }
  FormatLevel get_format() const override { return format_; }

  Result<> send_frame(ByteView frame) override {
    FENCELINE_RETURN_IF_ERROR(open_connection());
    wire::Writer(host_.allocate_frame(*link_, frame.size())).write_raw(frame);
    host_.request_poll();
    return {};
  }

  Result<Bytes> receive_frame() override {
    FENCELINE_RETURN_IF_ERROR(wait_until([this] { return !frames_.empty() || !link_; }));
    if (frames_.empty()) {
      return make_error(ErrorCode::kUnavailable, "the node closed the connection");
    }
    Bytes frame = std::move(frames_.front());
    frames_.pop_front();
    return frame;
  }

 private:
  void on_link_up(wire::LinkId link, Principal /*peer*/, bool /*is_outgoing*/) override {
    link_ = link;
    format_ = host_.get_link_format(link);
  }
  void on_link_down(wire::LinkId /*link*/) override { link_.reset(); }
  void on_connect_failed(Principal /*peer*/, const Error& error) override {
    failure_ = tl::make_unexpected(error);
  }
  void on_frame(wire::LinkId /*link*/, ByteView frame) override {
    frames_.push_back(copy_bytes(frame));
  }
  TimePoint poll() override { return kNoDeadline; }

  Result<> wait_until(const std::function<bool()>& is_done) {
    const TimePoint deadline = host_.get_time() + kTimeout;
    while (failure_ && !is_done()) {
      if (host_.get_time() >= deadline) {
        failure_ = make_error(ErrorCode::kTimeout, "no reply within {} s", kTimeout.count());
      }
      loop_->run_once(deadline);
    }
    return failure_;
  }

  std::unique_ptr<net::EventLoop> loop_;
  std::unique_ptr<net::Dialer> dialer_;
  net::TlsHost host_;
  std::optional<wire::LinkId> link_;
  FormatLevel format_ = wire::get_oldest_format();
  // The frames of one round of the loop, which runs only while this is empty.
  std::deque<Bytes> frames_;
  // Permanent, so that a node that is down costs one timeout.
  Result<> failure_;
};

}  // namespace

Result<std::unique_ptr<NodeLink>> open_remote_link(const config::ClusterConfig& config,
                                                   MemoryNodeId id, const crypto::PrivateKey& key) {
  return open_remote_link(config, to_principal(id), key);
}

Result<std::unique_ptr<NodeLink>> open_remote_link(const config::ClusterConfig& config,
                                                   Principal server,
                                                   const crypto::PrivateKey& key) {
  Result<std::unique_ptr<net::EventLoop>> loop = net::EventLoop::create();
  FENCELINE_RETURN_IF_ERROR(loop);
  Result<std::unique_ptr<net::Dialer>> dialer = net::Dialer::create(**loop);
  FENCELINE_RETURN_IF_ERROR(dialer);
  return std::make_unique<RemoteLink>(std::move(*loop), std::move(*dialer), config, server, key);
}

}  // namespace fenceline::history
