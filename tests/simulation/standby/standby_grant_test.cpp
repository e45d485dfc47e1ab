// What the memory nodes accept from the holder of a mirror's key.
#include "config/mirror_key.h"
#include "sites.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

constexpr MirrorId kOrdinaryMirror{0};
constexpr MirrorId kStandbyMirror{1};

SimulationOptions make_options() {
  SimulationOptions options = make_one_mirror_options();
  options.cluster.mirror_count = 1;
  return options;
}

class StandbyGrantTest : public testing::Test {
 protected:
  // A scripted peer presents no signature, so the nodes must have its key in their cluster file.
  void SetUp() override {
    std::ranges::for_each(simulation.get_memory_nodes(), &Process::restart);
    ASSERT_TRUE(simulation.wait_until_ready());
  }

  template <typename Message>
  void send_as_mirror(MirrorId id, const Message& message) {
    ScriptedPeer& peer = simulation.add_scripted_peer(to_principal(id));
    peer.set_link_format(wire::kCurrentFormat);
    for (const Process* node : simulation.get_memory_nodes()) {
      peer.send_frame(node->get_principal(), wire::encode_message(message, wire::kCurrentFormat));
    }
    simulation.run_for(200ms);
  }

  // Another list, with the key of `signed_mirror` as the operator has signed it with `number`.
  memory::StandbyContacts make_contacts(MirrorId signed_mirror, uint64_t number) {
    config::ClusterConfig config = simulation.get_config();
    config::sign_mirror_key(config, signed_mirror, number, simulation.get_key(kOperatorPrincipal));
    memory::StandbyContacts contacts = memory::make_standby_contacts(config);
    ++contacts.mirrors.front().address.port;
    contacts.sender_key = config.mirrors.at(signed_mirror).node.get_certified_key();
    return contacts;
  }

  bool is_stored(const memory::StandbyContacts& contacts) {
    return sum_metric(simulation.get_memory_nodes(), "standby_checksum") ==
           5 * memory::compute_standby_checksum(contacts.mirrors);
  }

  Sites sites{make_options()};
  Simulation& simulation = sites.simulation;
};

TEST_F(StandbyGrantTest, OnlyAStandbyMirrorWithAHigherNumberReplacesTheList) {
  const memory::StandbyContacts current = memory::make_standby_contacts(simulation.get_config());
  const uint64_t number = memory::find_standby_number(simulation.get_config());
  ASSERT_TRUE(is_stored(current));

  memory::StandbyContacts unnumbered = make_contacts(kStandbyMirror, number);
  send_as_mirror(kStandbyMirror, unnumbered);
  unnumbered.sender_key.reset();
  send_as_mirror(kStandbyMirror, unnumbered);
  send_as_mirror(kOrdinaryMirror, make_contacts(kOrdinaryMirror, number + 1));
  const memory::StandbyContacts later = make_contacts(kStandbyMirror, number + 1);
  send_as_mirror(kOrdinaryMirror, later);
  EXPECT_TRUE(is_stored(current));

  send_as_mirror(kStandbyMirror, later);
  EXPECT_TRUE(is_stored(later));
}

TEST_F(StandbyGrantTest, ListWithoutANumberCountsAfterTheStandbyIsForgotten) {
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_memory_nodes(),
               memory::OperatorRequest{memory::VoteWithoutStandby{.should_forget_standby = true}});
  simulation.run_for(200ms);
  ASSERT_TRUE(is_stored({}));
  const memory::StandbyContacts contacts = memory::make_standby_contacts(simulation.get_config());
  send_as_mirror(kStandbyMirror, contacts);
  EXPECT_TRUE(is_stored(contacts));
}

TEST_F(StandbyGrantTest, MirrorPlacesOnlyItsOwnArchiveHold) {
  const memory::ArchiveHold hold{.mirror = kOrdinaryMirror, .archive_number = 1};
  const auto has_hold = [&] {
    return simulation.get_memory_node(0).get_metrics().contains("unarchived_bytes");
  };
  send_as_mirror(kStandbyMirror, hold);
  EXPECT_FALSE(has_hold());
  send_as_mirror(kOrdinaryMirror, hold);
  EXPECT_TRUE(has_hold());
}

}  // namespace
}  // namespace fenceline::simulation
