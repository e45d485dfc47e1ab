#include "sequencer/query_service.h"

#include "sequencer_fixture.h"

namespace fenceline::sequencer {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class QueryServiceTest : public SequencerTest {
 protected:
  struct Checkpoint {
    uint64_t last_slot = 0;
    size_t batch_count = 0;
    Bytes state;
  };

  QueryServiceTest() {
    // The caches hold 256 records.
    config.tuning.checkpoint_interval_bytes = 16 * kKiB;
    queries = std::make_unique<QueryService>(
        context, clients,
        HistorySource{std::bind_front(&QueryServiceTest::create_reader, this),
                      [this] { return last_removed_slot; }});
    clients.add_link(kAliceLink, kAlice);
    apply_entries({make_opening(kAlice, 1), make_opening(kBob, 1)});
  }

  HistoryReader create_reader(uint64_t slot, consensus::LearnerListener& listener) {
    const auto start =
        std::find_if(checkpoints.rbegin(), checkpoints.rend(), [&](const Checkpoint& checkpoint) {
          return checkpoint.last_slot < slot || checkpoint.batch_count == 0;
        });
    if (start == checkpoints.rend()) {
      listener.on_learner_error({ErrorCode::kOutOfRetention, "removed"});
      return [] { return kNoDeadline; };
    }
    listener.on_restore(start->batch_count, start->state);
    return [this, &listener, index = start->batch_count,
            arrival_time = host.time + batch_delay]() mutable {
      if (host.time < arrival_time) {
        return arrival_time;
      }
      arrival_time += batch_delay;
      ++replayed_batch_count;
      listener.on_batch({index + 1, term, batches.at(index)});
      ++index;
      return host.time;
    };
  }

  void on_entry(const EntryRecord& record) override {
    SequencerTest::on_entry(record);
    queries->on_entry(record, {});
  }
  void on_read_barrier(ClientId client, const Nonce& nonce) override {
    queries->on_read_barrier(client, nonce);
  }
  void on_session_closed(ClientId client, uint64_t /*session*/, CloseCause cause) override {
    queries->on_session_closed(client, cause);
  }

  // Evicts every earlier record from the cache, and adds a checkpoint.
  void apply_other_traffic() {
    apply_entries({make_run(kBob, state.find_client(kBob)->last_entry.sequence + 1, 600)});
    checkpoints.push_back({state.get_last_slot(), batches.size(), state.encode_checkpoint()});
  }
  void poll_until_idle() {
    for (TimePoint deadline = host.time; deadline != kNoDeadline; deadline = queries->poll()) {
      host.time = std::max(host.time, deadline);
    }
  }
  void request_attestations(const AttestationRequest& request) {
    host.frames.clear();
    queries->on_attestation_request(kAliceLink, kAlice, request);
    poll_until_idle();
  }
  ReadReply read_entry(EntryLocation location) {
    host.frames.clear();
    queries->on_read_request(kAliceLink, kAlice, 1, location);
    poll_until_idle();
    return host.get_messages<ReadReply>(kAliceLink).at(0);
  }
  std::set<uint64_t> get_attested_sequences() {
    std::set<uint64_t> sequences;
    for (const DirectAttestation& message : host.get_messages<DirectAttestation>(kAliceLink)) {
      EXPECT_EQ(message.attestation, records.at(message.attestation.entry.number - 1).attestation);
      sequences.insert(message.attestation.entry.sequence);
    }
    return sequences;
  }

  ClientTable clients{context};
  std::vector<Checkpoint> checkpoints{1};
  uint64_t last_removed_slot = 0;
  // The time that a replay waits for each batch.
  Duration batch_delay{};
  size_t replayed_batch_count = 0;
  std::unique_ptr<QueryService> queries;
};

TEST_F(QueryServiceTest, DoesNotServeACachedSlotThatRetentionRemoved) {
  apply_entries({make_run(kAlice, 1, 3)});
  last_removed_slot = 1;
  queries->on_read_request(kAliceLink, kAlice, 1, {.slot = 3});
  queries->on_read_request(kAliceLink, kAlice, 2, {.slot = 1});
  queries->poll();
  EXPECT_THAT(host.get_messages<ReadReply>(kAliceLink),
              ElementsAre(testing::Field(&ReadReply::status, ReadStatus::kFound),
                          testing::Field(&ReadReply::status, ReadStatus::kOutOfRetention)));
}

TEST_F(QueryServiceTest, AttestsPastAndFutureEntriesOfTheRange) {
  apply_entries({make_run(kAlice, 1, 3)});
  request_attestations({1, 2, 4});
  EXPECT_THAT(get_attested_sequences(), ElementsAre(2, 3));
  apply_entries({make_run(kAlice, 4, 5)});
  EXPECT_THAT(get_attested_sequences(), ElementsAre(2, 3, 4, 5));
  EXPECT_THAT(host.get_messages<SessionEnd>(kAliceLink), IsEmpty());
  EXPECT_EQ(counters.history_replays, 0U);
}

TEST_F(QueryServiceTest, AttestsFromSeveralIntervalsOfHistoryDespiteRetries) {
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
    apply_entries({make_orders(kAlice, 1, sequence)});
    apply_other_traffic();
  }
  queries->on_restore();
  for (int retry = 0; retry < 20; ++retry) {
    queries->on_attestation_request(kAliceLink, kAlice, {1, 0, 4});
    queries->poll();
  }
  EXPECT_THAT(get_attested_sequences(), ElementsAre(0, 1, 2, 3));
  EXPECT_GE(counters.history_replays, 3U);
}

