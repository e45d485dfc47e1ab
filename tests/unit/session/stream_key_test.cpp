#include <gmock/gmock.h>

#include "config/stream_key_ring.h"
#include "log_fixture.h"

namespace fenceline::session::log_fixture {
namespace {

crypto::PrivateKey make_key(uint8_t number) { return crypto::PrivateKey(crypto::Secret{number}); }

class StreamKeyTest : public testing::Test, public LogFixture {
 public:
  // From key `number` - 1 to `number`, which is also the version of its list.
  config::UpdateAccess make_rotation(uint8_t number, config::AccessList list = {}) {
    list.version = number;
    const crypto::PrivateKey previous_key =
        number == 1 ? get_cluster().keys.at(kSubscriberPrincipal) : make_key(number - 1);
    return {config::sign_statement(list, config.id, get_cluster().keys.at(kOperatorPrincipal)),
            config::make_rotation(config, list, previous_key, make_key(number)).value()};
  }
  void apply_update(const config::UpdateAccess& action) {
    apply_entries({make_registry_entry({state.get_registry_number() + 1, action})});
  }
  std::vector<uint32_t> list_unlocked_numbers(config::StreamKeyRing ring) {
    std::vector<uint32_t> numbers;
    for (uint32_t number = 0; number <= state.get_stream_key_number(); ++number) {
      if (const crypto::PrivateKey* key = ring.unlock_key(config, state.get_access(), number)) {
        EXPECT_EQ(key->get_public_key(), state.get_stream_key(number));
        numbers.push_back(number);
      }
    }
    return numbers;
  }

  SessionWriter alice{kAlice, 1};
};

TEST_F(StreamKeyTest, EntriesAndMovesUnderAReplacedKeyAreSkipped) {
  apply_entries({alice.make_move(), alice.make_orders(2),
                 make_registry_entry({1, make_rotation(1)}), alice.make_orders(3)});
  apply_entries({alice.make_move(), alice.make_orders(), SessionWriter(kBob, 1).make_move()});
  apply_entries({alice.make_move(kIngress, /*stream_key_number=*/2), alice.make_orders()});
  EXPECT_EQ(records.size(), 2U);

  ASSERT_TRUE(state.restore_checkpoint(state.encode_checkpoint()));
  apply_entries({alice.make_move(kIngress, /*stream_key_number=*/1), alice.make_orders(4)});
  EXPECT_EQ(state.get_last_slot(), 6U);
  EXPECT_EQ(records.back().entry.session, 1U);
  EXPECT_EQ(records.back().binding.stream_key_number, 1U);
}

TEST_F(StreamKeyTest, KeyUnlocksItsPredecessorsAndNoSuccessor) {
  const crypto::PrivateKey subscriber = make_key(100);
  const crypto::PrivateKey revoked = make_key(101);
  config::AccessList list{
      .subscribers = {{"a", subscriber.get_public_key()}, {"b", revoked.get_public_key()}}};
  apply_update(make_rotation(1, list));
  apply_update(make_rotation(2, list));
  EXPECT_THAT(list_unlocked_numbers(revoked), testing::ElementsAre(0, 1, 2));
  list.revoke_subscriber("b");
  apply_update(make_rotation(3, list));

  EXPECT_THAT(list_unlocked_numbers(subscriber), testing::ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(list_unlocked_numbers(get_cluster().keys.at(kOperatorPrincipal)),
              testing::ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(list_unlocked_numbers(revoked), testing::IsEmpty());
  EXPECT_THAT(list_unlocked_numbers(make_key(2)), testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(list_unlocked_numbers(get_cluster().keys.at(kSubscriberPrincipal)),
              testing::ElementsAre(0));
}

TEST_F(StreamKeyTest, RepetitionOfAnEarlierUpdateHasNoEffect) {
  apply_update(make_rotation(1, {.subscribers = {{"a", make_key(100).get_public_key()}}}));
  apply_update(make_rotation(2));
  const Bytes expected = wire::encode(state.get_access());
  apply_update(make_rotation(2));
  apply_update(make_rotation(1, {.subscribers = {{"a", make_key(100).get_public_key()}}}));
  EXPECT_EQ(state.get_registry_number(), 4U);
  EXPECT_EQ(wire::encode(state.get_access()), expected);
}

TEST_F(StreamKeyTest, LargestRotationFitsIntoAnEntry) {
  config::AccessList list;
  list.subscribers.assign(
      config::kMaxSubscriberCount,
      {std::string(config::kMaxSubscriberNameBytes, 'a'), make_key(100).get_public_key()});
  list.revoked_subscriber_keys.resize(config::kMaxRevokedSubscriberKeys);
  list.revoked_mirror_keys.resize(config::kMaxRevokedMirrorKeys);
  apply_update(make_rotation(1, list));
  EXPECT_EQ(state.get_stream_key_number(), 1U);
}

}  // namespace
}  // namespace fenceline::session::log_fixture
