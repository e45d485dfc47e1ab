// A replica's side of the client protocol. Its shards take the sessions' entries and acknowledge
// them. This class handles all other frames of client links, binds sessions to shards, packs the
// shards' entries into bundles, and sends hints. A malformed frame closes its link.
//
// It verifies no signature and no token: learners do, and the scheduler charges the client for it.
// Thread: the core thread.
#pragma once

#include "ingress/acknowledgment_assembler.h"
#include "ingress/entry_collector.h"
#include "ingress/load_controller.h"
#include "ingress/mac_router.h"
#include "ingress/query_relay.h"
#include "ingress/renewal_service.h"
#include "ingress/session_router.h"
#include "learner/membership.h"
#include "sequencer/bundle_sender.h"
#include "sequencer/client_wait_meter.h"

namespace fenceline::ingress {

class Ingress {
 public:
  // Starts the shards of `context.host`, which must have at least one.
  Ingress(const sequencer::ReplicaContext& context, const sequencer::PeerTable& peers,
          ClientTable& clients, sequencer::BundleSender& bundles, QueryRelay& queries,
          sequencer::MacKeys& mac_keys, const ShardOptions& shard_options);

  void on_link_up(wire::LinkId link, ClientId client);
  void on_link_down(wire::LinkId link);
  // Sends the replicas' moves to every client if `membership` has changed.
  void publish_moves(const learner::Membership& membership);
  // Tells every client of the replica's `generation`, unless that belongs to membership 0.
  void publish_promotion(const config::SignedGeneration& generation);
  void on_frame(wire::LinkId link, ClientLink& client_link, ByteView frame);
  void on_shard_frame(uint32_t shard_index, ByteView frame);

  void on_clock_statement(const session::ClockStatement& statement) {
    renewals_.record_clock(statement);
  }
  [[nodiscard]] Duration get_renewal_delay() const { return renewals_.get_queue_delay(); }
  // An entry of this ingress was applied. get_macs().send_entries() must follow its bundle.
  void on_own_entry(const session::EntryRecord& record, wire::CausalPath path) {
    if (record.kind == session::EntryKind::kMove) {
      bind_moved_session(record);
    }
    if (const std::optional<uint32_t> shard_index = sessions_.find_shard(record.client)) {
      macs_.add_entry(*shard_index, {record.timestamp, path, load_.get_packet_interval()}, record);
    }
  }
  void on_move_to_other_ingress(ClientId client) { sessions_.end_binding(client); }
  void on_session_closed(ClientId client, uint64_t session, session::CloseCause cause);
  // The state has been replaced by a checkpoint, which can skip any number of closes.
  void on_restore();
  // Call after the state's registry may have changed.
  void synchronize_registry();
  void on_registry_change(const config::RegistryChange& change);

  // Submits the queued entries as far as the window allows, after `change` if that is new.
  void submit_bundles(const config::SignedRegistryChange* change);
  // The time from which a follower should call submit_bundles.
  [[nodiscard]] TimePoint get_next_bundle_time() const;
  [[nodiscard]] bool has_queued_entries() const {
    return !entries_.is_empty() || entries_.has_blocked_shard() || renewals_.has_queued_entries();
  }
  void update_hints(uint64_t term, bool is_storage_full);

  [[nodiscard]] LoadController& get_load() { return load_; }
  [[nodiscard]] RateMeter& get_rates() { return rates_; }
  [[nodiscard]] MacRouter& get_macs() { return macs_; }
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
  // Takes the move from `decoded_entries_`.
  void handle_move(wire::LinkId link, ClientLink& client_link,
                   const session::Submission& submission);
  // For entries that a shard has seen before, or has not accepted.
  void handle_entries(wire::LinkId link, ClientId client, const session::Submission& submission);
  void send_key_hint(wire::LinkId link);
  void bind_moved_session(const session::EntryRecord& record);
  void record_report(uint32_t shard_index, const ShardReport& report);
  [[nodiscard]] Duration get_submission_interval() const;

  [[nodiscard]] session::IngressStatus make_status(ClientId client) const {
    return {load_.choose_ingress(client, context_.config.get_leader(term_)), is_storage_full_,
            context_.state.get_generation()};
  }
  void report_deposition(ReplicaId previous_leader);
  void send_status(wire::LinkId link, ClientLink& client_link);

  const sequencer::ReplicaContext& context_;
  ClientTable& clients_;
  sequencer::BundleSender& bundles_;
  QueryRelay& queries_;
  // The last one of each shard.
  std::vector<ShardReport> shard_reports_;
  LatencyHistogram acknowledgment_latency_;
  EntryCollector entries_;
  RateMeter rates_{context_.state};
  SessionRouter sessions_;
  MacRouter macs_;
  RenewalService renewals_{context_, entries_.get_scheduler()};
  // Whether the next bundle takes orders before renewals.
  bool has_order_priority_ = false;
  LoadController load_;

  std::vector<session::Entry> decoded_entries_;
  sequencer::ClientWaitMeter wait_meter_;
  sequencer::BundleBuilder builder_;
  TimePoint last_bundle_time_;
  uint64_t submitted_registry_number_ = 0;

  // The registry number of the last node replacement that clients were told of.
  uint64_t published_replacement_number_ = 0;
  // The same for the stream key.
  uint32_t published_stream_key_number_ = 0;
  std::optional<config::PromotionNotice> promotion_;
  uint64_t term_ = 0;
  bool is_storage_full_ = false;
  // The next client whose links update_hints visits.
  ClientId hint_cursor_;
  TimePoint next_hint_time_;
  config::ReplicaMoves moves_;
  std::optional<size_t> membership_version_;
};

}  // namespace fenceline::ingress