TEST_F(QueryServiceTest, ReportsWhereEachEarlierSessionEnded) {
  apply_entries({make_run(kAlice, 1, 2), make_opening(kAlice, 2), make_opening(kAlice, 3),
                 make_orders(kAlice, 3, 1), make_opening(kAlice, 4), make_opening(kAlice, 5)});
  apply_other_traffic();
  const std::vector<std::pair<AttestationRequest, uint64_t>> cases = {
      {{1, 3, 1}, 3}, {{2, 0, 1}, 0}, {{3, 1, 2}, 2}, {{4, 0, 1}, 0}};
  for (const auto& [request, expected_end] : cases) {
    request_attestations(request);
    const SessionEnd end = host.get_messages<SessionEnd>(kAliceLink).at(0);
    EXPECT_EQ(end.end_sequence, expected_end) << "session " << request.session;
    EXPECT_EQ(end.latest_session, 5U);
  }
  request_attestations({6, 0, 1});
  EXPECT_THAT(host.frames[kAliceLink], IsEmpty());
}

TEST_F(QueryServiceTest, ReadsSlotsAndWithholdsOtherClientsPayloads) {
  apply_entries({make_orders(kAlice, 1, 1, 3)});
  apply_other_traffic();
  EXPECT_EQ(wire::encode(read_entry({.slot = 2}).record), wire::encode(std::optional(records[2])));
  EntryRecord expected = records.back();
  expected.payload = {};
  EXPECT_EQ(wire::encode(read_entry({.slot = 603}).record), wire::encode(std::optional(expected)));
  EXPECT_EQ(read_entry({.slot = 604}).status, ReadStatus::kNotApplied);
  EXPECT_EQ(read_entry({.slot = 0}).status, ReadStatus::kNotApplied);
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, InconsistentReferenceEndsAfterOneReplay) {
  for (int interval = 0; interval < 3; ++interval) {
    apply_other_traffic();
  }
  EXPECT_EQ(read_entry({.number = 3, .slot = 1000}).status, ReadStatus::kNotApplied);
  EXPECT_EQ(read_entry({.number = 1000, .slot = 1}).status, ReadStatus::kNotApplied);
  EXPECT_EQ(counters.history_replays, 2U);
}

TEST_F(QueryServiceTest, AnswersAReadBarrierBeforeOrAfterItIsApplied) {
  const auto make_barrier = [](const Nonce& nonce) {
    return wire::encode(Entry{.kind = EntryKind::kReadBarrier, .client = kAlice, .payload = nonce});
  };
  queries->on_read_barrier_request(kAliceLink, kAlice, {2});
  apply_entries({make_barrier({1}), make_run(kBob, 1, 1), make_barrier({2}), make_run(kBob, 2, 1),
                 make_barrier({3}), make_run(kBob, 3, 1)});
  queries->on_read_barrier_request(kAliceLink, kAlice, {3});
  const std::vector<ReadBarrierReply> replies = host.get_messages<ReadBarrierReply>(kAliceLink);
  ASSERT_EQ(replies.size(), 2U);
  EXPECT_EQ(replies[0].last_slot, 1U);
  EXPECT_EQ(replies[1].last_slot, 2U);
}

TEST_F(QueryServiceTest, ReportsTheFirstCopyOfARepeatedReadBarrier) {
  const Nonce nonce{1};
  const Bytes barrier =
      wire::encode(Entry{.kind = EntryKind::kReadBarrier, .client = kAlice, .payload = nonce});
  apply_entries({make_run(kBob, 1, 1), barrier, make_run(kBob, 2, 1), barrier});
  queries->on_read_barrier_request(kAliceLink, kAlice, nonce);
  EXPECT_EQ(host.get_messages<ReadBarrierReply>(kAliceLink).at(0).last_slot, 1U);
}

TEST_F(QueryServiceTest, ReportsRemovedHistory) {
  apply_other_traffic();
  checkpoints.erase(checkpoints.begin());
  EXPECT_EQ(read_entry({.slot = 1}).status, ReadStatus::kOutOfRetention);
}

