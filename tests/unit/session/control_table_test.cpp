#include <gmock/gmock.h>

#include "log_fixture.h"

namespace fenceline::session {
namespace {

using namespace log_fixture;
using config::ClientSet;
using testing::ElementsAre;

// Its three low bits are the listed clients, and the fourth makes it a complement.
ClientSet make_set(uint32_t bits) {
  ClientSet set{.is_complement = (bits & 8U) != 0};
  for (uint32_t client = 0; client < 3; ++client) {
    if ((bits >> client & 1U) != 0) {
      set.clients.push_back({client});
    }
  }
  return set;
}

TEST(ControlTableTest, SuspensionChangesExactlyItsClients) {
  for (uint32_t bits = 0; bits < 512; ++bits) {
    const ClientSet before = make_set(bits % 16);
    const config::SetSuspension action{make_set(bits / 16 % 16), bits >= 256};
    ControlTable table{before};
    table.set_suspension(action);
    ASSERT_TRUE(table.suspended_clients.is_valid());
    for (ClientId client; client.value < 4; ++client.value) {
      ASSERT_EQ(table.is_suspended(client), action.clients.contains_client(client)
                                                ? action.is_suspended
                                                : before.contains_client(client));
    }
  }
}

TEST(ControlTableTest, InvalidClientsChangeNothing) {
  ControlTable table;
  table.set_suspension({{.clients = {kBob, kAlice}}, true});
  table.set_suspension({{.clients = {{config::kMaxClientCount}}}, true});
  table.set_limit({{config::kMaxClientCount}, {1, 1}}, 1);
  EXPECT_EQ(wire::encode(table), wire::encode(ControlTable{}));
}

class SuspensionTest : public testing::Test, public LogFixture {
 protected:
  void apply_suspension(const ClientSet& clients, bool is_suspended) {
    apply_entries({make_registry_entry(
        {state.get_registry_number() + 1, config::SetSuspension{clients, is_suspended}})});
  }
};

// A lying ingress can append both the held orders and the opening.
TEST_F(SuspensionTest, SkipsOpeningsUntilItIsLiftedAndEarlierOrdersForGood) {
  SessionWriter first_session(kAlice, 1);
  apply_entries({first_session.make_move()});
  const Bytes held_orders = first_session.make_orders();
  apply_suspension({.clients = {kAlice}}, true);
  EXPECT_THAT(close_causes, ElementsAre(CloseCause::kSuspended));
  const Bytes opening = SessionWriter(kAlice, 2).make_move();
  apply_entries({held_orders, first_session.make_move(), opening});
  EXPECT_EQ(state.get_skipped_entry_count(), 3U);

  apply_suspension({.clients = {kAlice}}, false);
  apply_entries({held_orders, opening});
  EXPECT_FALSE(state.find_client(kAlice)->is_session_open);
  const WallTime resumption_time = state.find_client(kAlice)->resumption_time;
  SessionWriter second_session(kAlice, 2, Numbering::kContinue, 1, std::nullopt, resumption_time);
  apply_entries({second_session.make_move(), held_orders});
  EXPECT_TRUE(state.find_client(kAlice)->has_open_session(2));
  EXPECT_EQ(state.get_last_slot(), 0U);
}

TEST_F(SuspensionTest, RemovesOnlyItsClientsFromASharedLease) {
  const crypto::PublicKey key{7};
  apply_entries({SessionWriter(kAlice, 1, Numbering::kContinue, 1, key).make_move(),
                 SessionWriter(kBob, 1, Numbering::kContinue, 1, key).make_move()});
  apply_suspension({.clients = {kAlice}}, true);
  EXPECT_FALSE(state.find_client(kAlice)->lease);
  ASSERT_EQ(state.get_leases().leases.size(), 1U);
  EXPECT_THAT(state.get_leases().leases[0].clients, ElementsAre(kBob));
  apply_suspension({.is_complement = true}, true);
  EXPECT_TRUE(state.get_leases().leases.empty());
}

TEST_F(SuspensionTest, HaltCoversALaterRegistrationAndANewKey) {
  apply_suspension({.is_complement = true, .clients = {kBob}}, true);
  const crypto::PublicKey key = crypto::PrivateKey(crypto::Secret{9}).get_public_key();
  apply_entries({make_registry_entry({2, config::AddClient{kAlice, key}})});
  StateMachine restored(config);
  ASSERT_TRUE(restored.restore_checkpoint(state.encode_checkpoint()));
  EXPECT_TRUE(restored.get_controls().is_suspended(kAlice));
  EXPECT_TRUE(restored.get_controls().is_suspended({100}));
  EXPECT_FALSE(restored.get_controls().is_suspended(kBob));
}

}  // namespace
}  // namespace fenceline::session
