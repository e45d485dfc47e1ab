// The boundary between an EngineCore and whatever runs it: a process, or the simulator.
//
// Thread: the core's.
#pragma once

#include <memory>

#include "base/time.h"
#include "engine/snapshot.h"
#include "fenceline/client_types.h"
#include "fenceline/engine_types.h"

namespace fenceline::engine {

// The methods of fenceline::Subscriber that an engine uses.
class SubscriberPort {
 public:
  virtual ~SubscriberPort() = default;

  virtual void pause_delivery() = 0;
  virtual void resume_delivery() = 0;
  virtual void catch_up(CatchUpCallback callback) = 0;
  virtual void pin_log_time() = 0;
  [[nodiscard]] virtual StreamPosition get_position() const = 0;
  [[nodiscard]] virtual int64_t get_log_time() const = 0;
  [[nodiscard]] virtual uint64_t get_applied_batch_count() const = 0;
  [[nodiscard]] virtual std::optional<uint64_t> get_generation() const = 0;
  [[nodiscard]] virtual std::optional<Error> get_connection_error() const = 0;
};

// The methods of fenceline::Client that an engine uses.
class ClientPort {
 public:
  virtual ~ClientPort() = default;

  [[nodiscard]] virtual Result<uint64_t> submit_message(uint32_t recipient_id,
                                                        std::string_view payload) = 0;
  virtual void close_session() = 0;
  [[nodiscard]] virtual std::optional<uint64_t> get_generation() const = 0;
  [[nodiscard]] virtual std::optional<Error> get_connection_error() const = 0;
};

// `Handle` points to a Subscriber or its core.
template <typename Handle>
class SubscriberAdapter final : public SubscriberPort {
 public:
  explicit SubscriberAdapter(Handle handle) : handle_(std::move(handle)) {}

  void pause_delivery() override { handle_->pause_delivery(); }
  void resume_delivery() override { handle_->resume_delivery(); }
  void catch_up(CatchUpCallback callback) override { handle_->catch_up(std::move(callback)); }
  void pin_log_time() override { handle_->pin_log_time(); }
  [[nodiscard]] StreamPosition get_position() const override { return handle_->get_position(); }
  [[nodiscard]] int64_t get_log_time() const override { return handle_->get_log_time(); }
  [[nodiscard]] uint64_t get_applied_batch_count() const override {
    return handle_->get_applied_batch_count();
  }
  [[nodiscard]] std::optional<uint64_t> get_generation() const override {
    return handle_->get_generation();
  }
  [[nodiscard]] std::optional<Error> get_connection_error() const override {
    return handle_->get_connection_error();
  }

 private:
  Handle handle_;
};

// `Handle` points to a Client or its core.
template <typename Handle>
class ClientAdapter final : public ClientPort {
 public:
  explicit ClientAdapter(Handle handle) : handle_(std::move(handle)) {}

  [[nodiscard]] Result<uint64_t> submit_message(uint32_t recipient_id,
                                                std::string_view payload) override {
    return handle_->submit_message(recipient_id, payload);
  }
  void close_session() override { handle_->close_session(); }
  [[nodiscard]] std::optional<uint64_t> get_generation() const override {
    return handle_->get_generation();
  }
  [[nodiscard]] std::optional<Error> get_connection_error() const override {
    return handle_->get_connection_error();
  }

 private:
  Handle handle_;
};

// The core calls these, and destroys a port, only outside the callbacks of its ports.
class EngineHost {
 public:
  virtual ~EngineHost() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual Result<std::unique_ptr<SubscriberPort>> connect_subscriber(
      SubscriberOptions options) = 0;
  [[nodiscard]] virtual Result<std::unique_ptr<ClientPort>> connect_client(
      uint32_t client_id, ClientOptions options) = 0;
};

// A snapshot whose state has yet to be encoded.
struct CapturedSnapshot {
  StreamPosition position;
  SnapshotHeader header;
  EngineApplication::StateEncoder encode_state;

  [[nodiscard]] EncodedSnapshot encode_contents() && {
    return encode_snapshot({position, std::move(header), encode_state()});
  }
};

class SnapshotStore {
 public:
  virtual ~SnapshotStore() = default;

  // The names of the snapshots, newest first. No write may be in progress.
  [[nodiscard]] virtual Result<std::vector<std::string>> list_snapshots() = 0;
  [[nodiscard]] virtual Result<std::string> read_snapshot(const std::string& name) = 0;
  // Removes it from the list, because a restore has abandoned it.
  [[nodiscard]] virtual Result<> abandon_snapshot(const std::string& name) = 0;

  // The previous write must have been finished. A crash leaves all of the snapshot or nothing.
  virtual void start_write(CapturedSnapshot snapshot) = 0;
  // Whether finish_write would not block.
  [[nodiscard]] virtual bool is_write_complete() const = 0;
  // Returns the snapshot's digest.
  [[nodiscard]] virtual Result<std::string> finish_write() = 0;
};

}  // namespace fenceline::engine
