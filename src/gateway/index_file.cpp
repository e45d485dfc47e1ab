#include "gateway/index_file.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "migration/gateway_index.h"

namespace fenceline::gateway {
namespace {

using Row = Database::Row;

// An update reaches the disk in parts of this size. One sync of all of it would delay the commits
// of a memory node on the same disk by tens of milliseconds. Replays run between the parts.
constexpr size_t kTransactionBytes = 128 * kKiB;
// Holds the write-ahead log of the largest deletion.
constexpr size_t kReserveBytes = 48 * kMiB;
// Holds the -shm file, without which SQLite cannot even read.
constexpr size_t kOpeningBytes = 64 * kKiB;

// Takes kOpeningBytes from the reserve if its disk has less free. The rest stays for deletions.
void free_space_for_opening(const std::filesystem::path& reserve_path) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(reserve_path, error);
  if (!error && size >= kOpeningBytes &&
      std::filesystem::space(reserve_path, error).available < kOpeningBytes) {
    std::filesystem::resize_file(reserve_path, size - kOpeningBytes, error);
  }
}

// SQLite does not detect damage inside a row.
uint64_t compute_checksum(StreamId id, const Chunk& chunk) {
  const std::array header{id, chunk.first_number, chunk.first_packet_number, chunk.end_number};
  const uint64_t checksum = XXH3_64bits_withSeed(chunk.packets.data(), chunk.packets.size(),
                                                 XXH3_64bits(header.data(), sizeof(header)));
  return chunk.positions.empty()
             ? checksum
             : XXH3_64bits_withSeed(chunk.positions.data(), chunk.positions.size(), checksum);
}

// `row` has all columns of the table `chunks`. Returns nullopt if it is damaged.
std::optional<Chunk> read_chunk(StreamId id, const Row& row) {
  Chunk chunk{row.get_integer(1), row.get_integer(2), row.get_integer(3), row.get_blob(5),
              row.get_blob(6)};
  return compute_checksum(id, chunk) == row.get_integer(4) ? std::optional(std::move(chunk))
                                                           : std::nullopt;
}

tl::unexpected<Error> make_chunk_error(StreamId id) {
  return make_error(ErrorCode::kCorrupt, "a chunk of stream {} is missing or damaged", id);
}

}  // namespace

IndexFile::IndexFile(const std::filesystem::path& path, uint64_t max_bytes, bool has_session_events)
    : database_(path),
      reserve_path_(path.parent_path() / "reserve"),
      max_bytes_(max_bytes),
      has_session_events_(has_session_events) {
  free_space_for_opening(reserve_path_);
  create_tables();
}

void IndexFile::create_tables() {
  database_.keep_journal_files();
  database_.run_statement("PRAGMA journal_mode = WAL");
  database_.run_statement("PRAGMA synchronous = NORMAL");
  database_.run_statement("PRAGMA wal_autocheckpoint = 32");
  database_.run_statement("PRAGMA journal_size_limit = 4194304");
  // Debian's default zeroes each freed page, so a deletion would write its size to the journal.
  database_.run_statement("PRAGMA secure_delete = FAST");
  // `stream` has no type, so SQLite searches its index only for a value without one, such as +id.
  database_.run_statement(
      "CREATE TABLE IF NOT EXISTS state (id INTEGER PRIMARY KEY, first_slot, next_slot, "
      "generation)");
  database_.run_statement(
      "CREATE TABLE IF NOT EXISTS streams (id INTEGER PRIMARY KEY, end_number)");
  database_.run_statement(
      "CREATE TABLE IF NOT EXISTS chunks (stream, first_number, first_packet_number, end_number, "
      "checksum, packets, UNIQUE (stream, end_number))");
  if (has_session_events_) {
    database_.run_statement(
        "CREATE TABLE IF NOT EXISTS batches (id INTEGER PRIMARY KEY, delivered_count, last_event)");
    // It has no checksum, since a damaged digest only fails to prove a position.
    database_.run_statement(
        "CREATE TABLE IF NOT EXISTS sessions (id INTEGER PRIMARY KEY, delivered_count, digest)");
  }
  migration::upgrade_index_tables(database_, [this] {
    load_summary();
    store_summary_checksum();
  });
}

