// A replica's side of the client protocol: it validates the frames of client links, routes them,
// and keeps clients informed of the leader. A malformed frame closes its link.
// Thread: the core thread.
#pragma once

#include "sequencer/ack_relay.h"
#include "sequencer/admission.h"
#include "sequencer/leader_monitor.h"
#include "sequencer/query_service.h"

namespace fenceline::sequencer {

class ClientService {
 public:
  ClientService(const ReplicaContext& context, ClientTable& clients, QueryService& queries,
                AckRelay& relay, LeaderMonitor& leader_monitor);

  void on_link_up(wire::LinkId link, ClientId client);
  void on_link_down(wire::LinkId link);
  // `admission` is null unless this replica admits submissions.
  void on_frame(wire::LinkId link, ClientLink& client_link, ByteView frame, Admission* admission);

  // Sends `hint` to every client if it differs from the previous one.
  void publish_hint(const LeaderHint& hint);
  // Call after the state's registry may have changed.
  void synchronize_registry();

 private:
  struct Sender {
    wire::LinkId link;
    ClientLink& state;
    Admission* admission;
  };

  // Each returns false if the message is malformed.
  bool handle_message(const Sender& sender, const Submission& submission);
  bool handle_message(const Sender& sender, const Escalation& escalation);
  bool handle_message(const Sender& sender, const AttestationRequest& request);
  bool handle_message(const Sender& sender, const Complaint& complaint);
  bool handle_message(const Sender& sender, const ReadSlotRequest& request);
  bool handle_message(const Sender& sender, const ReadEntryRequest& request);
  bool handle_message(const Sender& sender, const ReadBarrierRequest& request);
  bool handle_message(const Sender& sender, const EscalationOffer& offer);
  bool decode_own_entries(const Sender& sender, ByteView run);
  // Counts a refusal if the sender's key is revoked.
  bool refuse_if_revoked(const Sender& sender);
  // Counts a refusal if `budget` is empty.
  bool take_token(TokenBucket& budget);

  const ReplicaContext& context_;
  ClientTable& clients_;
  QueryService& queries_;
  AckRelay& relay_;
  LeaderMonitor& leader_monitor_;
  LeaderHint hint_;
  // The registry number of the last node replacement that clients were told of.
  uint64_t published_replacement_number_ = 0;
  std::vector<Entry> decoded_entries_;
};

}  // namespace fenceline::sequencer