TEST_F(QueryServiceTest, OneReplayServesABoundedNumberOfReads) {
  apply_other_traffic();
  for (uint64_t slot = 1; slot <= kMaxPendingReadsPerLink + 1; ++slot) {
    queries->on_read_request(kAliceLink, kAlice, slot, {.slot = slot});
  }
  poll_until_idle();
  const std::vector<ReadReply> replies = host.get_messages<ReadReply>(kAliceLink);
  ASSERT_EQ(replies.size(), kMaxPendingReadsPerLink + 1);
  EXPECT_EQ(replies.front().status, ReadStatus::kBusy);
  EXPECT_EQ(replies.back().status, ReadStatus::kFound);
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, EvictedPayloadNeedsAReplayOnlyForAReadByItsOwnClient) {
  apply_entries({make_orders(kAlice, 1, 1)});
  for (uint64_t sequence = 1; sequence <= 16; ++sequence) {
    apply_entries({make_orders(kBob, 1, sequence, 8, kMaxEntryPayloadBytes)});
  }
  request_attestations({1, 1, 1});
  EXPECT_THAT(get_attested_sequences(), ElementsAre(1));
  EXPECT_EQ(read_entry({.slot = 2}).status, ReadStatus::kFound);
  EXPECT_EQ(counters.history_replays, 0U);
  EXPECT_EQ(wire::encode(read_entry({.slot = 1}).record), wire::encode(std::optional(records[2])));
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, OneReplayAlsoCoversThePayloadsThatAreEvictedNext) {
  const auto apply_large_entries = [&](int entry_count) {
    for (int index = 0; index < entry_count; ++index) {
      const uint64_t sequence = state.find_client(kBob)->last_entry.sequence + 1;
      apply_entries({make_orders(kBob, 1, sequence, 8, kMaxEntryPayloadBytes)});
    }
  };
  apply_entries({make_orders(kAlice, 1, 1)});
  apply_large_entries(2);
  apply_entries({make_orders(kAlice, 1, 2)});
  const uint64_t second_slot = state.get_last_slot();
  // The cache holds eight such payloads, so this evicts only the first of Alice's.
  apply_large_entries(6);
  queries->on_read_request(kAliceLink, kAlice, 1, {.slot = 1});
  // No time passes, so the replay's cache does not expire.
  while (queries->poll() <= host.time) {
  }
  EXPECT_EQ(host.get_messages<ReadReply>(kAliceLink).at(0).status, ReadStatus::kFound);
  EXPECT_EQ(counters.history_replays, 1U);
  apply_large_entries(8);
  EXPECT_EQ(read_entry({.slot = second_slot}).status, ReadStatus::kFound);
  EXPECT_EQ(counters.history_replays, 1U);
}

class SlowReplayTest : public QueryServiceTest {
 protected:
  static constexpr uint64_t kSlotsPerInterval = 50;
  static constexpr Duration kBatchDelay = std::chrono::milliseconds(10);

  // Four checkpoint intervals, with one slot per batch.
  SlowReplayTest() {
    for (uint64_t sequence = 1; sequence <= 4 * kSlotsPerInterval; ++sequence) {
      apply_entries({make_orders(kAlice, 1, sequence)});
      if (sequence % kSlotsPerInterval == 0) {
        checkpoints.push_back({state.get_last_slot(), batches.size(), state.encode_checkpoint()});
      }
    }
    apply_other_traffic();
    batch_delay = kBatchDelay;
  }
};

TEST_F(SlowReplayTest, ReadsWaitForNoBatchBeyondTheirSlotsAndForNoPause) {
  const TimePoint start_time = host.time;
  for (const uint64_t interval : {2, 1, 0}) {
    queries->on_read_request(kAliceLink, kAlice, 1, {.slot = interval * kSlotsPerInterval + 10});
  }
  for (TimePoint deadline = host.time; host.frames[kAliceLink].size() < 3;
       deadline = queries->poll()) {
    host.time = deadline;
  }
  // The first interval also holds the batch that opens the sessions.
  EXPECT_EQ(host.time - start_time, (3 * 10 + 1) * kBatchDelay);
}

TEST_F(SlowReplayTest, SustainedReplaysRunHalfOfTheTime) {
  const TimePoint start_time = host.time;
  for (size_t read_count = 1; read_count <= 10000; ++read_count) {
    // No entry has this location, so each read needs a replay.
    queries->on_read_request(kAliceLink, kAlice, 1,
                             {.number = 1, .slot = 4 * kSlotsPerInterval + 1});
    for (TimePoint deadline = host.time; host.frames[kAliceLink].size() < read_count;
         deadline = queries->poll()) {
      host.time = deadline;
    }
  }
  EXPECT_NEAR(1.0 * replayed_batch_count * kBatchDelay / (host.time - start_time), 0.5, 0.01);
}

TEST_F(QueryServiceTest, SendsNoRecordOnABackloggedLink) {
  host.backlog_bytes = 2 * kMiB;
  EXPECT_EQ(read_entry({.number = 1}).status, ReadStatus::kBusy);
  host.backlog_bytes = 0;
  EXPECT_EQ(read_entry({.number = 1}).status, ReadStatus::kFound);
}

TEST_F(QueryServiceTest, ClosedLinkCancelsItsLookups) {
  apply_other_traffic();
  queries->on_attestation_request(kAliceLink, kAlice, {1, 0, 1});
  queries->poll();
  queries->on_link_down(kAliceLink);
  clients.remove_link(kAliceLink);
  poll_until_idle();
  EXPECT_THAT(host.frames[kAliceLink], IsEmpty());
}

}  // namespace
}  // namespace fenceline::sequencer
