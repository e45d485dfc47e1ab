// The part of an ingress that runs beside the sockets of some client links. It takes the entries of
// the sessions that the core has bound to it, queues each once, passes them on in runs, and
// assembles their acknowledgments. Every other frame, and a malformed one, goes to the core.
//
// Invariant: the core holds at most kShardWindowCost of its entries, plus one entry. The others
// wait in the scheduler, which is fair among the clients.
// Thread: the shard's.
#pragma once

#include "ingress/acknowledgment_assembler.h"
#include "ingress/entry_throttle.h"
#include "ingress/reorder_buffer.h"

namespace fenceline::ingress {

class IngressShard final : public wire::Shard {
 public:
  IngressShard(wire::ShardHost& host, const ShardOptions& options);

  [[nodiscard]] bool on_frame(wire::LinkId link, ByteView frame) override;
  void on_core_frame(ByteView frame) override;
  TimePoint poll() override;

 private:
  void handle_message(const BindSession& message, ByteView tail);
  void handle_message(const UnbindSession& message, ByteView tail);
  void handle_message(const LimitSession& message, ByteView tail);
  void handle_message(const WindowUpdate& message, ByteView tail);
  void handle_message(const AppliedRun& run, ByteView entries);
  void handle_message(const MacSlice& slice, ByteView macs) { assembler_.add_macs(slice, macs); }

  // These two take the entries from `decoded_entries_`. The first returns false if the core must
  // see the submission too.
  [[nodiscard]] bool handle_submission(ClientId client, const session::Submission& submission);
  void enqueue_new_entries(ClientId client, uint64_t first_sequence, ByteView run,
                           wire::CausalPath path);
  // Returns false if the new entries are within the limit, and can take the ordinary path.
  [[nodiscard]] bool throttle_new_entries(ClientId client, uint64_t first_sequence, ByteView run,
                                          wire::CausalPath path);
  void enqueue_early_runs(ClientId client);
  void send_run();
  TimePoint send_report();

  wire::ShardHost& host_;
  ShardBindings bindings_;
  SubmissionScheduler scheduler_;
  EntryThrottle throttle_{scheduler_};
  ReorderBuffer early_runs_;
  ShardReport report_;
  AcknowledgmentAssembler assembler_;
  std::vector<session::Entry> decoded_entries_;
  // Its `max_cost` is what remains of the window.
  sequencer::BundleBuilder run_;
  // Sent, and not yet returned by a WindowUpdate.
  size_t outstanding_cost_ = 0;
  size_t window_cost_ = kShardWindowCost;
  bool has_unreported_event_ = false;
  TimePoint last_report_time_;
};

}  // namespace fenceline::ingress
