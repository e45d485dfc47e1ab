#include "ingress_fixture.h"

namespace fenceline::ingress {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

TEST_F(IngressTest, BundlesEachEntryOnceAndInSequence) {
  const std::vector<Bytes> entries = {alice.make_orders(), alice.make_orders(),
                                      alice.make_orders()};
  submit_entries(1, entries[0]);
  submit_entries(3, entries[2]);
  submit_entries(1, entries[0]);
  submit_entries(1, join_bytes(entries));
  submit_entries(0, opening);
  EXPECT_EQ(take_bundled_entries(), join_bytes(entries));
}

TEST_F(IngressTest, BundlesAnEarlyEntryOnlyOnceItsPredecessorArrives) {
  const std::vector<Bytes> entries = {alice.make_orders(), alice.make_orders()};
  submit_entries(2, entries[1]);
  EXPECT_FALSE(ingress.has_queued_entries());
  submit_entries(1, entries[0]);
  EXPECT_EQ(take_bundled_entries(), join_bytes(entries));
}

TEST_F(IngressTest, RefusesEarlyEntriesBeyondTheLimitAndBundlesThemOnlyIfResent) {
  std::vector<Bytes> entries = {alice.make_orders()};
  for (size_t index = 1; counters.refused_sequence_gap == 0; ++index) {
    ASSERT_LE(index, session::kMaxAttestationCount + 1);
    submit_entries(index + 1, entries.emplace_back(alice.make_orders()));
  }
  const Bytes refused_entry = entries.back();
  entries.pop_back();
  submit_entries(1, entries[0]);
  EXPECT_EQ(take_bundled_entries(), join_bytes(entries));
  submit_entries(entries.size() + 1, refused_entry);
  EXPECT_EQ(take_bundled_entries(), refused_entry);
}

TEST_F(IngressTest, ClosesALinkThatSubmitsForAnotherClientOrTheOperator) {
  for (const Bytes& entry : {bob.make_orders(), alice.make_move(),
                             make_registry_entry({1, config::RevokeClient{kBob}})}) {
    host.closed_links.clear();
    submit_entries(1, entry);
    EXPECT_THAT(host.closed_links, ElementsAre(sequencer::kAliceLink));
  }
  EXPECT_THAT(take_bundled_entries(), IsEmpty());
}

TEST_F(IngressTest, AcknowledgesOnceWithEarlyAndLateMacsOfAWitnessQuorum) {
  add_macs({1, 1}, 2, 3);
  apply_entries({make_run(alice, 3)});
  ingress.get_macs().route_early_macs();
  EXPECT_THAT(take_acknowledged_sequences(), IsEmpty());
  add_macs({2, 3}, 1, 3);
  EXPECT_THAT(take_acknowledged_sequences(), ElementsAre(1, 2, 0));
}

TEST_F(IngressTest, RepeatsAnAcknowledgmentWithoutTheExcludedReplicas) {
  add_macs({1, 2}, 1, 1);
  submit_entries(0, opening, session::to_mask({1}));
  add_macs({4}, 1, 1);
  const auto acknowledgments = host.get_messages<session::Acknowledgment>(sequencer::kAliceLink);
  ASSERT_THAT(acknowledgments, ElementsAre(Field(&session::Acknowledgment::replicas, 0b00111),
                                           Field(&session::Acknowledgment::replicas, 0b10101)));
  const session::ClientState& client = state.get_clients()[kAlice.value];
  const crypto::Mac own_mac = mac_keys.compute_mac(
      kAlice, session::make_mac_input({0, 0, client.digest}, acknowledgments[1].timestamp));
  EXPECT_EQ(copy_bytes(acknowledgments[1].macs),
            join_bytes({copy_bytes(own_mac), Bytes(16, 2), Bytes(16, 4)}));
}

TEST_F(IngressTest, RepeatsOnlyTheAcknowledgmentsThatItsRingStillHolds) {
  const Bytes run = make_run(alice, 6);
  apply_entries({run, make_run(alice, kRingCapacity - 2)});
  add_macs({1, 2}, 1, kRingCapacity + 5);
  host.frames.clear();
  submit_entries(1, run);
  EXPECT_THAT(take_acknowledged_sequences(), ElementsAre(5, 6));
}

TEST_F(IngressTest, DoesNotOutrunTheMacsOfAWitnessQuorum) {
  apply_entries({make_run(alice, kRingCapacity / 4)});
  const Bytes entry = alice.make_orders();
  submit_entries(kRingCapacity / 4 + 1, entry);
  add_macs({1}, 1, 2);
  EXPECT_THAT(take_bundled_entries(), IsEmpty());
  ingress.get_macs().record_progress({2}, 2);
  EXPECT_EQ(take_bundled_entries(), entry);
}

TEST_F(IngressTest, RelaysAnAnswerOnlyWithAWitnessQuorumOfEqualOnes) {
  receive_message(session::QueryRequest{7, 0, session::SlotQuery{1}});
  EXPECT_THAT(forward_queries(), IsEmpty());
  apply_entries({alice.make_orders()});
  const uint64_t query_id = forward_queries().at(0).query_id;
  for (const uint32_t replica : {0, 1, 2}) {
    relay.on_answer({replica}, {query_id, crypto::Digest{replica == 1}}, {});
  }
  EXPECT_THAT(host.get_messages<session::QueryReply>(sequencer::kAliceLink), IsEmpty());
  relay.on_answer({3}, {query_id}, {});
  EXPECT_THAT(host.get_messages<session::QueryReply>(sequencer::kAliceLink),
              ElementsAre(Field(&session::QueryReply::replicas, 0b01101)));
}

TEST_F(IngressTest, SendsALargeAnswerOncePerLinkAndRequest) {
  apply_entries({alice.make_orders()});
  const Bytes answer(4 * kKiB);
  const auto count_replies = [&](const session::QueryRequest& request, wire::LinkId link) {
    host.frames.clear();
    receive_message(request, link);
    relay.poll();
    for (const sequencer::PeerQuery& query :
         host.get_messages<sequencer::PeerQuery>(get_peer_link(2))) {
      for (const uint32_t replica : {0, 1, 2}) {
        relay.on_answer({replica}, {query.query_id}, answer);
      }
    }
    return host.get_messages<session::QueryReply>(link).size();
  };
  EXPECT_EQ(count_replies({7, 0, session::SlotQuery{1}}, sequencer::kAliceLink), 1U);
  EXPECT_EQ(count_replies({7, 0, session::SlotQuery{1}}, sequencer::kAliceLink), 0U);
  EXPECT_EQ(count_replies({7, 0, session::SlotQuery{1}}, sequencer::kBobLink), 1U);
  EXPECT_EQ(count_replies({8, 0, session::SlotQuery{1}}, sequencer::kAliceLink), 1U);
  EXPECT_EQ(count_replies({7, 0b10000, session::SlotQuery{1}}, sequencer::kAliceLink), 1U);
}

TEST_F(IngressTest, RelaysNoStatusAboveItsOwnLastSlot) {
  receive_message(session::QueryRequest{7, 0, session::StatusQuery{}});
  const uint64_t query_id = forward_queries().at(0).query_id;
  for (const uint32_t replica : {1, 2, 3}) {
    relay.on_answer({replica}, {.query_id = query_id, .status = session::ClientStatus{replica}},
                    {});
  }
  EXPECT_THAT(host.get_messages<session::QueryReply>(sequencer::kAliceLink), IsEmpty());
  apply_entries({alice.make_orders(2)});
  relay.poll();
  EXPECT_THAT(host.get_messages<session::QueryReply>(sequencer::kAliceLink),
              ElementsAre(Field(&session::QueryReply::replicas, 1),
                          Field(&session::QueryReply::replicas, 2),
                          Field(&session::QueryReply::replicas, 4)));
}

TEST_F(IngressTest, FloodOfQueriesDelaysNoOtherLinkAndEndsWithItsLink) {
  for (uint64_t request_id = 0; request_id < 1000; ++request_id) {
    receive_message(session::QueryRequest{request_id, 0, session::StatusQuery{}});
  }
  receive_message(session::QueryRequest{1, 0, session::StatusQuery{}}, sequencer::kBobLink);
  EXPECT_EQ(forward_queries().at(1).client, kBob);
  host.frames.clear();
  ingress.on_link_down(sequencer::kAliceLink);
  EXPECT_THAT(forward_queries(), IsEmpty());
}

TEST_F(IngressTest, ForwardsNoQueryOfABackloggedLink) {
  host.backlog_bytes = 2 * kMiB;
  receive_message(session::QueryRequest{1, 0, session::EntryQuery{1, 0}});
  EXPECT_THAT(forward_queries(), IsEmpty());
  host.backlog_bytes = 0;
  EXPECT_EQ(forward_queries().size(), 1U);
}

TEST_F(IngressTest, BoundedNumberOfRenewalsOvertakesTheOrdersOfTheirClient) {
  const crypto::PrivateKey lease_key{crypto::Secret{7}};
  apply_entries(
      {SessionWriter(kBob, 1, session::Numbering::kContinue, 1, lease_key.get_public_key())
           .make_move()});
  const Bytes orders = make_run(alice, 20);
  submit_entries(1, orders);
  const session::TimedRenewal renewal = make_timed_renewal(lease_key, 1s);
  for (size_t index = 0; index <= kMaxLinksPerClient; ++index) {
    receive_message(session::RenewalSubmission{renewal});
  }
  // Those within the limit replace each other.
  const std::vector<Bytes> expected_entries{encode_renewal_entry(renewal), orders,
                                            encode_renewal_entry(renewal)};
  EXPECT_EQ(take_bundled_entries(), join_bytes(expected_entries));
}

TEST_F(IngressTest, RestoreReportsOnlyTheSessionsThatHaveEnded) {
  ingress.on_restore();
  EXPECT_THAT(host.get_messages<session::SessionEndHint>(sequencer::kAliceLink), IsEmpty());
  // The fixture does not pass the close on to the ingress.
  apply_entries({SessionWriter(kAlice, 2).make_move()});
  ingress.on_restore();
  EXPECT_THAT(host.get_messages<session::SessionEndHint>(sequencer::kAliceLink),
              ElementsAre(Field(&session::SessionEndHint::session, 1)));
  EXPECT_THAT(host.get_messages<session::SessionEndHint>(sequencer::kBobLink), IsEmpty());
}

TEST_F(IngressTest, StandbyLinkLearnsOfAnEndedSession) {
  const wire::LinkId standby_link{3};
  ingress.on_link_up(standby_link, kAlice);
  apply_entries({SessionWriter(kAlice, 2).make_move()});
  ingress.on_session_closed(kAlice, 1, session::CloseCause::kSuperseded);
  apply_entries({SessionWriter(kAlice, 3).make_move()});
  ingress.on_restore();
  EXPECT_THAT(host.get_messages<session::SessionEndHint>(standby_link),
              ElementsAre(Field(&session::SessionEndHint::session, 1),
                          Field(&session::SessionEndHint::session, 2)));
}

TEST_F(IngressTest, ReadersEvictNoLinkBeforeItsOpening) {
  const wire::LinkId trader_link{99};
  uint64_t reader_count = 0;
  const auto connect_readers = [&] {
    for (size_t index = 0; index < 2 * kMaxLinksPerClient; ++index) {
      const wire::LinkId link{100 + reader_count++};
      ingress.on_link_up(link, kAlice);
      receive_message(session::QueryRequest{.query_class = session::QueryClass::kRead}, link);
    }
  };
  connect_readers();
  ingress.on_link_up(trader_link, kAlice);
  connect_readers();
  receive_message(session::QueryRequest{.query_class = session::QueryClass::kSession}, trader_link);
  connect_readers();
  EXPECT_THAT(host.closed_links, testing::Not(testing::Contains(trader_link)));
  EXPECT_EQ(host.closed_links.size(), reader_count + 2 - kMaxLinksPerClient);
}

TEST_F(IngressTest, QueuedMoveIsReplacedOnlyByALaterOneOfItsLink) {
  const Bytes delayed_move = alice.make_move();
  submit_entries(0, alice.make_move());
  const Bytes latest_move = alice.make_move();
  submit_entries(0, latest_move);
  submit_entries(0, delayed_move);
  const wire::LinkId other_link{3};
  ingress.on_link_up(other_link, kAlice);
  const Bytes next_opening = SessionWriter(kAlice, 2).make_move();
  receive_message(session::Submission{.entries = next_opening}, other_link);
  EXPECT_EQ(take_bundled_entries(), join_bytes({latest_move, delayed_move, next_opening}));
}

TEST_F(IngressTest, QueuedOpeningEndsWithItsLink) {
  Bytes next_opening;
  for (const wire::LinkId link : {wire::LinkId{3}, {4}, {5}}) {
    ingress.on_link_up(link, kAlice);
    next_opening = SessionWriter(kAlice, link.value).make_move();
    receive_message(session::Submission{.entries = next_opening}, link);
    ingress.on_link_down(link.value == 5 ? sequencer::kAliceLink : link);
  }
  EXPECT_EQ(take_bundled_entries(), next_opening);
  EXPECT_FALSE(ingress.has_queued_entries());
}

}  // namespace
}  // namespace fenceline::ingress
