// The links that a client holds, and its moves between them.
#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using session::IngressStatus;
using session::QueryRequest;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

class IngressChoiceTest : public ClientTest {
 protected:
  // Commits orders with `latency` for `duration`. Each other replica answers a probe as late as the
  // next acknowledgment. Returns the replicas that were probed.
  ReplicaIndexes trade_for(Duration duration, Duration latency, uint32_t latency_margin_us = 0) {
    ReplicaIndexes probed_replicas;
    for (Duration elapsed{}; elapsed < duration; elapsed += latency) {
      cluster.connect_dialed_replicas();
      submit_orders({"a"});
      std::map<uint32_t, QueryRequest> probes;
      for (uint32_t replica = 1; replica < ScriptedCluster::kReplicaCount; ++replica) {
        for (const QueryRequest& probe : cluster.take_messages<QueryRequest>(replica)) {
          probes.emplace(replica, probe);
        }
      }
      cluster.advance_time(latency);
      for (const auto& [replica, probe] : probes) {
        probed_replicas.push_back(replica);
        cluster.send_answer(probe, session::ClientStatus{.latency_margin_us = latency_margin_us},
                            {0, 1, 2, 3, 4}, replica);
      }
      cluster.serve_requests();
    }
    return probed_replicas;
  }
};

TEST_F(IngressChoiceTest, IdleClientHoldsTwoLinksAndNoTimer) {
  ClientCore& client = cluster.start_ready_client();
  EXPECT_THAT(cluster.dialed_keys, ElementsAre(Key(0), Key(1)));
  EXPECT_EQ(client.poll(), kNoDeadline);
}

TEST_F(IngressChoiceTest, StandbyIsReplacedOnlyAfterTheFailover) {
  cluster.start_ready_client();
  cluster.close_replica_link(0);
  cluster.serve_requests();
  EXPECT_THAT(cluster.dialed_keys, ElementsAre(Key(1)));
  for (int step = 0; step < 20; ++step) {
    cluster.advance_time(100ms);
    cluster.connect_dialed_replicas();
  }
  EXPECT_THAT(cluster.dialed_keys, ElementsAre(Key(1), Key(2)));
}

TEST_F(IngressChoiceTest, WithoutStandbyConnectionsOnlyTheIngressStaysConnected) {
  cluster.start_ready_client({.has_standby_connections = false});
  EXPECT_THAT(cluster.dialed_keys, ElementsAre(Key(0)));
  cluster.close_replica_link(0);
  cluster.connect_dialed_replicas();
  submit_orders({"a"});
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
  cluster.advance_time(10s);
  EXPECT_THAT(cluster.dialed_keys, ElementsAre(Key(1)));
}

TEST_F(IngressChoiceTest, ReplicasThatCloseEveryLinkCauseNoDialLoop) {
  cluster.start_client();
  for (uint32_t replica = 0; replica < ScriptedCluster::kReplicaCount; ++replica) {
    ASSERT_EQ(cluster.get_ingress(), replica);
    cluster.close_replica_link(replica);
    cluster.connect_dialed_replicas();
  }
  EXPECT_THAT(cluster.dialed_keys, IsEmpty());
  cluster.advance_time(500ms);
  EXPECT_THAT(cluster.dialed_keys, ElementsAre(Key(0)));
}

TEST_F(IngressChoiceTest, IngressCannotExtendTheTimeoutByAcknowledgingSomeEntries) {
  cluster.start_ready_client();
  const auto records = decide_orders(std::vector<std::string>(10, "a"));
  for (size_t index = 0; index < 5; ++index) {
    ASSERT_EQ(cluster.get_ingress(), 0);
    cluster.send_acknowledgment(records[index]);
    cluster.advance_time(ingress_timeout / 5);
  }
  EXPECT_EQ(cluster.get_ingress(), 1);
}

TEST_F(IngressChoiceTest, ClientWithoutAnotherLinkKeepsItsEntriesInALongQueue) {
  cluster.start_ready_client({.has_standby_connections = false});
  submit_orders({"a"});
  for (int step = 0; step < 4; ++step) {
    cluster.advance_time(ingress_timeout);
    cluster.deliver_message({0}, IngressStatus{});
  }
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
  EXPECT_EQ(cluster.get_metric("session_moves_total"), 0);
}

