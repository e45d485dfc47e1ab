#include "sequencer/admission.h"

#include "sequencer_fixture.h"

namespace fenceline::sequencer {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AdmissionTest : public SequencerTest {
 protected:
  AdmissionTest() {
    apply_entries({make_opening(kAlice, 1), make_opening(kBob, 1)});
    records.clear();
    clients.add_link(kAliceLink, kAlice);
    clients.add_link(kBobLink, kBob);
    admission = std::make_unique<Admission>(context, clients, term);
  }

  void submit_run(const Bytes& run) {
    const std::vector<Entry> entries = decode_run(run);
    admission->on_submission(wire::LinkId{entries[0].client.value + 1}, run, entries, {});
  }
  void forward_run(ReplicaId follower, ClientId signer, const Bytes& run) {
    admission->on_forwarded_entries(follower, {make_escalation(signer, run), UINT64_MAX},
                                    decode_run(run));
  }
  void submit_backlog(ClientId client, size_t run_count) {
    for (size_t index = 0; index < run_count; ++index) {
      submit_run(make_run(client, 1 + index * 500, 500));
    }
  }
  // Returns the number of batches.
  size_t decide_batches(size_t max_count = SIZE_MAX) {
    size_t count = 0;
    for (; count < max_count; ++count) {
      const std::optional<Proposal> proposal = admission->build_batch();
      if (!proposal) {
        break;
      }
      EXPECT_LE(proposal->batch.size(), config.tuning.max_batch_bytes);
      apply_batch(proposal->batch);
      admission->on_batch_decided();
    }
    EXPECT_EQ(state.get_skipped_entry_count(), 0U);
    return count;
  }

  ClientTable clients{context};
  std::unique_ptr<Admission> admission;
};

TEST_F(AdmissionTest, ProposesResentEntriesOnceAndReportsDecidedOnes) {
  submit_run(make_run(kAlice, 1, 3));
  submit_run(make_run(kAlice, 1, 4));
  EXPECT_EQ(decide_batches(), 1U);
  EXPECT_THAT(host.get_messages<AlreadyDecided>(kAliceLink), IsEmpty());
  submit_run(make_run(kAlice, 2, 5));
  decide_batches();
  EXPECT_EQ(state.get_last_slot(), 6U);
  EXPECT_EQ(host.get_messages<AlreadyDecided>(kAliceLink).at(0).next_sequence, 5U);
}

TEST_F(AdmissionTest, DiscardsGapsAndInvalidSignatures) {
  submit_run(make_run(kAlice, 2, 1));
  submit_run(corrupt_signature(make_opening(kBob, 2)));
  EXPECT_EQ(decide_batches(), 0U);
  EXPECT_EQ(counters.refused_sequence_gap, 1U);
  EXPECT_EQ(counters.refused_invalid_signature, 1U);
  EXPECT_GT(admission->get_ready_time(), host.time);
}

TEST_F(AdmissionTest, BusyClientIsPausedAndDoesNotDelayAQuietOne) {
  submit_backlog(kAlice, 10);
  submit_run(make_run(kBob, 1, 1));
  EXPECT_THAT(host.paused_links, ElementsAre(kAliceLink));
  decide_batches();
  EXPECT_LE(state.find_client(kBob)->last_entry.last_slot, 10U);
  EXPECT_EQ(state.get_last_slot(), 5001U);
  EXPECT_THAT(host.paused_links, IsEmpty());
  EXPECT_EQ(admission->get_queued_bytes(), 0U);
}

TEST_F(AdmissionTest, RestartedClientDoesNotWaitForTheBacklogOfItsPreviousProcess) {
  submit_backlog(kAlice, 10);
  const size_t backlog_bytes = admission->get_queued_bytes();
  clients.add_link(wire::LinkId{9}, kAlice);
  submit_run(make_opening(kAlice, 1));
  EXPECT_THAT(host.paused_links, ElementsAre(kAliceLink));
  EXPECT_EQ(admission->get_queued_bytes(), backlog_bytes);

  submit_run(make_opening(kAlice, 2));
  decide_batches();
  EXPECT_TRUE(state.find_client(kAlice)->has_open_session(2));
  EXPECT_EQ(state.get_last_slot(), 0U);
  EXPECT_THAT(host.paused_links, IsEmpty());
  EXPECT_EQ(admission->get_queued_bytes(), 0U);
}

TEST_F(AdmissionTest, OpeningPrecedesTheBacklogOfOtherClients) {
  submit_backlog(kAlice, 10);
  submit_run(make_opening(kBob, 2));
  decide_batches(1);
  EXPECT_EQ(records.at(0).client, kBob);
}

TEST_F(AdmissionTest, BackloggedClientsGetEqualBytesWhateverTheirEntrySize) {
  submit_backlog(kAlice, 20);
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    submit_run(make_orders(kBob, 1, sequence, 1, 8 * kKiB));
  }
  decide_batches(3);
  std::map<ClientId, double> byte_counts;
  for (const EntryRecord& record : records) {
    byte_counts[record.client] += wire::get_encoded_size(Entry{.payload = record.payload});
  }
  EXPECT_NEAR(byte_counts[kAlice] / byte_counts[kBob], 1.0, 0.05);
}

