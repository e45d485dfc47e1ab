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

 protected:
  // `packets` are queued, and `end_number` follows the last of them.
  virtual void on_packets_queued(std::string_view /*packets*/, uint64_t /*end_number*/) {}
  virtual void on_stream_error(const Error& error) { set_error(error); }

  void close_stream() { reader_.reset(); }
  [[nodiscard]] bool is_stream_open() const { return reader_ != nullptr; }

 private:
  std::shared_ptr<StreamReader> reader_;
  // Taken from `reader_`, and not yet queued.
  std::optional<StreamReader::Output> output_;
};

}  // namespace fenceline::gateway