TEST_F(IngressChoiceTest, SecondHintWaitsUntilTheFirstIsMeasured) {
  cluster.start_ready_client();
  cluster.deliver_message({0}, IngressStatus{ReplicaId{1}});
  cluster.deliver_message({1}, IngressStatus{ReplicaId{0}});
  for (int step = 0; step < 50; ++step) {
    cluster.advance_time(100ms);
    cluster.serve_requests();
  }
  EXPECT_EQ(cluster.get_ingress(), 1);
  EXPECT_EQ(cluster.get_metric("followed_hints_total"), 1);
}

TEST_F(IngressChoiceTest, FastClientSendsNoProbe) {
  cluster.start_ready_client();
  EXPECT_THAT(trade_for(3s, 5ms), IsEmpty());
}

TEST_F(IngressChoiceTest, DelayOfASaturatedThreadCausesNoProbe) {
  Duration round_duration = 15ms;
  cluster.start_ready_client().track_round_duration(round_duration);
  EXPECT_THAT(trade_for(5s, 30ms), IsEmpty());
  round_duration = 1ms;
  EXPECT_THAT(trade_for(5s, 30ms), testing::Not(IsEmpty()));
}

TEST_F(IngressChoiceTest, ProbesBecomeRareWhileAQuorumIsEquallySlow) {
  cluster.start_ready_client();
  EXPECT_THAT(trade_for(3s, 100ms), ElementsAre(1, 2));
  trade_for(57s, 100ms);
  EXPECT_LE(trade_for(60s, 100ms).size(), 2 * (ScriptedCluster::kReplicaCount - 1));
  EXPECT_EQ(cluster.get_ingress(), 0);
  EXPECT_THAT(cluster.dialed_keys, testing::SizeIs(2));
}

TEST_F(IngressChoiceTest, ReplicasThatStateAnEqualLatencyAreNotDialed) {
  cluster.start_ready_client();
  EXPECT_THAT(trade_for(3s, 100ms, /*latency_margin_us=*/100'000), ElementsAre(1));
}

TEST_F(IngressChoiceTest, KeyCountsAsRefusedOnlyByAWitnessQuorum) {
  ClientCore& client = cluster.start_client();
  for (const uint32_t replica : {1, 2, 2}) {
    client.on_connect_failed(to_principal(ReplicaId{replica}),
                             {ErrorCode::kUnauthorized, wire::kKeyRefusalMessage});
  }
  EXPECT_EQ(client.get_connection_error().value().code, ErrorCode::kUnavailable);
  client.on_connect_failed(to_principal(ReplicaId{3}),
                           {ErrorCode::kUnauthorized, wire::kKeyRefusalMessage});
  client.on_connect_failed(to_principal(ReplicaId{4}), {ErrorCode::kUnavailable, "down"});
  EXPECT_EQ(client.get_connection_error().value().code, ErrorCode::kUnauthorized);
}

TEST_F(IngressChoiceTest, LinkThatStillDeliversGetsThreeTimeoutsAndNoRetransmission) {
  cluster.start_ready_client();
  submit_orders({"a"});
  cluster.send_progress.unsent_bytes = 1000;
  for (int step = 0; step < 12; ++step) {
    ASSERT_EQ(cluster.get_ingress(), 0);
    ++cluster.send_progress.delivered_bytes;
    cluster.advance_time(ingress_timeout / 4);
  }
  EXPECT_EQ(cluster.get_ingress(), 1);
  EXPECT_EQ(cluster.get_metric("retransmissions_total"), 0);
}

TEST_F(IngressChoiceTest, LinkThatDeliversNothingGetsOneTimeout) {
  cluster.start_ready_client();
  submit_orders({"a"});
  cluster.send_progress = {.delivered_bytes = 5000, .unsent_bytes = 1000};
  cluster.advance_time(ingress_timeout);
  EXPECT_EQ(cluster.get_ingress(), 1);
}

}  // namespace
}  // namespace fenceline::client
