#include "consensus/replicated_log.h"

#include <gtest/gtest.h>

#include "../learner/scripted_memory.h"

namespace fenceline::consensus {
namespace {

using namespace std::chrono_literals;

constexpr ReplicaId kSelf{3};
constexpr uint32_t kNodeCount = 5;
constexpr Epoch kFirstEpoch{0, 1};
constexpr wire::LinkId kOperatorLink{99};

wire::LinkId get_replica_link(uint32_t replica) { return {replica + 10}; }

// Replica 3, following replica 0.
struct Follower : testing::Test {
  Follower() {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      log.on_link_up(learner::get_memory_link(node), to_principal(MemoryNodeId{node}), true);
      if (node != kSelf.value) {
        log.on_link_up(get_replica_link(node), to_principal(ReplicaId{node}), true);
      }
    }
    log.on_link_up(kOperatorLink, kOperatorPrincipal, false);
    receive_from_all_nodes(learner::make_table(kFirstEpoch));
    receive_from_all_nodes(memory::LogReport{first_log.get_run(), {}});
  }

  template <typename Message>
  void receive_message(wire::LinkId link, const Message& message) {
    log.on_frame(link, wire::encode_message(message));
    log.poll();
  }

  template <typename Message>
  void receive_from_all_nodes(const Message& message) {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      receive_message(learner::get_memory_link(node), message);
    }
  }

  // Returns how many there were.
  size_t answer_syncs() {
    size_t sync_count = 0;
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      for (const auto& request :
           host.take_sent<memory::SyncRequest>(learner::get_memory_link(node))) {
        receive_message(learner::get_memory_link(node), memory::SyncReply{request.request_id});
        ++sync_count;
      }
    }
    return sync_count;
  }

  void advance_time(Duration duration, bool is_memory_responsive = true) {
    for (; duration > 0ms; duration -= 1ms) {
      host.advance_time(1ms);
      log.poll();
      if (is_memory_responsive) {
        answer_syncs();
      }
    }
  }

  uint64_t get_requested_term() {
    log.poll();
    for (const auto& request : host.take_sent<memory::TermRequest>(learner::get_memory_link(0))) {
      requested_term = request.term;
    }
    return requested_term;
  }

  uint64_t get_metric(std::string_view name) const {
    Metrics metrics;
    log.collect_metrics(metrics);
    return metrics.get_value(name);
  }

  learner::RecordingHost host;
  learner::RecordingListener listener;
  ReplicatedLog log{host, learner::get_test_cluster().config, kSelf,
                    learner::get_replica_key(kSelf.value), listener};
  const learner::ScriptedLog first_log =
      learner::ScriptedLog::open_first(kFirstEpoch).add_batches("ab");
  uint64_t requested_term = 0;
};

TEST_F(Follower, RequestsTheNextTermAfterATimeoutAndWithdrawsOnProgress) {
  advance_time(99ms);
  EXPECT_EQ(get_requested_term(), 0);
  advance_time(2ms);
  EXPECT_EQ(get_requested_term(), 1);
  receive_from_all_nodes(memory::LogReport{first_log.add_batches("c").get_run(3), {}});
  EXPECT_EQ(get_requested_term(), 0);
}

TEST_F(Follower, IsSpareWhileTwoEarlierFollowersAreConnected) {
  EXPECT_TRUE(log.is_spare_follower());
  EXPECT_EQ(host.take_sent<memory::WatchRequest>(learner::get_memory_link(0)).back().pace,
            memory::ReportPace::kBatched);
  log.on_link_down(get_replica_link(1));
  log.poll();
  EXPECT_FALSE(log.is_spare_follower());
  EXPECT_EQ(host.take_sent<memory::WatchRequest>(learner::get_memory_link(0)).back().pace,
            memory::ReportPace::kAutomatic);
}

TEST_F(Follower, IsNotSpareForSomeTimeAfterAnIngressHasNeededIt) {
  receive_message(get_replica_link(0), UrgencyRequest{});
  advance_time(kUrgencyDuration - 1ms, false);
  EXPECT_FALSE(log.is_spare_follower());
  advance_time(1ms, false);
  EXPECT_TRUE(log.is_spare_follower());
}

