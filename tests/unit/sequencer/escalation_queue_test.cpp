#include "sequencer/escalation_queue.h"

#include "sequencer_fixture.h"

namespace fenceline::sequencer {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ClientId kCarol{2};
constexpr wire::LinkId kCarolLink{3};

class EscalationQueueTest : public SequencerTest {
 protected:
  EscalationQueueTest() {
    apply_entries({make_opening(kAlice, 1), make_opening(kBob, 1), make_opening(kCarol, 1)});
  }

  void add_escalation(ClientId client) { queue.add_escalation(client, {run}); }
  std::vector<ClientId> take_clients() {
    std::vector<ClientId> clients;
    while (const std::optional<StoredEscalation> next = queue.take_next()) {
      clients.push_back(next->client);
    }
    return clients;
  }

  const Bytes run = make_run(kAlice, 1, 1);
  ProgressClock clock;
  EscalationQueue queue{context, clock};
};

TEST_F(EscalationQueueTest, ClientThatWaitedLongestIsFirstAtTheTimeOfTheTurn) {
  add_escalation(kCarol);
  queue.add_offer(kBob, kBobLink);
  add_escalation(kAlice);
  apply_entries({run});
  EXPECT_THAT(take_clients(), ElementsAre(kBob, kCarol, kAlice));
}

TEST_F(EscalationQueueTest, ClientWithoutProgressCannotTakeEveryTurn) {
  queue.add_offer(kCarol, kCarolLink);
  queue.add_offer(kAlice, kAliceLink);
  ASSERT_EQ(queue.take_next()->client, kAlice);
  queue.add_offer(kAlice, kAliceLink);
  EXPECT_THAT(take_clients(), ElementsAre(kCarol, kAlice));
}

TEST_F(EscalationQueueTest, OnlyTheFirstAnswerToARequestKeepsItsTurn) {
  queue.add_offer(kCarol, kCarolLink);
  ASSERT_EQ(queue.take_next()->link, kCarolLink);
  add_escalation(kBob);
  add_escalation(kCarol);
  queue.add_offer(kCarol, kCarolLink);
  const std::optional<StoredEscalation> answer = queue.take_next();
  EXPECT_EQ(answer->client, kCarol);
  EXPECT_EQ(answer->entries, run);
  add_escalation(kCarol);
  EXPECT_THAT(take_clients(), ElementsAre(kBob, kCarol));
}

TEST_F(EscalationQueueTest, RestoredEscalationIsFirst) {
  add_escalation(kAlice);
  add_escalation(kBob);
  queue.restore_escalation(queue.take_next().value());
  EXPECT_THAT(take_clients(), ElementsAre(kAlice, kBob));
}

TEST_F(EscalationQueueTest, OfferExpiresUnlessItIsRepeated) {
  queue.add_offer(kAlice, kAliceLink);
  queue.add_offer(kBob, kBobLink);
  add_escalation(kCarol);
  host.time += 1min;
  queue.add_offer(kBob, kBobLink);
  EXPECT_THAT(take_clients(), ElementsAre(kBob, kCarol));
}

TEST_F(EscalationQueueTest, RefusesBytesBeyondTheLimit) {
  const Bytes half(EscalationQueue::kMaxStoredBytes / 2);
  for (int round = 0; round < 2; ++round) {
    for (const ClientId client : {kAlice, kAlice, kBob, kCarol}) {
      queue.add_escalation(client, {half});
    }
    EXPECT_THAT(take_clients(), ElementsAre(kAlice, kBob));
  }
  EXPECT_EQ(counters.refused_queue_full, 2U);
  EXPECT_THAT(take_clients(), IsEmpty());
}

}  // namespace
}  // namespace fenceline::sequencer
