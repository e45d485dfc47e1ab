// "forge". As the leader, alters, replays and invents orders; later it also writes entries with
// false signatures and certificates that drop decided batches. In any role, it signs false
// checkpoints and serves false checkpoint states.
#include "faulty/lie.h"
#include "faulty/log_rewriting.h"
#include "learner/certificate.h"
#include "session/client_protocol.h"

namespace fenceline::faulty {
namespace {

// One submission, or one register, in this many is forged.
constexpr uint64_t kForgeryPeriod = 8;
// A false signature deposes the leader at once, so those start after a random delay, in which only
// the clients can detect the lie.
constexpr uint64_t kMaxSignatureForgeryDelayMs = 2000;

Bytes append_forged_opening(ByteView value) {
  EditableBatch batch = EditableBatch::decode_register(value);
  if (batch.entries.empty()) {
    return copy_bytes(value);
  }
  const Bytes opening = wire::encode(sequencer::SessionOpening{});
  batch.entries.push_back({.kind = sequencer::EntryKind::kOpenSession,
                           .client = batch.entries.front().client,
                           .session = batch.entries.front().session + 1,
                           .payload = opening,
                           .signature = crypto::Signature{}});
  return batch.encode_register();
}

class Forgery final : public Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    auto submission = decode_frame<sequencer::Submission>(frame);
    std::vector<sequencer::Entry> entries;
    if (!submission || draw_below(kForgeryPeriod) != 0 ||
        !sequencer::decode_entries(submission->entries, entries) || entries.empty() ||
        entries.back().kind != sequencer::EntryKind::kOrders) {
      deliver_frame(link, frame);
      return;
    }
    count_lie();
    const Bytes forged_entries = forge_last_entry(std::move(entries));
    submission->entries = forged_entries;
    deliver_frame(link, wire::encode_message(*submission));
  }

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    const LieContext& context = get_context();
    if (const auto write = decode_frame<memory::WriteRequest>(frame);
        write && get_time() >= signature_forgery_time_) {
      send_frame(link, rewrite_registers(*write, std::bind_front(&Forgery::forge_register, this)));
    } else if (auto trim = decode_frame<memory::TrimRequest>(frame)) {
      trim->checkpoint.state_digest = crypto::compute_digest(initial_state_);
      trim->signature = memory::sign_checkpoint(trim->checkpoint, context.config.id, context.key);
      send_lie(link, *trim);
      send_lie(link, memory::StateReply{initial_state_});
    } else {
      send_frame(link, frame);
    }
  }

 private:
  Bytes forge_last_entry(std::vector<sequencer::Entry> entries) {
    sequencer::Entry entry = entries.back();
    entries.pop_back();
    Bytes payload = std::exchange(previous_payload_, copy_bytes(entry.payload));
    switch (draw_below(payload.empty() ? 3 : 4)) {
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
        ++entry.sequence;
        break;
      default:  // Replays the ciphertext of the previously forged entry.
        entry.payload = payload;
    }
    entries.push_back(entry);
    Bytes encoded;
    for (const sequencer::Entry& element : entries) {
      wire::append_encoded(encoded, element);
    }
    return encoded;
  }

  // Depends only on its arguments, so that all memory nodes get the same forgery.
  Bytes forge_register(uint64_t index, ByteView value) {
    if (index % kForgeryPeriod != 0) {
      return copy_bytes(value);
    }
    count_lie();
    return index == 0 ? forge_certificate(value) : append_forged_opening(value);
  }

  // Claims the empty history, signed with every key of the liars. Depending on the term, the quorum
  // is left short, filled with copies, or filled with the correct replicas' genuine signatures.
  [[nodiscard]] Bytes forge_certificate(ByteView value) const {
    const LieContext& context = get_context();
    consensus::Certificate certificate = wire::decode<consensus::Certificate>(value).value();
    certificate.opening = {.epoch = certificate.opening.epoch};
    const auto genuine_signatures = std::exchange(certificate.signatures, {});
    const SharedKeys keys = collect_keys();
    for (const auto& [replica, key] : keys) {
      certificate.signatures.push_back(
          {replica, sign_opening(certificate.opening, context.config.id, key)});
    }
    const uint64_t variant = certificate.opening.epoch.term % 3;
    for (const consensus::OpeningSignature& genuine : genuine_signatures) {
      if (variant != 0 && certificate.signatures.size() < genuine_signatures.size() &&
          !keys.contains(genuine.replica)) {
        certificate.signatures.push_back(variant == 1 ? certificate.signatures.front() : genuine);
      }
    }
    std::ranges::stable_sort(certificate.signatures, std::less(),
                             &consensus::OpeningSignature::replica);
    return wire::encode(certificate);
  }

  TimePoint signature_forgery_time_ =
      get_time() + std::chrono::milliseconds(draw_below(kMaxSignatureForgeryDelayMs));
  // A well-formed state that would reset every session and slot.
  Bytes initial_state_ = sequencer::StateMachine(get_context().config).encode_checkpoint();
  Bytes previous_payload_;
};

}  // namespace

std::unique_ptr<Lie> make_forgery(LieContext& context) {
  return std::make_unique<Forgery>(context);
}

}  // namespace fenceline::faulty
