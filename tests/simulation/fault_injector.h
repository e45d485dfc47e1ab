// Injects random faults that stay inside the fault model. Each run enables a random subset of the
// kinds of fault, because a run with all of them seldom makes enough progress to reach rare states.
//
// Subscriber 0 suffers no fault. It decides everything that any learner could have decided, so a
// later epoch that drops such a decision shows as a violation.
#pragma once

#include "simulation/lying_client.h"
#include "simulation/random_operator.h"

namespace fenceline::simulation {

class FaultInjector {
 public:
  // `simulation` must have one scripted client and at least two subscribers.
  explicit FaultInjector(Simulation& simulation);

  void run_faults(Duration duration);
  // Repairs all faults, then sometimes leaves tolerated ones: liars, stopped nodes and cut links.
  void end_faults();
  // Gives the subscribers a named key, and adds rotations of the stream key to the faults.
  void enable_rotations();
  [[nodiscard]] bool is_locking_out_client() const { return operator_.is_locking_out_client(); }
  [[nodiscard]] bool has_pending_change() const { return operator_.has_pending_change(); }
  [[nodiscard]] const std::vector<config::SignedRegistryChange>& get_completed_changes() const {
    return operator_.get_completed_changes();
  }

 private:
  using Fault = void (FaultInjector::*)();

  void wait_for_trigger(Duration mean_interval);
  // Runs `repair` after a random time, unless end_faults comes first.
  void schedule_repair(std::function<void()> repair);
  [[nodiscard]] Process& choose_process();
  [[nodiscard]] ProcessGroup choose_group();
  [[nodiscard]] ClientProcess& choose_client();
  [[nodiscard]] MemoryProcess& choose_memory_node();
  [[nodiscard]] MirrorProcess& choose_mirror();
  [[nodiscard]] ProcessGroup choose_memory_minority();
  [[nodiscard]] ProcessGroup get_victims();
  [[nodiscard]] ProcessGroup get_correct_replicas();
  void disconnect_groups(const ProcessGroup& left, const ProcessGroup& right);
  void crash_and_restart(Process& process);
  void cut_power(Process& process);
  void stop_spare_nodes();
  void attest_intact_disks();

  void crash_process();
  void crash_group();
  void shut_down_leader();
  void shut_down_client();
  void pause_process();
  void cut_process_power();
  void cut_site_power();
  void wipe_disk();
  void roll_back_disk();
  void roll_back_disk_in_site_restart();
  void damage_disk();
  void slow_down_disk();
  void fill_disk();
  void partition_network();
  void cut_routes();
  void delay_routes();
  void hold_frames();
  void reset_links();
  void limit_reachable_nodes();
  void switch_majority();
  void transfer_leadership() { operator_.transfer_leadership(); }
  void set_retention() { operator_.set_retention(); }
  void change_client_registry() { operator_.change_client_registry(); }
  void rotate_stream_key() { operator_.rotate_stream_key(); }
  void limit_client() { operator_.limit_client(); }
  void suspend_client() { operator_.suspend_client(); }
  void replace_node() { operator_.replace_node(); }
  void start_lie();
  void start_twin();
  void skew_clock();
  void send_client_lie();
  void send_burst();
  void replay_history();
  void wipe_mirror();
  void slow_down_mirror_disk();

  Simulation& simulation_;
  Random& random_;
  Network& network_;
  FaultBudget budget_;
  LyingClient lying_client_;
  RandomOperator operator_;
  std::vector<Fault> enabled_faults_;
  Duration max_fault_duration_;
  // The only replicas that ever lie in this run.
  std::vector<ReplicaProcess*> liars_;
  // A second process with the identity of one replica.
  ReplicaProcess* twin_ = nullptr;
  std::map<uint32_t, SimulatedDisk::Snapshot> disk_snapshots_;
  bool has_ended_ = false;
};

}  // namespace fenceline::simulation