TEST_F(Follower, IngressUrgesAReplicaOnlyWhileTheMacsOfAnotherAreMissing) {
  uint64_t entry_number = 0;
  const auto count_requests = [&](std::initializer_list<uint32_t> senders) {
    for (Duration elapsed{}; elapsed < 2 * kUrgencyDelay; elapsed += 1ms) {
      ++entry_number;
      for (const uint32_t sender : senders) {
        log.get_report_pacer().record_macs({sender}, entry_number);
      }
      advance_time(1ms);
    }
    return host.take_sent<UrgencyRequest>(get_replica_link(4)).size();
  };
  EXPECT_EQ(count_requests({0, 1, 4}), 0);
  EXPECT_FALSE(log.is_spare_follower());
  EXPECT_EQ(count_requests({0, 4}), 1);
}

TEST_F(Follower, DoesNotSuspectTheLeaderWhileMemoryNodesStall) {
  advance_time(2s, false);
  advance_time(90ms);
  EXPECT_EQ(get_requested_term(), 0);
  EXPECT_EQ(get_metric("discarded_timeouts_total"), 1);
}

TEST_F(Follower, DoesNotSuspectTheLeaderWhileDisksAreFull) {
  memory::TableReport report = learner::make_table(kFirstEpoch);
  report.table.is_disk_full = true;
  for (const uint32_t node : {0, 1, 2}) {
    EXPECT_FALSE(log.is_storage_full());
    receive_message(learner::get_memory_link(node), report);
  }
  advance_time(1s);
  EXPECT_TRUE(log.is_storage_full());
  EXPECT_EQ(get_requested_term(), 0);
}

TEST_F(Follower, DoesNotSuspectTheLeaderAfterItsOwnPause) {
  host.advance_time(60s);
  advance_time(40ms);
  EXPECT_EQ(get_requested_term(), 0);
}

TEST_F(Follower, SkipsTheTermsOfDisconnectedAndResignedReplicas) {
  log.on_link_down(get_replica_link(1));
  receive_message(get_replica_link(2), Resignation{});
  EXPECT_EQ(get_requested_term(), 0);
  log.on_link_down(get_replica_link(0));
  EXPECT_EQ(get_requested_term(), 3);
}

TEST_F(Follower, JoinsATermThatOneNodeHasEntered) {
  receive_message(learner::get_memory_link(4), learner::make_table({6, 0}));
  EXPECT_EQ(get_requested_term(), 6);
}

TEST_F(Follower, SuspectsALeaderThatEquivocates) {
  receive_message(learner::get_memory_link(0),
                  memory::LogReport{first_log.add_batches("X").get_run(3), {}});
  receive_message(learner::get_memory_link(4),
                  memory::LogReport{first_log.add_batches("Y").get_run(3), {}});
  EXPECT_EQ(get_requested_term(), 1);
}

TEST_F(Follower, CountsTheCopyOfATailAsProgressForALimitedTime) {
  constexpr Epoch kEpoch{0, 3};
  learner::ScriptedLog next_log = first_log.open_next(kEpoch, 3, std::string(1000, 'x'));
  receive_from_all_nodes(learner::make_table(kEpoch));
  receive_from_all_nodes(memory::LogReport{next_log.get_run(), {}});
  const auto copy_slowly = [&](int batch_count) {
    for (; batch_count > 0; --batch_count) {
      next_log = next_log.add_batches("x");
      receive_from_all_nodes(memory::LogReport{next_log.get_run(next_log.get_length() - 1), {}});
      advance_time(80ms);
    }
  };
  copy_slowly(10);
  EXPECT_EQ(get_requested_term(), 0);
  copy_slowly(12);
  EXPECT_EQ(get_requested_term(), 1);
}

TEST_F(Follower, ClosesTheOldestOfTooManyLinksFromOneReplica) {
  for (uint64_t link = 100; link < 106; ++link) {
    log.on_link_up({link}, to_principal(ReplicaId{0}), false);
  }
  EXPECT_EQ(host.get_closed_links(), (std::vector<wire::LinkId>{{100}, {101}}));
  EXPECT_EQ(get_requested_term(), 0);
}

TEST_F(Follower, TransfersLeadershipOnlyForTheOperator) {
  receive_message(get_replica_link(0), TransferLeadership{4});
  EXPECT_EQ(get_metric("rejected_frames_total"), 1);
  receive_message(kOperatorLink, TransferLeadership{400});
  EXPECT_FALSE(host.take_sent<TransferLeadershipReply>(kOperatorLink).at(0).is_accepted);
  EXPECT_EQ(get_requested_term(), 0);
  receive_message(kOperatorLink, TransferLeadership{4});
  EXPECT_EQ(get_requested_term(), 4);
}

