// Checks the stream's session events against what the clients did: their order, their causes, and
// the close of a stopped client's session.
#pragma once

#include <cstdint>
#include <optional>
#include <unordered_map>

#include "record.h"
#include "summary.h"

namespace fenceline::black_box {

class SessionChecker {
 public:
  explicit SessionChecker(Summary& summary) : summary_(summary) {}

  // These take kConnecting, kCloseCompleted and kStopped.
  void add_instance(const Event& event) { ++clients_[event.client_id].instance_count; }
  void add_requested_close(const Event& event) { ++clients_[event.client_id].missing_close_count; }
  void add_stop(const Event& event);
  void add_delivery(const Event& event) { clients_[event.client_id].has_delivery = true; }
  // The next two take kSessionOpened or kSessionClosed. A new subscriber can repeat such events.
  bool is_known_event(const Event& event);
  void check_event(const Event& event, int64_t next_slot);
  bool has_open_session(int64_t client_id) { return clients_[client_id].is_open; }
  // A restore at `restore_time_ms` can have removed the last closes.
  void check_completion(std::optional<int64_t> restore_time_ms);

 private:
  struct Client {
    bool is_open = false;
    // Both describe the latest session.
    bool has_delivery = false;
    bool has_expired = false;
    int64_t session_number = 0;
    int64_t close_slot = 0;
    // Both count from the client's first instance in this record.
    int64_t instance_count = 0;
    int64_t session_count = 0;
    // Completed calls of close_session, less the stream's closes with that cause.
    int64_t missing_close_count = 0;
    std::optional<Event> stop;
  };

  void check_opening(const Event& event, Client& client);
  void check_close(const Event& event, Client& client);

  Summary& summary_;
  std::unordered_map<int64_t, Client> clients_;
};

}  // namespace fenceline::black_box
