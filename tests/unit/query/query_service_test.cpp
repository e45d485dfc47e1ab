#include "query/query_service.h"

#include <random>

#include "../sequencer/sequencer_fixture.h"

namespace fenceline::query {
namespace {

using namespace session::log_fixture;

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ReplicaId kLiar{4};

class QueryServiceTest : public sequencer::SequencerTest {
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
        context, mac_keys,
        HistorySource{
            .create_reader = std::bind_front(&QueryServiceTest::create_reader, this),
            .get_last_removed_slot = [this] { return last_removed_slot; },
            .create_reader_at_batch =
                std::bind_front(&QueryServiceTest::create_reader_at_batch, this),
            .create_range_reader = std::bind_front(&QueryServiceTest::create_range_reader, this)},
        BarrierSource{[this] { return ++started_barrier; },
                      [this](uint64_t barrier) { return barrier <= passed_barrier; }},
        [this](ReplicaId /*ingress*/, const sequencer::PeerAnswer& answer, ByteView encoded) {
          last_mac = answer.mac;
          answers.push_back(copy_bytes(encoded));
        });
    apply_entries({alice.make_move(), bob.make_move()});
  }

  HistoryReader create_reader(uint64_t slot, learner::LearnerListener& listener) {
    return create_reader_at(listener, [&](const Checkpoint& checkpoint) {
      return checkpoint.last_slot < slot || checkpoint.batch_count == 0;
    });
  }
  HistoryReader create_reader_at_batch(uint64_t batch_count, learner::LearnerListener& listener) {
    return create_reader_at(listener, [&](const Checkpoint& checkpoint) {
      return checkpoint.batch_count <= batch_count;
    });
  }
  HistoryReader create_reader_at(learner::LearnerListener& listener,
                                 const std::function<bool(const Checkpoint&)>& is_candidate) {
    ++checkpoint_read_count;
    const auto start = std::find_if(checkpoints.rbegin(), checkpoints.rend(), is_candidate);
    if (start == checkpoints.rend()) {
      listener.on_learner_error({ErrorCode::kOutOfRetention, "removed"});
      return [] { return kNoDeadline; };
    }
    listener.on_restore(start->batch_count, start->state);
    return create_range_reader(start->batch_count + 1, UINT64_MAX, listener);
  }
  HistoryReader create_range_reader(uint64_t first_batch, uint64_t last_batch,
                                    learner::LearnerListener& listener) {
    if (first_batch <= checkpoints.front().batch_count) {
      listener.on_learner_error({ErrorCode::kOutOfRetention, "removed"});
      return [] { return kNoDeadline; };
    }
    return [this, &listener, index = first_batch - 1, last_batch,
            arrival_time = host.time + batch_delay]() mutable {
      if (index == std::min<uint64_t>(batches.size(), last_batch)) {
        return kNoDeadline;
      }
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

  void on_entry(const session::EntryRecord& record) override {
    sequencer::SequencerTest::on_entry(record);
    queries->on_entry(record);
  }

  // Evicts every earlier record from the cache, and adds a checkpoint.
  void apply_other_traffic() {
    apply_entries({make_run(bob, 600)});
    checkpoints.push_back({state.get_last_slot(), batches.size(), state.encode_checkpoint()});
  }
  void poll_until_idle() {
    for (TimePoint deadline = host.time; deadline != kNoDeadline; deadline = queries->poll()) {
      host.time = std::max(host.time, deadline);
    }
  }
  void enqueue_query(const session::Query& query, ReplicaId ingress = kIngress) {
    queries->enqueue_query(ingress, {++query_id, kAlice, get_key(kAlice).get_public_key(), query});
  }
  // Returns no bytes if Alice gets no answer.
  Bytes run_query(const session::Query& query) {
    answers.clear();
    enqueue_query(query);
    poll_until_idle();
    return answers.empty() ? Bytes() : answers.front();
  }
  void poll_until_answered(size_t answer_count) {
    for (TimePoint deadline = host.time; answers.size() < answer_count;
         deadline = queries->poll()) {
      host.time = deadline;
    }
  }
  Bytes encode_record(size_t index, bool has_payload) const {
    session::EntryRecord record = records.at(index);
    record.payload = has_payload ? record.payload : ByteView();
    return wire::encode(session::Answer(record));
  }
  Bytes encode_foreign_slot(size_t index) const {
    return wire::encode(session::Answer(session::ForeignSlot{records.at(index).timestamp}));
  }
  Bytes encode_attestations(const std::vector<size_t>& indexes) const {
    session::Attestations attestations;
    for (const size_t index : indexes) {
      attestations.values.push_back(records.at(index).get_attestation());
    }
    return wire::encode(session::Answer(attestations));
  }

  const Bytes out_of_retention = wire::encode(session::Answer(session::OutOfRetention{}));
  sequencer::MacKeys mac_keys{context};
  uint64_t query_id = 0;
  uint64_t started_barrier = 0;
  uint64_t passed_barrier = 0;
  std::vector<Bytes> answers;
  crypto::Mac last_mac{};
  std::vector<Checkpoint> checkpoints{1};
  uint64_t last_removed_slot = 0;
  // The time that a replay waits for each batch.
  Duration batch_delay{};
  size_t replayed_batch_count = 0;
  size_t checkpoint_read_count = 0;
  std::unique_ptr<QueryService> queries;
};

TEST_F(QueryServiceTest, DoesNotServeACachedSlotThatRetentionRemoved) {
  apply_entries({make_run(alice, 3)});
  last_removed_slot = 1;
  EXPECT_EQ(run_query(session::SlotQuery{3}), encode_record(4, true));
  EXPECT_EQ(run_query(session::SlotQuery{1}), out_of_retention);
}

TEST_F(QueryServiceTest, AttestsARangeOnceAllOfItIsApplied) {
  apply_entries({make_run(alice, 3)});
  EXPECT_THAT(run_query(session::AttestationQuery{1, 2, 4}), IsEmpty());
  apply_entries({make_run(alice, 5)});
  poll_until_idle();
  EXPECT_THAT(answers, ElementsAre(encode_attestations({3, 4, 5, 6})));
  EXPECT_EQ(counters.history_replays, 0U);
}

TEST_F(QueryServiceTest, AttestsFromSeveralIntervalsOfHistoryDespiteRetries) {
  for (int interval = 0; interval < 3; ++interval) {
    apply_entries({alice.make_orders()});
    apply_other_traffic();
  }
  queries->on_restore(batches.size());
  for (int retry = 0; retry < 20 && answers.empty(); ++retry) {
    query_id = 0;
    enqueue_query(session::AttestationQuery{1, 0, 4});
    queries->poll();
  }
  EXPECT_THAT(answers, ElementsAre(encode_attestations({0, 2, 603, 1204})));
  EXPECT_GE(counters.history_replays, 3U);
}

TEST_F(QueryServiceTest, ReportsWhereEachEarlierSessionEnded) {
  apply_entries({make_run(alice, 2)});
  for (uint64_t session = 2; session <= 5; ++session) {
    apply_entries({SessionWriter(kAlice, session).make_move()});
  }
  apply_other_traffic();
  EXPECT_EQ(run_query(session::EntryQuery{1, 1}), encode_record(2, false));
  EXPECT_EQ(run_query(session::EntryQuery{1, 9}), encode_record(3, false));
  EXPECT_EQ(run_query(session::EntryQuery{4, 9}), encode_record(6, false));
  EXPECT_THAT(run_query(session::EntryQuery{5, 1}), IsEmpty());
}

TEST_F(QueryServiceTest, FollowsASeriesBelowTheGivenSlot) {
  apply_entries({make_run(alice, 5)});
  EXPECT_EQ(run_query(session::SeriesQuery{records[6].entry.position, 3, 2}),
            wire::encode(session::Answer(session::SeriesRecords{{records[4], records[3]}})));
  apply_entries({bob.make_orders()});
  EXPECT_EQ(run_query(session::SeriesQuery{records[7].entry.position, 9, 2}),
            wire::encode(session::Answer(session::SeriesRecords{})));
}

TEST_F(QueryServiceTest, AnswerForAnotherClientsSlotHoldsOnlyATagAndTheTimestamp) {
  apply_entries({bob.make_orders(2), bob.make_orders()});
  const Bytes cached_answer = run_query(session::SlotQuery{1});
  EXPECT_EQ(cached_answer.size(), 1 + sizeof(WallTime));
  EXPECT_EQ(run_query(session::SlotQuery{2}), cached_answer);
  EXPECT_EQ(run_query(session::SlotQuery{3}), cached_answer);
  apply_other_traffic();
  EXPECT_EQ(run_query(session::SlotQuery{1}), cached_answer);
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, ReadsSlotsAndWithholdsOtherClientsRecords) {
  apply_entries({alice.make_orders(3)});
  apply_other_traffic();
  EXPECT_EQ(run_query(session::SlotQuery{2}), encode_record(2, true));
  EXPECT_EQ(run_query(session::SlotQuery{603}), encode_foreign_slot(602));
  EXPECT_THAT(run_query(session::SlotQuery{604}), IsEmpty());
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, InconsistentReferenceEndsAfterOneReplay) {
  for (int interval = 0; interval < 3; ++interval) {
    apply_other_traffic();
  }
  EXPECT_THAT(run_query(session::SeriesQuery{{.number = 3, .last_slot = 1000}}), IsEmpty());
  EXPECT_THAT(run_query(session::SeriesQuery{{.number = 1000, .last_slot = 1}}), IsEmpty());
  EXPECT_EQ(counters.history_replays, 2U);
}

TEST_F(QueryServiceTest, StatusWaitsForAReadThatBeganAfterTheQuery) {
  passed_barrier = started_barrier = 7;
  EXPECT_THAT(run_query(session::StatusQuery{}), IsEmpty());
  apply_entries({bob.make_orders(3)});
  passed_barrier = 8;
  poll_until_idle();
  session::ClientStatus expected{3, 1, {1}, true, false};
  expected.stream_key = config.stream_key;
  EXPECT_THAT(answers, ElementsAre(wire::encode(session::Answer(expected))));
}

TEST_F(QueryServiceTest, IngressCannotPassOffOneClientsAnswerAsAnothers) {
  const session::Query query = session::EntryQuery{1, 0};
  queries->enqueue_query(kLiar, {1, kAlice, get_key(kBob).get_public_key(), query});
  poll_until_idle();
  const auto key =
      session::derive_mac_key(get_key(kBob), get_key(kIngress).get_public_key(), config.id);
  const auto is_valid_for = [&](ClientId client) {
    return key->verify_mac(
        session::compute_answer_digest(client, wire::encode(query), answers.at(0)), last_mac);
  };
  EXPECT_TRUE(is_valid_for(kAlice));
  EXPECT_FALSE(is_valid_for(kBob));
}

TEST_F(QueryServiceTest, LyingIngressDelaysOnlyItsOwnQueries) {
  for (uint64_t id = 0; id < 100; ++id) {
    queries->enqueue_query(kLiar,
                           {id, kAlice, get_key(kBob).get_public_key(), session::EntryQuery{1, 0}});
  }
  enqueue_query(session::SlotQuery{UINT64_MAX}, kOtherIngress);
  enqueue_query(session::AttestationQuery{1, 0, 1});
  queries->poll();
  EXPECT_THAT(answers, testing::Contains(encode_attestations({0})));
  EXPECT_LE(mac_keys.get_key_agreement_count(), 5U);
}

TEST_F(QueryServiceTest, ReportsRemovedHistory) {
  apply_other_traffic();
  checkpoints.erase(checkpoints.begin());
  EXPECT_EQ(run_query(session::SlotQuery{1}), out_of_retention);
}

TEST_F(QueryServiceTest, OneReplayServesABoundedNumberOfReads) {
  apply_other_traffic();
  for (uint64_t slot = 1; slot <= session::kMaxPendingQueries + 1; ++slot) {
    enqueue_query(session::SlotQuery{slot});
  }
  poll_until_idle();
  EXPECT_EQ(answers.size(), session::kMaxPendingQueries);
  EXPECT_EQ(counters.refused_queue_full, 1U);
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, QueryOfASessionWaitsForNoReadAndSharesNoLimit) {
  apply_other_traffic();
  apply_entries({make_run(alice, 2)});
  apply_other_traffic();
  for (uint64_t slot = 1; slot <= session::kMaxPendingQueries; ++slot) {
    enqueue_query(session::SlotQuery{slot});
  }
  enqueue_query(session::SlotQuery{UINT64_MAX});
  queries->enqueue_query(kIngress,
                         {++query_id, kAlice, get_key(kAlice).get_public_key(),
                          session::AttestationQuery{1, 1, 2}, session::QueryClass::kSession});
  poll_until_idle();
  EXPECT_THAT(answers, testing::Contains(encode_attestations({602, 603})));
}

TEST_F(QueryServiceTest, ResumptionNeedsNoReplayAtAnyAge) {
  apply_entries({alice.make_orders(), SessionWriter(kAlice, 2).make_move()});
  apply_other_traffic();
  EXPECT_EQ(run_query(session::EntryQuery{2, 0}), encode_record(3, false));
  EXPECT_EQ(run_query(session::SeriesQuery{records[2].entry.position, 1, 1}),
            wire::encode(session::Answer(session::SeriesRecords{{records[2]}})));
  EXPECT_EQ(counters.history_replays, 0U);
}

TEST_F(QueryServiceTest, RestartedReplicaServesAResumptionFromItsState) {
  apply_entries({alice.make_orders(1, 50), alice.make_orders(2, 50)});
  apply_other_traffic();
  queries->on_restore(batches.size());
  apply_entries({SessionWriter(kAlice, 2).make_move()});
  EXPECT_EQ(run_query(session::SeriesQuery{records[3].entry.position, 3, 1}),
            wire::encode(session::Answer(session::SeriesRecords{{records[3]}})));
  EXPECT_EQ(counters.history_replays, 0U);
}

TEST_F(QueryServiceTest, OutcomesBeforeAMoveNeedNoHistoryAndEqualThoseFromIt) {
  alice.outcome_count = 3;
  apply_entries({make_run(alice, 3), alice.make_move(), alice.make_move()});
  session::Attestations attestations{{{1, 1}, {2, 2}, records[4].get_attestation()}};
  const Bytes expected = wire::encode(session::Answer(attestations));
  const session::AttestationQuery query{1, 1, 4, /*should_omit_digests=*/true};
  apply_other_traffic();
  queries->on_restore(batches.size());
  last_removed_slot = 3;
  EXPECT_EQ(run_query(query), expected);
  EXPECT_EQ(counters.history_replays, 0U);

  last_removed_slot = 0;
  apply_entries({alice.make_orders()});
  EXPECT_EQ(run_query(query), expected);
  EXPECT_GT(counters.history_replays, 0U);
}

TEST_F(QueryServiceTest, AttestsThatASessionEndedEvenIfItsEntriesAreRemoved) {
  apply_entries({alice.make_orders(), SessionWriter(kAlice, 2).make_move()});
  last_removed_slot = 1;
  EXPECT_EQ(run_query(session::AttestationQuery{1, 2, 1}), encode_attestations({}));
  EXPECT_EQ(run_query(session::AttestationQuery{1, 1, 2}), out_of_retention);
}

TEST_F(QueryServiceTest, BacklogOfOtherClientsDoesNotEvictTheEndOfASession) {
  apply_entries({make_run(alice, 20)});
  for (int index = 0; index < 20; ++index) {
    apply_entries({bob.make_orders(8, session::kMaxEntryPayloadBytes)});
  }
  EXPECT_EQ(run_query(session::SlotQuery{20}), encode_record(21, true));
  EXPECT_EQ(counters.history_replays, 0U);
  EXPECT_EQ(run_query(session::SlotQuery{1}), encode_record(2, true));
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, EvictedPayloadNeedsAReplayOnlyForAReadByItsOwnClient) {
  apply_entries({alice.make_orders()});
  for (int index = 0; index < 32; ++index) {
    apply_entries({bob.make_orders(8, session::kMaxEntryPayloadBytes)});
  }
  EXPECT_EQ(run_query(session::AttestationQuery{1, 1, 1}), encode_attestations({2}));
  EXPECT_EQ(run_query(session::SlotQuery{2}), encode_foreign_slot(3));
  EXPECT_EQ(counters.history_replays, 0U);
  EXPECT_EQ(run_query(session::SlotQuery{1}), encode_record(2, true));
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, OneReplayAlsoCoversThePayloadsThatAreEvictedNext) {
  const auto apply_large_entries = [&](int entry_count) {
    for (int index = 0; index < entry_count; ++index) {
      apply_entries({bob.make_orders(8, session::kMaxEntryPayloadBytes)});
    }
  };
  apply_entries({alice.make_orders()});
  apply_large_entries(2);
  apply_entries({alice.make_orders()});
  const uint64_t second_slot = state.get_last_slot();
  // Neither entry is then at the end of the session.
  apply_entries({make_run(alice, 16)});
  // The cache holds eight such payloads, so this evicts only the first of Alice's.
  apply_large_entries(6);
  enqueue_query(session::SlotQuery{1});
  // No time passes, so the replay's cache does not expire.
  while (queries->poll() <= host.time) {
  }
  EXPECT_THAT(answers, ElementsAre(encode_record(2, true)));
  EXPECT_EQ(counters.history_replays, 1U);
  apply_large_entries(8);
  EXPECT_EQ(run_query(session::SlotQuery{second_slot}), encode_record(5, true));
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, SeriesAmongLargeEntriesReplaysTheHistoryOnce) {
  session::SeriesRecords series;
  for (int round = 0; round < 60; ++round) {
    apply_entries({alice.make_orders(), bob.make_orders(1, session::kMaxEntryPayloadBytes)});
    checkpoints.push_back({state.get_last_slot(), batches.size(), state.encode_checkpoint()});
  }
  for (size_t index = records.size() - 2; index >= 2; index -= 2) {
    series.values.push_back(records[index]);
  }
  apply_other_traffic();
  EXPECT_EQ(run_query(session::SeriesQuery{series.values.front().entry.position, UINT64_MAX, 60}),
            wire::encode(session::Answer(series)));
  EXPECT_LE(replayed_batch_count, batches.size() + counters.history_replays);
}

// Alice's entries span 40 checkpoint intervals, and no cache holds them.
class LongWalkTest : public QueryServiceTest {
 protected:
  static constexpr uint32_t kEntryCount = 120;

  LongWalkTest() {
    for (uint32_t sequence = 1; sequence <= kEntryCount; ++sequence) {
      indexes.push_back(records.size());
      apply_entries({alice.make_orders()});
      if (sequence % 3 == 0) {
        checkpoints.push_back({state.get_last_slot(), batches.size(), state.encode_checkpoint()});
      }
    }
    apply_other_traffic();
  }

  std::vector<size_t> indexes;
};

TEST_F(LongWalkTest, EachReplayDoublesTheLengthOfTheWalk) {
  EXPECT_EQ(run_query(session::AttestationQuery{1, 1, kEntryCount}), encode_attestations(indexes));
  EXPECT_LE(counters.history_replays, 7U);
}

TEST_F(LongWalkTest, QueryThatIsRepeatedAtAnotherIngressJoinsTheWalk) {
  const session::AttestationQuery query{1, 1, kEntryCount};
  enqueue_query(query);
  while (counters.history_replays < 5) {
    queries->poll();
  }
  enqueue_query(query, kOtherIngress);
  poll_until_idle();
  EXPECT_THAT(answers, ElementsAre(encode_attestations(indexes), encode_attestations(indexes)));
  EXPECT_LE(counters.history_replays, 7U);
}

TEST_F(LongWalkTest, RemovedHistoryBeforeTheEndOfTheWalkDoesNotFailIt) {
  // The replica has not yet learned that slots 1 to 30 are removed.
  checkpoints.erase(checkpoints.begin(), checkpoints.begin() + 10);
  EXPECT_EQ(run_query(session::AttestationQuery{1, 31, kEntryCount - 30}),
            encode_attestations({indexes.begin() + 30, indexes.end()}));
  EXPECT_EQ(run_query(session::AttestationQuery{1, 30, 1}), out_of_retention);
}

// The parameter is the number of orders before the idle period.
class IdleLogTest : public QueryServiceTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kMoveCount = 40;

  // Each checkpoint interval holds one move of Alice.
  IdleLogTest() {
    for (; last_removed_slot < GetParam(); ++last_removed_slot) {
      apply_entries({bob.make_orders()});
    }
    checkpoints.clear();
    while (checkpoints.size() < kMoveCount) {
      checkpoints.push_back({state.get_last_slot(), batches.size(), state.encode_checkpoint()});
      apply_entries({alice.make_move()});
    }
  }

  Bytes encode_move(uint64_t sequence) const {
    return encode_record(records.size() - kMoveCount + sequence - 1, false);
  }
};

TEST_P(IdleLogTest, RestartedReplicaFindsEveryRetainedEntry) {
  queries->on_restore(batches.size());
  for (uint64_t sequence = 1; sequence <= kMoveCount; ++sequence) {
    EXPECT_EQ(run_query(session::EntryQuery{1, sequence}), encode_move(sequence)) << sequence;
  }
  EXPECT_EQ(run_query(session::EntryQuery{1, 0}), out_of_retention);
}

TEST_P(IdleLogTest, RepeatedQueryGetsNoCachedEntryThatRetentionRemoved) {
  const WallTime time = kStartTime + std::chrono::seconds(2);
  apply_clocks({time, time, time}, time);
  checkpoints.erase(checkpoints.begin());
  run_query(session::EntryQuery{1, 1});
  EXPECT_LT(checkpoint_read_count, kMoveCount / 2);
  EXPECT_EQ(run_query(session::EntryQuery{1, 1}), out_of_retention);
  EXPECT_EQ(run_query(session::EntryQuery{1, 2}), encode_move(2));
}

INSTANTIATE_TEST_SUITE_P(OrderCounts, IdleLogTest, testing::Values(0, 1));

class SlowReplayTest : public QueryServiceTest {
 protected:
  static constexpr uint64_t kSlotsPerInterval = 50;
  static constexpr Duration kBatchDelay = std::chrono::milliseconds(10);

