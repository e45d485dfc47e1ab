// The client side of the latency floor. Like a Client, it links to every replica and sends what it
// accumulated since the last poll as one frame. Replica 0 returns the frame unchanged.
#include <deque>

#include "base/error.h"
#include "bench/transport.h"
#include "config/cluster_directory.h"
#include "net/tls_host.h"

namespace fenceline::bench {
namespace {

constexpr size_t kMaxPayloadBytesPerFrame = 32 * kKiB;
constexpr size_t kMaxFramesInFlight = 64;

struct EchoFrame {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType;
  uint64_t last_order_number = 0;
  wire::CausalPath path;
  ByteView payloads;
  FENCELINE_FIELDS(last_order_number, path, payloads)
};

class EchoClient final : public wire::Endpoint {
 public:
  EchoClient(net::EventLoop& loop, net::Dialer& dialer, const config::ClusterConfig& config,
             const crypto::PrivateKey& key, uint32_t server_count,
             std::function<void(const OrderOutcome&)> on_outcome)
      : host_(loop, dialer, key, {config.id, net::LinkClass::kClient}),
        on_outcome_(std::move(on_outcome)),
        missing_link_count_(server_count) {
    for (uint32_t index = 0; index < server_count; ++index) {
      const config::NodeConfig& server = config.replicas[index];
      host_.connect({Role::kReplica, index}, server.get_client_address(), server.key);
    }
    host_.start(*this);
  }

  [[nodiscard]] bool is_ready() const { return missing_link_count_ == 0; }
  void reconnect() { host_.close_all_links(); }

  bool submit_order(std::string_view payload) {
    if (payloads_.size() >= kMaxPayloadBytesPerFrame && !send_frame()) {
      return false;
    }
    append_bytes(payloads_, to_byte_view(payload));
    ++submitted_count_;
    host_.request_poll();
    return true;
  }

  void on_link_up(wire::LinkId link, Principal peer, bool /*is_outgoing*/) override {
    --missing_link_count_;
    if (peer.index == 0) {
      link_ = link;
      sent_count_ = echoed_count_;
      in_flight_frame_count_ = 0;
    }
  }

  void on_link_down(wire::LinkId link) override {
    ++missing_link_count_;
    if (link_ == link) {
      link_.reset();
    }
  }

  void on_frame(wire::LinkId /*link*/, ByteView frame) override {
    const auto message = wire::decode_message<std::variant<EchoFrame>>(frame);
    if (!message) {
      return;
    }
    const auto& echo = std::get<EchoFrame>(*message);
    --in_flight_frame_count_;
    while (echoed_count_ < std::min(echo.last_order_number, sent_count_)) {
      on_outcome_({.order_number = ++echoed_count_,
                   .status = OrderStatus::kCommitted,
                   .message_delays = echo.path.add_message().message_delays});
    }
  }

  TimePoint poll() override {
    send_frame();
    return kNoDeadline;
  }

 private:
  bool send_frame() {
    if (!link_ || sent_count_ == submitted_count_ || in_flight_frame_count_ >= kMaxFramesInFlight) {
      return false;
    }
    host_.send(*link_, EchoFrame{submitted_count_, wire::CausalPath().add_message(), payloads_});
    payloads_.clear();
    sent_count_ = submitted_count_;
    ++in_flight_frame_count_;
    return true;
  }

  net::TlsHost host_;
  std::function<void(const OrderOutcome&)> on_outcome_;
  uint32_t missing_link_count_;
  std::optional<wire::LinkId> link_;
  Bytes payloads_;
  uint64_t submitted_count_ = 0;
  uint64_t sent_count_ = 0;
  uint64_t echoed_count_ = 0;
  size_t in_flight_frame_count_ = 0;
};

class EchoTransport final : public Transport {
 public:
  Result<> connect_clients(const TransportOptions& options) {
    const auto config = config::load_config(options.cluster_directory);
    FENCELINE_RETURN_IF_ERROR(config);
    auto loop = net::EventLoop::create({.busy_poll = options.busy_poll});
    FENCELINE_RETURN_IF_ERROR(loop);
    loop_ = std::move(*loop);
    auto dialer = net::Dialer::create(*loop_);
    FENCELINE_RETURN_IF_ERROR(dialer);
    dialer_ = std::move(*dialer);
    // The ingress and the standby.
    constexpr uint32_t kServerCount = 2;
    for (uint32_t index = 0; index < options.client_ids.size(); ++index) {
      const auto key =
          config::load_key(options.cluster_directory, {Role::kClient, options.client_ids[index]});
      FENCELINE_RETURN_IF_ERROR(key);
      clients_.emplace_back(*loop_, *dialer_, *config, *key, kServerCount,
                            std::bind_front(options.on_outcome, index));
    }
    return {};
  }

  void poll(Duration timeout) override {
    loop_->run_once(std::chrono::steady_clock::now() + timeout);
  }

  [[nodiscard]] Result<> check_readiness() const override {
    if (!std::all_of(clients_.begin(), clients_.end(), std::mem_fn(&EchoClient::is_ready))) {
      return make_error(ErrorCode::kTimeout, "a client cannot connect to the echo servers");
    }
    return {};
  }

  bool submit_order(uint32_t client_index, std::string_view payload) override {
    return clients_[client_index].submit_order(payload);
  }

  void reconnect_client(uint32_t client_index) override { clients_[client_index].reconnect(); }

 private:
  std::unique_ptr<net::EventLoop> loop_;
  std::unique_ptr<net::Dialer> dialer_;
  std::deque<EchoClient> clients_;
};

}  // namespace

Result<std::unique_ptr<Transport>> create_echo_transport(const TransportOptions& options) {
  auto transport = std::make_unique<EchoTransport>();
  FENCELINE_RETURN_IF_ERROR(transport->connect_clients(options));
  return transport;
}

}  // namespace fenceline::bench