void IndexFile::load_summary() {
  database_.run_statement("SELECT first_slot, next_slot, generation FROM state", {},
                          [&](const Row& row) {
                            state_ = {row.get_integer(0), row.get_integer(1), row.get_integer(2)};
                            return true;
                          });
  if (has_session_events_) {
    database_.run_statement("SELECT delivered_count, last_event FROM batches", {},
                            [&](const Row& row) {
                              state_.delivered_batch_count = row.get_integer(0);
                              state_.last_event_batch = row.get_integer(1);
                              return true;
                            });
    // Release 0.4.0 changes the position and leaves this row.
    database_.run_statement("SELECT digest FROM sessions WHERE delivered_count = ?",
                            {state_.delivered_batch_count}, [&](const Row& row) {
                              state_.session_digest = row.get_integer(0);
                              return true;
                            });
  }
  database_.run_statement("SELECT last_slot, last_event_batch FROM truncation_limit", {},
                          [&](const Row& row) {
                            truncation_limit_ = {row.get_integer(0), row.get_integer(1)};
                            return true;
                          });
  database_.run_statement("SELECT id, end_number FROM streams", {}, [&](const Row& row) {
    ranges_[row.get_integer(0)].end_number = row.get_integer(1);
    return true;
  });
  database_.run_statement("SELECT id, first_number FROM starts", {}, [&](const Row& row) {
    ranges_[row.get_integer(0)].first_number = row.get_integer(1);
    return true;
  });
}

uint64_t IndexFile::compute_summary_checksum() const {
  std::vector values{state_.first_slot, state_.next_slot, state_.generation};
  if (has_session_events_) {
    values.insert(values.end(), {state_.delivered_batch_count, state_.last_event_batch});
  }
  if (truncation_limit_) {
    values.insert(values.end(),
                  {truncation_limit_->last_slot, truncation_limit_->last_event_batch});
  }
  for (const auto& [id, range] : ranges_) {
    values.insert(values.end(), {id, range.first_number, range.end_number});
  }
  return XXH3_64bits(values.data(), std::span(values).size_bytes());
}

void IndexFile::store_summary_checksum() {
  database_.run_statement("REPLACE INTO summary VALUES (0, ?)", {compute_summary_checksum()});
}

void IndexFile::store_range(StreamId id, StoredRange range) {
  if (std::exchange(ranges_[id], range).first_number != range.first_number) {
    database_.run_statement("REPLACE INTO starts VALUES (?, ?)", {id, range.first_number});
  }
  database_.run_statement("REPLACE INTO streams VALUES (?, ?)", {id, range.end_number});
}

void IndexFile::store_state(const IndexState& state) {
  state_ = state;
  database_.run_statement("REPLACE INTO state VALUES (0, ?, ?, ?)",
                          {state_.first_slot, state_.next_slot, state_.generation});
  if (has_session_events_) {
    database_.run_statement("REPLACE INTO batches VALUES (0, ?, ?)",
                            {state_.delivered_batch_count, state_.last_event_batch});
    database_.run_statement("REPLACE INTO sessions VALUES (0, ?, ?)",
                            {state_.delivered_batch_count, state_.session_digest});
  }
  store_summary_checksum();
}

void IndexFile::raise_truncation_limit(const LogPosition& position) {
  LogPosition limit = get_truncation_limit();
  limit.advance_to(position);
  if (std::exchange(truncation_limit_, limit) != limit) {
    database_.run_statement("REPLACE INTO truncation_limit VALUES (0, ?, ?)",
                            {limit.last_slot, limit.last_event_batch});
  }
}

Result<> IndexFile::load_verified_summary() {
  state_ = {};
  ranges_.clear();
  truncation_limit_.reset();
  load_summary();
  bool is_intact = false;
  database_.run_statement("SELECT checksum FROM summary", {}, [&](const Row& row) {
    return is_intact = row.get_integer(0) == compute_summary_checksum();
  });
  FENCELINE_RETURN_IF_ERROR(database_.get_status());
  if (!is_intact) {
    return make_error(ErrorCode::kCorrupt, "the positions of the index have a wrong checksum");
  }
  return {};
}