  // Four checkpoint intervals, with one slot per batch.
  SlowReplayTest() {
    for (uint64_t sequence = 1; sequence <= 4 * kSlotsPerInterval; ++sequence) {
      apply_entries({alice.make_orders()});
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
    enqueue_query(session::SlotQuery{interval * kSlotsPerInterval + 10});
  }
  poll_until_answered(3);
  // The first interval also holds the batches with the clocks and the openings.
  EXPECT_EQ(host.time - start_time, (3 * 10 + 2) * kBatchDelay);
}

TEST_F(SlowReplayTest, OneSweepServesScatteredReadsInAnyOrder) {
  for (uint64_t slot = 4 * kSlotsPerInterval; slot > 0; slot -= 10) {
    enqueue_query(session::SlotQuery{slot});
  }
  poll_until_answered(4 * kSlotsPerInterval / 10);
  // The first sweep starts before all reads have been looked up.
  EXPECT_EQ(counters.history_replays, 2U);
}

TEST_F(SlowReplayTest, SustainedReplaysRunHalfOfTheTime) {
  const TimePoint start_time = host.time;
  // No entry has this position, so each distinct query needs a replay.
  const session::EntryPosition start{.number = 1, .last_slot = 4 * kSlotsPerInterval + 1};
  for (size_t query_count = 1; query_count <= 10000; ++query_count) {
    enqueue_query(session::SeriesQuery{start, /*max_slot=*/query_count});
    for (TimePoint deadline = host.time; counters.history_replays < query_count;
         deadline = queries->poll()) {
      host.time = deadline == kNoDeadline ? host.time : deadline;
    }
  }
  EXPECT_NEAR(1.0 * replayed_batch_count * kBatchDelay / (host.time - start_time), 0.5, 0.01);
}

// The service also learns of each batch, as in a replica. Above, it indexes only its replays.
class IndexedLogTest : public QueryServiceTest {
 protected:
  IndexedLogTest() { queries->on_restore(batches.size()); }

