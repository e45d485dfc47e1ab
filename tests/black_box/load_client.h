// One client of the load, on the library or at a gateway, with the events that both kinds record.
//
// Thread: that of its Poller.
#pragma once

#include <cstdint>
#include <string_view>

#include "recording.h"

namespace fenceline::black_box {

class LoadClient {
 public:
  LoadClient(Recording& recording, uint32_t client_id)
      : recording_(recording), client_id_(client_id) {}
  LoadClient(const LoadClient&) = delete;
  LoadClient& operator=(const LoadClient&) = delete;
  virtual ~LoadClient() = default;

  // An order that meets back-pressure or finds no session is recorded as such, and dropped.
  virtual void submit_order(std::string_view payload) = 0;
  // The next five need is_ready(). A gateway offers no reads.
  virtual void read_slot(int64_t /*slot*/) {}
  virtual void read_latest_slot() {}
  virtual void reconnect_links() = 0;
  // Drops the connections with the pending orders, as a crash does, and resumes.
  virtual void restart_client() = 0;
  // Closes the session, then restarts.
  virtual void close_session() = 0;
  // Runs the client's timers.
  virtual void update_state() = 0;

  virtual bool is_ready() const = 0;
  virtual bool is_idle() const = 0;
  int64_t get_last_slot() const { return last_slot_; }

 protected:
  static constexpr int64_t kMaxPendingOrders = 1024;

  void record_event(EventKind kind, int64_t order_number = 0, int64_t slot = 0) {
    recording_.writer.append_event({kind, client_id_, order_number, slot});
  }

  void record_connection() {
    has_session_slot_ = is_stopped_ = false;
    record_event(EventKind::kConnecting);
  }

  void record_submission(int64_t order_number, std::string_view payload) {
    recording_.writer.append_event(
        {EventKind::kSubmitted, client_id_, order_number, /*slot=*/0, hash_payload(payload)});
  }

  void record_commit(int64_t order_number, int64_t slot) {
    record_event(EventKind::kCommitted, order_number, slot);
    has_session_slot_ = true;
    last_slot_ = slot;
    int64_t highest_slot = recording_.acknowledged_slot;
    while (highest_slot < slot &&
           !recording_.acknowledged_slot.compare_exchange_weak(highest_slot, slot)) {
    }
  }

  // Returns false, and records nothing, if the close of this session could not be recognized.
  bool record_stop() {
    is_stopped_ = has_session_slot_ && recording_.is_load_running && recording_.can_clients_stop();
    if (is_stopped_) {
      record_event(EventKind::kStopped, /*order_number=*/0, last_slot_);
    }
    return is_stopped_;
  }

  bool is_awaiting_close() const {
    return is_stopped_ && recording_.close_slots[client_id_] <= last_slot_;
  }

  Recording& recording_;
  const uint32_t client_id_;

 private:
  int64_t last_slot_ = 0;
  bool has_session_slot_ = false;
  bool is_stopped_ = false;
};

}  // namespace fenceline::black_box
