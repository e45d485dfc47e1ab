// A process without a core, whose messages a scenario writes: the operator, a lying client, or a
// replica that is driven step by step.
#pragma once

#include "faulty/lie.h"
#include "simulation/environment.h"

namespace fenceline::simulation {

class ScriptedPeer final : public Process, private wire::Endpoint {
 public:
  ScriptedPeer(const Environment& environment, ProcessIdentity identity)
      : Process(environment.network, std::move(identity)),
        config_(environment.config),
        sessions_(environment.history.get_sessions()) {}

  // send_to and get_received require the default, which is that of wire::encode_message.
  void set_link_format(FormatLevel format) { link_format_ = format; }
  [[nodiscard]] FormatLevel get_newest_link_format() const override { return link_format_; }

  // Dials `node` if need be, and sends once the link is up. A stopped peer sends nothing.
  void send_frame(Principal node, Bytes frame);

  template <typename Message>
  void send_to(const ProcessGroup& nodes, const Message& message) {
    for (const Process* node : nodes) {
      send_frame(node->get_principal(), wire::encode_message(message));
    }
  }

  // Every Message received so far, from `sender` or from anyone. Views in them stay valid until
  // clear_received().
  template <typename Message>
  [[nodiscard]] std::vector<Message> get_received(const Process* sender = nullptr) const {
    std::vector<Message> messages;
    for (const auto& [peer, frame] : received_frames_) {
      auto message = faulty::decode_frame<Message>(frame);
      if (message && (sender == nullptr || sender->get_principal() == peer)) {
        messages.push_back(std::move(*message));
      }
    }
    return messages;
  }

  // Every frame received so far, with its sender.
  [[nodiscard]] const std::vector<std::pair<Principal, Bytes>>& get_frames() const {
    return received_frames_;
  }
  void clear_received() { received_frames_.clear(); }
  // Never reads from a link again, present or future.
  void stop_reading();
  [[nodiscard]] size_t get_link_count() const { return links_.size(); }
  [[nodiscard]] size_t get_lost_link_count() const { return lost_link_count_; }

 private:
  void record_revocation(ByteView frame);
  wire::Endpoint* create_endpoint() override { return this; }
  void destroy_endpoint() override;

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  TimePoint poll() override;

  const config::ClusterConfig& config_;
  SessionChecker& sessions_;
  FormatLevel link_format_ = wire::get_oldest_format();
  bool is_reading_ = true;
  size_t lost_link_count_ = 0;
  std::map<wire::LinkId, Principal> links_;
  std::map<Principal, std::vector<Bytes>> unsent_frames_;
  std::vector<std::pair<Principal, Bytes>> received_frames_;
};

}  // namespace fenceline::simulation
