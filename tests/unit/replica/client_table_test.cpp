#include "ingress/client_table.h"

#include "../sequencer/sequencer_fixture.h"
#include "replica/registry_requests.h"

namespace fenceline::replica {
namespace {

using namespace session::log_fixture;

using testing::ElementsAre;
using testing::HasSubstr;
using ClientTableTest = sequencer::SequencerTest;
using RegistryRequestsTest = sequencer::SequencerTest;

TEST_F(ClientTableTest, ReplacedKeyIsLockedOutAndItsLinkIsClosed) {
  ingress::ClientTable clients(context);
  clients.add_link(sequencer::kAliceLink, kAlice);
  clients.add_link(sequencer::kBobLink, kBob);
  const crypto::PublicKey new_key = crypto::PrivateKey({9}).get_public_key();
  apply_entries({make_registry_entry({1, config::AddClient{kAlice, new_key}})});
  clients.synchronize_registry();

  EXPECT_FALSE(clients.identify_client(get_key(kAlice).get_public_key()));
  EXPECT_EQ(clients.identify_client(new_key), to_principal(kAlice));
  EXPECT_TRUE(clients.find_link(sequencer::kAliceLink)->is_revoked);
  host.time = clients.poll();
  EXPECT_EQ(clients.poll(), kNoDeadline);
  EXPECT_THAT(host.closed_links, ElementsAre(sequencer::kAliceLink));
}

TEST_F(ClientTableTest, ExcessLinkClosesTheOldest) {
  ingress::ClientTable clients(context);
  for (uint64_t link = 1; link <= ingress::kMaxLinksPerClient + 1; ++link) {
    clients.add_link({link}, kAlice);
  }
  host.time += std::chrono::seconds(1);
  EXPECT_EQ(clients.poll(), kNoDeadline);
  EXPECT_THAT(host.closed_links, ElementsAre(wire::LinkId{1}));
  clients.remove_link({1});
  EXPECT_EQ(clients.get_link_count(), ingress::kMaxLinksPerClient);
}

TEST_F(ClientTableTest, ExcessLinkSparesThatOfTheOpenSession) {
  ingress::ClientTable clients(context);
  clients.add_link({1}, kAlice);
  clients.find_link({1})->session = 1;
  apply_entries({alice.make_move()});
  for (uint64_t link = 2; link <= ingress::kMaxLinksPerClient + 1; ++link) {
    clients.add_link({link}, kAlice);
  }
  clients.admit_link({ingress::kMaxLinksPerClient + 1});
  EXPECT_THAT(host.closed_links, ElementsAre(wire::LinkId{2}));
}

TEST_F(ClientTableTest, PendingLinksAreBounded) {
  ingress::ClientTable clients(context);
  constexpr uint64_t kLinkCount = ingress::kMaxLinksPerClient + ingress::kMaxPendingLinks + 1;
  for (uint64_t link = 1; link <= kLinkCount; ++link) {
    clients.add_link({link}, kAlice);
  }
  EXPECT_THAT(host.closed_links, ElementsAre(wire::LinkId{1}));
  clients.remove_link({kLinkCount});
  host.time = clients.poll();
  EXPECT_EQ(clients.poll(), kNoDeadline);
  EXPECT_EQ(clients.get_links(kAlice).size(), ingress::kMaxLinksPerClient);
}

TEST_F(RegistryRequestsTest, OnlyOneOfTwoChangesWithTheSameNumberSucceeds) {
  RegistryRequests requests(context);
  requests.on_request({1}, sign_change({1, config::RevokeClient{kAlice}}));
  requests.on_request({2}, sign_change({1, config::RevokeClient{kBob}}));
  EXPECT_TRUE(host.frames.empty());
  apply_entries({make_registry_entry(requests.find_next_change()->statement)});
  requests.reply_to_finished();
  EXPECT_EQ(host.get_messages<session::OperatorReply>({1}).at(0).error, "");
  EXPECT_THAT(host.get_messages<session::OperatorReply>({2}).at(0).error,
              HasSubstr("retry with number 2"));
}

TEST_F(RegistryRequestsTest, RefusesAnUnsignedChange) {
  RegistryRequests requests(context);
  requests.on_request({1}, {{1, config::RevokeClient{kAlice}}});
  EXPECT_EQ(requests.find_next_change(), nullptr);
  EXPECT_THAT(host.get_messages<session::OperatorReply>({1}).at(0).error,
              HasSubstr("invalid signature"));
}

}  // namespace
}  // namespace fenceline::replica
