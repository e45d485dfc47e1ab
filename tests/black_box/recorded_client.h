// A Client whose every request and reply is appended to the record, across restarts.
//
// Thread: that of its Poller.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>

#include "fenceline/client.h"
#include "load_client.h"

namespace fenceline::black_box {

class RecordedClient final : public LoadClient {
 public:
  // If `poller` is null, the client has its own. It then crashes with it from time to time, and
  // restarts when its lease has expired.
  RecordedClient(Recording& recording, Poller* poller, uint32_t client_id, bool has_lease);

  void submit_order(std::string_view payload) override;
  void read_slot(int64_t slot) override;
  void read_latest_slot() override;
  void reconnect_links() override { client_->reconnect(); }
  void restart_client() override;
  void close_session() override;
  void update_state() override;
  void poll_own_poller();

  bool is_ready() const override { return client_ && client_->is_ready() && !is_closing_; }
  bool is_idle() const override;

 private:
  void record_ready(int64_t last_order_number);
  void record_outcome(const OrderOutcome& outcome);
  void record_closure(const Error& error);
  void read_history(int64_t first_number, int64_t last_number);
  int64_t begin_read();
  void finish_read(const Event& event);
  void fail_read(int64_t read_id, const Error& error);
  std::filesystem::path get_old_key_path() const;
  // Connects with the key in `retired`, which needs its own copy of cluster.toml.
  void try_old_key();
  void record_error(EventKind kind, const Error& error);
  void log_error(std::string_view operation, const Error& error) const;

  Poller& get_poller() { return shared_poller_ != nullptr ? *shared_poller_ : *own_poller_; }

  Poller* shared_poller_;
  std::unique_ptr<Poller> own_poller_;
  bool has_lease_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Client> old_key_client_;
  Clock::time_point connect_time_;
  Clock::time_point crash_time_ = Clock::now() + std::chrono::seconds(1);
  bool is_closing_ = false;
  bool is_suspended_ = false;
  bool is_key_refused_ = false;
  bool was_key_refused_ = false;
  bool has_history_changed_ = false;
  int64_t pending_read_count_ = 0;
  // Absent before the first session.
  std::optional<int64_t> last_committed_number_;
};

}  // namespace fenceline::black_box
