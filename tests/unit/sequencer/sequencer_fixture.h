// A cluster's keys, a state machine and a recording host, for tests of the sequencer's parts.
#pragma once

#include <set>

#include <gmock/gmock.h>

#include "../session/log_fixture.h"
#include "sequencer/replica_context.h"

namespace fenceline::sequencer {

using namespace session::log_fixture;

inline constexpr wire::LinkId kAliceLink{1};
inline constexpr wire::LinkId kBobLink{2};

class RecordingHost final : public wire::Host {
 public:
  TimePoint get_time() const override { return time; }
  WallTime get_wall_time() const override { return WallTime{time.time_since_epoch() + 10000h}; }
  void fill_random(MutableByteView output) override { std::fill(output.begin(), output.end(), 7); }
  void write_log(wire::LogLevel /*level*/, std::string_view /*message*/) override {}
  void connect(Principal /*peer*/, const wire::Address& /*address*/,
               const crypto::PublicKey& /*key*/) override {}
  void disconnect(Principal /*peer*/) override {}
  void close_link(wire::LinkId link) override { closed_links.insert(link); }
  MutableByteView allocate_frame(wire::LinkId link, size_t size) override {
    return frames[link].emplace_back(size);
  }
  size_t get_backlog_bytes(wire::LinkId /*link*/) const override { return backlog_bytes; }
  void set_reading(wire::LinkId /*link*/, bool /*is_enabled*/) override {}

  // The messages of one type that were sent on `link`. They point into `frames`.
  template <typename Message>
  std::vector<Message> get_messages(wire::LinkId link) {
    std::vector<Message> messages;
    for (const Bytes& frame : frames[link]) {
      if (const auto message = wire::decode_message<std::variant<Message>>(frame)) {
        messages.push_back(std::get<Message>(*message));
      }
    }
    return messages;
  }

  TimePoint time{1h};
  size_t backlog_bytes = 0;
  std::map<wire::LinkId, std::vector<Bytes>> frames;
  std::set<wire::LinkId> closed_links;
};

// The replica under test is kIngress.
class SequencerFixture : public LogFixture {
 public:
  static config::SignedRegistryChange sign_change(const config::RegistryChange& change) {
    return config::sign_statement(change, get_cluster().config.id,
                                  get_cluster().keys.at(kOperatorPrincipal));
  }
  // `entry_count` entries of one order each.
  static Bytes make_run(SessionWriter& writer, size_t entry_count) {
    Bytes run;
    for (size_t index = 0; index < entry_count; ++index) {
      append_bytes(run, writer.make_orders());
    }
    return run;
  }

  RecordingHost host;
  Counters counters;
  ReplicaContext context{host, config, kIngress, get_key(kIngress), state, counters};
  SessionWriter alice{kAlice, 1};
  SessionWriter bob{kBob, 1};
};

class SequencerTest : public testing::Test, public SequencerFixture {};

}  // namespace fenceline::sequencer
