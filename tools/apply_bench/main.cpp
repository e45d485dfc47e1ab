// fenceline-apply-bench: the CPU time that one thread of a replica or a subscriber spends on an
// entry of the decided log, without any network. It prints one line per measurement.
#include <algorithm>
#include <ctime>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/heap.h"
#include "client/api/replay_workers.h"
#include "client/subscriber/stream_decoder.h"
#include "learner/formats.h"
#include "learner/register_queue.h"
#include "log_generator.h"
#include "query/recent_entries.h"
#include "sequencer/mac_keys.h"

namespace fenceline::apply_bench {
namespace {

constexpr uint64_t kTerm = 1;
// The median over this many parts of the log ignores interference and the first use of each key.
constexpr size_t kSampleCount = 41;

struct Options {
  uint32_t client_count = 10'000;
  uint32_t entry_count = 4'000'000;
  uint32_t entries_per_batch = 200;
  std::string filter;
};

struct Log {
  std::vector<Bytes> openings;
  std::vector<Bytes> orders;
  std::vector<Bytes> moves;
  // The first orders under the keys of `moves`.
  std::vector<Bytes> orders_after_moves;
};

Duration get_thread_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void check_order(const DeliveredOrder& order) { FENCELINE_CHECK(!order.is_void); }

// A replica's work for each entry, other than that of its ingress.
class Follower final : session::StateObserver {
 public:
  Follower(const config::GeneratedCluster& cluster, bool has_macs, bool has_cache)
      : has_macs_(has_macs),
        has_cache_(has_cache),
        state_(cluster.config),
        mac_keys_(cluster.config, cluster.keys.at(to_principal(ReplicaId{1})), state_),
        recent_entries_(cluster.config.tuning, state_) {}

  void apply_batch(ByteView batch) {
    macs_.clear();
    FENCELINE_CHECK(state_.apply_batch(kTerm, batch, *this));
    FENCELINE_CHECK(state_.get_skipped_entry_count() == 0);
  }
  [[nodiscard]] session::StateMachine& get_state() { return state_; }

 private:
  void on_upcoming_entry(ClientId client) override {
    mac_keys_.prefetch_key(client);
    recent_entries_.prefetch_client(client);
  }
  void on_entry(const session::EntryRecord& record) override {
    if (has_cache_) {
      recent_entries_.append_record(record);
    }
    if (has_macs_) {
      macs_.push_back(mac_keys_.compute_mac(
          record.client, session::make_mac_input(record.get_attestation(), record.timestamp)));
    }
  }