TEST_F(AdmissionTest, LosingLeadershipResumesPausedClients) {
  submit_backlog(kAlice, 10);
  admission->resume_clients();
  EXPECT_THAT(host.paused_links, IsEmpty());
}

TEST_F(AdmissionTest, BoundsQueuedAndUndecidedBytes) {
  for (uint64_t sequence = 1; sequence <= 600; ++sequence) {
    submit_run(make_orders(kAlice, 1, sequence, 1, 32 * kKiB));
  }
  EXPECT_LE(admission->get_queued_bytes(), kClientQueueLimitBytes);
  EXPECT_THAT(host.closed_links, ElementsAre(kAliceLink));
  size_t undecided_bytes = 0;
  while (const std::optional<Proposal> proposal = admission->build_batch()) {
    undecided_bytes += proposal->batch.size();
  }
  EXPECT_NEAR(undecided_bytes, kMiB, config.tuning.max_batch_bytes);
}

// Returns the commit latency after a leader has saturated a FIFO path for 2,000 batches.
Duration measure_saturated_latency(Duration time_per_batch) {
  ProposalWindow window({});
  TimePoint now;
  Duration latency{};
  for (int count = 0; count < 2000; ++count) {
    while (!window.is_full()) {
      window.add_batch(64 * kKiB, now);
    }
    now += time_per_batch;
    latency = window.remove_batch(now);
  }
  return latency;
}

TEST(ProposalWindowTest, GrowsToItsLimitOnAFastPathAndBoundsTheDelayOnASlowOne) {
  EXPECT_EQ(measure_saturated_latency(100us), 64 * 100us);
  EXPECT_LT(measure_saturated_latency(20ms), 2 * kTargetCommitLatency);
}

TEST_F(AdmissionTest, SignatureFloodIsRateLimitedPerClient) {
  for (uint64_t session = 2; session < 40; ++session) {
    submit_run(make_opening(kAlice, session));
  }
  decide_batches();
  EXPECT_EQ(records.size(), 4U);
  submit_run(make_opening(kBob, 2));
  decide_batches();
  EXPECT_TRUE(state.find_client(kBob)->has_open_session(2));
  ASSERT_GT(admission->get_ready_time(), host.time);
  host.time = admission->get_ready_time();
  decide_batches();
  EXPECT_EQ(records.size(), 6U);
}

TEST_F(AdmissionTest, OpeningsPrecedeABacklogEvenIfTheyNeedSeveralBatches) {
  static_assert(kClientCount - 2 > kMaxSignaturesPerBatch);
  submit_backlog(kAlice, 2);
  for (uint32_t id = 2; id < kClientCount; ++id) {
    submit_run(make_opening(ClientId{id}, 1));
  }
  decide_batches();
  EXPECT_TRUE(state.find_client(ClientId{kClientCount - 1})->has_open_session(1));
  EXPECT_EQ(state.find_client(ClientId{kClientCount - 1})->last_entry.last_slot, 0U);
}

