// A CommandTest that restores the memory nodes from a backup while the replicas keep running.
#pragma once

#include "command_fixture.h"

namespace fenceline {

class RestoreTest : public CommandTest {
 protected:
  // Slots 1 and 2 are in the backup; 3 and 4 are not.
  void trade_across_backup() {
    submit_lines(0, "kept 1\nkept 2\n");
    run_successfully({"backup", "--output", get_cluster().get_directory() / "backup"});
    submit_lines(0, "old 3\nold 4\n");
  }

  // Stops all memory nodes, and starts the first `restored_count` from the backup.
  void restore_memory_nodes(uint32_t restored_count = 5) {
    get_cluster().kill_nodes(list_nodes(Role::kMemoryNode));
    for (uint32_t id = 0; id < restored_count; ++id) {
      require_value(get_cluster().erase_disk({id}));
      run_successfully({"restore", "--input", get_cluster().get_directory() / "backup", "--id",
                        std::to_string(id)});
      start_memory_node(id);
    }
  }

  void start_memory_node(uint32_t id) {
    require_value(get_cluster().start_node({Role::kMemoryNode, id}));
    std::ignore = query_metric({Role::kMemoryNode, id}, "waiting");
  }

  std::string accept_loss() {
    return run_successfully({"admin", "accept-loss", "--keep-unproven"});
  }
};

}  // namespace fenceline
