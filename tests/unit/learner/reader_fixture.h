// Test support: a MemoryClient whose five memory nodes the test scripts.
#pragma once

#include "learner/memory_client.h"
#include "scripted_memory.h"

namespace fenceline::learner {

inline constexpr Epoch kFastEpoch{0, 1};
inline constexpr Epoch kBackupEpoch{0, 2};
inline constexpr Epoch kNextEpoch{1, 1};

struct ReaderFixture {
  using Nodes = std::vector<uint32_t>;
  static inline const Nodes kAllNodes = {0, 1, 2, 3, 4};

  ReaderFixture() {
    for (const uint32_t node : kAllNodes) {
      client.on_link_up(get_memory_link(node), to_principal(MemoryNodeId{node}), true);
    }
    send_from(kAllNodes, make_table(kFastEpoch));
  }

  template <typename Message>
  void send_from(const Nodes& nodes, const Message& message) {
    for (const uint32_t node : nodes) {
      client.on_frame(get_memory_link(node), wire::encode_message(message));
    }
    client.update_decision();
  }

  void report_log(const Nodes& nodes, const ScriptedLog& log, uint64_t first_index = 0,
                  bool has_payloads = true) {
    send_from(nodes, memory::LogReport{log.get_run(first_index, has_payloads), {}});
  }

  RecordingHost host;
  const config::ClusterConfig& config = get_test_cluster().config;
  MemoryClient client{host, config, 0};
  const ScriptedLog fast_log = ScriptedLog::open_first(kFastEpoch);
  const ScriptedLog backup_log = ScriptedLog::open_first(kBackupEpoch);
};

}  // namespace fenceline::learner
