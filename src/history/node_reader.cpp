#include "history/node_reader.h"

#include "base/error.h"
#include "base/overloaded.h"

namespace fenceline::history {
namespace {

using memory::ReadStatus;

// The node streams this much for one request, so round trips do not limit the rate.
constexpr size_t kStreamBytes = 16 * kMiB;
// A node whose disk has failed or hangs sends no reply, but its reports keep the link alive.
constexpr std::chrono::seconds kReplyTimeout(10);

Result<> check_status(ReadStatus status) {
  switch (status) {
    case ReadStatus::kOk:
      return {};
    case ReadStatus::kTrimmed:
      return make_error(ErrorCode::kNotFound, "the registers were trimmed");
    case ReadStatus::kOutOfRetention:
      return make_error(ErrorCode::kOutOfRetention, "the retention rule removed the data");
    case ReadStatus::kReadError:
      return make_error(ErrorCode::kSystem, "the node's disk failed a read; check the disk");
    case ReadStatus::kDamaged:
      return make_error(ErrorCode::kCorrupt,
                        "the data is damaged; check the disk. A running node copies the data from "
                        "its peers after a restart or its next checkpoint at the latest");
    default:
      return make_error(ErrorCode::kUnavailable,
                        "the data is missing; a running node copies it from its peers");
  }
}

Result<LoadedCheckpoint> load_checkpoint(const memory::CheckpointReply& reply) {
  FENCELINE_RETURN_IF_ERROR(check_status(reply.status));
  return LoadedCheckpoint{reply.certified.value_or(memory::CertifiedCheckpoint{}),
                          copy_bytes(reply.state)};
}

// Returns false if `message` contradicts the protocol.
bool apply_to_view(const memory::OperatorNodeMessage& message, learner::NodeView& view) {
  bool is_valid = true;
  std::visit(
      Overloaded{
          [&](const memory::LogReport& report) { is_valid = view.apply_report(report); },
          [&](const memory::CheckpointReport& report) { is_valid = view.apply_report(report); },
          [&](const memory::TableReport& report) { view.set_table(report.table); },
          [&](const memory::NodeChangesReport& report) { view.set_changes(report.changes); },
          [](const auto& /*other*/) {}},
      message);
  return is_valid;
}

}  // namespace

// Apart from the rest of a superseded stream, the first message of the type is the reply.
template <typename Reply>
Result<Reply> NodeReader::receive_reply() {
  restart_timeout();
  while (true) {
    const Result<memory::OperatorNodeMessage> message = receive_message();
    FENCELINE_RETURN_IF_ERROR(message);
    const auto* history = std::get_if<memory::HistoryReply>(&*message);
    const auto* registers = std::get_if<memory::ReadReply>(&*message);
    const bool is_superseded =
        (history != nullptr && history->request_id != stream_request_id_) ||
        (registers != nullptr && registers->request_id != stream_request_id_);
    if (const auto* reply = std::get_if<Reply>(&*message); reply != nullptr && !is_superseded) {
      return *reply;
    }
  }
}

template <typename Reply, typename Request>
Result<Reply> NodeReader::exchange_messages(const Request& request) {
  streamed_range_.reset();
  FENCELINE_RETURN_IF_ERROR(link_->send_message(request));
  return receive_reply<Reply>();
}

// A node closes a connection that was not read for long, so the first attempt may fail.
template <typename Reply, typename Request>
Result<Reply> NodeReader::request_reply(const Request& request) {
  if (!link_status_ && link_status_.error().code == ErrorCode::kTimeout) {
    return tl::make_unexpected(link_status_.error());
  }
  Result<Reply> reply = exchange_messages<Reply>(request);
  if (!reply && reply.error().code != ErrorCode::kTimeout) {
    reply = exchange_messages<Reply>(request);
  }
  if (!reply) {
    link_status_ = tl::make_unexpected(reply.error());
  }
  return reply;
}

Result<learner::NodeView> NodeReader::read_view() {
  FENCELINE_RETURN_IF_ERROR(link_->send_message(
      memory::WatchRequest{memory::WatchMode::kDigests, should_show_withheld_logs_}));
  FENCELINE_RETURN_IF_ERROR(link_->send_message(memory::SyncRequest{1}));
  restart_timeout();
  learner::NodeView view;
  for (bool is_synced = false; !is_synced;) {
    const Result<memory::OperatorNodeMessage> message = receive_message();
    FENCELINE_RETURN_IF_ERROR(message);
    if (!apply_to_view(*message, view)) {
      return make_error(ErrorCode::kCorrupt, "the node sent contradictory reports");
    }
    if (const auto* report = std::get_if<memory::GenerationReport>(&*message)) {
      generation_report_ = *report;
    }
    is_synced = std::holds_alternative<memory::SyncReply>(*message);
  }
  // A sealed node also shows the logs that remain from before its generation. Those of a restored
  // store are part of that generation's history.
  const memory::GenerationState& generation = generation_report_.generation;
  std::erase_if(view.get_logs(), [&](const auto& entry) {
    return !generation.requested_end && entry.first.term < generation.current.statement.first_term;
  });
  FENCELINE_RETURN_IF_ERROR(
      link_->send_message(memory::WatchRequest{memory::WatchMode::kTableOnly}));
  return view;
}

Result<memory::PermissionTable> NodeReader::read_table() {
  return request_reply<memory::SummaryReply>(memory::SummaryRequest{})
      .map(&memory::SummaryReply::table);
}

Result<uint64_t> NodeReader::read_last_expired_slot() {
  return request_reply<memory::SummaryReply>(memory::SummaryRequest{})
      .map(&memory::SummaryReply::expired_seek_key);
}

Result<memory::RetentionEstimate> NodeReader::read_settings() {
  return request_reply<memory::RetentionEstimate>(memory::RetentionQuery{});
}

Result<LoadedCheckpoint> NodeReader::read_checkpoint(memory::CheckpointSelector selector,
                                                     uint64_t value) {
  const auto reply =
      request_reply<memory::CheckpointReply>(memory::CheckpointRequest{0, selector, value});
  FENCELINE_RETURN_IF_ERROR(reply);
  if (reply->status == ReadStatus::kOutOfRetention) {
    return read_checkpoint(memory::CheckpointSelector::kSeekKeyAtMost, reply->retained_seek_key);
  }
  return load_checkpoint(*reply);
}

Result<LoadedCheckpoint> NodeReader::read_retained_checkpoint(memory::CheckpointSelector selector,
                                                              uint64_t value) {
  return request_reply<memory::CheckpointReply>(memory::CheckpointRequest{0, selector, value})
      .and_then(load_checkpoint);
}

Result<IndexedCheckpoint> NodeReader::read_next_checkpoint(uint64_t min_batch_count) {
  const auto reply = request_reply<memory::CheckpointReply>(memory::CheckpointRequest{
      0, memory::CheckpointSelector::kBatchCountAtLeast, min_batch_count});
  FENCELINE_RETURN_IF_ERROR(reply);
  if (!reply->certified) {
    return check_status(reply->status).map([] { return IndexedCheckpoint{}; });
  }
  const memory::Checkpoint& checkpoint = reply->certified->checkpoint;
  return IndexedCheckpoint{checkpoint.batch_count, checkpoint.seek_key, load_checkpoint(*reply)};
}

template <typename Reply, typename Request>
Result<Reply> NodeReader::read_stream(const StreamedRange& range, Request request) {
  if (std::exchange(streamed_range_, std::nullopt) == range) {
    if (Result<Reply> reply = receive_reply<Reply>()) {
      return reply;
    }
  }
  request.request_id = ++stream_request_id_;
  return request_reply<Reply>(request);
}

Result<memory::PackedRegisters> NodeReader::read_history(uint64_t first_batch, uint64_t end_batch) {
  const auto reply = read_stream<memory::HistoryReply>(
      {first_batch, end_batch},
      memory::HistoryRequest{
          .first_batch = first_batch, .end_batch = end_batch, .max_bytes = kStreamBytes});
  FENCELINE_RETURN_IF_ERROR(reply);
  FENCELINE_RETURN_IF_ERROR(check_status(reply->status));
  if (!reply->is_last) {
    streamed_range_ = {first_batch + reply->batches.count_registers().value_or(0), end_batch};
  }
  return reply->batches;
}

Result<memory::PackedRegisters> NodeReader::read_retired_batches(uint64_t first_batch,
                                                                 uint64_t end_batch) {
  // A node of release 0.4.0 reads its history instead, which holds only decided batches.
  const auto reply = request_reply<memory::HistoryReply>(
      memory::HistoryRequest{.request_id = ++stream_request_id_,
                             .first_batch = first_batch,
                             .end_batch = end_batch,
                             .should_show_withheld_logs = true});
  FENCELINE_RETURN_IF_ERROR(reply);
  return check_status(reply->status).map([&] { return reply->batches; });
}

Result<memory::LogRun> NodeReader::read_registers(Epoch epoch, uint64_t first_index,
                                                  uint64_t end_index) {
  const auto reply = read_stream<memory::ReadReply>(
      {first_index, end_index, epoch},
      memory::ReadRequest{.epoch = epoch,
                          .first_index = first_index,
                          .max_count = end_index - first_index,
                          .include_bytes = true,
                          .must_read_disk = must_read_disk_,
                          .should_show_withheld_logs = should_show_withheld_logs_,
                          .stream_bytes = kStreamBytes});
  FENCELINE_RETURN_IF_ERROR(reply);
  if (!reply->is_last) {
    streamed_range_ = {first_index + reply->run.get_count(), end_index, epoch};
  }
  const bool is_missing = reply->status == ReadStatus::kOk && reply->run.get_count() == 0;
  FENCELINE_RETURN_IF_ERROR(check_status(is_missing ? ReadStatus::kUnavailable : reply->status));
  return reply->run;
}

Result<> NodeReader::check_replayed_records() {
  const auto reply = request_reply<memory::ReadReply>(
      memory::ReadRequest{.request_id = ++stream_request_id_, .must_read_disk = true});
  FENCELINE_RETURN_IF_ERROR(reply);
  const bool has_failed =
      reply->status == ReadStatus::kDamaged || reply->status == ReadStatus::kReadError;
  return has_failed ? check_status(reply->status) : Result<>();
}

Result<> NodeReader::send_operator_request(const memory::OperatorRequest& request) {
  const auto reply = request_reply<memory::OperatorReply>(request);
  FENCELINE_RETURN_IF_ERROR(reply);
  if (!reply->is_accepted) {
    return make_error(ErrorCode::kInvalidArgument, "{}", reply->message);
  }
  return {};
}

Result<memory::OperatorNodeMessage> NodeReader::receive_message() {
  Result<Bytes> frame = link_->receive_frame();
  FENCELINE_RETURN_IF_ERROR(frame);
  frame_ = std::move(*frame);
  std::optional<memory::OperatorNodeMessage> message =
      wire::decode_message<memory::OperatorNodeMessage>(frame_, link_->get_format());
  if (!message) {
    return make_error(ErrorCode::kCorrupt, "the node sent a malformed message");
  }
  const auto* log = std::get_if<memory::LogReport>(&*message);
  if (std::holds_alternative<memory::TableReport>(*message) ||
      std::holds_alternative<memory::CheckpointReport>(*message) ||
      (log != nullptr && log->run.get_count() == 0)) {
    if (std::chrono::steady_clock::now() >= deadline_) {
      return make_error(ErrorCode::kTimeout, "no reply within {} s; check the node's disk",
                        kReplyTimeout.count());
    }
  } else {
    restart_timeout();
  }
  return std::move(*message);
}

void NodeReader::restart_timeout() { deadline_ = std::chrono::steady_clock::now() + kReplyTimeout; }

}  // namespace fenceline::history
