// A lie is a filter between an unmodified replica core and the network. It can drop, delay, rewrite
// and invent frames in both directions, and it holds the replica's key.
//
// Each false statement is a deterministic function of the true one, so two liars with the same
// behaviour back each other up. In the simulator they also sign with each other's keys.
// Thread: the core thread.
#pragma once

#include <map>
#include <memory>
#include <random>

#include "faulty/behavior.h"
#include "replica/replica_core.h"

namespace fenceline::faulty {

using SharedKeys = std::map<ReplicaId, crypto::PrivateKey>;

struct LieContext {
  // The real host: frames sent here bypass the lie.
  wire::Host& host;
  const replica::ReplicaCore& core;
  // The core behind its shards.
  wire::Endpoint& endpoint;
  const config::ClusterConfig& config;
  ReplicaId self;
  const crypto::PrivateKey& key;
  const SharedKeys& shared_keys;
  // The links that are up.
  std::map<wire::LinkId, Principal> links;
  // The highest epoch that a memory node has reported.
  Epoch epoch;
  // Frames dropped, delayed, rewritten or invented.
  uint64_t lie_count = 0;
};

// By default a lie forwards every frame.
class Lie {
 public:
  explicit Lie(LieContext& context) : context_(context) {}
  virtual ~Lie() = default;

  virtual void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) {
    deliver_frame(link, frame);
  }
  virtual void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) {
    send_frame(link, frame);
  }
  // Runs before each poll of the core, and returns the lie's next deadline.
  virtual TimePoint poll() { return kNoDeadline; }
  // Another behaviour is about to replace this one.
  virtual void finish() {}

 protected:
  [[nodiscard]] LieContext& get_context() const { return context_; }
  [[nodiscard]] TimePoint get_time() const { return context_.host.get_time(); }
  [[nodiscard]] bool is_leader() const {
    return context_.config.get_leader(context_.epoch.term) == context_.self;
  }
  // The own key and those of the accomplices.
  [[nodiscard]] SharedKeys collect_keys() const {
    SharedKeys keys = context_.shared_keys;
    keys.insert_or_assign(context_.self, context_.key);
    return keys;
  }
  // Returns a random value in [0, bound).
  [[nodiscard]] uint64_t draw_below(uint64_t bound) { return random_() % bound; }

  void count_lie() { ++context_.lie_count; }
  void deliver_frame(wire::LinkId link, ByteView frame) { context_.endpoint.on_frame(link, frame); }
  void send_frame(wire::LinkId link, ByteView frame) {
    wire::Writer(context_.host.allocate_frame(link, frame.size())).write_raw(frame);
  }

  template <typename Message>
  void send_lie(wire::LinkId link, const Message& message) {
    count_lie();
    context_.host.send(link, message);
  }

  template <typename Message>
  void broadcast_lie(Role role, const Message& message) {
    for (const auto& [link, peer] : context_.links) {
      if (peer.role == role) {
        send_lie(link, message);
      }
    }
  }

 private:
  LieContext& context_;
  std::mt19937_64 random_{context_.host.generate_random<uint64_t>()};
};

// Returns nullopt unless `frame` is a Message. Message types are unique across protocols.
template <typename Message>
[[nodiscard]] std::optional<Message> decode_frame(ByteView frame) {
  if (frame.empty() || frame.front() != Message::kType) {
    return std::nullopt;
  }
  return wire::decode<Message>(frame.subspan(1));
}

// One per behaviour, each described where it is defined.
[[nodiscard]] std::unique_ptr<Lie> make_equivocation(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_forgery(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_censorship(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_slowdown(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_silence(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_false_acknowledgment(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_deposition(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_garbage(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_marginal_delay(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_favoritism(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_isolation(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_impersonation(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_slow_ingress(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_voiding(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_move_withholding(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_false_hints(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_history_rewriting(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_later_format(LieContext& context);
[[nodiscard]] std::unique_ptr<Lie> make_false_batches(Behavior behavior, LieContext& context);

}  // namespace fenceline::faulty
