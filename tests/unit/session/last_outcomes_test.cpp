// What the state keeps of each client's last entries equals what the history says.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "log_fixture.h"
#include "memory/protocol/checkpoint.h"

namespace fenceline::session {
namespace {

using namespace log_fixture;

uint32_t generate_below(uint32_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint32_t>(0, limit));
}

Attestations attest_from_history(const std::vector<EntryRecord>& records,
                                 const AttestationQuery& query) {
  Attestations attestations;
  for (const EntryRecord& record : records) {
    if (record.entry.session == query.session &&
        record.entry.sequence - query.first_sequence < query.count) {
      if (record.kind == EntryKind::kMove) {
        break;
      }
      if (!attestations.values.empty()) {
        attestations.values.back().digest = {};
      }
      attestations.values.push_back(record.get_attestation());
    }
  }
  return attestations;
}

void check_outcomes(const LogFixture& log) {
  const ClientState& client = log.state.get_clients()[kAlice.value];
  const EntryRecord* last_orders = nullptr;
  for (const EntryRecord& record : log.records) {
    last_orders = record.kind == EntryKind::kOrders ? &record : last_orders;
    const AttestationQuery query{record.entry.session, record.entry.sequence,
                                 1 + generate_below(8)};
    if (const std::optional<Attestations> kept = find_last_attestations(client, query)) {
      RC_ASSERT(wire::encode(*kept) == wire::encode(attest_from_history(log.records, query)));
    }
  }
  std::optional<KeptOrders> kept = find_kept_orders(kAlice, client);
  RC_ASSERT(kept.has_value() == (last_orders != nullptr));
  if (!kept) {
    return;
  }
  RC_ASSERT(kept->batch_count.has_value() == (last_orders->payload.size() > kMaxKeptPayloadBytes));
  if (kept->batch_count) {
    const Bytes& batch =
        log.batches
            .rbegin()[static_cast<ptrdiff_t>(log.state.get_batch_count() - *kept->batch_count)];
    kept->record.payload = ByteView(batch).last(last_orders->payload.size());
    RC_ASSERT(kept->record.payload.data() == last_orders->payload.data());
  }
  RC_ASSERT(wire::encode(kept->record) == wire::encode(*last_orders));
}

RC_GTEST_PROP(LastOutcomesTest, EqualTheHistoryAndSurviveCheckpoints, ()) {
  LogFixture log;
  LogFixture restored_log;
  std::optional<SessionWriter> writer;
  const auto apply_entry = [&](const Bytes& entry) {
    log.apply_entries({entry});
    RC_ASSERT(restored_log.state.restore_checkpoint(restored_log.state.encode_checkpoint()));
    restored_log.apply_entries({entry});
    check_outcomes(log);
  };
  for (uint64_t session = 0; log.records.size() < 30;) {
    const uint32_t action = generate_below(20);
    if (!log.state.get_clients()[kAlice.value].is_session_open || action == 0) {
      ++session;
      writer.emplace(kAlice, session, static_cast<Numbering>(generate_below(3)), session);
      apply_entry(writer->make_move());
    } else if (action < 5) {
      apply_entry(writer->make_move());
    } else if (action == 5) {
      apply_entry(writer->make_statement(EntryKind::kOrderNumberGap, 500));
    } else if (action == 6) {
      apply_entry(writer->make_close(CloseCause::kClosedByClient, 7));
    } else {
      writer->outcome_count = 1 + generate_below(6);
      apply_entry(writer->make_orders(1 + generate_below(3), 3 + generate_below(280)));
    }
  }
  apply_entry(make_registry_entry({1, config::AddClient{kAlice, crypto::PublicKey{1}}}));
  RC_ASSERT(restored_log.state.encode_checkpoint() == log.state.encode_checkpoint());
}

TEST(LastOutcomesTest, CoverAsManyEntriesAsTheClientStates) {
  LogFixture log;
  SessionWriter alice(kAlice, 1);
  const auto can_attest = [&](uint64_t first_sequence) {
    return find_last_attestations(log.state.get_clients()[kAlice.value],
                                  {1, first_sequence, kMaxAttestationCount})
        .has_value();
  };
  log.apply_entries({alice.make_move()});
  for (alice.outcome_count = 1; alice.outcome_count <= kMaxAttestationCount;
       ++alice.outcome_count) {
    log.apply_entries({alice.make_orders(kMaxOrdersPerEntry)});
    ASSERT_TRUE(can_attest(1)) << alice.outcome_count;
  }
  alice.outcome_count = 4;
  log.apply_entries({alice.make_orders(), alice.make_move(), alice.make_move()});
  EXPECT_TRUE(can_attest(254));
  EXPECT_FALSE(can_attest(253));
}

TEST(LastOutcomesTest, FitTheCheckpointOfTheMostClients) {
  const ClientState largest_client{.ingress = kIngress,
                                   .suspended_series = SeriesEnd{},
                                   .lease = SessionLease{},
                                   .signed_through_term = 0};
  EXPECT_LE(wire::get_encoded_size(largest_client, LeaseTable::Lease{.clients = {kAlice}},
                                   HandoverTable::Handover{.deferred_cause = CloseCause{}}),
            kMaxClientBytes);

  LogState state;
  state.clients.extend_to(ClientId{config::kMaxClientCount / 2});
  state.enter_format(wire::kCurrentFormat);
  StateObserver observer;
  const Bytes payload(kMaxKeptPayloadBytes);
  const auto get_max_size = [&] {
    return wire::get_encoded_size(state) +
           state.clients.size() * (kMaxClientBytes - wire::get_encoded_size(ClientState{}));
  };
  for (ClientId client; client.value < state.clients.size(); ++client.value) {
    for (int index = 0; index < 32; ++index) {
      state.append_entry(
          {.client = client, .order_count = 1, .payload = payload, .outcome_count = 32}, 1, {},
          observer);
    }
  }
  EXPECT_NEAR(get_max_size(), 14 * kMiB - 32 * kKiB, 32 * kKiB);
  state.apply_registry_change(
      {{1, config::AddClient{ClientId{config::kMaxClientCount - 1}, crypto::PublicKey{1}}}},
      observer);
  // A smaller budget drops a client's outcomes whole, which leaves less than their size unused.
  const size_t outcome_bytes = wire::get_encoded_size(state.clients[0].outcomes);
  EXPECT_LE(get_max_size(), 14 * kMiB);
  EXPECT_GT(get_max_size(), 14 * kMiB - 64 * kKiB - outcome_bytes);
}

TEST(CheckpointSizeTest, StateWithEveryTableAtItsLimitFitsACheckpointAndAFrame) {
  LogState state{.version = wire::kCurrentFormat};
  state.retired_keys.prefixes.resize(kMaxRetiredKeys);
  state.controls.limits.resize(config::kMaxClientCount);
  state.controls.suspended_clients.clients.resize(config::kMaxClientCount);
  state.access.list.statement = {
      .subscribers = {config::kMaxSubscriberCount,
                      {std::string(config::kMaxSubscriberNameBytes, 'a')}},
      .revoked_subscriber_keys = std::vector<crypto::PublicKey>(config::kMaxRevokedSubscriberKeys),
      .revoked_mirror_keys = std::vector<crypto::PublicKey>(config::kMaxRevokedMirrorKeys)};
  state.access.rotated_keys.resize(config::kMaxRotationCount);
  state.access.grants.resize(config::kMaxSubscriberCount + 1);
  // These cover the nodes' clocks, keys and replacements, and the other fields of a message.
  constexpr size_t kNodeStateBytes = 64 * kKiB;
  constexpr size_t kMessageOverheadBytes = 512 * kKiB;
  EXPECT_LE(
      wire::get_encoded_size(state) + config::kMaxClientCount * kMaxClientBytes + kNodeStateBytes,
      memory::kMaxCheckpointStateBytes);
  EXPECT_LE(memory::kMaxCheckpointStateBytes + kMessageOverheadBytes, wire::kMaxFrameBytes);
}

}  // namespace
}  // namespace fenceline::session