  bool apply_batch(Bytes batch) override {
    const bool is_well_formed = QueryServiceTest::apply_batch(std::move(batch));
    queries->on_batch({batches.size(), term, batches.back()});
    return is_well_formed;
  }

  // Adds every kind of batch whose outcome its bytes do not show.
  void apply_irregular_batch(std::mt19937& random) {
    const auto draw = [&](uint32_t bound) { return static_cast<uint32_t>(random() % bound); };
    const Duration offset = std::chrono::milliseconds(draw(3) == 0 ? draw(90'000) : 0);
    clock_time += 1ms;
    SessionWriter& writer = draw(2) == 0 ? alice : bob;
    Bytes entries;
    switch (draw(12)) {
      case 0:
        apply_clocks({clock_time, clock_time, clock_time}, clock_time - offset);
        return;
      case 1:
        apply_batch(draw(2) == 0 ? Bytes() : Bytes{1, 2, 3});
        return;
      case 2:
        entries = writer.make_move();
        break;
      case 3:
        entries = writer.make_statement(session::EntryKind::kOrderNumberGap, draw(100));
        break;
      case 4:
        entries = make_registry_entry(
            {state.get_registry_number() + 1, config::RevokeClient{ClientId{2}}});
        break;
      default:
        break;
    }
    for (uint32_t count = draw(6); count > 0; --count) {
      const Bytes entry = (draw(2) == 0 ? alice : bob).make_orders(1 + draw(3), 20 + draw(300));
      // Copies are skipped, and so is an entry from another ingress.
      if (draw(8) == 0) {
        apply_entries({entry}, kOtherIngress);
      }
      for (uint32_t copy_count = draw(4) == 0 ? 3 : 1; copy_count > 0; --copy_count) {
        append_bytes(entries, entry);
      }
    }
    apply_batch(wire::encode(session::BatchHeader{.timestamp = clock_time + offset},
                             session::Bundle{.ingress = kIngress, .entries = entries}));
  }

  void expect_slot_answer(size_t index) {
    const session::EntryRecord& record = records[index];
    if (record.order_count > 0) {
      EXPECT_EQ(run_query(session::SlotQuery{record.get_first_slot() + index % record.order_count}),
                record.client == kAlice ? encode_record(index, true) : encode_foreign_slot(index))
          << "record " << index;
    }
  }

  WallTime clock_time = kStartTime;
};

TEST_F(IndexedLogTest, AnswersEqualTheRecordsOfAnIrregularLog) {
  std::mt19937 random(1);
  for (int count = 1; count <= 600; ++count) {
    apply_irregular_batch(random);
    if (count % 40 == 0) {
      checkpoints.push_back({state.get_last_slot(), batches.size(), state.encode_checkpoint()});
    }
  }
  ASSERT_GT(state.get_skipped_entry_count(), 500U);
  ASSERT_GT(records.size(), 1000U);
  apply_other_traffic();
  // Each query ends after the replays' caches have expired.
  for (size_t index = 0; index < records.size(); ++index) {
    expect_slot_answer(index);
  }
}

TEST_F(IndexedLogTest, AnotherClientsSlotNeedsOneBlockAndNoCheckpoint) {
  for (int count = 0; count < 30; ++count) {
    apply_entries({bob.make_orders(2), bob.make_orders()});
  }
  apply_other_traffic();
  expect_slot_answer(40);
  expect_slot_answer(41);
  EXPECT_EQ(replayed_batch_count, 1U);
  EXPECT_EQ(checkpoint_read_count, 0U);
}

TEST_F(IndexedLogTest, OwnSlotNeedsNoDigestOfAnotherClient) {
  apply_entries({make_run(bob, 2)});
  // Only a full replay would now skip the second entry, and assign other slots.
  batches.back()[batches.back().size() - 400] ^= 1U;
  apply_entries({make_run(alice, 2)});
  apply_other_traffic();
  expect_slot_answer(4);
}

TEST_F(IndexedLogTest, AscendingOwnSlotsShareOneReplay) {
  for (int count = 0; count < 10; ++count) {
    apply_entries({alice.make_orders(), bob.make_orders()});
  }
  apply_other_traffic();
  for (uint64_t count = 0; count < 9; ++count) {
    enqueue_query(session::SlotQuery{1 + 2 * count});
    poll_until_answered(count + 1);
    EXPECT_EQ(answers.back(), encode_record(2 + 2 * count, true));
  }
  EXPECT_EQ(counters.history_replays, 1U);
}

TEST_F(QueryServiceTest, ReplayIndexesTheHistoryOfARestartedReplica) {
  apply_entries({make_run(bob, 5)});
  apply_other_traffic();
  for (const size_t index : {4, 2}) {
    EXPECT_EQ(run_query(session::SlotQuery{index - 1}), encode_foreign_slot(index));
  }
  EXPECT_EQ(counters.history_replays, 1U);
  EXPECT_EQ(counters.history_batch_reads, 1U);
}

TEST_F(IndexedLogTest, RestartedReplicaReadsOneBatchForALargeLastOrder) {
  for (const bool is_superseded : {false, true}) {
    apply_entries({alice.make_orders(1, 5000), alice.make_orders(2, 5000)});
    const size_t index = records.size() - 1;
    apply_batch({});
    if (is_superseded) {
      apply_entries({SessionWriter(kAlice, 2).make_move()});
    }
    apply_other_traffic();
    queries->on_restore(batches.size());
    EXPECT_EQ(run_query(session::SeriesQuery{records[index].entry.position, UINT64_MAX, 1}),
              wire::encode(session::Answer(session::SeriesRecords{{records[index]}})));
  }
  EXPECT_EQ(replayed_batch_count, 2U);
  EXPECT_EQ(checkpoint_read_count, 0U);
}

TEST_F(IndexedLogTest, FullIndexDropsItsOldestBlocks) {
  BatchIndex index(config.tuning, /*max_bytes=*/4 * kKiB);
  BatchIndexer indexer(index, state);
  indexer.on_restore(batches.size());
  for (int count = 0; count < 100; ++count) {
    apply_entries({bob.make_orders()});
    indexer.on_batch({batches.size(), term, batches.back()});
  }
  EXPECT_EQ(index.find_by_slot(1), nullptr);
  EXPECT_EQ(index.find_by_slot(101), nullptr);
  ASSERT_NE(index.find_by_slot(100), nullptr);
  EXPECT_EQ(index.find_by_slot(100)->last_batch, batches.size());
}

}  // namespace
}  // namespace fenceline::query
