// The lies that alter what goes into the log. "forge" combines all three.
//
//   "void"             As an ingress, alters, repeats and replays its clients' entries.
//   "impersonate"      As the leader, does the same in the bundles of other ingresses, and strips
//                      their signatures.
//   "rewrite_history"  Signs false checkpoints, also in rounds that do not exist, and serves false
//                      states. As the leader, writes session openings with false signatures and
//                      certificates that drop decided batches.
#include "faulty/lie.h"
#include "faulty/log_rewriting.h"
#include "learner/certificate.h"

namespace fenceline::faulty {
namespace {

// One submission, bundle or register in this many is forged.
constexpr uint64_t kForgeryPeriod = 8;

struct ForgeryTargets {
  bool has_own_clients = false;
  bool has_other_ingresses = false;
  bool has_history = false;
};

class Forgery final : public Lie {
 public:
  Forgery(LieContext& context, ForgeryTargets targets) : Lie(context), targets_(targets) {}

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    Bytes forged_run;
    if (auto submission = decode_frame<session::Submission>(frame);
        targets_.has_own_clients && submission && forge_run(submission->entries, forged_run)) {
      submission->entries = forged_run;
      deliver_frame(link, wire::encode_message(*submission));
    } else if (auto bundle = decode_frame<sequencer::BundleSubmission>(frame);
               targets_.has_other_ingresses && bundle &&
               forge_run(bundle->bundle.entries, forged_run)) {
      // The genuine bundle follows, so that its ingress sees no delay.
      sequencer::BundleSubmission forged = *bundle;
      forged.bundle.entries = forged_run;
      forged.bundle.signature.reset();
      deliver_frame(link, wire::encode_message(forged));
      bundle->is_oldest = false;
      deliver_frame(link, wire::encode_message(*bundle));
    } else {
      deliver_frame(link, frame);
    }
  }

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    const LieContext& context = get_context();
    if (const auto write = decode_frame<memory::WriteRequest>(frame);
        targets_.has_history && write) {
      send_frame(link, rewrite_registers(*write, std::bind_front(&Forgery::forge_register, this)));
    } else if (auto trim = decode_frame<memory::TrimRequest>(frame); targets_.has_history && trim) {
      trim->checkpoint.state_digest = crypto::compute_digest(initial_state_);
      trim->checkpoint.prefix.epoch.round += trim->checkpoint.batch_count % 2 == 0 ? 0 : 999;
      trim->signature = memory::sign_checkpoint(trim->checkpoint, context.config.id, context.key);
      send_lie(link, *trim);
      send_lie(link, memory::StateReply{initial_state_});
    } else {
      send_frame(link, frame);
    }
  }

 private:
  // Returns false if it leaves `run` alone.
  bool forge_run(ByteView run, Bytes& forged_run) {
    std::vector<session::Entry> entries;
    if (draw_below(kForgeryPeriod) != 0 || !session::decode_entries(run, entries) ||
        entries.empty() || entries.back().kind != session::EntryKind::kOrders) {
      return false;
    }
    count_lie();
    session::Entry entry = entries.back();
    entries.pop_back();
    Bytes payload = std::exchange(previous_payload_, copy_bytes(entry.payload));
    switch (draw_below(payload.size() < entry.order_count ? 3 : 4)) {
      case 0:
        payload = copy_bytes(entry.payload);
        payload[draw_below(payload.size())] ^= 1U;
        entry.payload = payload;
        break;
      case 1:
        entry.order_count = entry.order_count == 1 ? 2 : entry.order_count - 1;
        break;
      case 2:  // Repeats the entry under the next sequence number.
        entries.push_back(entry);
        if (const auto* client = get_context().core.get_state_machine().find_client(entry.client)) {
          entry.previous_tag =
              session::get_digest_tag(session::extend_session_digest(client->digest, entry));
        }
        break;
      default:  // Replays the ciphertext of the previously forged entry.
        entry.payload = payload;
    }
    entries.push_back(entry);
    for (const session::Entry& element : entries) {
      session::append_entry(forged_run, element);
    }
    return true;
  }

  // Depends only on its arguments, so that all memory nodes get the same forgery.
  Bytes forge_register(uint64_t index, ByteView value) {
    if (index % kForgeryPeriod != 0) {
      return copy_bytes(value);
    }
    count_lie();
    return index == 0 ? forge_certificate(value) : append_forged_openings(value);
  }

  // Tries to supersede the first sessions of client 0.
  [[nodiscard]] Bytes append_forged_openings(ByteView value) const {
    std::optional<EditableBatch> batch = EditableBatch::decode_register(value);
    if (!batch || batch->bundles.empty()) {
      return copy_bytes(value);
    }
    session::SessionMove move{.number = 1, .authorization = session::SessionAuthorization{}};
    move.tokens.resize(get_context().config.get_replica_count());
    Bytes run;
    for (move.session = 1; move.session <= 3; ++move.session) {
      session::append_entry(run,
                            {.kind = session::EntryKind::kMove, .payload = wire::encode(move)});
    }
    batch->bundles.push_back({.ingress = get_context().self, .entries = run});
    return batch->encode_register();
  }

  // Claims the empty history, signed with every key of the liars. Depending on the term, the quorum
  // is left short, filled with copies, or filled with the correct replicas' genuine signatures.
  [[nodiscard]] Bytes forge_certificate(ByteView value) const {
    const LieContext& context = get_context();
    learner::Certificate certificate = wire::decode<learner::Certificate>(value).value();
    certificate.opening = {.epoch = certificate.opening.epoch};
    const auto genuine_signatures = std::exchange(certificate.signatures, {});
    const SharedKeys keys = collect_keys();
    for (const auto& [replica, key] : keys) {
      certificate.signatures.push_back(
          {replica, sign_opening(certificate.opening, context.config.id, key)});
    }
    const uint64_t variant = certificate.opening.epoch.term % 3;
    for (const learner::OpeningSignature& genuine : genuine_signatures) {
      if (variant != 0 && certificate.signatures.size() < genuine_signatures.size() &&
          !keys.contains(genuine.replica)) {
        certificate.signatures.push_back(variant == 1 ? certificate.signatures.front() : genuine);
      }
    }
    std::ranges::stable_sort(certificate.signatures, std::less(),
                             &learner::OpeningSignature::replica);
    return wire::encode(certificate);
  }

  ForgeryTargets targets_;
  // A well-formed state that would reset every session and slot.
  Bytes initial_state_ = session::StateMachine(get_context().config).encode_checkpoint();
  Bytes previous_payload_;
};

}  // namespace

std::unique_ptr<Lie> make_forgery(LieContext& context) {
  return std::make_unique<Forgery>(context, ForgeryTargets{true, true, true});
}

std::unique_ptr<Lie> make_voiding(LieContext& context) {
  return std::make_unique<Forgery>(context, ForgeryTargets{.has_own_clients = true});
}

std::unique_ptr<Lie> make_impersonation(LieContext& context) {
  return std::make_unique<Forgery>(context, ForgeryTargets{.has_other_ingresses = true});
}

std::unique_ptr<Lie> make_history_rewriting(LieContext& context) {
  return std::make_unique<Forgery>(context, ForgeryTargets{.has_history = true});
}

}  // namespace fenceline::faulty