Result<IndexUpdate> IndexFile::read_summary() {
  FENCELINE_RETURN_IF_ERROR(load_verified_summary());
  IndexUpdate summary{state_};
  for (const auto& [id, range] : ranges_) {
    summary.streams.push_back({id, range.end_number});
  }
  return summary;
}

const char* IndexFile::get_write_problem() const {
  if (!write_failure_) {
    return nullptr;
  }
  return is_disk_full() ? kDiskFullMessage : kWriteErrorMessage;
}

Result<> IndexFile::start_update(IndexUpdate update) {
  FENCELINE_RETURN_IF_ERROR(continue_update(kNoDeadline));
  if (write_failure_) {
    return make_error(ErrorCode::kSystem, "{}", get_write_problem());
  }
  update_ = std::move(update);
  progress_ = {};
  return write_transaction();
}

bool IndexFile::prepare_update() {
  bool is_divisible = true;
  raise_truncation_limit({.last_slot = update_->state.first_slot - 1});
  for (const StreamUpdate& stream : update_->streams) {
    if (stream.restart_slot != 0) {
      raise_truncation_limit({.last_slot = stream.restart_slot});
      // A later transaction could not undo this.
      database_.run_statement("DELETE FROM chunks WHERE stream = ?", {stream.id});
      is_divisible = false;
    }
    if (stream.restart_slot != 0 || ranges_[stream.id].end_number == 1) {
      store_range(stream.id, {.first_number = stream.chunks.front().first_number});
    }
  }
  store_summary_checksum();
  return is_divisible;
}

Result<> IndexFile::continue_update(TimePoint deadline) {
  while (update_) {
    FENCELINE_RETURN_IF_ERROR(write_transaction());
    if (write_failure_ || std::chrono::steady_clock::now() >= deadline) {
      break;
    }
  }
  return database_.get_status();
}

Result<> IndexFile::write_transaction() {
  const UpdateProgress start_progress = progress_;
  const bool is_restarting = update_->is_restarted && !progress_.is_prepared;
  if (is_restarting) {
    database_.recreate_file();
    state_ = {};
    ranges_.clear();
    truncation_limit_.reset();
    may_have_stale_chunks_ = false;
    create_tables();
  }
  database_.run_statement("BEGIN");
  bool is_complete = false;
  if (progress_.is_prepared || !delete_obsolete_chunks()) {
    const bool is_divisible = std::exchange(progress_.is_prepared, true) || prepare_update();
    is_complete = write_chunks(is_divisible ? kTransactionBytes : SIZE_MAX);
  }
  database_.run_statement("COMMIT");
  write_failure_ = database_.roll_back_failed_write();
  if (write_failure_) {
    progress_ = start_progress;
    if (is_disk_full() && (is_restarting || get_used_bytes() > max_bytes_)) {
      ::unlink(reserve_path_.c_str());
    }
    return is_restarting ? Result<>() : load_verified_summary();
  }
  may_have_stale_chunks_ = false;
  if (is_complete) {
    update_.reset();
    allocate_reserve();
  }
  return database_.get_status();
}

bool IndexFile::write_chunks(size_t max_bytes) {
  size_t& stream_index = progress_.stream_index;
  size_t& chunk_index = progress_.chunk_index;
  size_t written_bytes = 0;
  for (; stream_index < update_->streams.size(); ++stream_index, chunk_index = 0) {
    const StreamUpdate& stream = update_->streams[stream_index];
    for (; chunk_index < stream.chunks.size(); ++chunk_index) {
      if (written_bytes >= max_bytes) {
        return false;
      }
      const Chunk& chunk = stream.chunks[chunk_index];
      database_.run_statement(
          "INSERT INTO chunks VALUES (?, ?, ?, ?, ?, ?, ?)",
          {stream.id, chunk.first_number, chunk.first_packet_number, chunk.end_number,
           compute_checksum(stream.id, chunk), chunk.packets, chunk.positions});
      // Each chunk also rewrites about half a page of the B-tree.
      written_bytes += chunk.packets.size() + chunk.positions.size() + 2 * kKiB;
    }
  }
  for (const StreamUpdate& stream : update_->streams) {
    store_range(stream.id, {ranges_[stream.id].first_number, stream.end_number});
  }
  store_state(update_->state);
  return true;
}