TEST_F(AdmissionTest, OpeningsThatFillEveryBatchDoNotStarveOrders) {
  submit_run(make_run(kAlice, 1, 1));
  for (int batch = 0; batch < 4; ++batch) {
    for (uint32_t id = 2; id < kClientCount; ++id) {
      submit_run(make_opening(ClientId{id}, state.get_clients()[id].last_entry.session + 1));
    }
    decide_batches(1);
    host.time += 5ms;
  }
  EXPECT_EQ(state.get_last_slot(), 1U);
}

TEST_F(AdmissionTest, ForwardedEntriesPrecedeABacklog) {
  submit_backlog(kAlice, 2);
  forward_run(ReplicaId{1}, kBob, make_run(kBob, 1, 50));
  forward_run(ReplicaId{2}, kBob, make_run(kBob, 1, 50));
  decide_batches();
  EXPECT_EQ(state.find_client(kBob)->last_entry.last_slot, 50U);
}

TEST_F(AdmissionTest, FollowerCannotForgeAnEscalation) {
  forward_run(ReplicaId{1}, kAlice, make_run(kBob, 1, 1));
  forward_run(ReplicaId{1}, kAlice, make_run(kBob, 1, 1));
  EXPECT_EQ(decide_batches(), 0U);
  EXPECT_EQ(counters.detected_forged_escalations, 1U);
}

TEST_F(AdmissionTest, UndecidedKeyChangeCannotInvalidateAProposedSignature) {
  admission->offer_registry_change(
      sign_change({1, config::AddClient{kAlice, get_key(kBob).get_public_key()}}));
  submit_run(make_opening(kAlice, 2));
  std::vector<Bytes> proposed_batches;
  while (const std::optional<Proposal> proposal = admission->build_batch()) {
    proposed_batches.push_back(copy_bytes(proposal->batch));
  }
  ASSERT_EQ(proposed_batches.size(), 1U);
  apply_batch(proposed_batches[0]);
  decide_batches();
  EXPECT_FALSE(state.has_invalid_signature(term));
  EXPECT_EQ(counters.refused_invalid_signature, 1U);
}

TEST_F(AdmissionTest, ProposesAReadBarrierWithoutASession) {
  admission->on_read_barrier_request(ClientId{5}, {1});
  ASSERT_EQ(decide_batches(), 1U);
  std::vector<Entry> entries;
  ASSERT_TRUE(decode_batch(batches.back(), entries));
  EXPECT_EQ(entries.at(0).kind, EntryKind::kReadBarrier);
}

TEST_F(AdmissionTest, BarrierFloodLeavesRoomForOrdersAndForOtherFollowers) {
  // No batch is built for 1 s, as when the proposal window is full.
  for (int index = 0; index < 10000; ++index) {
    host.time += 100us;
    admission->on_read_barrier_request(kBob, {1});
    admission->on_forwarded_read_barrier(ReplicaId{1}, {kBob, {1}});
    admission->on_forwarded_read_barrier(ReplicaId{2}, {kBob, {1}});
  }
  admission->on_forwarded_read_barrier(ReplicaId{3}, {kAlice, {2}});
  submit_run(make_run(kAlice, 1, 1));
  decide_batches(1);
  std::vector<Entry> entries;
  ASSERT_TRUE(decode_batch(batches.back(), entries));
  EXPECT_EQ(std::ranges::count(entries, kAlice, &Entry::client), 2);
}

TEST_F(AdmissionTest, FirstOrderAfterAnOutageHasACurrentTimestamp) {
  host.time += 1h;
  submit_run(make_run(kAlice, 1, 1));
  EXPECT_EQ(decide_batches(), static_cast<size_t>(1h / kMaxTimestampStep));
  EXPECT_EQ(records.at(0).timestamp, host.get_wall_time());
}

}  // namespace
}  // namespace fenceline::sequencer
