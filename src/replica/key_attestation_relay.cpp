#include "replica/key_attestation_relay.h"

namespace fenceline::replica {
namespace {

using config::KeyAttestation;

// The interval doubles with each unanswered round, so that the rounds span 250 ms.
constexpr Duration kMinRoundInterval = std::chrono::milliseconds(1);
// Half of what a correct client leaves, so that no drift of its clock closes its link.
constexpr Duration kRequestInterval = config::kMinKeyAttestationInterval / 2;

// Every frame of the replica passes here, so another type must cost only a comparison.
template <typename Message>
std::optional<Message> decode_frame(const wire::Host& host, wire::LinkId link, ByteView frame) {
  if (frame.empty() || frame[0] != Message::kType) {
    return std::nullopt;
  }
  return wire::decode<Message>(frame.subspan(1), host.get_link_format(link));
}

}  // namespace

bool KeyAttestationRelay::handle_client_frame(wire::LinkId link, ByteView frame) {
  const auto request = decode_frame<config::KeyAttestationRequest>(memory_.get_host(), link, frame);
  if (!request) {
    return false;
  }
  // The first request can have waited for this replica until the second was due.
  const TimePoint now = memory_.get_time();
  TimePoint& next_time =
      next_request_times_.try_emplace(link, now - kRequestInterval).first->second;
  if (now < next_time) {
    return false;
  }
  next_time += kRequestInterval;
  waiting_nonces_[link] = request->nonce;
  return true;
}

bool KeyAttestationRelay::handle_node_frame(wire::LinkId link, ByteView frame) {
  const auto attestation = decode_frame<KeyAttestation>(memory_.get_host(), link, frame);
  if (!attestation || !memory_.get_config().has_node(to_principal(attestation->signer)) ||
      memory_.get_link(attestation->signer) != link) {
    return false;
  }
  for (Round& round : rounds_) {
    add_attestation(round, *attestation);
  }
  std::erase_if(rounds_, [](const Round& round) { return round.links.empty(); });
  return true;
}

void KeyAttestationRelay::add_attestation(Round& round, const KeyAttestation& attestation) {
  if (std::ranges::count(attestation.statement.nonces, round.tree.get_root()) == 0 ||
      std::ranges::count(round.attestations, attestation.signer, &KeyAttestation::signer) > 0) {
    return;
  }
  round.attestations.push_back(attestation);
  if (round.attestations.size() == memory_.get_config().get_quorums().memory_majority) {
    config::KeyAttestationReply reply{.attestations = round.attestations};
    for (size_t index = 0; index < round.links.size(); ++index) {
      reply.path = round.tree.get_path(index);
      memory_.get_host().send(round.links[index], reply);
    }
    round.links.clear();
  }
}

void KeyAttestationRelay::remove_client_link(wire::LinkId link) {
  next_request_times_.erase(link);
  waiting_nonces_.erase(link);
}

TimePoint KeyAttestationRelay::poll() {
  if (waiting_nonces_.empty() || rounds_.size() == config::RootSignatureRequest::kMaxRootCount) {
    return kNoDeadline;
  }
  const TimePoint start_time = last_round_time_ + kMinRoundInterval * ((1 << rounds_.size()) - 1);
  if (memory_.get_time() < start_time) {
    return start_time;
  }
  last_round_time_ = memory_.get_time();
  std::vector<wire::LinkId> links;
  std::vector<crypto::Digest> nonces;
  for (const auto& [link, nonce] : std::exchange(waiting_nonces_, {})) {
    links.push_back(link);
    nonces.push_back(nonce);
  }
  rounds_.push_back({std::move(links), config::NonceTree(nonces)});
  config::RootSignatureRequest request;
  for (const Round& round : rounds_) {
    request.roots.push_back(round.tree.get_root());
  }
  memory_.set_standing_request(request);
  return kNoDeadline;
}

}  // namespace fenceline::replica
