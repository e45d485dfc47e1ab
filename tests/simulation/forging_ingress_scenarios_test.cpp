// An ingress that alters, invents or replays what it relays for a client.
#include <gmock/gmock.h>

#include "session/session_crypto.h"
#include "simulation/promises.h"
#include "simulation/scripted_ingress.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using session::EntryKind;
using session::QueryReply;
using session::Submission;
using testing::IsEmpty;

constexpr uint32_t kLiar = 3;

bool holds_entries(const Bytes& frame) {
  const auto submission = faulty::decode_frame<Submission>(frame);
  return submission && submission->first_sequence > 0;
}

// Client 0 has committed three orders through the liar.
class ForgingIngressScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    set_ingress_script(liar, {});
    ASSERT_TRUE(move_client(simulation, client, kLiar, /*standby=*/1));
    commit_orders(3);
  }

  void commit_orders(size_t entry_count) {
    for (size_t index = 0; index < entry_count; ++index) {
      ASSERT_EQ(client.submit_orders(1), 1U);
      ASSERT_TRUE(simulation.wait_until_ready());
    }
  }

  const session::ClientState& get_client_state() {
    return liar.get_core().get_state_machine().get_clients().at(0);
  }

  // The liar appends `entry_count` copies of `entry` to the session, and the client crashes.
  void append_forged_entries(session::Entry entry, size_t entry_count) {
    const session::ClientState state = get_client_state();
    crypto::Digest digest = state.digest;
    Bytes run;
    for (size_t index = 0; index < entry_count; ++index) {
      entry.previous_tag = session::get_digest_tag(digest);
      digest = session::extend_session_digest(digest, entry);
      session::append_entry(run, entry);
    }
    const Bytes forged_frame =
        wire::encode_message(Submission{.session = state.last_entry.session,
                                        .move_number = state.binding.move_number,
                                        .first_sequence = state.last_entry.sequence + 1,
                                        .entries = run});
    set_ingress_script(liar, {.reply_delay = Duration::max(),
                              .rewrite_request = [=](Bytes& frame) { frame = forged_frame; }});
    client.read_latest_slot();
    simulation.run_for(40ms);
    client.crash();
    set_ingress_script(liar, {});
  }

  uint64_t resume_client() {
    client.restart();
    EXPECT_TRUE(simulation.wait_until_ready());
    commit_orders(1);
    return simulation.get_history().get_orders().back().order_number - 1;
  }

  // The liar and replica 4 claim `last_slot`, and the liar relays one correct replica's statement.
  void claim_last_slot(uint64_t last_slot) {
    const auto query = std::make_shared<session::QueryRequest>();
    const auto reply_count = std::make_shared<size_t>();
    const auto record_query = [=](Bytes& frame) {
      if (const auto request = faulty::decode_frame<session::QueryRequest>(frame)) {
        *query = *request;
      }
    };
    const auto forge_statement = [=, this](Bytes& frame) {
      auto reply = faulty::decode_frame<QueryReply>(frame);
      auto answer = reply ? wire::decode<session::Answer>(reply->answer) : std::nullopt;
      if (!reply || !answer || !std::holds_alternative<session::ClientStatus>(*answer)) {
        return;
      }
      const bool is_false = (*reply_count)++ == 0;
      if (is_false) {
        std::get<session::ClientStatus>(*answer).last_slot = last_slot;
      }
      frame = make_reply(*query, *answer, is_false ? std::vector{kLiar, 4U} : std::vector{0U});
    };
    set_ingress_script(liar, {.rewrite_request = record_query, .rewrite_reply = forge_statement});
  }

  Bytes make_reply(const session::QueryRequest& request, const session::Answer& answer,
                   const std::vector<uint32_t>& replicas) {
    const Bytes encoded_answer = wire::encode(answer);
    session::ReplicaMask mask = 0;
    Bytes macs;
    for (const uint32_t index : replicas) {
      const auto key =
          session::derive_mac_key(simulation.get_replica(index).get_key(),
                                  client.get_key().get_public_key(), simulation.get_config().id);
      mask |= session::to_mask({index});
      append_bytes(macs, key.value().compute_mac(session::compute_answer_digest(
                             {0}, wire::encode(request.query), encoded_answer)));
    }
    return wire::encode_message(QueryReply{request.request_id, encoded_answer, mask, macs});
  }

  Simulation simulation;
  ClientProcess& client = simulation.get_client(0);
  ReplicaProcess& liar = simulation.get_replica(kLiar);
};

