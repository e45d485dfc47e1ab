#include "learner/learner.h"

#include <gtest/gtest.h>

#include "reader_fixture.h"

namespace fenceline::learner {
namespace {

using namespace std::chrono_literals;

struct LearnerTest : ReaderFixture, testing::Test {
  const std::string& poll_history() {
    learner.poll();
    return listener.history;
  }

  // Polls, and returns the one Request that was sent, with its node.
  template <typename Request>
  std::pair<uint32_t, Request> take_request() {
    learner.poll();
    std::vector<std::pair<uint32_t, Request>> requests;
    for (const uint32_t node : kAllNodes) {
      for (const Request& request : host.take_sent<Request>(get_memory_link(node))) {
        requests.emplace_back(node, request);
      }
    }
    EXPECT_EQ(requests.size(), 1);
    return requests.at(0);
  }

  void answer_syncs(const Nodes& nodes) {
    learner.poll();
    for (const uint32_t node : nodes) {
      for (const auto& request : host.take_sent<memory::SyncRequest>(get_memory_link(node))) {
        send_from({node}, memory::SyncReply{request.request_id});
      }
    }
    learner.poll();
  }

  // Answers the next CheckpointRequest with `state`, in a checkpoint of `certified_state`.
  // Returns the node that was asked.
  uint32_t answer_checkpoint(const ScriptedLog& log, std::string_view state,
                             std::string_view certified_state, const Nodes& signers) {
    const auto encode_state = [](std::string_view text) {
      return wire::encode(CheckpointState{.listener_state = to_byte_view(text)});
    };
    memory::CertifiedCheckpoint certified{.checkpoint = log.make_checkpoint()};
    certified.checkpoint.state_digest = crypto::compute_digest(encode_state(certified_state));
    for (const uint32_t signer : signers) {
      certified.signatures.push_back(
          {{signer},
           memory::sign_checkpoint(certified.checkpoint, config.id, get_replica_key(signer))});
    }
    host.advance_time(1s);
    const auto [node, request] = take_request<memory::CheckpointRequest>();
    send_from({node}, memory::CheckpointReply{.request_id = request.request_id,
                                              .certified = certified,
                                              .state = encode_state(state)});
    learner.poll();
    return node;
  }

