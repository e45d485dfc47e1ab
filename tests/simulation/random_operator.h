// An operator who gives the commands of `fenceline admin` at random, in the middle of other faults.
#pragma once

#include "simulation/access_planner.h"
#include "simulation/fault_budget.h"

namespace fenceline::simulation {

// Longer than a run, so retention removes only history that was written with clocks set back.
inline constexpr Duration kRetentionAge = std::chrono::minutes(3);

class RandomOperator {
 public:
  RandomOperator(Simulation& simulation, FaultBudget& budget)
      : simulation_(simulation),
        random_(simulation.get_random()),
        budget_(budget),
        peer_(simulation.add_scripted_peer(kOperatorPrincipal)) {}

  // These commands are sent once, and sometimes to only a part of the nodes.
  void transfer_leadership();
  void set_retention();

  // These are repeated until they complete, and do nothing while an earlier one has not.
  void change_client_registry();
  void replace_node();
  // All of the simulation's subscribers then use the new key file.
  void add_subscriber();
  void rotate_stream_key();
  void limit_client();
  // It also resumes the client, and restarts its process.
  void suspend_client();

  // While a key is replaced or a client is suspended, one process may be closed.
  [[nodiscard]] bool is_locking_out_client() const {
    return rekeyed_client_ != nullptr || suspended_client_ != nullptr;
  }
  [[nodiscard]] bool has_pending_change() const { return pending_change_.has_value(); }
  // As the operator's log records them.
  [[nodiscard]] const std::vector<config::SignedRegistryChange>& get_completed_changes() const {
    return completed_changes_;
  }

 private:
  [[nodiscard]] ProcessGroup choose_recipients(const ProcessGroup& nodes);
  void send_command(const memory::OperatorRequest& request, std::string_view description);
  void start_change(const decltype(config::RegistryChange::action)& action);
  void sign_change(const config::RegistryChange& change);
  void poll_change();
  void resume_client();
  [[nodiscard]] bool poll_replicas();
  [[nodiscard]] bool poll_memory_nodes();

  Simulation& simulation_;
  Random& random_;
  FaultBudget& budget_;
  ScriptedPeer& peer_;
  AccessPlanner access_{simulation_};
  uint64_t change_count_ = 0;
  std::optional<config::SignedRegistryChange> pending_change_;
  // The history generation in which `pending_change_` was signed.
  uint64_t signing_generation_ = 0;
  std::vector<config::SignedRegistryChange> completed_changes_;
  ClientProcess* rekeyed_client_ = nullptr;
  ClientProcess* suspended_client_ = nullptr;
  bool is_change_decided_ = false;
  crypto::Secret new_key_seed_{};
};

}  // namespace fenceline::simulation
