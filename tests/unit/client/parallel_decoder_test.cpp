// A replay on worker threads delivers what a replay on one thread delivers.
#include "client/subscriber/parallel_decoder.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "../session/log_fixture.h"
#include "client/api/replay_workers.h"
#include "client/subscriber/stream_decoder.h"
#include "learner/formats.h"
#include "learner/register_queue.h"

namespace fenceline::client {
namespace {

using namespace session::log_fixture;

class InlinePool final : public WorkerPool {
 public:
  [[nodiscard]] uint32_t get_worker_count() const override { return 2; }
  void post_task(uint32_t /*worker_index*/, std::function<void()> task) override { task(); }
};

class ParallelDecoderTest : public testing::Test, public LogFixture {
 protected:
  // The next entry of `client`, with one order of `order_bytes`.
  Bytes encrypt_order(ClientId client, size_t order_bytes = 10) const {
    const session::ClientState& current = state.get_clients()[client.value];
    const crypto::AeadKey key(session::derive_order_secret(
        session::derive_session_secret(
            get_key(client).compute_shared_secret(config.stream_key).value(), config.id, client,
            current.last_entry.session, current.binding.session_nonce),
        current.binding.move_number));
    const std::string text(order_bytes, static_cast<char>('a' + batches.size() % 26));
    Bytes order(OrderContent{text}.get_encoded_size());
    encode_order({text}, order);
    const OrderRun run{current.series.bound.max_value + 1, 1, order};
    Bytes payload(run.get_payload_size());
    encrypt_orders(key, current.last_entry.sequence + 1, current.digest, run, payload);
    return encode_entry({.client = client,
                         .order_count = 1,
                         .previous_tag = session::get_digest_tag(current.digest),
                         .payload = payload});
  }

  // It has duplicates, void entries, moves, forged openings and a revocation, in several segments.
  void generate_log() {
    for (uint64_t number = 1; number <= 6; ++number) {
      SessionWriter alice(kAlice, number, session::Numbering::kRestart, number);
      SessionWriter bob(kBob, number, session::Numbering::kContinue, number);
      apply_entries({flip_last_bit(SessionWriter(kBob, number, {}, 99).make_move())});
      apply_entries({alice.make_move(), bob.make_move()});
      for (int round = 0; round < 30; ++round) {
        const Bytes order = encrypt_order(kAlice, 3000);
        apply_entries({order, encrypt_order(kBob), order});
        if (round % 10 == 0) {
          apply_entries({flip_last_bit(encrypt_order(kBob)), bob.make_move()});
        }
      }
    }
    apply_entries({make_registry_entry({1, config::RevokeClient{kBob}}), encrypt_order(kBob),
                   SessionWriter(kBob, 7).make_move(), encrypt_order(kAlice)});
  }

  learner::RegisterQueue buffer_batches(size_t first_index, size_t end_index) const {
    learner::RegisterQueue registers;
    registers.restart_at(first_index);
    for (size_t index = first_index; index < std::min(end_index, batches.size()); ++index) {
      Bytes value;
      learner::encode_batch_register({term, batches[index]}, value);
      registers.append_register(value);
    }
    return registers;
  }

  // Every third run of 50 batches arrives unbuffered, as from the live log.
  std::vector<std::string> decode_log(const WorkerPoolFactory& create_pool) const {
    std::vector<std::string> events;
    const SubscriberOptions options{
        .on_order =
            [&](const DeliveredOrder& order) {
              events.push_back(fmt::format("{} {} {} {} {} {}", order.slot, order.client_id,
                                           order.order_number, order.is_void,
                                           order.is_permanent_number, order.payload));
            },
        .on_session_event =
            [&](const SessionEvent& event) {
              events.push_back(fmt::format("session {} {} {}", event.client_id,
                                           event.session_number, event.next_slot));
            }};
    StreamDecoder decoder(config, get_cluster().keys.at(kSubscriberPrincipal), options,
                          create_pool);
    for (size_t first_index = 0; first_index < batches.size(); first_index += 50) {
      const learner::RegisterQueue registers = buffer_batches(first_index, first_index + 50);
      for (size_t index = first_index; index < registers.get_end_index(); ++index) {
        decoder.apply_batch(
            {index + 1, term, batches[index], {}, index / 50 % 3 == 1 ? nullptr : &registers});
      }
    }
    EXPECT_EQ(decoder.get_next_slot(), state.get_last_slot() + 1);
    EXPECT_EQ(decoder.get_void_slot_count(), 18U);
    return events;
  }
};

TEST_F(ParallelDecoderTest, DeliversTheEventsOfASerialReplay) {
  generate_log();
  const std::vector<std::string> expected = decode_log({});
  size_t pool_count = 0;
  EXPECT_EQ(decode_log([&] {
              ++pool_count;
              return std::make_unique<InlinePool>();
            }),
            expected);
  EXPECT_EQ(pool_count, 2U);
  EXPECT_EQ(decode_log(make_replay_pool_factory()), expected);
}

TEST_F(ParallelDecoderTest, SuppliesAResultOnlyForItsOwnInputs) {
  apply_entries({SessionWriter(kAlice, 1).make_move()});
  const uint64_t number = batches.size() + 1;
  SessionKeyCache keys(config, get_cluster().keys.at(kSubscriberPrincipal));
  ParallelDecoder decoder(config, state, number, keys, std::make_unique<InlinePool>());
  while (batches.size() < number + 2) {
    apply_entries({encrypt_order(kAlice)});
  }
  const learner::RegisterQueue registers = buffer_batches(0, batches.size());
  const auto find_digest = [&](const session::EntryRecord& record) {
    return decoder.find_digest(record.previous_digest, {.payload = record.payload});
  };

  session::EntryRecord record = records.at(1);
  ASSERT_TRUE(decoder.select_batch({number, term, batches[number - 1], {}, &registers}));
  const crypto::Digest* digest = find_digest(record);
  ASSERT_NE(digest, nullptr);
  EXPECT_EQ(*digest, record.digest);
  EXPECT_EQ(decoder.find_plaintext(record).value().size(),
            record.payload.size() - crypto::kAeadTagBytes);
  ++record.entry.sequence;
  EXPECT_FALSE(decoder.find_plaintext(record));

  record = records.at(2);
  ++record.previous_digest.back();
  ASSERT_TRUE(decoder.select_batch({number + 1, term, batches[number]}));
  EXPECT_EQ(find_digest(record), nullptr);
  EXPECT_FALSE(decoder.find_plaintext(record));

  EXPECT_FALSE(decoder.select_batch({number + 2, term, flip_last_bit(batches[number + 1])}));
}

TEST(ReplayWorkersTest, OnePoolExistsAtATime) {
  std::unique_ptr<WorkerPool> pool = make_replay_pool_factory()();
  const bool has_enough_cores = pool != nullptr;
  const WorkerPoolFactory create_pool = make_replay_pool_factory();
  EXPECT_EQ(create_pool(), nullptr);
  pool.reset();
  EXPECT_EQ(create_pool() != nullptr, has_enough_cores);
}

}  // namespace
}  // namespace fenceline::client
