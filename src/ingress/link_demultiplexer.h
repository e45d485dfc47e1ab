// The replica's side of session/channel_protocol.h. It presents each channel to the replica as an
// ordinary client link, so every limit and the revocation of a client apply unchanged.
//
// Invariant: a carrier counts as a link of the client that dialed it until its first channel opens,
// and closes with its last channel. So the limit on a client's links also bounds the carriers.
// A malformed frame closes its carrier. Thread: the core thread.
#pragma once

#include <set>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "sequencer/mac_keys.h"
#include "session/channel_sender.h"
#include "wire/admission_queue.h"
#include "wire/link_adapter.h"

namespace fenceline::ingress {

class LinkDemultiplexer : public wire::LinkAdapter {
 public:
  explicit LinkDemultiplexer(wire::Host& host) : LinkAdapter(host) {}

  // `replica` uses this object as its host, and owns `mac_keys`.
  void attach_replica(wire::Endpoint& replica, sequencer::MacKeys& mac_keys);

  void close_link(wire::LinkId link) override;
  [[nodiscard]] MutableByteView allocate_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] MutableByteView allocate_unreliable_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] MutableByteView allocate_urgent_frame(wire::LinkId link, size_t size) override;
  // `link` must not be a channel.
  void send_shared_frame(wire::LinkId link, ByteView head, const wire::SharedBytes& tail) override {
    get_host().send_shared_frame(link, head, tail);
  }
  [[nodiscard]] size_t get_backlog_bytes(wire::LinkId link) const override;
  [[nodiscard]] FormatLevel get_link_format(wire::LinkId link) const override;
  [[nodiscard]] wire::ShardRoute get_shard_route(wire::LinkId link) const override;
  // `link` must not be a channel.
  void set_reading(wire::LinkId link, bool is_enabled) override;

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  TimePoint poll() override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  // Hosts count their links from 1, and never reach this.
  static constexpr wire::LinkId kFirstChannelLink{uint64_t{1} << 63};

  struct Carrier {
    wire::LinkId link;
    session::Challenge challenge;
    session::ChannelSender sender;
    // Whether the replica still knows `link` as a link of the client that dialed it.
    bool is_client_link = true;
    // Whether `link` is in `requesting_carriers_`.
    bool is_scheduled = false;
    std::map<session::ChannelId, session::ChannelRequest> requests;
    // The channels whose requests wait in `admissions_`.
    std::set<session::ChannelId> pending_channels;
    absl::flat_hash_map<session::ChannelId, wire::LinkId> channel_links;
  };

  struct Channel {
    Carrier* carrier = nullptr;
    session::ChannelId id;
  };

  struct ChannelAttempt {
    wire::LinkId carrier_link;
    session::ChannelRequest request;
  };

  [[nodiscard]] static bool is_channel(wire::LinkId link) { return link >= kFirstChannelLink; }
  [[nodiscard]] Carrier* find_carrier(wire::LinkId link);
  void add_carrier(wire::LinkId link);
  // Each returns false if the message violates the protocol.
  bool handle_message(Carrier& carrier, const session::ChannelFrame& message);
  bool handle_message(Carrier& carrier, const session::ChannelRequest& request);
  bool handle_message(Carrier& carrier, const session::ChannelClose& message);
  void answer_requests();
  void start_admission(Carrier& carrier, const session::ChannelRequest& request);
  TimePoint poll_admissions();
  // Without `can_refuse_key`, the channel of an unknown key is closed with no cause.
  void answer_request(Carrier& carrier, const session::ChannelRequest& request,
                      bool can_refuse_key);
  void remove_channel(Carrier& carrier, session::ChannelId channel);
  void close_if_unused(const Carrier& carrier);
  void report_closed_links();

  sequencer::MacKeys* mac_keys_ = nullptr;
  // The host's links that can become carriers.
  absl::flat_hash_set<wire::LinkId> client_links_;
  absl::flat_hash_map<wire::LinkId, std::unique_ptr<Carrier>> carriers_;
  absl::flat_hash_map<wire::LinkId, Channel> channels_;
  wire::LinkId next_channel_link_ = kFirstChannelLink;
  std::deque<wire::LinkId> requesting_carriers_;
  wire::AdmissionQueue<ChannelAttempt> admissions_;
  // The carriers with queued frames.
  std::set<wire::LinkId> backlogged_carriers_;
  // Removed channels whose on_link_down is due.
  std::set<wire::LinkId> closed_links_;
  Bytes discarded_frame_;
  uint64_t refused_channel_count_ = 0;
};

// A `Replica` behind its demultiplexer. The first argument of its constructor is the host.
template <typename Replica>
class Demultiplexed final : public LinkDemultiplexer {
 public:
  template <typename... Arguments>
  explicit Demultiplexed(wire::Host& host, Arguments&&... arguments)
      : LinkDemultiplexer(host), replica_(*this, std::forward<Arguments>(arguments)...) {
    attach_replica(replica_, replica_.get_mac_keys());
  }

  [[nodiscard]] Replica& get_replica() { return replica_; }

 private:
  Replica replica_;
};

}  // namespace fenceline::ingress
