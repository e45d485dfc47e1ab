// Turns the log into the streams of all clients, or into one drop copy. It holds their ends, the
// chunks that are not yet stored, and the readers that have reached an end. No I/O.
//
// Limit: the owner calls take_update before get_unstored_bytes() grows large. Thread: its owner's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fenceline/subscriber_types.h"
#include "gateway/index_file.h"

namespace fenceline::gateway {

class StreamTable {
 public:
  // Continues after `summary`, the result of IndexFile::read_summary.
  StreamTable(MessageRule rule, const IndexUpdate& summary);

  // `order.slot` must be get_state().next_slot.
  void add_slot(const DeliveredOrder& order);
  // For a drop copy. `batch_number` is that of Subscriber::get_event_batch.
  void add_session_event(const SessionEvent& event, uint64_t batch_number);
  // Requires that the Subscriber is between two batches, or has paused after a slot.
  void update_batch_count(uint64_t delivered_batch_count);
  void set_session_digest(uint64_t digest) { state_.session_digest = digest; }
  void set_generation(uint64_t generation) { state_.generation = generation; }
  // The changes since the last call. The file must have them before it serves a later read.
  [[nodiscard]] IndexUpdate take_update();

  // Adds all present and future messages to `reader`, until it is suspended or destroyed. Returns
  // false if its next message is only in the file.
  [[nodiscard]] bool attach_reader(const std::shared_ptr<StreamReader>& reader);
  void fail_readers(const Error& error);

  [[nodiscard]] const IndexState& get_state() const { return state_; }
  [[nodiscard]] size_t get_unstored_bytes() const { return unstored_bytes_; }
  [[nodiscard]] uint64_t get_end_number(StreamId id) const;

 private:
  struct Stream {
    uint64_t end_number = 1;
    uint64_t restart_slot = 0;
    std::vector<Chunk> chunks;
    // The last one in `chunks.back().positions`.
    LogPosition last_position;
    std::vector<std::weak_ptr<StreamReader>> readers;
  };

  [[nodiscard]] bool is_engine_message(const DeliveredOrder& order) const;
  void add_copied_slot(const DeliveredOrder& order);
  void add_answer(const DeliveredOrder& order);
  // Records the position too, which add_packet does not.
  void add_message(Stream& stream, std::string_view header, std::string_view body = {});
  void add_packet(Stream& stream, std::string_view header, std::string_view body = {});
  void start_chunk(Stream& stream, uint64_t first_packet_number);

  MessageRule rule_;
  IndexState state_;
  // The batch of the last session event, or 0 if a slot has followed.
  uint64_t trailing_event_batch_ = 0;
  bool is_restarted_;
  absl::flat_hash_map<StreamId, Stream> streams_;
  size_t unstored_bytes_ = 0;
};

}  // namespace fenceline::gateway