TEST_F(Follower, CertifiesOnlyWhatItReadsAfterSeeingTheWholeReadSetFenced) {
  constexpr Epoch kEpoch{1, 1};
  receive_message(get_replica_link(1), CertifyRequest{kEpoch, 0b00111});
  for (const uint32_t node : {0, 1, 3, 4}) {
    receive_message(learner::get_memory_link(node), learner::make_table(kEpoch));
  }
  EXPECT_EQ(answer_syncs(), 0);

  receive_message(learner::get_memory_link(2), learner::make_table(kEpoch));
  const learner::ScriptedLog sealed_log = first_log.add_batches("c");
  receive_message(learner::get_memory_link(0), memory::LogReport{sealed_log.get_run(3), {}});
  receive_message(learner::get_memory_link(2), memory::LogReport{sealed_log.get_run(3), {}});
  EXPECT_TRUE(host.take_sent<CertifyReply>(get_replica_link(1)).empty());

  EXPECT_EQ(answer_syncs(), 3);
  const learner::Opening opening = host.take_sent<CertifyReply>(get_replica_link(1)).at(0).opening;
  EXPECT_EQ(opening.anchor, first_log.get_prefix(3));
  EXPECT_EQ(opening.tail_length, 1);
}

TEST_F(Follower, RejectsACertifyRequestFromAnotherReplicaThanTheLeader) {
  receive_message(get_replica_link(2), CertifyRequest{{1, 1}, 0b00111});
  EXPECT_EQ(get_metric("rejected_frames_total"), 1);
}

TEST_F(Follower, SignsACheckpointWheneverTheSignaturesFillAnInterval) {
  listener.signatures_per_byte = learner::kSignaturesPerCheckpoint / 4;
  std::ignore = host.take_sent<memory::TrimRequest>(learner::get_memory_link(0));
  for (learner::ScriptedLog extended = first_log; extended.get_length() < 11;) {
    extended = extended.add_batches("x");
    receive_from_all_nodes(memory::LogReport{extended.get_run(extended.get_length() - 1), {}});
  }
  std::vector<uint64_t> batch_counts;
  for (const auto& request : host.take_sent<memory::TrimRequest>(learner::get_memory_link(0))) {
    batch_counts.push_back(request.checkpoint.batch_count);
  }
  EXPECT_EQ(batch_counts, (std::vector<uint64_t>{4, 8}));
}

TEST_F(Follower, SignsEachCheckpointOnceTheBackgroundTasksHaveItsDigests) {
  listener.signatures_per_byte = learner::kSignaturesPerCheckpoint / 2;
  std::ignore = host.take_sent<memory::TrimRequest>(learner::get_memory_link(0));
  host.should_defer_tasks = true;
  const learner::ScriptedLog extended = first_log.add_batches("xy");
  receive_from_all_nodes(memory::LogReport{extended.get_run(first_log.get_length()), {}});
  EXPECT_TRUE(host.take_sent<memory::TrimRequest>(learner::get_memory_link(0)).empty());

  host.run_deferred_tasks();
  receive_from_all_nodes(memory::LogReport{extended.get_run(extended.get_length()), {}});
  const auto requests = host.take_sent<memory::TrimRequest>(learner::get_memory_link(0));
  ASSERT_EQ(requests.size(), 2U);
  EXPECT_EQ(requests[0].checkpoint.batch_count, 3U);
  crypto::Digest expected{};
  for (const ByteView value : extended.get_registers(1).get_slice(0, 4)) {
    expected = crypto::extend_digest(expected, value);
  }
  EXPECT_EQ(requests[1].checkpoint.batch_count, 4U);
  EXPECT_EQ(requests[1].checkpoint.history_digest, expected);
}

TEST_F(Follower, SignsACheckpointAtADecidedOpeningAndServesItsState) {
  const learner::ScriptedLog next_log = first_log.open_next({1, 1}, 2, "bc").add_batches("bcd");
  receive_from_all_nodes(memory::LogReport{next_log.get_run(), {}});
  const memory::Checkpoint checkpoint =
      host.take_sent<memory::TrimRequest>(learner::get_memory_link(0)).back().checkpoint;
  EXPECT_EQ(checkpoint.prefix, next_log.get_prefix(3));
  EXPECT_EQ(checkpoint.batch_count, 3);

  receive_message(learner::get_memory_link(0), memory::StateRequest{checkpoint.state_digest});
  const ByteView state = host.take_sent<memory::StateReply>(learner::get_memory_link(0)).at(0).part;
  EXPECT_EQ(crypto::compute_digest(state), checkpoint.state_digest);
  EXPECT_EQ(to_string_view(learner::decode_checkpoint_state(state).value().listener_state), "abc");
}

}  // namespace
}  // namespace fenceline::consensus
