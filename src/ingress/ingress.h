// A replica's side of the client protocol. It validates the frames of client links, queues each
// entry once, packs the entries into bundles, and returns acknowledgments and hints. A malformed
// frame closes its link.
//
// It verifies no signature and no token: learners do, and the scheduler charges the client for it.
// Thread: the core thread.
#pragma once

#include "ingress/acknowledgment_assembler.h"
#include "ingress/load_controller.h"
#include "ingress/query_relay.h"
#include "ingress/renewal_service.h"
#include "ingress/reorder_buffer.h"
#include "ingress/submission_scheduler.h"
#include "learner/membership.h"
#include "sequencer/bundle_sender.h"
#include "sequencer/client_wait_meter.h"

namespace fenceline::ingress {

class Ingress {
 public:
  Ingress(const sequencer::ReplicaContext& context, const sequencer::PeerTable& peers,
          ClientTable& clients, sequencer::BundleSender& bundles,
          AcknowledgmentAssembler& assembler, QueryRelay& queries);

  void on_link_up(wire::LinkId link, ClientId client);
  void on_link_down(wire::LinkId link);
  // Sends the replicas' moves to every client if `membership` has changed.
  void publish_moves(const learner::Membership& membership);
  void on_frame(wire::LinkId link, ClientLink& client_link, ByteView frame);

  void on_clock_statement(const session::ClockStatement& statement) {
    renewals_.record_clock(statement);
  }
  // A move to this ingress was applied.
  void on_move(const session::EntryRecord& record);
  void on_session_closed(ClientId client, uint64_t session, session::CloseCause cause);
  // The state has been replaced by a checkpoint, which can skip any number of closes.
  void on_restore();
  // Call after the state's registry may have changed.
  void synchronize_registry();

  // Submits the queued entries as far as the window allows, after `change` if that is new.
  void submit_bundles(const config::SignedRegistryChange* change);
  // The time from which a follower should call submit_bundles.
  [[nodiscard]] TimePoint get_next_bundle_time() const;
  [[nodiscard]] bool has_queued_entries() const {
    return !scheduler_.is_empty() || renewals_.has_queued_entries();
  }
  void update_hints(uint64_t term, bool is_storage_full);

  [[nodiscard]] LoadController& get_load() { return load_; }
  void collect_metrics(Metrics& metrics) const;

 private:
  // Each returns false if the message is malformed.
  bool handle_message(wire::LinkId link, ClientLink& client_link,
                      const session::Submission& submission);
  bool handle_message(wire::LinkId link, ClientLink& client_link,
                      const session::QueryRequest& request);
  bool handle_message(wire::LinkId link, ClientLink& client_link,
                      const session::IngressStatusRequest& request);
  bool handle_message(wire::LinkId link, ClientLink& client_link,
                      const session::DelayRequest& request);
  bool handle_message(wire::LinkId link, ClientLink& client_link,
                      const session::LeaseTimeRequest& request);
  bool handle_message(wire::LinkId link, ClientLink& client_link,
                      const session::RenewalSubmission& submission);
  bool handle_message(wire::LinkId link, ClientLink& client_link,
                      const session::LogTimeCheck& check);
  // These three take the submission's entries from `decoded_entries_`.
  void handle_move(wire::LinkId link, ClientLink& client_link,
                   const session::Submission& submission);
  void handle_entries(wire::LinkId link, ClientId client, const session::Submission& submission);
  void enqueue_new_entries(ClientId client, uint64_t first_sequence, ByteView run,
                           wire::CausalPath path);

  [[nodiscard]] session::IngressStatus make_status(ClientId client) const {
    return {load_.choose_ingress(client, context_.config.get_leader(term_)), is_storage_full_,
            context_.state.get_generation()};
  }
  void report_deposition(ReplicaId previous_leader);
  void send_status(wire::LinkId link, ClientLink& client_link);

  const sequencer::ReplicaContext& context_;
  ClientTable& clients_;
  sequencer::BundleSender& bundles_;
  AcknowledgmentAssembler& assembler_;
  QueryRelay& queries_;
  SubmissionScheduler scheduler_;
  RenewalService renewals_{context_, scheduler_};
  LoadController load_;

  // For each client that is bound to this ingress, the sequence number after its last queued entry.
  std::vector<uint64_t> next_sequences_;
  ReorderBuffer early_runs_;
  std::vector<session::Entry> decoded_entries_;
  sequencer::ClientWaitMeter wait_meter_;
  sequencer::BundleBuilder builder_;
  TimePoint last_bundle_time_;
  uint64_t submitted_registry_number_ = 0;

  // The registry number of the last node replacement that clients were told of.
  uint64_t published_replacement_number_ = 0;
  uint64_t term_ = 0;
  bool is_storage_full_ = false;
  // The next client whose links update_hints visits.
  ClientId hint_cursor_;
  TimePoint next_hint_time_;
  config::ReplicaMoves moves_;
  std::optional<size_t> membership_version_;
};

}  // namespace fenceline::ingress
