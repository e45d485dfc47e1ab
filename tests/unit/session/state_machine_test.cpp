#include <numeric>

#include <gmock/gmock.h>

#include "config/config_signatures.h"
#include "config/generation.h"
#include "log_fixture.h"

namespace fenceline::session::log_fixture {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StateMachineTest : public testing::Test, public LogFixture {
 public:
  bool apply_signed_entries(const ReplicaSigner& signer, const Bytes& entries,
                            std::optional<uint64_t> signing_term) {
    Bundle bundle{.ingress = kIngress, .entries = entries};
    bundle.signature = signer.sign_bundle(bundle, signing_term);
    return apply_bundle(bundle);
  }
  [[nodiscard]] OrderNumberBound get_bound() const {
    return state.find_client(kAlice)->series.bound;
  }

  SessionWriter alice{kAlice, 1};
  SessionWriter bob{kBob, 1};
};

TEST_F(StateMachineTest, OrdersTakeConsecutiveSlotsAndMovesTakeNone) {
  apply_entries({alice.make_move(), bob.make_move(), alice.make_orders(3), bob.make_move(),
                 bob.make_orders(2)});
  ASSERT_EQ(records.size(), 5U);
  EXPECT_EQ(records[2].get_first_slot(), 1U);
  EXPECT_EQ(records[3].get_last_slot(), 3U);
  EXPECT_FALSE(records[3].contains_slot(3));
  EXPECT_EQ(records[4].get_attestation(), (Attestation{2, 5, bob.get_digest()}));
}

TEST_F(StateMachineTest, SkipsDuplicatesGapsAndUnknownSessions) {
  const Bytes opening = alice.make_move();
  const Bytes first = alice.make_orders();
  alice.make_orders();
  apply_entries({opening, first, first, alice.make_orders(), bob.make_orders(),
                 encode_entry({EntryKind::kOrders, ClientId{UINT16_MAX}, 1, 0, first}), opening});
  EXPECT_EQ(state.get_last_slot(), 1U);
  EXPECT_EQ(state.get_skipped_entry_count(), 5U);
}

TEST_F(StateMachineTest, MalformedBatchIsEmptyAndReported) {
  ASSERT_TRUE(apply_entries({}));
  const Bytes checkpoint = encode_checkpoint_after_heartbeats(6);
  EXPECT_FALSE(apply_entries({alice.make_move(), alice.make_orders(), Bytes{0}}));
  EXPECT_FALSE(apply_entries({alice.make_move(), alice.make_orders(kMaxOrdersPerEntry + 1)}));
  EXPECT_FALSE(apply_entries({alice.make_move(), alice.make_orders(0)}));
  EXPECT_FALSE(apply_entries({alice.make_move()}, ReplicaId{5}));
  EXPECT_FALSE(apply_entries(std::vector(kMaxSignedEntriesPerBundle + 1, alice.make_move())));
  EXPECT_FALSE(apply_batch(wire::encode(uint8_t{1}, kStartTime + 1h)));
  EXPECT_TRUE(state.matches_checkpoint(checkpoint));
}

TEST_F(StateMachineTest, BoundsSignatureChecksPerBatch) {
  ASSERT_TRUE(apply_entries({}));
  const Bytes move = alice.make_move();
  Bytes batch = wire::encode(BatchHeader{});
  for (size_t count = 0; count < kMaxSignaturesPerBatch; ++count) {
    wire::append_encoded(batch, Bundle{.entries = move});
  }
  EXPECT_TRUE(apply_batch(batch));
  wire::append_encoded(batch, Bundle{.entries = move});
  EXPECT_FALSE(apply_batch(batch));
}

TEST_F(StateMachineTest, ClosedAndSupersededSessionsAcceptNothing) {
  SessionWriter successor(kAlice, 2);
  apply_entries({alice.make_move(), successor.make_move(), alice.make_orders(), alice.make_move(),
                 successor.make_statement(EntryKind::kCloseSession), successor.make_orders(),
                 successor.make_move()});
  EXPECT_EQ(state.get_entry_count(), 3U);
  EXPECT_THAT(close_causes, ElementsAre(CloseCause::kSuperseded, CloseCause::kClosedByClient));
}

TEST_F(StateMachineTest, OpeningNeedsTheNextSessionNumberAndAValidSignature) {
  apply_entries({SessionWriter(kAlice, UINT64_MAX).make_move(),
                 SessionWriter(kAlice, 2).make_move(), flip_last_bit(alice.make_move())});
  EXPECT_THAT(records, IsEmpty());
  apply_entries({alice.make_move()});
  EXPECT_TRUE(state.find_client(kAlice)->has_open_session(1));
}

TEST_F(StateMachineTest, SecondProcessCannotMoveASessionWithTheSameNumber) {
  SessionWriter rival(kAlice, 1, Numbering::kContinue, /*random_byte=*/2);
  apply_entries({alice.make_move(), rival.make_move(), rival.make_move()});
  EXPECT_EQ(state.find_client(kAlice)->digest, alice.get_digest());
}

TEST_F(StateMachineTest, OnlyTheBoundIngressExtendsASession) {
  apply_entries({alice.make_move()});
  const Bytes orders = alice.make_orders();
  apply_entries({orders}, kOtherIngress);
  EXPECT_EQ(state.get_last_slot(), 0U);
  apply_entries({orders});
  EXPECT_EQ(state.get_last_slot(), 1U);
}

TEST_F(StateMachineTest, TokenCountsOnlyInTheBundleOfItsIngress) {
  apply_entries({alice.make_move()});
  apply_entries({alice.make_move(kIngress)}, kOtherIngress);
  alice.confirm_move();
  apply_entries({alice.make_move(kIngress)}, kOtherIngress);
  EXPECT_EQ(state.get_entry_count(), 1U);
}

TEST_F(StateMachineTest, WithheldMoveIsWorthlessAfterALaterOne) {
  const Bytes withheld_move = alice.make_move(kOtherIngress);
  apply_entries({alice.make_move(kIngress)});
  apply_entries({withheld_move}, kOtherIngress);
  EXPECT_EQ(state.find_client(kAlice)->ingress, kIngress);
}

TEST_F(StateMachineTest, TokenDoesNotAuthorizeAHigherMove) {
  apply_entries({alice.make_move()});
  auto move = wire::decode<SessionMove>(records.at(0).payload).value_or(SessionMove{});
  for (const uint32_t number : {2U, 1 + kMovesPerBlock}) {
    move.number = number;
    apply_entries({encode_entry({EntryKind::kMove, kAlice, 0, 0, wire::encode(move)})});
  }
  EXPECT_EQ(state.get_entry_count(), 1U);
}

TEST_F(StateMachineTest, MovesNeedOneSignaturePerBlockOfTokens) {
  size_t signature_count = 0;
  for (uint32_t index = 0; index < 3 * kMovesPerBlock; ++index) {
    const ReplicaId ingress{index % 5};
    apply_entries({alice.make_move(ingress), alice.make_orders()}, ingress);
    alice.confirm_move();
    const EntryRecord& move = records.at(size_t{2} * index);
    signature_count += has_signature({.kind = move.kind, .payload = move.payload}) ? 1 : 0;
  }
  EXPECT_EQ(state.get_last_slot(), 3 * kMovesPerBlock);
  EXPECT_EQ(signature_count, 3U);
}

TEST_F(StateMachineTest, MoveRepairsAnAlteredSessionWithoutClosingIt) {
  apply_entries({alice.make_move(), flip_last_bit(alice.make_orders())});
  EXPECT_NE(records.back().digest, alice.get_digest());
  apply_entries({alice.make_orders()});
  EXPECT_EQ(state.get_last_slot(), 1U);
  apply_entries({alice.make_move(), alice.make_orders()});
  EXPECT_EQ(records.back().get_attestation(), (Attestation{3, 2, alice.get_digest()}));
  EXPECT_THAT(close_causes, IsEmpty());
}

TEST_F(StateMachineTest, GapNeedsASignatureForItsOwnPosition) {
  apply_entries({alice.make_move()});
  const Bytes gap = alice.make_statement(EntryKind::kOrderNumberGap, 7);
  apply_entries({flip_last_bit(gap)});
  EXPECT_EQ(get_bound().max_value, 0U);
  apply_entries({gap, alice.make_orders(2)});
  const Entry replayed_gap{EntryKind::kOrderNumberGap, kAlice, 0,
                           get_digest_tag(alice.get_digest()), records.at(1).payload};
  apply_entries({encode_entry(replayed_gap)});
  EXPECT_EQ(get_bound(), (OrderNumberBound{9, false}));
}

TEST_F(StateMachineTest, PermanentSeriesSurvivesSessionsThatRestartTheirNumbers) {
  apply_entries(
      {alice.make_move(), alice.make_orders(3), alice.make_statement(EntryKind::kCloseSession, 3)});
  const SeriesEnd expected{records.at(1).entry.position, {3, true}};
  for (const uint64_t session : {2, 3}) {
    SessionWriter restarted(kAlice, session, Numbering::kRestart);
    apply_entries({restarted.make_move(), restarted.make_orders()});
  }
  apply_entries({SessionWriter(kAlice, 4, Numbering::kContinue).make_move()});
  EXPECT_EQ(records.back().series.bound.max_value, 1U);
  apply_entries({SessionWriter(kAlice, 5, Numbering::kPermanent).make_move()});
  EXPECT_EQ(records.back().series, expected);
}

TEST_F(StateMachineTest, SigningTermSkipsUnsignedBundlesInThatTermOnly) {
  apply_signed_entries(make_signer(kIngress), alice.make_move(), term);
  const Bytes orders = alice.make_orders();
  apply_entries({orders});
  apply_signed_entries(make_signer(kOtherIngress), orders, std::nullopt);
  EXPECT_EQ(state.get_entry_count(), 1U);
  ++term;
  apply_signed_entries(make_signer(kIngress), {}, term - 1);
  apply_entries({orders});
  EXPECT_EQ(state.get_last_slot(), 1U);
}

TEST_F(StateMachineTest, ReplacedReplicaKeySignsNothing) {
  const crypto::PrivateKey new_key(crypto::Secret{9});
  const config::ReplaceNode action =
      config::make_replacement(config, to_principal(kIngress), new_key.get_public_key(),
                               get_cluster().keys.at(kOperatorPrincipal));
  apply_entries({make_registry_entry({1, action})});
  apply_signed_entries(make_signer(kIngress), alice.make_move(), term);
  EXPECT_THAT(records, IsEmpty());

  config::ClusterConfig new_config = config;
  new_config.get_node(action.node) = action.replacement;
  apply_signed_entries({new_config, kIngress, new_key}, alice.make_move(), term);
  EXPECT_EQ(records.size(), 1U);
}

TEST_F(StateMachineTest, RegistryChangesApplyOnceAndInOrder) {
  const Bytes revocation = make_registry_entry({1, config::RevokeClient{kAlice}});
  const Bytes addition =
      make_registry_entry({2, config::AddClient{kAlice, get_key(kAlice).get_public_key()}});
  SessionWriter successor(kAlice, 2);
  apply_entries(
      {alice.make_move(), addition, revocation, alice.make_orders(), successor.make_move()});
  EXPECT_EQ(state.get_entry_count(), 1U);
  EXPECT_THAT(close_causes, ElementsAre(CloseCause::kRevoked));

  apply_entries({addition, revocation, alice.make_move(), successor.make_move()});
  EXPECT_EQ(state.get_registry_number(), 2U);
  EXPECT_EQ(state.get_entry_count(), 2U);
}

TEST_F(StateMachineTest, EncoderYieldsTheStateAtItsCreationWhileBatchesAreApplied) {
  constexpr ClientId kLastClient{200};
  const auto add_client = [](uint64_t number, ClientId client) {
    return make_registry_entry(
        {number, config::AddClient{client, crypto::PublicKey{static_cast<uint8_t>(number)}}});
  };
  apply_entries({add_client(1, kLastClient), alice.make_move(), bob.make_move()});
  // The second snapshot must not reuse the copies of the first.
  for (const uint64_t number : {2, 4}) {
    const Bytes expected = state.encode_checkpoint();
    CheckpointEncoder encoder = state.create_encoder();
    apply_entries({alice.make_orders(), alice.make_orders(), alice.make_move()});
    Bytes checkpoint;
    ASSERT_TRUE(encoder.append_part(checkpoint));
    apply_entries({bob.make_orders(), add_client(number, kLastClient),
                   add_client(number + 1, ClientId{300 + static_cast<uint32_t>(number)})});
    ASSERT_EQ(state.get_clients()[kLastClient.value].key_number, number);
    while (encoder.append_part(checkpoint)) {
    }
    EXPECT_EQ(checkpoint, expected);
  }
}

TEST_F(StateMachineTest, RetiredKeyStaysExcludedForEveryClientAfterACheckpoint) {
  const crypto::PublicKey old_key = get_key(kAlice).get_public_key();
  const crypto::PublicKey new_key{1};
  apply_entries({make_registry_entry({1, config::RetireClientKey{old_key, {{kAlice, new_key}}}})});
  Bytes checkpoint;
  for (CheckpointEncoder encoder = state.create_encoder(); encoder.append_part(checkpoint);) {
  }
  EXPECT_TRUE(state.matches_checkpoint(checkpoint));
  EXPECT_FALSE(state.restore_checkpoint(ByteView(checkpoint).first(checkpoint.size() - 1)));
  ASSERT_TRUE(state.restore_checkpoint(checkpoint));

  apply_entries({make_registry_entry({2, config::RetireClientKey{new_key, {{kAlice, old_key}}}}),
                 make_registry_entry({3, config::AddClient{kBob, old_key}})});
  EXPECT_EQ(state.get_registry_number(), 3U);
  EXPECT_EQ(state.find_client(kAlice)->key, new_key);
  EXPECT_FALSE(state.get_retired_keys().contains_key(new_key));
  EXPECT_EQ(state.find_client(kBob)->key, get_key(kBob).get_public_key());
}

TEST_F(StateMachineTest, ReplacementBeyondTheLimitOfRetiredKeysHasNoEffect) {
  RetiredKeys retired_keys{std::vector<uint64_t>(kMaxRetiredKeys - 1)};
  std::iota(retired_keys.prefixes.begin(), retired_keys.prefixes.end(), 1000);
  Bytes checkpoint = state.encode_checkpoint();
  wire::append_encoded(checkpoint, retired_keys);
  ASSERT_TRUE(state.restore_checkpoint(checkpoint));

  const crypto::PublicKey bob_key = get_key(kBob).get_public_key();
  const config::RetireClientKey last_action{get_key(kAlice).get_public_key(), {{kAlice, {1}}}};
  apply_entries({make_registry_entry({1, last_action}),
                 make_registry_entry({2, config::RetireClientKey{bob_key, {{kBob, {2}}}}})});
  EXPECT_EQ(state.find_client(kAlice)->key, crypto::PublicKey{1});
  EXPECT_EQ(state.find_client(kBob)->key, bob_key);
  EXPECT_EQ(state.get_retired_keys().prefixes.size(), kMaxRetiredKeys);
}

TEST_F(StateMachineTest, RegistryChangeNeedsTheOperatorKey) {
  apply_entries({make_registry_entry({1, config::RevokeClient{kBob}}, get_key(kAlice))});
  EXPECT_TRUE(state.find_client(kBob)->is_registered);
}

TEST_F(StateMachineTest, KeepsTheLatestReplacementOfEachNode) {
  for (const uint32_t number : {1, 2, 3}) {
    apply_entries(
        {make_registry_entry({number, config::ReplaceNode{to_principal(ReplicaId{number % 2}),
                                                          {.key_version = number}}})});
  }
  ASSERT_EQ(state.get_node_replacements().size(), 2U);
  EXPECT_EQ(state.get_node_replacements()[0].statement.number, 2U);
}

TEST(CheckpointEncoder, EncodesTheStateAsItWasAtConstruction) {
  for (const size_t client_count : {0, 1, 128, 1000}) {
    LogState state{.version = wire::kCurrentFormat, .registry_number = 3, .generation = 7};
    while (state.clients.size() < client_count) {
      state.clients.push_back({.key_number = state.clients.size()});
    }
    const Bytes expected = wire::encode(state);
    CheckpointEncoder encoder(state);
    state.generation = 8;
    for (ClientId client; client.value < client_count; client.value += 2) {
      state.clients.edit_state(client) = {};
    }
    Bytes encoded;
    while (encoder.append_part(encoded)) {
    }
    EXPECT_EQ(encoded, expected);
  }
}

TEST_F(StateMachineTest, RejectsDamagedCheckpointWithoutChange) {
  Bytes checkpoint = state.encode_checkpoint();
  apply_entries({alice.make_move()});
  EXPECT_FALSE(state.restore_checkpoint(ByteView(checkpoint).first(checkpoint.size() - 1)));
  checkpoint[0] = wire::kCurrentFormat + 1;
  EXPECT_FALSE(state.restore_checkpoint(checkpoint));
  EXPECT_EQ(state.get_entry_count(), 1U);
}

// Release 0.1.0 skipped such a batch, so its replicas went on to sequence the client's orders.
TEST_F(StateMachineTest, OperatorBatchInATermOfVersion1HasNoEffect) {
  const Bytes batch = config::encode_operator_batch(
      config::sign_statement(config::RegistryChange{1, config::RevokeClient{kAlice}}, config.id,
                             get_cluster().keys.at(kOperatorPrincipal)));
  EXPECT_FALSE(apply_batch(batch));
  EXPECT_TRUE(state.find_client(kAlice)->is_registered);
}

}  // namespace
}  // namespace fenceline::session::log_fixture
