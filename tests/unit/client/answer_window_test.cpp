// The window of large answers that the clients of one poller share.
#include "client/reads/answer_window.h"

#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using session::QueryClass;
using session::QueryRequest;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr size_t kAnswerBytes = 8 * kKiB;

class AnswerWindowTest : public testing::Test {
 protected:
  struct Query {
    std::function<void()> request_poll;
    std::unique_ptr<AnswerWindow::Ticket> ticket;
    bool needs_poll = true;
    bool is_granted = false;
  };

  void add_queries(size_t count, ReplicaId replica = {},
                   QueryClass query_class = QueryClass::kRead) {
    for (; count > 0; --count) {
      Query& query = queries.emplace_back();
      query.request_poll = [&query] { query.needs_poll = true; };
      query.ticket = std::make_unique<AnswerWindow::Ticket>(
          window, replica, window.allocate_rank(query_class), now, query.request_poll);
    }
  }
  // Polls as a client does, and returns the indexes of the unanswered queries that have a grant.
  std::vector<size_t> poll_queries() {
    for (bool has_progress = true; std::exchange(has_progress, false);) {
      for (Query& query : queries) {
        if (query.ticket && !query.is_granted &&
            (std::exchange(query.needs_poll, false) || now >= query.ticket->get_retry_time())) {
          query.is_granted = query.ticket->try_grant(now);
          has_progress |= query.is_granted;
        }
      }
    }
    std::vector<size_t> indexes;
    for (size_t index = 0; index < queries.size(); ++index) {
      if (queries[index].ticket && queries[index].is_granted) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }
  void answer_query(size_t index, size_t size_bytes = kAnswerBytes) {
    window.record_answer({}, size_bytes, queries[index].ticket.get(), now);
    queries[index].ticket.reset();
  }
  void TearDown() override {
    std::ranges::for_each(queries, [](Query& query) { query.ticket.reset(); });
  }

  TimePoint now{1h};
  AnswerWindow window{500ms};
  std::deque<Query> queries;
};

TEST_F(AnswerWindowTest, FirstSmallAnswerReleasesAllQueries) {
  add_queries(100);
  add_queries(100, ReplicaId{1});
  EXPECT_THAT(poll_queries(), ElementsAre(0, 100));
  answer_query(0, 400);
  EXPECT_THAT(poll_queries(), SizeIs(199));
}

TEST_F(AnswerWindowTest, SlowLinkQueuesATwelfthOfTheTimeout) {
  add_queries(500);
  for (int count = 0; count < 400; ++count) {
    const size_t index = poll_queries().at(0);
    now += 10ms;
    answer_query(index);
  }
  EXPECT_THAT(poll_queries(), SizeIs(6));
}

TEST_F(AnswerWindowTest, DistantLinkGetsAGrowingWindow) {
  add_queries(3000);
  for (int round = 0; round < 9; ++round) {
    const std::vector<size_t> indexes = poll_queries();
    now += 50ms;
    std::ranges::for_each(indexes, [this](size_t index) { answer_query(index); });
  }
  EXPECT_GT(poll_queries().size(), 500U);
}

TEST_F(AnswerWindowTest, SessionQueryPrecedesReadsOnceAGrantExpires) {
  add_queries(3);
  EXPECT_THAT(poll_queries(), ElementsAre(0));
  add_queries(1, {}, QueryClass::kSession);
  now += 249ms;
  EXPECT_THAT(poll_queries(), ElementsAre(0));
  now += 1ms;
  EXPECT_THAT(poll_queries(), ElementsAre(0, 3));
}

// Another client's query stays ahead of this client's in the queue of replica 0.
class WaitingReadTest : public ClientTest {
 protected:
  void SetUp() override {
    cluster.start_client({}).share_answer_window(window, [] {});
    submit_orders({"a"});
    cluster.serve_requests();
    cluster.connect_dialed_replicas();
    cluster.get_client().read_slot(1, append_to(contents));
  }

  // It outlives the client.
  static inline AnswerWindow window{500ms};
  const std::function<void()> request_poll = [] {};
  std::optional<AnswerWindow::Ticket> other_ticket{
      std::in_place, window,      ReplicaId{0}, window.allocate_rank(QueryClass::kSession),
      TimePoint{},   request_poll};
  std::vector<Result<SlotContent>> contents;
};

TEST_F(WaitingReadTest, LeavesOnlyAnIngressThatAnswersNoClient) {
  for (int count = 0; count < 10; ++count) {
    cluster.advance_time(ingress_timeout / 2);
    window.record_answer({}, kAnswerBytes, nullptr, cluster.get_time());
  }
  EXPECT_THAT(cluster.take_messages<QueryRequest>(0), IsEmpty());
  EXPECT_THAT(cluster.take_messages<QueryRequest>(1), IsEmpty());
  cluster.advance_time(ingress_timeout);
  EXPECT_THAT(cluster.take_messages<QueryRequest>(1), SizeIs(1));
}

}  // namespace
}  // namespace fenceline::client
