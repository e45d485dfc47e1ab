// A layer between a Host and an Endpoint: it is the Endpoint of the one and the Host of the other.
// It forwards every call that a subclass does not override.
//
// Thread: the host's.
#pragma once

#include "wire/endpoint.h"

namespace fenceline::wire {

class LinkAdapter : public Host, public Endpoint {
 public:
  LinkAdapter(const LinkAdapter&) = delete;
  LinkAdapter& operator=(const LinkAdapter&) = delete;

  [[nodiscard]] TimePoint get_time() const override { return host_.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const override { return host_.get_wall_time(); }
  [[nodiscard]] Duration get_uptime() const override { return host_.get_uptime(); }
  void fill_random(MutableByteView output) override { host_.fill_random(output); }
  [[nodiscard]] Duration get_receive_delay() const override { return host_.get_receive_delay(); }
  void write_log(LogLevel level, std::string_view message) override {
    host_.write_log(level, message);
  }
  void connect(Principal peer, const Address& address, const crypto::PublicKey& key) override {
    host_.connect(peer, address, key);
  }
  void run_in_background(const std::function<void()>& task) override {
    host_.run_in_background(task);
  }
  void request_restart() override { host_.request_restart(); }
  void disconnect(Principal peer) override { host_.disconnect(peer); }
  void close_link(LinkId link) override { host_.close_link(link); }
  [[nodiscard]] MutableByteView allocate_frame(LinkId link, size_t size) override {
    return host_.allocate_frame(link, size);
  }
  [[nodiscard]] MutableByteView allocate_unreliable_frame(LinkId link, size_t size) override {
    return host_.allocate_unreliable_frame(link, size);
  }
  [[nodiscard]] size_t get_backlog_bytes(LinkId link) const override {
    return host_.get_backlog_bytes(link);
  }
  void set_reading(LinkId link, bool is_enabled) override { host_.set_reading(link, is_enabled); }
  [[nodiscard]] uint64_t get_received_byte_count(LinkId link) const override {
    return host_.get_received_byte_count(link);
  }
  [[nodiscard]] FormatLevel get_link_format(LinkId link) const override {
    return host_.get_link_format(link);
  }
  [[nodiscard]] size_t start_shards(const ShardFactory& create_shard) override {
    return host_.start_shards(create_shard);
  }
  [[nodiscard]] ShardRoute get_shard_route(LinkId link) const override {
    return host_.get_shard_route(link);
  }
  [[nodiscard]] MutableByteView allocate_shard_frame(uint32_t shard_index, size_t size) override {
    return host_.allocate_shard_frame(shard_index, size);
  }

  [[nodiscard]] std::optional<Principal> identify_peer(
      const crypto::PublicKey& key) const override {
    return endpoint_->identify_peer(key);
  }
  [[nodiscard]] uint64_t start_registry_barrier() override {
    return endpoint_->start_registry_barrier();
  }
  [[nodiscard]] bool has_passed_registry_barrier(uint64_t barrier) const override {
    return endpoint_->has_passed_registry_barrier(barrier);
  }
  void on_link_up(LinkId link, Principal peer, bool is_outgoing) override {
    endpoint_->on_link_up(link, peer, is_outgoing);
  }
  void on_link_down(LinkId link) override { endpoint_->on_link_down(link); }
  void on_connect_failed(Principal peer, const Error& error) override {
    endpoint_->on_connect_failed(peer, error);
  }
  void on_unexpected_key(Principal peer, const CertifiedKey& key) override {
    endpoint_->on_unexpected_key(peer, key);
  }
  void on_frame(LinkId link, ByteView frame) override { endpoint_->on_frame(link, frame); }
  void on_shard_frame(uint32_t shard_index, ByteView frame) override {
    endpoint_->on_shard_frame(shard_index, frame);
  }
  TimePoint poll() override { return endpoint_->poll(); }
  [[nodiscard]] LatencyRole get_latency_role() const override {
    return endpoint_->get_latency_role();
  }
  void collect_metrics(Metrics& metrics) const override { endpoint_->collect_metrics(metrics); }

 protected:
  explicit LinkAdapter(Host& host) : host_(host) {}

  // Must precede the host's first call.
  void set_endpoint(Endpoint& endpoint) { endpoint_ = &endpoint; }
  [[nodiscard]] Host& get_host() const { return host_; }
  [[nodiscard]] Endpoint& get_endpoint() const { return *endpoint_; }

 private:
  Host& host_;
  Endpoint* endpoint_ = nullptr;
};

}  // namespace fenceline::wire
