// A Client whose every request and reply is appended to the record, across restarts.
//
// Thread: that of its Poller.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "fenceline/client.h"
#include "recording.h"

namespace fenceline::black_box {

class RecordedClient {
 public:
  RecordedClient(Recording& recording, Poller& poller, uint32_t client_id);
  RecordedClient(const RecordedClient&) = delete;
  RecordedClient& operator=(const RecordedClient&) = delete;

  // An order that meets back-pressure or finds no session is recorded as such, and dropped.
  void submit_order(std::string_view payload);
  // The requests below need is_ready().
  void read_slot(int64_t slot);
  void read_latest_slot();
  void reconnect_links() { client_->reconnect(); }
  // Destroys the Client with its pending orders, as a crash does, and resumes with a new one.
  void restart_client();
  // Closes the session, then restarts.
  void close_session();

  bool is_ready() const { return client_->is_ready() && !is_closing_; }
  bool is_idle() const {
    return is_ready() && client_->get_pending_count() == 0 && pending_read_count_ == 0;
  }
  int64_t get_last_slot() const { return last_slot_; }

 private:
  void record_ready(int64_t last_order_number);
  void record_outcome(const OrderOutcome& outcome);
  void record_closure(const Error& error);
  void read_history(int64_t first_number, int64_t last_number);
  int64_t begin_read();
  void finish_read(const Event& event);
  void fail_read(int64_t read_id, const Error& error);
  void record_event(EventKind kind, int64_t order_number = 0, int64_t slot = 0);
  void record_error(EventKind kind, const Error& error);
  void log_error(std::string_view operation, const Error& error) const;

  Recording& recording_;
  Poller& poller_;
  uint32_t client_id_;
  std::unique_ptr<Client> client_;
  bool is_closing_ = false;
  int64_t pending_read_count_ = 0;
  int64_t last_committed_number_ = 0;
  int64_t last_slot_ = 0;
};

}  // namespace fenceline::black_box
