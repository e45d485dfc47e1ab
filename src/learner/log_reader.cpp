#include "learner/log_reader.h"

#include "base/check.h"

namespace fenceline::learner {

void LogReader::release_registers(Epoch epoch, uint64_t index) {
  // For the tail of the next opening. More would only cool the memory that new payloads reuse.
  constexpr size_t kDeliveredBytes = 2 * kMiB;
  for (NodeView& node : memory_->get_views()) {
    if (const auto found = node.get_logs().find(epoch); found != node.get_logs().end()) {
      RegisterQueue& payloads = found->second.payloads;
      payloads.trim_to_size(payloads.get_size_from(index) + kDeliveredBytes);
    }
  }
}

std::optional<ByteView> LogReader::read_register(const memory::LogPrefix& prefix, uint64_t index) {
  std::optional<memory::LogPrefix> target;
  for (const NodeView& node : memory_->get_views()) {
    const LogView* log = node.find_log(prefix);
    if (log != nullptr && log->copy.has_digest(index + 1)) {
      target = log->copy.get_prefix(index + 1);
      break;
    }
  }
  if (!target) {
    return std::nullopt;
  }
  if (const auto cached = find_cached(*target)) {
    return cached;
  }
  while (!has_fetched(*target) && take_reply()) {
  }
  if (has_fetched(*target)) {
    return fetched_.get_register(index);
  }
  if (channel_.poll_idle()) {
    const NodeSet sources = memory_->select_nodes([&](const NodeView& node) {
      return node.find_log(*target) != nullptr && !node.has_trimmed(*target);
    });
    channel_.send_request(sources, memory::ReadRequest{.epoch = prefix.epoch,
                                                       .first_index = index,
                                                       .max_count = prefix.length - index,
                                                       .include_bytes = true,
                                                       .stream_bytes = memory_->get_read_window()});
  }
  is_streaming_ = memory_->get_read_window() > 0 && channel_.is_first_attempt();
  return std::nullopt;
}

std::optional<ByteView> LogReader::find_cached(const memory::LogPrefix& target) const {
  const uint64_t index = target.length - 1;
  for (const MemoryNodeId node : memory_->get_node_ids()) {
    const LogView* log = memory_->get_view(node).find_log(target);
    if (log != nullptr && log->payloads.contains(index)) {
      return log->payloads.get_register(index);
    }
  }
  return memory_->find_written_register(target);
}

bool LogReader::has_fetched(const memory::LogPrefix& target) const {
  const uint64_t index = target.length - 1;
  return fetched_.contains(index) &&
         fetched_digests_[index - fetched_.get_first_index()] == target.digest;
}

bool LogReader::take_reply() {
  const auto reply = channel_.take_reply<memory::ReadReply>();
  if (!reply) {
    return false;
  }
  const memory::LogRun& run = reply->run;
  if (reply->status != memory::ReadStatus::kOk || !run.is_well_formed() ||
      run.registers.is_empty()) {
    channel_.fail_read();
    return false;
  }
  if (reply->is_last) {
    channel_.finish_read();
  }
  fetched_.restart_at(run.first_index);
  fetched_digests_.clear();
  for (const ByteView value : run.registers) {
    fetched_digests_.push_back(run.get_digest(fetched_digests_.size()));
    fetched_.append_register(value);
  }
  FENCELINE_CHECK(fetched_.get_end_index() - fetched_.get_first_index() == fetched_digests_.size());
  return true;
}

std::optional<crypto::Digest> TailReader::poll_digest() {
  for (; next_index_ < prefix_.length; ++next_index_) {
    const auto value = reader_.read_register(prefix_, next_index_);
    if (!value) {
      return std::nullopt;
    }
    digest_ = crypto::extend_digest(digest_, *value);
    offsets_.push_back(offsets_.back() + value->size());
    if (output_ != nullptr) {
      output_->append_register(*value);
    }
  }
  return digest_;
}

}  // namespace fenceline::learner