Result<> IndexFile::truncate_history(uint64_t last_slot, uint64_t batch_count) {
  update_.reset();
  const LogPosition end{last_slot, batch_count};
  if (!get_truncation_limit().is_within(end)) {
    return make_error(ErrorCode::kHistoryChanged,
                      "the history is shared only up to slot {}, and the index cannot return to a "
                      "position before the end of slot {}",
                      last_slot, get_truncation_limit().last_slot);
  }
  database_.run_statement("BEGIN");
  for (const auto& [id, range] : ranges_) {
    FENCELINE_RETURN_IF_ERROR(truncate_stream(id, end));
  }
  store_state({.first_slot = state_.first_slot,
               .next_slot = last_slot + 1,
               .generation = state_.generation,
               .delivered_batch_count = has_session_events_ ? batch_count : 0,
               .last_event_batch = std::min(state_.last_event_batch, batch_count)});
  database_.run_statement("COMMIT");
  if (database_.get_status()) {
    return {};
  }
  const Error error = database_.get_status().error();
  if (database_.roll_back_failed_write() == Database::WriteFailure::kDiskFull) {
    ::unlink(reserve_path_.c_str());
    return make_error(ErrorCode::kSystem, "{}", kDiskFullMessage);
  }
  return tl::make_unexpected(error);
}

Result<> IndexFile::truncate_stream(StreamId id, const LogPosition& end) {
  StoredRange range = ranges_.at(id);
  // The last chunk that keeps a message. In the file, it ends at `range.end_number`.
  std::optional<Chunk> kept_chunk;
  database_.run_statement(
      "SELECT * FROM chunks WHERE stream = ? AND end_number <= ? ORDER BY end_number DESC",
      {id, range.end_number}, [&](const Row& row) {
        std::optional<Chunk> chunk = read_chunk(id, row);
        if (!chunk || chunk->end_number != range.end_number) {
          return false;
        }
        if (truncate_chunk(get_stream_kind(id), *chunk, end)) {
          kept_chunk = std::move(chunk);
          return false;
        }
        range.end_number = chunk->first_number;
        return true;
      });
  if (database_.get_status() && !kept_chunk && range.end_number > range.first_number) {
    return make_chunk_error(id);
  }
  database_.run_statement("DELETE FROM chunks WHERE stream = ? AND end_number > ?",
                          {id, range.end_number});
  if (kept_chunk && kept_chunk->end_number < range.end_number) {
    // The row keeps its rowid, by which the size limit finds the oldest chunks.
    database_.run_statement(
        "UPDATE chunks SET end_number = ?, checksum = ?, packets = ?, positions = ? "
        "WHERE stream = ? AND end_number = ?",
        {kept_chunk->end_number, compute_checksum(id, *kept_chunk), kept_chunk->packets,
         kept_chunk->positions, id, range.end_number});
    range.end_number = kept_chunk->end_number;
  } else if (!kept_chunk && get_stream_kind(id) == StreamKind::kAnswers && state_.first_slot > 1) {
    // Only an abandoned order may have told how many orders precede the index.
    range = {};
  }
  store_range(id, range);
  return {};
}

uint64_t IndexFile::get_used_bytes() {
  uint64_t used_bytes = 0;
  database_.run_statement(
      "SELECT (page_count - freelist_count) * page_size "
      "FROM pragma_page_count, pragma_freelist_count, pragma_page_size",
      {}, [&](const Row& row) {
        used_bytes = row.get_integer(0);
        return true;
      });
  return used_bytes;
}

void IndexFile::allocate_reserve() {
  if (get_used_bytes() > 10 * kReserveBytes) {
    const FileDescriptor file(
        ::open(reserve_path_.c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR));
    // After a failure, the next update tries again.
    std::ignore = ::fallocate(file.get(), 0, 0, kReserveBytes);
  }
}

