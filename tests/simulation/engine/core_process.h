// A simulated process for one production core at a time, which the history checker does not record.
#pragma once

#include "simulation/simulation.h"

namespace fenceline::simulation {

template <typename Core>
class CoreProcess final : public Process {
 public:
  // Like a pointer to the core. Its destruction ends the process.
  class Handle {
   public:
    explicit Handle(CoreProcess& process) : process_(&process) {}

    Core* operator->() const { return process_->core_.get(); }

   private:
    struct Deleter {
      void operator()(CoreProcess* process) const { process->crash(); }
    };

    std::unique_ptr<CoreProcess, Deleter> process_;
  };

  CoreProcess(
      Simulation& simulation, std::string name, Principal principal,
      std::function<void()> on_round = [] {})
      : Process(simulation.get_network(),
                {std::move(name), principal, simulation.get_key(principal)}),
        config_(simulation.get_config()),
        on_round_(std::move(on_round)) {}

  // `arguments` follow the host and the configuration in the core's constructor.
  template <typename... Arguments>
  [[nodiscard]] Handle start_core(const Arguments&... arguments) {
    FENCELINE_CHECK(!is_running());
    create_core_ = [=, this] { return std::make_unique<Core>(*this, config_, arguments...); };
    start();
    return Handle(*this);
  }

 private:
  wire::Endpoint* create_endpoint() override {
    core_ = create_core_();
    return core_.get();
  }
  void destroy_endpoint() override { core_.reset(); }
  void on_round_end() override { on_round_(); }

  config::ClusterConfig config_;
  std::function<void()> on_round_;
  std::function<std::unique_ptr<Core>()> create_core_;
  std::unique_ptr<Core> core_;
};

}  // namespace fenceline::simulation
