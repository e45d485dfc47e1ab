// Processes of this release and of the next one in one simulation. check_promises compares the
// decisions and the signed checkpoints of all correct replicas.
#include <gmock/gmock.h>

#include "next_release_cores.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

const Release& get_next_cores() { return next_release::get_next_release()->cores; }

uint64_t read_counter(const std::string& name) {
  Metrics metrics;
  next_release::get_next_release()->collect_metrics(metrics);
  return metrics.get_value("next_release_" + name + "_total");
}

// The parameter is the seed.
class MixedReleases : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.start_load();
  }

  void restart_processes(const ProcessGroup& processes, const Release& release) {
    for (Process* process : processes) {
      process->crash();
      process->set_release(release);
      simulation.run_for(10ms);
      process->start();
      ASSERT_TRUE(process->is_running()) << process->get_name();
      simulation.run_for(200ms);
      ASSERT_TRUE(simulation.wait_until([&] {
        return sum_metric(simulation.get_memory_nodes(), "healthy") == 5 &&
               sum_metric(simulation.get_replicas(), "committing") == 5;
      }));
    }
  }

  void apply_change(const decltype(config::RegistryChange::action)& action) {
    operator_peer.restart();
    operator_peer.send_to(simulation.get_replicas(),
                          session::RegistryChangeRequest{config::sign_statement(
                              config::RegistryChange{++change_count, action},
                              simulation.get_config().id, operator_peer.get_key())});
    ASSERT_TRUE(simulation.wait_until([&] {
      return sum_metric(simulation.get_replicas(), "registry_number") == 5 * change_count;
    }));
  }

  void add_client() {
    const auto id = static_cast<uint8_t>(100 + change_count);
    apply_change(config::AddClient{ClientId{id}, crypto::PrivateKey({id}).get_public_key()});
  }

  // Returns whether every memory node has stored a later checkpoint.
  bool wait_for_checkpoint() {
    const uint64_t last_slot = simulation.get_leader().get_metric("last_slot");
    return simulation.wait_until([&] {
      return std::ranges::all_of(simulation.get_memory_nodes(), [&](const Process* node) {
        return node->get_metric("trim_slot") > last_slot;
      });
    });
  }

  Simulation simulation{{.seed = GetParam()}};
  ScriptedPeer& operator_peer = simulation.add_scripted_peer(kOperatorPrincipal);
  uint64_t change_count = 0;
};

TEST_P(MixedReleases, AgreeWhileLiarsAppendTheNewEntryKindEarly) {
  const uint64_t field_count = read_counter("received_fields");
  restart_processes(simulation.get_replicas({1, 3}), get_next_cores());
  restart_processes(simulation.get_memory_nodes({0, 3}), get_next_cores());
  restart_processes(simulation.get_subscribers(), get_next_cores());
  simulation.add_subscriber();
  const uint64_t term = simulation.get_epoch().term;
  const std::array liars{&simulation.get_leader(), &simulation.get_replica((term + 1) % 5)};
  for (ReplicaProcess* liar : liars) {
    liar->set_behavior(faulty::Behavior::kLaterFormat);
  }
  simulation.run_for(2s);

  EXPECT_TRUE(wait_for_checkpoint());
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  // Each liar led one term. Their bundles made no correct leader write a malformed batch.
  EXPECT_EQ(simulation.get_epoch().term, term + 2);
  EXPECT_GT(read_counter("received_fields"), field_count);
}

TEST_P(MixedReleases, LeaderOfTheNextReleaseRefusesTheNewEntryKindEarly) {
  restart_processes(simulation.get_replicas(), get_next_cores());
  const uint64_t term = simulation.get_epoch().term;
  for (uint32_t offset : {3, 4}) {
    simulation.get_replica((term + offset) % 5).set_behavior(faulty::Behavior::kLaterFormat);
  }
  simulation.run_for(1s);

  EXPECT_GT(sum_metric(simulation.get_replicas(), "lies_told_total"), 0);
  EXPECT_EQ(simulation.get_epoch().term, term);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_P(MixedReleases, NodesGoBackUntilTheFormatIsActiveAndThenUseIt) {
  const uint64_t entry_count = read_counter("applied_entries");
  const uint64_t record_count = read_counter("written_records");
  ProcessGroup nodes = simulation.get_replicas();
  std::ranges::copy(simulation.get_memory_nodes(), std::back_inserter(nodes));
  restart_processes(nodes, get_next_cores());
  add_client();
  ASSERT_TRUE(wait_for_checkpoint());
  restart_processes(nodes, get_linked_release());
  restart_processes(nodes, get_next_cores());
  EXPECT_EQ(read_counter("applied_entries"), entry_count);
  EXPECT_EQ(read_counter("written_records"), record_count);

  const config::ActivateFormat activation{get_next_cores().newest_format};
  apply_change(activation);
  // The other nodes learn it from this one.
  operator_peer.send_to(simulation.get_memory_nodes({2}), memory::OperatorRequest{activation});
  simulation.run_for(200ms);
  add_client();
  ASSERT_TRUE(wait_for_checkpoint());
  EXPECT_GE(read_counter("applied_entries"), entry_count + 5);
  EXPECT_GT(read_counter("written_records"), record_count);
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes(), "store_format"), 5 * activation.format);

  SubscriberProcess& subscriber = simulation.get_subscriber(0);
  ASSERT_TRUE(subscriber.get_error());
  EXPECT_THAT(subscriber.get_error()->message,
              HasSubstr(fmt::format("format 9 after slot {},", subscriber.get_next_slot() - 1)));
  restart_processes({&subscriber}, get_next_cores());

  MemoryProcess& node = simulation.get_memory_node(0);
  node.set_release(get_linked_release());
  node.restart();
  EXPECT_FALSE(node.is_running());
  const uint64_t read_count = read_counter("read_records");
  restart_processes({&node, &simulation.get_leader()}, get_next_cores());
  EXPECT_GT(read_counter("read_records"), read_count);
  simulation.set_subscriber_release(get_next_cores());
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, MixedReleases, testing::Range<uint64_t>(1, 4),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace fenceline::simulation
