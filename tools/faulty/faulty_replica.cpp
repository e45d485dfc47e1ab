#include "faulty/faulty_replica.h"

#include "faulty/feigned_overload.h"
#include "memory/protocol/protocol.h"

namespace fenceline::faulty {

LieFactory get_lie_factory(Behavior behavior) {
  switch (behavior) {
    case Behavior::kEquivocate:
      return make_equivocation;
    case Behavior::kForge:
      return make_forgery;
    case Behavior::kCensor:
      return make_censorship;
    case Behavior::kSlow:
      return make_slowdown;
    case Behavior::kSilent:
      return make_silence;
    case Behavior::kFalseAck:
      return make_false_acknowledgment;
    case Behavior::kDepose:
      return make_deposition;
    case Behavior::kGarbage:
      return make_garbage;
    case Behavior::kMarginal:
      return make_marginal_delay;
    case Behavior::kFavor:
      return make_favoritism;
    case Behavior::kIsolate:
      return make_isolation;
    case Behavior::kImpersonate:
      return make_impersonation;
    case Behavior::kSlowIngress:
      return make_slow_ingress;
    case Behavior::kVoid:
      return make_voiding;
    case Behavior::kWithholdMoves:
      return make_move_withholding;
    case Behavior::kFalseHints:
      return make_false_hints;
    case Behavior::kRewriteHistory:
      return make_history_rewriting;
    case Behavior::kMalform:
    case Behavior::kFutureTime:
    case Behavior::kStopTime:
      return std::bind_front(make_false_batches, behavior);
    case Behavior::kLaterFormat:
      return make_later_format;
    case Behavior::kFeignOverload:
      return [](LieContext& context) {
        return make_feigned_overload(context, std::chrono::milliseconds(45), /*padding_factor=*/4);
      };
    case Behavior::kHonest:
      break;
  }
  return nullptr;
}

FaultyReplica::FaultyReplica(wire::Host& host, const config::ClusterConfig& config, ReplicaId id,
                             const crypto::PrivateKey& key, const SharedKeys& shared_keys)
    : capturing_host_(host),
      // With two shards, the simulator also meets sessions that move between them.
      shards_(capturing_host_, /*shard_count=*/2),
      core_(shards_, config, id, key),
      context_{.host = host,
               .core = core_,
               .endpoint = shards_,
               .config = config,
               .self = id,
               .key = key,
               .shared_keys = shared_keys} {
  shards_.set_endpoint(core_);
}

std::optional<Principal> FaultyReplica::identify_peer(const crypto::PublicKey& key) const {
  return core_.identify_peer(key);
}

void FaultyReplica::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  context_.links.emplace(link, peer);
  core_.on_link_up(link, peer, is_outgoing);
}

void FaultyReplica::on_link_down(wire::LinkId link) {
  context_.links.erase(link);
  core_.on_link_down(link);
}

void FaultyReplica::on_connect_failed(Principal peer, const Error& error) {
  core_.on_connect_failed(peer, error);
}

void FaultyReplica::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  core_.on_unexpected_key(peer, key);
}

void FaultyReplica::on_frame(wire::LinkId link, ByteView frame) {
  if (const auto report = decode_frame<memory::TableReport>(frame)) {
    context_.epoch = std::max(context_.epoch, report->table.epoch);
  }
  if (lie_) {
    lie_->filter_incoming(link, context_.links.at(link), frame);
  } else {
    shards_.on_frame(link, frame);
  }
}

TimePoint FaultyReplica::poll() {
  const TimePoint lie_deadline = lie_ ? lie_->poll() : kNoDeadline;
  const TimePoint core_deadline = shards_.poll();
  capturing_host_.drain_frames([this](wire::LinkId link, ByteView frame) {
    if (const auto peer = context_.links.find(link); peer != context_.links.end()) {
      lie_->filter_outgoing(link, peer->second, frame);
    }
  });
  if (next_lie_) {
    replace_lie(*std::exchange(next_lie_, std::nullopt));
    return context_.host.get_time();
  }
  return std::min(lie_deadline, core_deadline);
}

void FaultyReplica::collect_metrics(Metrics& metrics) const {
  core_.collect_metrics(metrics);
  metrics.add_counter("lies_told_total", context_.lie_count);
}

void FaultyReplica::replace_lie(const LieFactory& create_lie) {
  capturing_host_.set_capturing(false);
  if (lie_) {
    lie_->finish();
  }
  lie_ = create_lie ? create_lie(context_) : nullptr;
  capturing_host_.set_capturing(lie_ != nullptr);
}

}  // namespace fenceline::faulty
