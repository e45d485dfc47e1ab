#include <gmock/gmock.h>

#include "config/generation.h"
#include "log_fixture.h"

namespace fenceline::session::log_fixture {
namespace {

const FormatLevel kLaterFormat = wire::kCurrentFormat + 1;

class FormatLevelTest : public testing::Test, public LogFixture {
 public:
  SessionWriter alice{kAlice, 1};
};

TEST_F(FormatLevelTest, ReaderStopsAtTheEntryThatActivatesALaterFormat) {
  apply_entries({alice.make_move(), alice.make_orders(2),
                 make_registry_entry({1, config::ActivateFormat{kLaterFormat}}),
                 alice.make_orders(3)});
  apply_entries({SessionWriter(kBob, 1).make_move()});
  EXPECT_EQ(records.size(), 2U);
  ASSERT_FALSE(state.validate_format());
  EXPECT_THAT(state.validate_format().error().message, testing::HasSubstr("after slot 2,"));
  EXPECT_FALSE(StateMachine(config).restore_checkpoint(state.encode_checkpoint()));
}

TEST_F(FormatLevelTest, OnlyTheOperatorRaisesTheFormatAndNobodyLowersIt) {
  apply_entries({make_registry_entry({1, config::ActivateFormat{kLaterFormat}}, get_key(kIngress)),
                 make_registry_entry({1, config::ActivateFormat{3}})});
  EXPECT_EQ(state.get_registry_number(), 1U);
  BatchHeader header{.version = kLaterFormat};
  for (const uint32_t replica : {0, 1, 2, 3, 4}) {
    header.clocks.push_back(make_signer({replica}).sign_clock(batches.size(), kStartTime));
  }
  EXPECT_FALSE(apply_batch(wire::encode(header)));
  EXPECT_EQ(state.get_format_version(), wire::kBaseFormat);
}

TEST_F(FormatLevelTest, BatchWithAnUnknownKindOfEntryHasNoEffect) {
  apply_entries({alice.make_move()});
  const Bytes checkpoint = encode_checkpoint_after_heartbeats(1);
  Bytes unknown_entry = encode_entry({});
  unknown_entry.front() = static_cast<uint8_t>(EntryKind::kMaxValue) + 1;
  EXPECT_FALSE(apply_entries({alice.make_orders(), unknown_entry}));
  EXPECT_EQ(state.encode_checkpoint(), checkpoint);
  EXPECT_TRUE(state.validate_format());
}

TEST_F(FormatLevelTest, OperatorBatchEntersTheBaseFormatOnlyForAChangeThatNeedsIt) {
  term = config::kMinGenerationNumber * config::kMaxTermsPerSecond;
  const auto apply_change = [&](const config::RegistryChange& change) {
    return apply_batch(config::encode_operator_batch(
        config::sign_statement(change, config.id, get_cluster().keys.at(kOperatorPrincipal))));
  };
  ASSERT_TRUE(apply_change({1, config::RevokeClient{kAlice}}));
  EXPECT_LT(state.get_format_version(), wire::kBaseFormat);
  ASSERT_TRUE(apply_change({2, config::ActivateFormat{3}}));
  EXPECT_EQ(state.get_format_version(), wire::kBaseFormat);
}

}  // namespace
}  // namespace fenceline::session::log_fixture
