// The open-loop load of one thread: Zipf-distributed orders, with reads and client restarts.
#include <algorithm>
#include <cmath>
#include <memory>
#include <numeric>
#include <random>

#include "recorded_client.h"
#include "recorded_member.h"
#include "recording.h"

namespace fenceline::black_box {
namespace {

constexpr double kZipfExponent = 0.8;
// Starts each order of 16 bytes or more, so that a search of the nodes' files can find plaintext.
constexpr std::string_view kPlaintextMarker = "PLAINTEXT";
// Further back than a replica caches entries.
constexpr int64_t kOldReadDistanceSlots = 1000000;
constexpr std::chrono::milliseconds kUpdateInterval(50);

class ClientLoad {
 public:
  ClientLoad(Recording& recording, uint32_t thread_index) : recording_(recording) {
    const RecorderOptions& options = recording.options;
    const uint32_t stride = options.shard_count * options.thread_count;
    const uint32_t first_id = thread_index * options.shard_count + options.shard_index;
    const Passwords passwords =
        options.order_ports.empty() ? Passwords() : load_passwords(options.cluster_directory);
    std::vector<double> weights;
    double total_weight = 0;
    for (uint32_t client_id = 0; client_id < options.client_count; ++client_id) {
      const double weight = std::pow(client_id + 1, -kZipfExponent);
      total_weight += weight;
      if (client_id % stride == first_id) {
        weights.push_back(weight);
        clients_.push_back(create_client(client_id, passwords));
      }
    }
    load_share_ = std::accumulate(weights.begin(), weights.end(), 0.0) / total_weight;
    client_distribution_ = {weights.begin(), weights.end()};
    random_.seed(first_id);
  }

  void generate_load() {
    const RecorderOptions& options = recording_.options;
    auto previous_time = Clock::now();
    while (recording_.is_load_running) {
      const auto deadline = previous_time + std::chrono::microseconds(options.submit_interval_us);
      poller_.poll(std::max(deadline - Clock::now(), Clock::duration::zero()));
      const auto now = Clock::now();
      if (now < deadline) {
        continue;
      }
      service_clients();
      const double seconds = Seconds(now - std::exchange(previous_time, now)).count();
      repeat_action(seconds * options.orders_per_second, &ClientLoad::submit_order);
      repeat_action(seconds * options.reads_per_second, &ClientLoad::issue_read);
      repeat_action(seconds * options.restarts_per_second, &ClientLoad::disrupt_client);
    }
  }

  void drain_clients() {
    const auto deadline = Clock::now() + kDrainTimeout;
    while (!std::all_of(clients_.begin(), clients_.end(), std::mem_fn(&LoadClient::is_idle))) {
      if (Clock::now() > deadline) {
        std::cerr << "clients are busy " << kDrainTimeout.count() << " s after the load\n";
        return recording_.writer.append_event({.kind = EventKind::kUnexpectedError});
      }
      poller_.poll(std::chrono::milliseconds(1));
      service_clients();
    }
  }

 private:
  // The kinds of client alternate within each shard, so that each has busy and quiet ones.
  std::unique_ptr<LoadClient> create_client(uint32_t client_id, const Passwords& passwords) {
    const RecorderOptions& options = recording_.options;
    const uint32_t index = client_id / options.shard_count;
    if (client_id + options.shard_count >= options.client_count && recording_.can_clients_stop()) {
      auto client = std::make_unique<RecordedClient>(recording_, nullptr, client_id, true);
      crashing_client_ = client.get();
      return client;
    }
    if (index % 5 == 3 && !options.order_ports.empty()) {
      return std::make_unique<RecordedMember>(recording_, poller_, client_id, passwords,
                                              /*should_fail_over=*/index % 10 == 3);
    }
    return std::make_unique<RecordedClient>(recording_, &poller_, client_id,
                                            /*has_lease=*/index % 3 == 1);
  }

  void service_clients() {
    if (crashing_client_ != nullptr) {
      crashing_client_->poll_own_poller();
    }
    if (const auto now = Clock::now(); now >= update_time_) {
      update_time_ = now + kUpdateInterval;
      for (const auto& client : clients_) {
        client->update_state();
      }
    }
  }

  int64_t draw_integer(int64_t minimum, int64_t maximum) {
    return std::uniform_int_distribution<int64_t>(minimum, maximum)(random_);
  }

  // Runs this thread's share of `total_mean_count` Poisson arrivals.
  void repeat_action(double total_mean_count, void (ClientLoad::*action)(LoadClient&)) {
    const double mean_count = total_mean_count * load_share_;
    if (mean_count <= 0) {
      return;
    }
    // std::poisson_distribution calls lgamma, which is not thread-safe.
    std::exponential_distribution<double> draw_gap(mean_count);
    double time = draw_gap(random_);
    while (time < 1) {
      (this->*action)(*clients_[client_distribution_(random_)]);
      time += draw_gap(random_);
    }
  }

  size_t draw_payload_size() {
    switch (draw_integer(0, 9999)) {
      case 0:
        return 1;
      case 1:
        return kMaxOrderBytes;
      case 2:
        return draw_integer(1, kMaxOrderBytes);
      default:
        return draw_integer(19, 49);
    }
  }

  void submit_order(LoadClient& client) {
    std::string payload(draw_payload_size(), '\0');
    std::generate(payload.begin(), payload.end(), std::ref(random_));
    if (payload.size() >= 16) {
      kPlaintextMarker.copy(payload.data(), kPlaintextMarker.size());
    }
    client.submit_order(payload);
  }

  void issue_read(LoadClient& client) {
    if (!client.is_ready()) {
      return;
    }
    const int64_t permille = draw_integer(0, 999);
    if (permille < 400) {
      return client.read_latest_slot();
    }
    int64_t slot = recording_.acknowledged_slot;
    if (permille < 650) {
      slot = client.get_last_slot();
    } else if (permille < 800) {
      slot += draw_integer(-1000, 5000);
    } else if (permille == 800) {
      slot -= draw_integer(0, kOldReadDistanceSlots);
    }
    client.read_slot(std::max<int64_t>(slot, 1));
  }

  void disrupt_client(LoadClient& client) {
    if (!client.is_ready()) {
      return;
    }
    switch (draw_integer(0, 3)) {
      case 0:
        return client.reconnect_links();
      case 1:
        return client.close_session();
      default:
        return client.restart_client();
    }
  }

  Recording& recording_;
  Poller poller_ = get_value_or_exit(Poller::create());
  std::vector<std::unique_ptr<LoadClient>> clients_;
  RecordedClient* crashing_client_ = nullptr;
  Clock::time_point update_time_;
  double load_share_ = 0;
  std::discrete_distribution<size_t> client_distribution_;
  std::mt19937_64 random_;
};

}  // namespace

void run_clients(Recording& recording, uint32_t thread_index) {
  ClientLoad load(recording, thread_index);
  load.generate_load();
  load.drain_clients();
}

}  // namespace fenceline::black_box
