// Sends the input to the leader and a follower of a simulated cluster, as a frame from a client
// with an open session, from a replica, from the operator and on a shared link. The cluster is
// reused for many inputs, because starting one takes far longer than a frame.
#include "session/move_tokens.h"
#include "simulation/simulation.h"

namespace fenceline::simulation {
namespace {

constexpr ClientId kScriptedClient{3};
constexpr size_t kInputsPerRound = 200;
constexpr size_t kInputsPerCluster = 20000;

class FuzzedCluster {
 public:
  FuzzedCluster() {
    FENCELINE_CHECK(simulation_.wait_until_ready());
    session::MoveIssuer issuer(simulation_.get_config(), senders_[0]->get_key(), kScriptedClient,
                               /*session=*/1, {}, session::Numbering::kRestart, {});
    Bytes opening;
    session::append_entry(opening, {.kind = session::EntryKind::kMove,
                                    .client = kScriptedClient,
                                    .payload = wire::encode(issuer.issue_move(ReplicaId{3}))});
    // For the other senders, this only dials the replicas.
    for (ScriptedPeer* sender : senders_) {
      sender->send_to(simulation_.get_replicas({0, 1, 2, 3}),
                      session::Submission{.session = 1, .move_number = 1, .entries = opening});
    }
  }

  void send_frame(ByteView frame) {
    if (frame_count_++ % kInputsPerRound == 0) {
      advance_time();
    }
    ProcessGroup senders = simulation_.get_connections();
    senders.insert(senders.end(), senders_.begin(), senders_.end());
    for (ReplicaProcess* replica : {&simulation_.get_leader(), &simulation_.get_replica(3)}) {
      for (const auto& [link, socket] : replica->get_sockets()) {
        if (socket->is_announced && std::ranges::count(senders, socket->remote_process) > 0) {
          replica->get_endpoint().on_frame(link, frame);
        }
      }
      replica->request_round();
    }
  }

 private:
  // Lets the cores act on the frames, and the senders redial the links that malformed frames
  // closed.
  void advance_time() {
    simulation_.run_for(std::chrono::milliseconds(4));
    FENCELINE_CHECK(simulation_.get_history().get_violations().empty());
    for (ScriptedPeer* sender : senders_) {
      sender->clear_received();
    }
  }

  size_t frame_count_ = 0;
  Simulation simulation_{{.scripted_client_count = 1,
                          .network = {.redial_interval = std::chrono::milliseconds(1)},
                          .sharing_client_count = 2}};
  std::array<ScriptedPeer*, 3> senders_ = {
      &simulation_.add_scripted_peer(to_principal(kScriptedClient)),
      &simulation_.add_scripted_peer(to_principal(ReplicaId{4})),
      &simulation_.add_scripted_peer(kOperatorPrincipal)};
};

}  // namespace
}  // namespace fenceline::simulation

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace fenceline::simulation;
  // Never destroyed: a simulation uses thread-local state, which exit() destroys before statics.
  static auto& cluster = *new std::unique_ptr<FuzzedCluster>;
  static size_t input_count = 0;
  if (input_count++ % kInputsPerCluster == 0) {
    cluster = std::make_unique<FuzzedCluster>();
  }
  cluster->send_frame({data, size});
  return 0;
}
