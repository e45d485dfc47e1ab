// A session that can send one client's stream from the StreamIndex. By itself it serves a feed-port
// login that names a client.
//
// Thread: that of its Worker.
#pragma once

#include <memory>

#include "gateway/session.h"

namespace fenceline::gateway {

class IndexedSession : public Session {
 public:
  using Session::Session;

  // Reads the login's stream from the requested sequence number; see StreamIndex::open_reader.
  void open_stream(uint64_t min_end_number = 1);
  void update_state() override;
  void produce_messages() override;
  bool is_drained() const override;
  void abandon_replay() override { is_replay_complete_ = true; }

 protected:
  // Runs while the session has no start. Returns false to discard the reader's output.
  [[nodiscard]] virtual bool on_stream_start(const StreamStart& start) {
    return set_start_in_requested_session(start);
  }
  // The size of the leading `packets` that the member may get now.
  [[nodiscard]] virtual size_t count_sendable_bytes(std::string_view packets) const {
    return packets.size();
  }
  // `packets` are queued, and `end_number` follows the last that was read.
  virtual void on_packets_queued(std::string_view /*packets*/, uint64_t /*end_number*/) {}
  virtual void on_stream_error(const Error& error) { set_error(error); }

  void close_stream() {
    reader_.reset();
    output_.reset();
  }
  [[nodiscard]] bool is_stream_open() const { return reader_ != nullptr; }

 private:
  std::shared_ptr<StreamReader> reader_;
  // Taken from `reader_`, and not yet passed to on_stream_start.
  std::optional<StreamStart> reader_start_;
  // Taken from `reader_`, and not yet queued.
  std::optional<StreamReader::Output> output_;
  bool is_output_delayed_ = false;
  bool is_replay_complete_ = false;
};

}  // namespace fenceline::gateway
