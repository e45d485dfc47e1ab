// A wire::Host that forwards every call to another, except that it keeps the frames.
// Thread: the core thread.
#pragma once

#include <vector>

#include "wire/endpoint.h"

namespace fenceline::faulty {

class CapturingHost final : public wire::Host {
 public:
  explicit CapturingHost(wire::Host& host) : host_(host) {}

  // While this is off, frames go straight to the other host at no cost.
  void set_capturing(bool is_enabled) { is_capturing_ = is_enabled; }

  // Calls visit(link, frame) for each captured frame, in order, and forgets them.
  template <typename Visit>
  void drain_frames(const Visit& visit) {
    ByteView remaining = bytes_;
    for (const auto& [link, size] : frames_) {
      visit(link, remaining.first(size));
      remaining = remaining.subspan(size);
    }
    frames_.clear();
    bytes_.clear();
  }

  [[nodiscard]] MutableByteView allocate_frame(wire::LinkId link, size_t size) override {
    if (!is_capturing_) {
      return host_.allocate_frame(link, size);
    }
    frames_.emplace_back(link, size);
    bytes_.resize(bytes_.size() + size);
    return MutableByteView(bytes_).last(size);
  }

  [[nodiscard]] FormatLevel get_link_format(wire::LinkId link) const override {
    return host_.get_link_format(link);
  }
  [[nodiscard]] TimePoint get_time() const override { return host_.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const override { return host_.get_wall_time(); }
  [[nodiscard]] Duration get_receive_delay() const override { return host_.get_receive_delay(); }
  void fill_random(MutableByteView output) override { host_.fill_random(output); }
  void write_log(wire::LogLevel level, std::string_view message) override {
    host_.write_log(level, message);
  }
  void connect(Principal peer, const wire::Address& address,
               const crypto::PublicKey& key) override {
    host_.connect(peer, address, key);
  }
  void request_restart() override { host_.request_restart(); }
  void disconnect(Principal peer) override { host_.disconnect(peer); }
  void close_link(wire::LinkId link) override { host_.close_link(link); }
  [[nodiscard]] size_t get_backlog_bytes(wire::LinkId link) const override {
    return host_.get_backlog_bytes(link);
  }
  void set_reading(wire::LinkId link, bool is_enabled) override {
    host_.set_reading(link, is_enabled);
  }

 private:
  wire::Host& host_;
  bool is_capturing_ = false;
  std::vector<std::pair<wire::LinkId, size_t>> frames_;
  Bytes bytes_;
};

}  // namespace fenceline::faulty