TEST_F(ForgingIngressScenario, AlteredEntryIsRepairedAtOnceAndClosesNoSession) {
  set_ingress_script(liar, {.rewrite_request = [](Bytes& frame) {
                       frame.back() ^= holds_entries(frame) ? 1 : 0;
                     }});
  client.submit_orders(2);
  check_waits(simulation, 20ms);
  set_ingress_script(liar, {});
  EXPECT_TRUE(get_client_state().has_open_session(1));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_EQ(simulation.get_history().count_void_slots(), 2U);
}

TEST_F(ForgingIngressScenario, OrdersThatCommittedUnacknowledgedAreNotRepeatedAfterTheMove) {
  set_ingress_script(liar, {.reply_delay = Duration::max()});
  client.submit_orders(2);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_EQ(client.get_metric("attested_entries_total"), 1U);
}

TEST_F(ForgingIngressScenario, TwoLiarsCannotDenyACommittedEntry) {
  const auto deny_entries = [this](ByteView frame) {
    const auto request = faulty::decode_frame<session::QueryRequest>(frame);
    return request ? make_reply(*request, session::Attestations{}, {1, kLiar}) : Bytes();
  };
  set_ingress_script(liar, {.reply_delay = Duration::max()});
  set_ingress_script(simulation.get_replica(1), {.invent_reply = deny_entries});
  client.submit_orders(2);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_EQ(client.get_metric("attested_entries_total"), 1U);
}

TEST_F(ForgingIngressScenario, FalseEndHintEndsNoSession) {
  set_ingress_script(liar, {.rewrite_reply = [](Bytes& frame) {
                       if (faulty::decode_frame<session::Acknowledgment>(frame)) {
                         frame = wire::encode_message(session::SessionEndHint{1});
                       }
                     }});
  const uint64_t query_count = client.get_metric("answered_queries_total");
  client.submit_orders(1);
  check_waits(simulation, 600ms);
  EXPECT_GT(client.get_metric("answered_queries_total"), query_count + 1);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ForgingIngressScenario, ClientDoesNotBelieveTheOnlyReplicaThatItReaches) {
  std::ranges::for_each(simulation.get_replicas({0, 1, 2, 4}), &Process::crash);
  const auto claim_session_end = [this](ByteView frame) {
    const auto request = faulty::decode_frame<session::QueryRequest>(frame);
    return request ? make_reply(*request, session::ClientStatus{.is_key_revoked = true}, {kLiar, 4})
                   : wire::encode_message(session::SessionEndHint{1});
  };
  set_ingress_script(liar, {.invent_reply = claim_session_end});
  client.read_latest_slot();
  simulation.run_for(1s);
  EXPECT_GT(client.get_metric("read_ingress_changes_total"), 0U);
  EXPECT_TRUE(client.is_ready());
  EXPECT_EQ(client.get_pending_count(), 1U);

  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ForgingIngressScenario, TwoLiarsCannotLowerTheLatestSlot) {
  simulation.get_client(1).submit_orders(1);
  ASSERT_TRUE(simulation.wait_until_ready());
  claim_last_slot(0);
  client.read_latest_slot();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ForgingIngressScenario, TwoLiarsCannotRaiseTheLatestSlot) {
  claim_last_slot(1'000'000);
  client.read_latest_slot();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_EQ(client.get_metric("read_ingress_changes_total"), 1U);
}

TEST_F(ForgingIngressScenario, DistantClientResumesInTimeBehindThousandsOfVoidEntries) {
  constexpr size_t kVoidEntryCount = 2000;
  commit_orders(100);
  append_forged_entries({.order_count = 1, .payload = Bytes(crypto::kAeadTagBytes)},
                        kVoidEntryCount);
  ASSERT_EQ(liar.get_metric("last_slot"), 103 + kVoidEntryCount);
  simulation.get_network().set_extra_delay({&client}, simulation.get_replicas(), 100ms);
  client.start();
  check_waits(simulation, 3s);
  EXPECT_EQ(resume_client(), 103U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ForgingIngressScenario, ForgedGapDoesNotRaiseTheBoundOnOrderNumbers) {
  const Bytes statement = wire::encode(session::sign_order_number(
      liar.get_key(), EntryKind::kOrderNumberGap, get_client_state().digest, 1'000'000));
  append_forged_entries({.kind = EntryKind::kOrderNumberGap, .payload = statement}, 1);
  EXPECT_GT(liar.get_metric("skipped_entries_total"), 0U);
  EXPECT_EQ(get_client_state().series.bound.max_value, 3U);
  EXPECT_EQ(resume_client(), 3U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
