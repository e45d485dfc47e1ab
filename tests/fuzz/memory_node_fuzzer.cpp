// A memory node survives any stored records and snapshot, then any frames from any role, and sends
// only frames that decode.
//
// The input is a sequence of steps: a selector byte, a size byte, and that many payload bytes. A
// zero byte in a payload is followed by a repeat count, because encodings are mostly zeros.
#include "config/cluster_generator.h"
#include "memory/memory_core.h"
#include "simulation/simulated_disk.h"

namespace fenceline::memory {
namespace {

// Link i + 1 comes from kSenders[i]. Links to memory nodes are outgoing.
constexpr std::array kSenders{
    Principal{Role::kReplica, 0},   Principal{Role::kReplica, 1}, Principal{Role::kReplica, 2},
    kSubscriberPrincipal,           kOperatorPrincipal,           Principal{Role::kMemoryNode, 1},
    Principal{Role::kMemoryNode, 2}};
// Lower selectors send a frame. These two store their payload before the node starts.
constexpr size_t kRecordSelector = kSenders.size();
constexpr size_t kSnapshotSelector = kRecordSelector + 1;

struct Step {
  size_t selector;
  Bytes payload;
};

std::vector<Step> decode_steps(ByteView input) {
  std::vector<Step> steps;
  wire::Reader reader(input);
  uint8_t selector = 0;
  uint8_t size = 0;
  for (ByteView bytes; reader.read(selector, size) && reader.read_raw(size, bytes);) {
    Bytes payload;
    for (size_t index = 0; index < bytes.size(); ++index) {
      payload.push_back(bytes[index]);
      if (bytes[index] == 0 && ++index < bytes.size()) {
        payload.resize(payload.size() + bytes[index]);
      }
    }
    steps.push_back({selector % (kSnapshotSelector + 1), std::move(payload)});
  }
  return steps;
}

class CheckingHost final : public wire::Host {
 public:
  void advance_time() { time_ += std::chrono::milliseconds(60); }
  void check_frames() {
    for (const Bytes& frame : std::exchange(frames_, {})) {
      const std::optional<NodeMessage> message = wire::decode_message<NodeMessage>(frame);
      // The mirror sends requests to peers.
      using OtherMessage = std::variant<config::KeyAttestation, RetentionEstimate, PeerStatus>;
      FENCELINE_CHECK(message || wire::decode_message<Request>(frame) ||
                      wire::decode_message<OtherMessage>(frame));
      const auto* report = message ? std::get_if<LogReport>(&*message) : nullptr;
      FENCELINE_CHECK(report == nullptr || report->run.is_well_formed());
    }
  }

  [[nodiscard]] TimePoint get_time() const override { return time_; }
  [[nodiscard]] WallTime get_wall_time() const override { return {}; }
  void fill_random(MutableByteView output) override { std::fill(output.begin(), output.end(), 1); }
  void write_log(wire::LogLevel /*level*/, std::string_view /*message*/) override {}
  void connect(Principal /*peer*/, const wire::Address& /*address*/,
               const crypto::PublicKey& /*key*/) override {}
  void disconnect(Principal /*peer*/) override {}
  void close_link(wire::LinkId /*link*/) override {}
  MutableByteView allocate_frame(wire::LinkId /*link*/, size_t size) override {
    return frames_.emplace_back(size);
  }
  [[nodiscard]] size_t get_backlog_bytes(wire::LinkId /*link*/) const override { return 0; }
  void set_reading(wire::LinkId /*link*/, bool /*is_enabled*/) override {}

 private:
  TimePoint time_;
  std::vector<Bytes> frames_;
};

config::ClusterConfig make_config() {
  config::ClusterOptions options;
  options.client_count = 1;
  config::ClusterConfig config = config::generate_cluster(options, {}).value().config;
  config.tuning.segment_bytes = 64 * kKiB;
  config.tuning.region_window_bytes = 4 * kRegisterOverheadBytes;
  return config;
}

// Leaves a current disk on which incarnation 1 holds epoch 0.0, followed by the stored steps.
void prepare_disk(simulation::SimulatedDisk& disk, const storage::StoreOptions& options,
                  CheckingHost& host, const std::vector<Step>& steps) {
  const std::unique_ptr<storage::Store> store = storage::open_store(disk, options).value();
  FENCELINE_CHECK(store->replay([](const storage::Record& /*record*/) {}).has_value());
  const Bytes version{wire::kCurrentFormat};
  const auto append_record = [&](ByteView payload) {
    while (!store->append({version, payload}, storage::AppendPriority::kNormal)) {
      host.advance_time();
      store->poll(host.get_time());
    }
  };
  ControlState control;
  control.is_waiting = false;
  control.grant_holder = {1};
  append_record(wire::encode(NodeRecord(control)));
  for (const Step& step : steps) {
    if (step.selector == kRecordSelector && step.payload.size() < store->get_max_payload_bytes()) {
      append_record(step.payload);
    } else if (step.selector == kSnapshotSelector) {
      Bytes snapshot = version;
      append_bytes(snapshot, step.payload);
      store->save_metadata(std::move(snapshot), 0);
    }
  }
  const storage::MetadataVersion mark_version = store->renew_mark(1);
  while (store->get_durable_metadata_version() < mark_version) {
    host.advance_time();
    store->poll(host.get_time());
  }
}

void run_node(const std::vector<Step>& steps) {
  static const config::ClusterConfig config = make_config();
  const storage::StoreOptions options = storage::make_store_options(config, {0});
  CheckingHost host;
  simulation::SimulatedDisk disk(1, [&] { return host.get_time(); });
  prepare_disk(disk, options, host, steps);
  disk.crash_process();

  const std::unique_ptr<storage::Store> store = storage::open_store(disk, options).value();
  static const crypto::PrivateKey key({1});
  const Result<std::unique_ptr<MemoryCore>> core =
      MemoryCore::create(host, config, {0}, *store, &key);
  if (!core) {
    return;
  }
  for (size_t index = 0; index < kSenders.size(); ++index) {
    (*core)->on_link_up({index + 1}, kSenders[index], kSenders[index].role == Role::kMemoryNode);
  }
  for (const Step& step : steps) {
    if (step.selector < kSenders.size()) {
      (*core)->on_frame({step.selector + 1}, step.payload);
    }
    host.advance_time();
    (*core)->poll();
    host.check_frames();
  }
}

}  // namespace
}  // namespace fenceline::memory

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fenceline::memory::run_node(fenceline::memory::decode_steps({data, size}));
  return 0;
}
