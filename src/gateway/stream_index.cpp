#include "gateway/stream_index.h"

#include "base/error.h"
#include "gateway/soupbintcp.h"

namespace fenceline::gateway {
namespace {

using Clock = std::chrono::steady_clock;

// An update rewrites one B-tree page per active stream, so frequent ones would multiply the writes.
constexpr std::chrono::seconds kStoreInterval(5);
constexpr size_t kMaxUnstoredBytes = 32 * kMiB;
constexpr std::chrono::seconds kRetryInterval(1);
// After it, a reader gives up on a disk that hangs.
constexpr std::chrono::seconds kFileReadTimeout(10);
// The index catches up at least this often, and is not ready if that takes longer.
constexpr std::chrono::seconds kMaxLag(1);

}  // namespace

Result<std::unique_ptr<StreamIndex>> StreamIndex::create(const Cluster& cluster,
                                                         IndexOptions options,
                                                         LogWriter write_log) {
  Result<Poller> log_poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(log_poller);
  Result<Poller> file_poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(file_poller);
  return std::unique_ptr<StreamIndex>(new StreamIndex(cluster, std::move(options),
                                                      std::move(write_log), std::move(*log_poller),
                                                      std::move(*file_poller)));
}

StreamIndex::StreamIndex(Cluster cluster, IndexOptions options, LogWriter write_log,
                         Poller log_poller, Poller file_poller)
    : cluster_(std::move(cluster)),
      options_(std::move(options)),
      paths_(options_.path),
      write_log_(std::move(write_log)),
      log_thread_(std::move(log_poller)),
      file_thread_(std::move(file_poller)),
      table_(options_.rule, {}) {
  request_opening();
  file_thread_.start("index-file", [this] {
    continue_storing();
    last_file_round_time_ = Clock::now();
  });
  log_thread_.start("index-log", [this] { finish_round(); },
                    {.heap_bytes = kMaxUnstoredBytes + kMaxUnstoredBytes / 2});
}

StreamIndex::~StreamIndex() {
  log_thread_.stop();
  if (subscriber_ && update_position()) {
    store_update();
  }
  file_thread_.stop();
  complete_update();
}

// ---- Following the log ----

void StreamIndex::finish_round() {
  const TimePoint now = Clock::now();
  if (now >= retry_time_) {
    retry_time_ = kNoDeadline;
    request_opening();
  }
  if (!subscriber_) {
    return;
  }
  if (probe_ && probe_->poll_result(now)) {
    return handle_probe_success();
  }
  // A rebuild that can number the messages may need the space of the file that it replaces.
  if (!is_partial_ && table_.get_state().first_slot <= options_.rule.first_slot &&
      (is_ready_ || (find_disk_problem() == kDiskFullMessage &&
                     table_.get_state().next_slot > options_.rule.first_slot)) &&
      !std::exchange(has_removed_replaced_files_, true)) {
    file_thread_.post_task([this] {
      if (file_) {
        paths_.remove_replaced_files();
      }
    });
  }
  const uint64_t next_slot = table_.get_state().next_slot;
  if (last_slot_.exchange(next_slot - 1, std::memory_order_relaxed) != next_slot - 1) {
    last_progress_time_ = now;
  }
  if (const uint64_t batch_count = subscriber_->get_applied_batch_count();
      std::exchange(applied_batch_count_, batch_count) < batch_count && was_ready_) {
    last_batch_time_ = now;
  }
  was_ready_ = is_ready_;
  const bool is_overdue = now >= catch_up_start_time_ + kMaxLag;
  if (!is_catching_up_ && (is_overdue || !is_ready_ || !queued_openings_.empty())) {
    start_catch_up();
  } else if (is_overdue && is_ready_.exchange(false)) {
    write_log_(LogLevel::kWarning, fmt::format("the index lags at slot {}", next_slot - 1));
  }
  // Members must not keep trading while the paused Subscriber withholds their messages.
  if (table_.get_unstored_bytes() >= kMaxUnstoredBytes && !find_disk_problem().empty()) {
    table_.fail_readers({ErrorCode::kSystem, std::string(find_disk_problem())});
  }
  if (!is_storing_ && (now >= store_time_ || table_.get_unstored_bytes() >= kMaxUnstoredBytes) &&
      update_position()) {
    store_update();
    subscriber_->resume_delivery();
  }
}

void StreamIndex::follow_log(const IndexUpdate& summary) {
  // A later failure has scheduled another open_file.
  if (retry_time_ != kNoDeadline) {
    return;
  }
  if (const uint64_t first_slot = options_.rule.first_slot;
      options_.rule.is_drop_copy() && summary.state.next_slot < first_slot) {
    return follow_log({.state = {first_slot, first_slot}, .is_restarted = true});
  }
  table_ = StreamTable(options_.rule, summary);
  stored_state_ = start_state_ = summary.state;
  has_removed_replaced_files_ = false;
  last_slot_ = stored_state_.next_slot - 1;
  Result<Subscriber> subscriber =
      Subscriber::connect(log_thread_.get_poller(), cluster_, make_subscriber_options(summary));
  if (!subscriber) {
    return enter_failed_state(subscriber.error());
  }
  subscriber_ = std::make_unique<Subscriber>(std::move(*subscriber));
  error_.reset();
  is_ready_ = false;
  is_catching_up_ = false;
  write_log_(LogLevel::kInfo, fmt::format("indexing from slot {}", stored_state_.next_slot));
}

SubscriberOptions StreamIndex::make_subscriber_options(const IndexUpdate& summary) {
  const IndexState& state = summary.state;
  SubscriberOptions options{
      .from_slot = state.next_slot,
      .on_order = [this](const DeliveredOrder& order) { add_slot(order); },
      .on_error = [this](const Error& error) { handle_stream_error(to_gateway_error(error)); },
      .generation = summary.is_restarted ? kCurrentGeneration : state.generation,
      .source = options_.source.nodes,
      .name = options_.source.subscriber_name};
  // Members wait for the engine messages of this index.
  options.is_matching_engine = !options_.rule.is_drop_copy() && !options_.rule.engine_ids.empty();
  if (options_.rule.is_drop_copy()) {
    options.on_session_event = [this](const SessionEvent& event) {
      follow_generation();
      table_.add_session_event(event, subscriber_->get_event_batch());
    };
    options.can_omit_leading_session_events =
        state.first_slot > 1 && state.next_slot == state.first_slot;
    // Up to a later first slot, no batch holds a message, so retention may remove them all.
    if (state.delivered_batch_count > 0 && !options.can_omit_leading_session_events) {
      options.delivered_batch_count = state.delivered_batch_count;
      if (state.session_digest != 0) {
        options.session_digest = state.session_digest;
      }
    }
    options.last_event_batch = state.last_event_batch;
  }
  return options;
}

void StreamIndex::add_slot(const DeliveredOrder& order) {
  follow_generation();
  table_.add_slot(order);
  if (table_.get_unstored_bytes() >= kMaxUnstoredBytes) {
    subscriber_->pause_delivery();
  }
}

void StreamIndex::follow_generation() {
  const std::optional<uint64_t> generation = subscriber_->get_generation();
  if (generation && *generation != table_.get_state().generation) {
    table_.fail_readers(make_new_generation_error());
    table_.set_generation(*generation);
  }
}

void StreamIndex::handle_stream_error(const Error& error) {
  const IndexState state = table_.get_state();
  const uint64_t first_slot = subscriber_->get_first_retained_slot();
  if (error.code == ErrorCode::kOutOfRetention && first_slot > state.next_slot) {
    return handle_gap(first_slot, error);
  }
  // A running Subscriber is ahead of the file, whose position the restart tests by itself.
  const std::optional<StreamPosition> shared_position =
      subscriber_->get_generation() ? std::nullopt : subscriber_->get_last_shared_position();
  enter_failed_state(error);
  if (shared_position) {
    file_thread_.post_task([this, position = *shared_position] { truncate_file(position); });
  }
}

void StreamIndex::handle_gap(uint64_t first_slot, const Error& error) {
  // A new Subscriber may pass the gap, if it holds no slot and no session event.
  if (subscriber_->get_applied_batch_count() > 0) {
    if (update_position()) {
      store_update();
    }
    if (table_.get_state() != start_state_) {
      return enter_failed_state(error);
    }
  }
  const IndexState state = table_.get_state();
  const MessageRule& rule = options_.rule;
  write_log_(LogLevel::kWarning,
             fmt::format("retention removed slots or session events between slots {} and {} before "
                         "they were indexed",
                         state.next_slot - 1, first_slot));
  const bool has_messages = rule.is_drop_copy() || !rule.engine_ids.empty();
  if (is_partial_ || first_slot <= rule.first_slot ||
      (!has_messages && state.next_slot == state.first_slot)) {
    table_.fail_readers(error);
    return follow_log({.state = {first_slot, first_slot, state.generation}, .is_restarted = true});
  }
  // Where this source starts says nothing of a mirror that is down, or of an archive.
  write_log_(LogLevel::kWarning,
             fmt::format("keeping {} until the log can continue it", paths_.primary.string()));
  switch_file(/*is_partial=*/true, error);
  start_probe(state);
}

void StreamIndex::start_probe(const IndexState& state) {
  // An index without a slot has no generation yet.
  probe_.emplace(log_thread_.get_poller(), cluster_,
                 make_subscriber_options({.state = state,
                                          .is_restarted = state.next_slot == state.first_slot &&
                                                          state.delivered_batch_count == 0}));
}

void StreamIndex::handle_probe_success() {
  probe_.reset();
  if (is_partial_) {
    write_log_(LogLevel::kInfo, fmt::format("returning to {}", paths_.primary.string()));
    return switch_file(/*is_partial=*/false,
                       {ErrorCode::kSystem, "the index has restarted from an earlier slot"});
  }
  const Error error{ErrorCode::kCorrupt, "a chunk is damaged, and the log can rebuild the index"};
  enter_failed_state(error);
  file_thread_.post_task([this, error] { close_failed_file(error); });
}

void StreamIndex::switch_file(bool is_partial, const Error& reader_error) {
  is_partial_ = is_partial;
  stop_following(reader_error);
  request_opening();
}

void StreamIndex::request_opening() {
  file_thread_.post_task([this, is_partial = is_partial_] {
    open_file(is_partial ? paths_.partial : paths_.primary);
  });
}

void StreamIndex::stop_following(const Error& reader_error) {
  is_ready_ = false;
  table_.fail_readers(reader_error);
  subscriber_.reset();
  if (!is_partial_) {
    probe_.reset();
  }
}

bool StreamIndex::update_position() {
  if (options_.rule.is_drop_copy()) {
    follow_generation();
    table_.update_batch_count(subscriber_->get_delivered_batch_count().value_or(0));
    // An earlier digest stays valid, and proves less.
    table_.set_session_digest(
        subscriber_->get_session_digest().value_or(table_.get_state().session_digest));
  }
  return table_.get_state() != stored_state_;
}

void StreamIndex::store_update() {
  is_storing_ = true;
  stored_state_ = table_.get_state();
  store_time_ = Clock::now() + kStoreInterval;
  file_thread_.post_task([this, update = table_.take_update()]() mutable {
    if (const Result<> result = file_ ? (*file_)->start_update(std::move(update)) : Result<>();
        !result) {
      close_failed_file(result.error());
    }
    last_write_time_ = Clock::now();
  });
}

void StreamIndex::enter_failed_state(const Error& error) {
  if (retry_time_ != kNoDeadline) {
    return;
  }
  write_log_(LogLevel::kError, "the index has failed and will restart: " + error.message);
  error_ = error;
  retry_time_ = Clock::now() + kRetryInterval;
  stop_following(error);
  for (std::vector<Opening>* openings : {&current_openings_, &queued_openings_}) {
    for (const Opening& opening : std::exchange(*openings, {})) {
      start_reader(opening);
    }
  }
}

// ---- Readers ----

void StreamIndex::open_reader(const std::shared_ptr<StreamReader>& reader, uint64_t sequence_number,
                              uint64_t min_end_number) {
  log_thread_.post_task([this, opening = Opening{reader, sequence_number, min_end_number}] {
    if (error_) {
      return start_reader(opening);
    }
    if (queued_openings_.size() == queued_openings_.capacity()) {
      std::erase_if(queued_openings_, [](const Opening& other) { return other.reader.expired(); });
    }
    queued_openings_.push_back(opening);
  });
}

void StreamIndex::resume_reader(const std::shared_ptr<StreamReader>& reader) {
  log_thread_.post_task([this, reader] { serve_reader(reader); });
}

void StreamIndex::start_catch_up() {
  is_catching_up_ = true;
  catch_up_start_time_ = Clock::now();
  std::ranges::move(std::exchange(queued_openings_, {}), std::back_inserter(current_openings_));
  subscriber_->catch_up([this](uint64_t last_slot) {
    follow_generation();
    is_catching_up_ = false;
    last_progress_time_ = Clock::now();
    last_slot_ = table_.get_state().next_slot - 1;
    can_number_messages_ = table_.get_state().first_slot <= options_.rule.first_slot;
    if (Clock::now() < catch_up_start_time_ + kMaxLag && !is_ready_.exchange(true)) {
      write_log_(LogLevel::kInfo, fmt::format("the index is ready at slot {}", last_slot));
    }
    for (const Opening& opening : std::exchange(current_openings_, {})) {
      start_reader(opening);
    }
  });
}

void StreamIndex::start_reader(const Opening& opening) {
  const std::shared_ptr<StreamReader> reader = opening.reader.lock();
  if (!reader) {
    return;
  }
  const bool is_answers = reader->get_kind() == StreamKind::kAnswers;
  const uint64_t end_number = table_.get_end_number(reader->get_stream_id());
  if (error_) {
    reader->set_error(*error_);
  } else if (end_number < opening.min_end_number) {
    reader->set_error(make_missing_message_error(end_number));
  } else if (!is_answers && !can_number_messages_) {
    reader->set_error(
        {ErrorCode::kOutOfRetention,
         fmt::format(
             "messages are numbered from slot {}, and this gateway has the "
             "history only from slot {}; use another gateway, or raise first_slot on all of them",
             options_.rule.first_slot, table_.get_state().first_slot)});
  } else if (!is_answers && table_.get_state().next_slot < options_.rule.first_slot) {
    reader->set_error(
        {ErrorCode::kInvalidArgument,
         fmt::format("messages.first_slot is {}, but the next slot of the log is {}; lower it",
                     options_.rule.first_slot, table_.get_state().next_slot)});
  } else {
    const uint64_t first_number = select_first_number(opening.sequence_number, end_number);
    const IndexState& state = table_.get_state();
    reader->set_start({.sequence_number = first_number,
                       .generation = state.generation,
                       .last_slot = state.next_slot - 1,
                       .end_number = end_number,
                       .has_replay = first_number != end_number,
                       .is_end_known = end_number > 1 || state.first_slot == 1});
    serve_reader(reader);
  }
}

void StreamIndex::serve_reader(const std::shared_ptr<StreamReader>& reader) {
  const IndexState& state = table_.get_state();
  if (error_) {
    reader->set_error(*error_);
  } else if (reader->get_generation() != state.generation) {
    reader->set_error(make_new_generation_error());
  } else if (reader->get_kind() != StreamKind::kAnswers &&
             state.first_slot > options_.rule.first_slot) {
    reader->set_error(make_missing_message_error(reader->get_next_number()));
  } else if (!subscriber_ ||
             reader->get_next_number() > table_.get_end_number(reader->get_stream_id())) {
    reader->set_error({ErrorCode::kSystem, "the index has restarted from an earlier slot"});
  } else if (!table_.attach_reader(reader)) {
    reader->set_file_deadline(Clock::now() + kFileReadTimeout);
    file_thread_.post_task([this, reader] { read_file(*reader); });
  }
}

// ---- The file ----

std::string_view StreamIndex::find_disk_problem() const {
  if (Clock::now() > last_file_round_time_.load() + kFileReadTimeout) {
    return "the disk of the index does not respond";
  }
  const char* problem = write_problem_;
  return problem != nullptr ? problem : "";
}

void StreamIndex::complete_update() {
  if (const Result<> result = file_ && *file_ ? (*file_)->continue_update(kNoDeadline) : Result<>();
      !result) {
    close_failed_file(result.error());
  }
}

void StreamIndex::read_file(StreamReader& reader) {
  const Result<> result = file_ ? (*file_)->fill_reader(reader) : Result<>();
  if (!result && result.error().code == ErrorCode::kCorrupt) {
    write_log_(LogLevel::kError,
               fmt::format("{}: {}; the index is rebuilt only if the log has all its slots",
                           file_path_.string(), result.error().message));
    reader.set_error(make_missing_message_error(reader.get_next_number()));
    log_thread_.post_task([this] {
      if (const uint64_t first_slot = table_.get_state().first_slot; subscriber_ && !probe_) {
        start_probe({first_slot, first_slot});
      }
    });
  } else if (!result) {
    close_failed_file(result.error());
  }
  if (!file_) {
    reader.set_error(file_.error());
  }
}

void StreamIndex::open_file(const std::filesystem::path& path) {
  complete_update();
  file_ = nullptr;
  file_path_ = path;
  Database::remove_foreign_journal(path);
  file_ = std::make_unique<IndexFile>(path, options_.max_bytes, options_.rule.is_drop_copy());
  if (Result<IndexUpdate> summary = (*file_)->read_summary()) {
    log_thread_.post_task([this, summary = std::move(*summary)] { follow_log(summary); });
  } else {
    close_failed_file(summary.error());
  }
}

void StreamIndex::continue_storing() {
  if (!last_write_time_ ||
      (file_ && write_problem_ != nullptr && Clock::now() < *last_write_time_ + kRetryInterval)) {
    return;
  }
  // The update gets as much time as the replays have just taken, so they cannot make the index lag.
  const TimePoint now = Clock::now();
  const TimePoint deadline = now + (now - *last_write_time_);
  if (const Result<> result = file_ ? (*file_)->continue_update(deadline) : Result<>(); !result) {
    close_failed_file(result.error());
  }
  const char* problem = file_ ? (*file_)->get_write_problem() : nullptr;
  if (write_problem_.exchange(problem) != problem && problem != nullptr) {
    write_log_(LogLevel::kError, fmt::format("{}: {}", file_path_.string(), problem));
  }
  if (file_ && (*file_)->has_incomplete_update()) {
    last_write_time_ = Clock::now();
    file_thread_.get_poller().wake_up();
  } else {
    last_write_time_.reset();
    log_thread_.post_task([this] { is_storing_ = false; });
  }
}

void StreamIndex::truncate_file(const StreamPosition& shared_position) {
  if (!file_) {
    return;
  }
  const uint64_t last_slot = shared_position.next_slot - 1;
  if (const Result<> result = (*file_)->truncate_history(
          last_slot, shared_position.delivered_batch_count.value_or(0))) {
    write_log_(
        LogLevel::kWarning,
        fmt::format("removed the abandoned history after slot {} from the index", last_slot));
  } else {
    write_log_(LogLevel::kError, "cannot truncate the index: " + result.error().message);
    close_failed_file(result.error());
  }
}

void StreamIndex::close_failed_file(const Error& error) {
  file_ = tl::make_unexpected(error);
  if (error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kHistoryChanged) {
    IndexPaths::set_aside(file_path_);
  }
  log_thread_.post_task([this, error] { enter_failed_state(error); });
}

}  // namespace fenceline::gateway
