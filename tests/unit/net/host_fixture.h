// Hosts with recording endpoints on one event loop, linked over loopback.
#pragma once

#include <deque>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "harness/port_range.h"
#include "net/socket.h"
#include "net/tls_host.h"

namespace fenceline::net {

using harness::kLoopbackHost;

inline constexpr Principal kServerPrincipal{Role::kReplica, 0};
inline constexpr Principal kPeerPrincipal{Role::kReplica, 1};

// Cycles through a range that stays reserved until the process exits.
inline uint16_t allocate_port() {
  static const harness::PortRange ports = harness::PortRange::reserve().value();
  static uint32_t allocation_count = 0;
  return ports.get_base_port() + allocation_count++ % config::kPortRangeSize;
}

struct RecordingNode final : wire::Endpoint {
  RecordingNode(EventLoop& loop, Dialer& dialer, const crypto::PrivateKey& private_key,
                HostOptions options)
      : key(private_key), host(loop, dialer, key, std::move(options)) {
    host.start(*this);
  }

  [[nodiscard]] std::optional<Principal> identify_peer(
      const crypto::PublicKey& peer_key) const override {
    identified_key = peer_key;
    return peer_identity;
  }
  [[nodiscard]] uint64_t start_registry_barrier() override { return ++started_barrier_count; }
  [[nodiscard]] bool has_passed_registry_barrier(uint64_t barrier) const override {
    return barrier <= passed_barrier_count;
  }
  void on_link_up(wire::LinkId link, Principal /*peer*/, bool is_outgoing) override {
    outgoing_link = is_outgoing ? link : outgoing_link;
    opened_links.push_back(link);
  }
  void on_link_down(wire::LinkId link) override { closed_links.push_back(link); }
  void on_connect_failed(Principal /*peer*/, const Error& error) override {
    errors.push_back(error);
  }
  void on_frame(wire::LinkId /*link*/, ByteView frame) override {
    frames.push_back(copy_bytes(frame));
  }
  TimePoint poll() override {
    ++poll_count;
    return handle_poll ? handle_poll() : kNoDeadline;
  }
  void collect_metrics(Metrics& metrics) const override {
    metrics.add_counter("frames_total", frames.size());
  }

  void listen(ListenOptions options = {}) {
    options.address = {kLoopbackHost,
                       options.address.port != 0 ? options.address.port : allocate_port()};
    address = {kLoopbackHost, host.listen(options).value()};
  }
  void connect_to(const RecordingNode& server) {
    host.connect(kServerPrincipal, server.address, server.key.get_public_key());
  }
  // Sends on the newest link.
  void send_frame(ByteView frame) {
    wire::Writer(host.allocate_frame(opened_links.back(), frame.size())).write_raw(frame);
    host.request_poll();
  }
  [[nodiscard]] size_t get_backlog_bytes() const {
    return host.get_backlog_bytes(opened_links.back());
  }
  [[nodiscard]] uint64_t get_close_count(CloseCause cause) const {
    return host.collect_metrics().get_value("closed_links_total", to_string(cause));
  }

  crypto::PrivateKey key;
  TlsHost host;
  wire::Address address;
  std::optional<Principal> peer_identity = kPeerPrincipal;
  mutable crypto::PublicKey identified_key{};
  std::function<TimePoint()> handle_poll;
  wire::LinkId outgoing_link;
  std::vector<wire::LinkId> opened_links;
  std::vector<wire::LinkId> closed_links;
  std::vector<Error> errors;
  std::vector<Bytes> frames;
  size_t poll_count = 0;
  uint64_t started_barrier_count = 0;
  uint64_t passed_barrier_count = UINT64_MAX;
};

class HostTest : public testing::Test {
 protected:
  std::unique_ptr<RecordingNode> create_node(
      HostOptions options = {}, const crypto::PrivateKey& key = crypto::PrivateKey::generate()) {
    return std::make_unique<RecordingNode>(*loop, *dialer, key, std::move(options));
  }

  // Runs the loop until `condition` holds. Returns false after a timeout.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = loop->get_time() + std::chrono::seconds(60);
    while (!condition()) {
      if (loop->get_time() > deadline) {
        return false;
      }
      loop->run_once(loop->get_time() + std::chrono::milliseconds(1));
    }
    return true;
  }

  // Returns a stream to `server` on which the test controls every byte.
  Result<AuthenticatedStream> dial_stream(const RecordingNode& server,
                                          FormatLevel format = wire::kCurrentFormat) {
    return dial_stream(
        {server.address, server.key.get_public_key(), LinkClass::kNode,
         std::make_shared<TlsIdentity>(crypto::PrivateKey::generate(), config::ClusterId{},
                                       wire::LinkFormats{format, format})});
  }
  Result<AuthenticatedStream> dial_stream(DialRequest request) {
    std::deque<Result<AuthenticatedStream>> results;
    const auto receiver = std::make_shared<DialReceiver>(
        [&](Result<AuthenticatedStream> result) { results.push_back(std::move(result)); });
    request.receiver = receiver;
    dialer->dial(std::move(request));
    EXPECT_TRUE(run_until([&] { return !results.empty(); }));
    return std::move(results.at(0));
  }

  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  std::unique_ptr<Dialer> dialer = Dialer::create(*loop).value();
};

}  // namespace fenceline::net