  bool has_macs_;
  bool has_cache_;
  session::StateMachine state_;
  sequencer::MacKeys mac_keys_;
  query::RecentEntries recent_entries_;
  std::vector<crypto::Mac> macs_;
};

// Returns the CPU time in nanoseconds. Each batch is first copied, as a receive would copy it.
template <typename Apply>
double measure_batches(std::span<const Bytes> batches, const Apply& apply_batch) {
  Bytes buffer;
  const Duration start_time = get_thread_time();
  for (const Bytes& batch : batches) {
    buffer = batch;
    apply_batch(buffer);
  }
  return static_cast<double>((get_thread_time() - start_time).count());
}

template <typename Apply>
void measure_log(std::string_view name, const Options& options, const Log& log,
                 const Apply& apply_batch) {
  const double opening_ns = measure_batches(log.openings, apply_batch);
  const size_t batch_count = log.orders.size() / kSampleCount;
  std::vector<double> samples;
  for (size_t index = 0; index < kSampleCount; ++index) {
    samples.push_back(
        measure_batches(std::span(log.orders).subspan(index * batch_count, batch_count),
                        apply_batch) /
        static_cast<double>(batch_count * options.entries_per_batch));
  }
  std::ranges::sort(samples);
  const double move_ns = measure_batches(log.moves, apply_batch);
  const double first_order_ns = measure_batches(log.orders_after_moves, apply_batch);
  fmt::print(
      "{:<16} entry {:5.1f} ns (minimum {:5.1f}), opening {:5.1f} us, move {:4.2f} us, entry after "
      "moves {:5.1f} ns\n",
      name, samples[kSampleCount / 2], samples.front(), opening_ns / options.client_count / 1000,
      move_ns / options.client_count / 1000,
      first_order_ns /
          static_cast<double>(log.orders_after_moves.size() * options.entries_per_batch));
}

void measure_checkpoint(session::StateMachine& state) {
  std::vector<Duration> steps;
  Bytes checkpoint;
  TimePoint time{get_thread_time()};
  const auto record_step = [&] {
    const TimePoint previous_time = std::exchange(time, TimePoint(get_thread_time()));
    steps.push_back(time - previous_time);
  };
  auto encoder = state.create_encoder();
  do {
    record_step();
  } while (encoder.append_part(checkpoint));
  record_step();
  fmt::print("{:<16} {} bytes in {} us, longest step {} us\n", "checkpoint", checkpoint.size(),
             std::accumulate(steps.begin(), steps.end(), Duration{}).count() / 1000,
             std::ranges::max(steps).count() / 1000);
}

// Passes the batches as a learner does that reads the history in replies of 2 MiB.
void measure_replay(const config::GeneratedCluster& cluster, const Log& log) {
  const SubscriberOptions options{.on_order = check_order};
  client::StreamDecoder decoder(cluster.config, cluster.keys.at(kSubscriberPrincipal), options,
                                client::make_replay_pool_factory());
  learner::RegisterQueue registers;
  uint64_t batch_count = 0;
  const auto replay_batches = [&](std::span<const Bytes> batches) {
    const auto start_time = std::chrono::steady_clock::now();
    for (Bytes value; !batches.empty() || registers.contains(batch_count); ++batch_count) {
      registers.trim_below(batch_count);
      if (registers.get_size_from(batch_count) < 2 * kMiB) {
        for (; !batches.empty() && registers.get_size_from(batch_count) < 4 * kMiB;
             batches = batches.subspan(1)) {
          learner::encode_batch_register({kTerm, batches.front()}, value);
          registers.append_register(value);
        }
      }
      const ByteView payload =
          learner::decode_batch_register(registers.get_register(batch_count)).payload;
      decoder.apply_batch({batch_count + 1, kTerm, payload, {}, &registers});
    }
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  };
  const double opening_seconds = replay_batches(log.openings);
  const double order_seconds = replay_batches(log.orders);
  fmt::print("{:<16} {:.2f} million entries/s of wall time, after {:.2f} s for the openings\n",
             "replay", static_cast<double>(decoder.get_next_slot() - 1) / order_seconds / 1e6,
             opening_seconds);
}

Log generate_log(const Options& options, LogGenerator& generator) {
  const auto generate_batches = [&](size_t batch_count) {
    std::vector<Bytes> batches(batch_count);
    std::ranges::generate(batches,
                          [&] { return generator.generate_orders(options.entries_per_batch); });
    return batches;
  };
  return {generator.generate_moves(),
          generate_batches((options.entry_count / options.entries_per_batch / kSampleCount + 1) *
                           kSampleCount),
          generator.generate_moves(),
          generate_batches(4 * options.client_count / options.entries_per_batch + 1)};
}

void run_benchmark(const Options& options, const config::GeneratedCluster& cluster) {
  // The measurements would reuse its memory, which is not in huge pages.
  LogGenerator generator(cluster);
  const Log log = generate_log(options, generator);
  const auto is_selected = [&](std::string_view name) { return name.starts_with(options.filter); };
  const auto measure_follower = [&](std::string_view name, bool has_macs, bool has_cache) {
    if (is_selected(name)) {
      Follower follower(cluster, has_macs, has_cache);
      measure_log(name, options, log, std::bind_front(&Follower::apply_batch, &follower));
      if (has_cache) {
        measure_checkpoint(follower.get_state());
      }
    }
  };
  if (is_selected("subscriber")) {
    const SubscriberOptions subscriber_options{.on_order = check_order};
    client::StreamDecoder decoder(cluster.config, cluster.keys.at(kSubscriberPrincipal),
                                  subscriber_options);
    measure_log("subscriber", options, log,
                [&](ByteView batch) { decoder.apply_batch(kTerm, batch); });
    FENCELINE_CHECK(decoder.get_next_slot() > options.entry_count);
  }
  if (is_selected("replay")) {
    measure_replay(cluster, log);
  }
  // Only a replica has a heap in huge pages.
  reserve_heap(640 * kMiB);
  if (is_selected("history digest")) {
    // A replica computes this on another thread.
    crypto::Digest digest{};
    measure_log("history digest", options, log,
                [&](ByteView batch) { digest = crypto::extend_digest(digest, batch); });
  }
  measure_follower("state", /*has_macs=*/false, /*has_cache=*/false);
  measure_follower("state and MAC", /*has_macs=*/true, /*has_cache=*/false);
  measure_follower("follower", /*has_macs=*/true, /*has_cache=*/true);
}

}  // namespace
}  // namespace fenceline::apply_bench

int main(int argument_count, char** arguments) {
  using namespace fenceline;
  apply_bench::Options options;
  CLI::App app("Measures the CPU time per entry of applying the log");
  app.add_option("--clients", options.client_count, "Sessions")->capture_default_str();
  app.add_option("--entries", options.entry_count, "Entries of orders")->capture_default_str();
  app.add_option("--entries-per-batch", options.entries_per_batch, "Entries in each batch")
      ->check(CLI::Range(1, 4096))
      ->capture_default_str();
  app.add_option("--filter", options.filter, "Runs only the measurements with this name prefix");
  CLI11_PARSE(app, argument_count, arguments);
  const auto cluster =
      config::generate_cluster({.client_count = options.client_count}, crypto::Secret{1});
  if (!cluster) {
    fmt::print(stderr, "{}\n", cluster.error().message);
    return 1;
  }
  apply_bench::run_benchmark(options, *cluster);
  return 0;
}
