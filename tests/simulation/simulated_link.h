// The operator's blocking link to one server. It runs the simulation while it waits for a frame.
#pragma once

#include "base/error.h"
#include "history/node_link.h"
#include "simulation/simulation.h"

namespace fenceline::simulation {

class SimulatedLink final : public history::NodeLink {
 public:
  // `peer` is the operator's process for this link. `frame_hook` runs before each frame is sent.
  SimulatedLink(Simulation& simulation, ScriptedPeer& peer, Principal server,
                std::function<void(ByteView)> frame_hook,
                Duration timeout = std::chrono::seconds(2))
      : simulation_(simulation),
        peer_(peer),
        server_(server),
        frame_hook_(std::move(frame_hook)),
        timeout_(timeout) {
    peer_.set_link_format(get_format());
  }
  ~SimulatedLink() override { peer_.crash(); }

  Result<> send_frame(ByteView frame) override {
    frame_hook_(frame);
    peer_.send_frame(server_, copy_bytes(frame));
    return {};
  }

  Result<Bytes> receive_frame() override {
    const auto has_frame = [this] { return read_count_ < peer_.get_frames().size(); };
    has_timed_out_ = has_timed_out_ || !simulation_.run_until(has_frame, timeout_);
    if (has_timed_out_) {
      return make_error(ErrorCode::kTimeout, "no reply within {} s",
                        timeout_ / std::chrono::seconds(1));
    }
    return peer_.get_frames()[read_count_++].second;
  }

 private:
  Simulation& simulation_;
  ScriptedPeer& peer_;
  Principal server_;
  std::function<void(ByteView)> frame_hook_;
  Duration timeout_;
  size_t read_count_ = 0;
  // Permanent, as in the link of history::open_remote_link.
  bool has_timed_out_ = false;
};

}  // namespace fenceline::simulation