bool IndexFile::delete_obsolete_chunks() {
  bool has_deleted = false;
  if (may_have_stale_chunks_) {
    database_.run_statement(
        "DELETE FROM chunks WHERE rowid IN (SELECT chunks.rowid FROM streams CROSS JOIN chunks "
        "ON stream = +id AND chunks.end_number > +streams.end_number) RETURNING stream",
        {}, [&](const Row& /*row*/) { return has_deleted = true; });
  }
  if (has_deleted || get_used_bytes() <= max_bytes_) {
    return has_deleted;
  }
  std::map<StreamId, uint64_t> first_numbers;
  LogPosition deleted_end;
  database_.run_statement(
      "DELETE FROM chunks WHERE rowid IN (SELECT rowid FROM chunks ORDER BY rowid LIMIT 64) "
      "RETURNING *",
      {}, [&](const Row& row) {
        const StreamId id = row.get_integer(0);
        first_numbers[id] = std::max(first_numbers[id], row.get_integer(3));
        const std::optional<Chunk> chunk = read_chunk(id, row);
        deleted_end.advance_to(chunk ? find_last_position(get_stream_kind(id), *chunk)
                                     : state_.get_end_position());
        return true;
      });
  for (const auto& [id, first_number] : first_numbers) {
    store_range(id, {first_number, ranges_[id].end_number});
  }
  raise_truncation_limit(deleted_end);
  store_summary_checksum();
  return !first_numbers.empty();
}

Result<uint64_t> IndexFile::count_damaged_chunks() {
  uint64_t damaged_count = 0;
  database_.run_statement("SELECT * FROM chunks", {}, [&](const Row& row) {
    damaged_count += read_chunk(row.get_integer(0), row) ? 0 : 1;
    return true;
  });
  return database_.get_status().map([&] { return damaged_count; });
}

Result<> IndexFile::fill_reader(StreamReader& reader) {
  const StreamId id = reader.get_stream_id();
  const uint64_t first_number = reader.get_next_number();
  const StreamUpdate* stream_update = nullptr;
  if (update_) {
    const auto stream = std::ranges::lower_bound(update_->streams, id, {}, &StreamUpdate::id);
    stream_update = stream != update_->streams.end() && stream->id == id ? &*stream : nullptr;
    // The file still holds the chunks that a restart replaces.
    if (!progress_.is_prepared &&
        (update_->is_restarted || (stream_update != nullptr && stream_update->restart_slot != 0))) {
      if (write_failure_) {
        reader.set_error({ErrorCode::kSystem, get_write_problem()});
      } else {
        reader.set_suspended();
      }
      return {};
    }
  }
  const StoredRange range = ranges_.contains(id) ? ranges_.at(id) : StoredRange{};
  if (first_number < range.first_number) {
    reader.set_error(make_missing_message_error(first_number));
    return {};
  }
  bool is_intact = true;
  bool has_capacity = true;
  database_.run_statement(
      "SELECT * FROM chunks WHERE stream = ? AND end_number > ? AND end_number <= ? "
      "ORDER BY end_number",
      {id, first_number, range.end_number}, [&](const Row& row) {
        const std::optional<Chunk> chunk = read_chunk(id, row);
        is_intact = chunk && chunk->first_number <= reader.get_next_number() &&
                    reader.get_next_number() < chunk->end_number;
        has_capacity = chunk && is_intact && reader.add_chunk(*chunk);
        return has_capacity;
      });
  if (const std::optional<Error> error = database_.take_read_error()) {
    if (error->code == ErrorCode::kCorrupt) {
      return make_chunk_error(id);
    }
    reader.set_error(*error);
    return {};
  }
  FENCELINE_RETURN_IF_ERROR(database_.get_status());
  if (!is_intact || (has_capacity && reader.get_next_number() < range.end_number)) {
    return make_chunk_error(id);
  }
  if (has_capacity && stream_update != nullptr) {
    has_capacity = reader.add_chunks(stream_update->chunks);
  }
  if (has_capacity && reader.get_next_number() == first_number) {
    reader.set_error(make_missing_message_error(first_number));
  } else if (has_capacity) {
    reader.set_suspended();
  }
  return {};
}

}  // namespace fenceline::gateway
