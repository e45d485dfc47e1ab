// The buffer through which one connection receives a stream from the StreamIndex or SharedFeed.
//
// Limit: kMaxBufferedBytes and one chunk; the producer then suspends the reader until it is empty.
// Thread: any. One thread at a time produces.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/time.h"
#include "fenceline/result.h"
#include "gateway/stream.h"

namespace fenceline::gateway {

// What Login Accepted states.
struct StreamStart {
  uint64_t sequence_number = 0;
  uint64_t generation = 0;
  // The last slot that the index had read; 0 without the index.
  uint64_t last_slot = 0;
  // The number of the first new message; 0 without the index.
  uint64_t end_number = 0;
  bool has_replay = false;
  // False if the stream's messages may all precede the first slot that the index has read.
  bool is_end_known = false;
};

class StreamReader {
 public:
  static constexpr size_t kMaxBufferedBytes = 64 * kKiB;

  // What the producer has added since the last take_output, in this order.
  struct Output {
    std::optional<StreamStart> start;
    std::string packets;
    // The number after the last of `packets`, or 0 if there is none.
    uint64_t end_number = 0;
    std::optional<Error> error;
    // The consumer must call the producer's resume_reader.
    bool is_suspended = false;
  };

  // The producer calls `notify_consumer` at its first addition after each take_output.
  StreamReader(uint32_t client_id, StreamKind kind, std::function<void()> notify_consumer)
      : client_id_(client_id), kind_(kind), notify_consumer_(std::move(notify_consumer)) {}
  // For the SharedFeed, which has only one stream.
  explicit StreamReader(std::function<void()> notify_consumer)
      : StreamReader({}, {}, std::move(notify_consumer)) {}

  [[nodiscard]] Output take_output();

  // The rest is for the producer.
  [[nodiscard]] StreamKind get_kind() const { return kind_; }
  [[nodiscard]] StreamId get_stream_id() const { return make_stream_id(client_id_, kind_); }
  [[nodiscard]] uint64_t get_next_number() const { return next_number_; }
  [[nodiscard]] uint64_t get_generation() const { return generation_; }

  void set_start(StreamStart start);
  // The next two return false if they have suspended or failed the reader.
  // Adds the messages from get_next_number() on, which must be below `chunk.end_number`.
  [[nodiscard]] bool add_chunk(const Chunk& chunk);
  // Skips the `chunks` that precede the next number.
  [[nodiscard]] bool add_chunks(std::span<const Chunk> chunks);
  [[nodiscard]] bool add_packets(std::string_view packets, uint64_t packet_count);
  // Unless the producer adds something before `deadline`, take_output reports an error.
  void set_file_deadline(TimePoint deadline);
  void set_suspended();
  void set_error(Error error);

 private:
  template <typename Update>
  void update_output(Update update);

  uint32_t client_id_;
  StreamKind kind_;
  std::function<void()> notify_consumer_;
  uint64_t next_number_ = 0;
  uint64_t generation_ = 0;
  std::mutex mutex_;
  Output output_;
  std::optional<TimePoint> file_deadline_;
  bool is_notified_ = false;
};

[[nodiscard]] Error make_missing_message_error(uint64_t sequence_number);
// A client can learn a new session name only from Login Accepted.
[[nodiscard]] Error make_new_generation_error();

}  // namespace fenceline::gateway