  RecordingListener listener;
  Learner learner{client, listener, {}};
};

TEST_F(LearnerTest, DeliversTheDecidedBytesAndNotItsFirstSources) {
  report_log({0}, fast_log.add_batches("aXY"));
  report_log({1, 2, 3, 4}, fast_log.add_batches("abc"));
  EXPECT_EQ(poll_history(), "abc");
}

TEST_F(LearnerTest, FastLogHasOneSourceOfPayloadsUntilItSlowsDown) {
  std::array<bool, 5> is_source{};
  const auto count_sources = [&] {
    for (const uint32_t node : kAllNodes) {
      for (const auto& request : host.take_sent<memory::WatchRequest>(get_memory_link(node))) {
        is_source.at(node) = request.mode == memory::WatchMode::kBytes;
      }
    }
    return std::ranges::count(is_source, true);
  };
  EXPECT_EQ(count_sources(), 2);
  const ScriptedLog log = fast_log.add_batches(std::string(300'000, 'a'));
  report_log({0}, log);
  EXPECT_EQ(count_sources(), 1);
  // A batch that is decided without that source is read.
  report_log({1, 2, 3, 4}, fast_log);
  const ScriptedLog next_log = log.add_batches("b");
  report_log({1, 2, 3, 4}, next_log, 1, /*has_payloads=*/false);
  while (learner.poll() != kNoDeadline) {
  }
  size_t read_count = 0;
  for (const uint32_t node : kAllNodes) {
    for (const auto& request : host.take_sent<memory::ReadRequest>(get_memory_link(node))) {
      EXPECT_EQ(request.first_index, log.get_length());
      ++read_count;
    }
  }
  EXPECT_EQ(read_count, 1);
  for (int count = 0; count < 2; ++count) {
    host.advance_time(100ms);
    send_from({0}, log.make_echoes({1}));
  }
  EXPECT_EQ(count_sources(), 2);
}

TEST_F(LearnerTest, DeliversACopiedBatchOnce) {
  const ScriptedLog first = fast_log.add_batches("abc");
  report_log(kAllNodes, first);
  EXPECT_EQ(poll_history(), "abc");
  report_log(kAllNodes, first.open_next(kNextEpoch, 2, "bcd").add_batches("bcde"));
  EXPECT_EQ(poll_history(), "abcde");
}

TEST_F(LearnerTest, FollowsAnchorsAndDropsTheUndecidedSuffix) {
  const ScriptedLog first = fast_log.add_batches("abXX");
  const ScriptedLog second = first.open_next(kNextEpoch, 3, "").add_batches("cY");
  report_log({0, 1, 2}, first);
  report_log({0, 1, 2}, second);
  EXPECT_EQ(poll_history(), "");
  report_log({1, 2, 3, 4}, second.open_next({2, 1}, 2, "").add_batches("d"));
  EXPECT_EQ(poll_history(), "abcd");
}

TEST_F(LearnerTest, FetchesMissingBytesFromAnotherNodeAfterATimeout) {
  const ScriptedLog log = fast_log.add_batches("ab");
  report_log(kAllNodes, fast_log);
  report_log(kAllNodes, log, 1, false);
  const uint32_t silent_node = take_request<memory::ReadRequest>().first;
  host.advance_time(client.poll() - host.get_time());
  const auto [node, request] = take_request<memory::ReadRequest>();
  EXPECT_NE(node, silent_node);
  send_from({node}, memory::ReadReply{request.request_id, {}, log.get_run(request.first_index)});
  EXPECT_EQ(poll_history(), "ab");
}

TEST_F(LearnerTest, StartsFromTheNewestCheckpoint) {
  const ScriptedLog log = fast_log.add_batches("ab");
  send_from(kAllNodes, memory::CheckpointReport{log.make_checkpoint()});
  report_log(kAllNodes, log.add_batches("c"), 3);
  answer_checkpoint(log, "[ab]", "[ab]", {0, 1, 2});
  EXPECT_EQ(poll_history(), "[ab]c");
}

TEST_F(LearnerTest, RejectsAStateThatDiffersFromItsDigest) {
  const ScriptedLog log = fast_log.add_batches("ab");
  send_from(kAllNodes, memory::CheckpointReport{log.make_checkpoint()});
  for (size_t count = 0; count < kAllNodes.size(); ++count) {
    answer_checkpoint(log, "[false]", "[ab]", {0, 1, 2});
    ASSERT_EQ(listener.history, "");
  }
}

TEST_F(LearnerTest, OneNodeCannotSubstituteACheckpointThatNoQuorumSigned) {
  const ScriptedLog log = fast_log.add_batches("ab");
  send_from(kAllNodes, memory::CheckpointReport{log.make_checkpoint()});
  answer_checkpoint(log, "[false]", "[false]", {0, 1, 1});
  ASSERT_EQ(listener.history, "");
  answer_checkpoint(log, "[ab]", "[ab]", {2, 3, 4});
  EXPECT_EQ(listener.history, "[ab]");
}

TEST_F(LearnerTest, AcceptsAnUnsignedCheckpointOnceAMajorityHasNoSignedOne) {
  const ScriptedLog log = fast_log.add_batches("ab");
  send_from(kAllNodes, memory::CheckpointReport{log.make_checkpoint()});
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(listener.history, "");
    answer_checkpoint(log, "[ab]", "[ab]", {});
  }
  EXPECT_EQ(listener.history, "[ab]");
}

TEST_F(LearnerTest, ReadsTheHistoryAfterATrimOvertakesIt) {
  learner.poll();
  const ScriptedLog log = fast_log.add_batches("ab");
  send_from(kAllNodes, memory::CheckpointReport{log.make_checkpoint()});
  report_log(kAllNodes, log.add_batches("c"), 3);
  const auto [node, request] = take_request<memory::HistoryRequest>();
  send_from({node}, memory::HistoryReply{request.request_id, {}, 0, log.get_registers(1)});
  EXPECT_EQ(poll_history(), "abc");
}

TEST_F(LearnerTest, DeliversItsReserveOfHistoryInSmallSteps) {
  RecordingListener reserving_listener;
  Learner reserving_learner(client, reserving_listener, {.history_reserve_bytes = kMiB});
  reserving_learner.poll();
  const std::string batches(300, 'x');
  const ScriptedLog log = fast_log.add_batches(batches);
  send_from(kAllNodes, memory::CheckpointReport{log.make_checkpoint()});
  reserving_learner.poll();
  for (const uint32_t node : kAllNodes) {
    for (const auto& request : host.take_sent<memory::HistoryRequest>(get_memory_link(node))) {
      send_from({node}, memory::HistoryReply{request.request_id, {}, 0, log.get_registers(1)});
    }
  }
  EXPECT_EQ(reserving_learner.poll(), host.get_time());
  EXPECT_EQ(reserving_listener.history.size(), 120U);
  reserving_learner.poll();
  reserving_learner.poll();
  EXPECT_EQ(reserving_listener.history, batches);
}

TEST_F(LearnerTest, ReportsAnErrorWhenAMajorityHasRemovedTheHistory) {
  learner.poll();
  send_from(kAllNodes, memory::CheckpointReport{fast_log.add_batches("ab").make_checkpoint()});
  for (int refusal_count = 0; refusal_count < 3; ++refusal_count) {
    const auto [node, request] = take_request<memory::HistoryRequest>();
    EXPECT_FALSE(listener.error);
    send_from({node}, memory::HistoryReply{.request_id = request.request_id,
                                           .status = memory::ReadStatus::kOutOfRetention});
    learner.poll();
    host.advance_time(1s);
  }
  EXPECT_EQ(listener.error.value().code, ErrorCode::kOutOfRetention);
  EXPECT_EQ(listener.history, "");
}

TEST_F(LearnerTest, ReportsRemovedHistoryAlthoughTheSourceOfItsCheckpointHasOnlyAGap) {
  const ScriptedLog log = fast_log.add_batches("ab");
  send_from(kAllNodes, memory::CheckpointReport{log.make_checkpoint()});
  const uint32_t source = answer_checkpoint(log, "[ab]", "[ab]", {0, 1, 2});
  send_from(kAllNodes, memory::CheckpointReport{log.add_batches("cd").make_checkpoint()});
  for (size_t count = 0; count < kAllNodes.size() && !listener.error; ++count) {
    const auto [node, request] = take_request<memory::HistoryRequest>();
    const auto status =
        node == source ? memory::ReadStatus::kUnavailable : memory::ReadStatus::kOutOfRetention;
    send_from({node}, memory::HistoryReply{.request_id = request.request_id, .status = status});
    learner.poll();
    host.advance_time(1s);
  }
  EXPECT_EQ(listener.error.value().code, ErrorCode::kOutOfRetention);
}

TEST_F(LearnerTest, WaitsForTheSourceOfItsCheckpointAlthoughAMajorityHasRemovedTheHistory) {
  const ScriptedLog log = fast_log.add_batches("ab");
  send_from(kAllNodes, memory::CheckpointReport{log.make_checkpoint()});
  const uint32_t source = answer_checkpoint(log, "[ab]", "[ab]", {0, 1, 2});
  const ScriptedLog longer_log = log.add_batches("cd");
  send_from(kAllNodes, memory::CheckpointReport{longer_log.make_checkpoint()});
  // The source stays silent until all other nodes have answered.
  std::set<uint32_t> refusing_nodes;
  for (size_t count = 0; count < 3 * kAllNodes.size() && listener.history == "[ab]"; ++count) {
    const auto [node, request] = take_request<memory::HistoryRequest>();
    if (node != source) {
      refusing_nodes.insert(node);
      send_from({node}, memory::HistoryReply{.request_id = request.request_id,
                                             .status = memory::ReadStatus::kOutOfRetention});
    } else if (refusing_nodes.size() + 1 == kAllNodes.size()) {
      send_from({node},
                memory::HistoryReply{request.request_id, {}, 2, longer_log.get_registers(3)});
    }
    learner.poll();
    ASSERT_FALSE(listener.error);
    host.advance_time(5s);
  }
  EXPECT_EQ(listener.history, "[ab]cd");
}

TEST_F(LearnerTest, DeliversNothingWhilePaused) {
  learner.poll();
  learner.set_paused(true);
  report_log(kAllNodes, fast_log.add_batches("ab"));
  EXPECT_EQ(poll_history(), "");
  EXPECT_EQ(learner.get_lag_batches(), 2);
  learner.set_paused(false);
  EXPECT_EQ(poll_history(), "ab");
}

TEST_F(LearnerTest, BarrierWaitsForWhatOthersMayHaveDecided) {
  report_log({0, 1}, fast_log.add_batches("ab"));
  const uint64_t barrier = learner.start_barrier();
  answer_syncs({0, 1, 2});
  EXPECT_FALSE(learner.has_passed_barrier(barrier));
  report_log({3, 4}, fast_log.add_batches("ab"));
  EXPECT_EQ(poll_history(), "ab");
  EXPECT_TRUE(learner.has_passed_barrier(barrier));
}

TEST_F(LearnerTest, BarrierNeedsFreshRepliesFromAMajority) {
  const uint64_t barrier = learner.start_barrier();
  answer_syncs({0, 1});
  EXPECT_FALSE(learner.has_passed_barrier(barrier));
  const uint64_t later_barrier = learner.start_barrier();
  answer_syncs({2});
  EXPECT_TRUE(learner.has_passed_barrier(barrier));
  EXPECT_FALSE(learner.has_passed_barrier(later_barrier));
}

TEST_F(LearnerTest, BarrierPassesWhenALaterEpochDropsItsTarget) {
  const ScriptedLog first = fast_log.add_batches("aX");
  report_log({0, 1}, first);
  const uint64_t barrier = learner.start_barrier();
  answer_syncs({0, 1, 2});
  report_log(kAllNodes, first.open_next(kNextEpoch, 2, ""));
  EXPECT_EQ(poll_history(), "a");
  EXPECT_TRUE(learner.has_passed_barrier(barrier));
}

TEST_F(LearnerTest, ReportWithAGapClosesTheLink) {
  report_log({3}, fast_log);
  report_log({3}, fast_log.add_batches("ab"), 2);
  EXPECT_EQ(host.get_closed_links(), std::vector{get_memory_link(3)});
  EXPECT_FALSE(client.get_remote().is_connected({3}));
}

}  // namespace
}  // namespace fenceline::learner
