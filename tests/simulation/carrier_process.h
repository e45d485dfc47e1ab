// The host of one client::Carrier at a time. It is a Process so that network faults apply to it.
// Its crash is the loss of the link.
#pragma once

#include "client/routing/carrier.h"
#include "simulation/process.h"

namespace fenceline::simulation {

class CarrierProcess final : public Process {
 public:
  using Process::Process;

  [[nodiscard]] bool is_available() const { return carrier_ == nullptr; }
  // Runs `carrier` until the result is destroyed. Requires is_available().
  [[nodiscard]] client::CarrierHost start_carrier(const crypto::PrivateKey& key,
                                                  wire::Endpoint& carrier) {
    carrier_ = &carrier;
    set_key(key, {});
    start();
    const auto stop_carrier = [](CarrierProcess* process) {
      process->carrier_ = nullptr;
      process->crash();
    };
    return {std::shared_ptr<CarrierProcess>(this, stop_carrier), [this] { request_round(); }};
  }

 private:
  wire::Endpoint* create_endpoint() override { return carrier_; }
  void destroy_endpoint() override {
    if (carrier_ != nullptr) {
      carrier_->on_link_down({});
      carrier_->poll();
    }
  }

  wire::Endpoint* carrier_ = nullptr;
};

}  // namespace fenceline::simulation
