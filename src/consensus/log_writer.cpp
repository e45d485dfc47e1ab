#include "consensus/log_writer.h"

#include <algorithm>

#include "base/check.h"

namespace fenceline::consensus {
namespace {

constexpr size_t kMaxBacklogBytes = kMiB;

}  // namespace

void LogWriter::append_register(ByteView value, wire::CausalPath path) {
  const uint64_t index = registers_.get_end_index();
  registers_.append_register(value);
  path_ = path.add_message();
  const memory::PackedRegisters packed = registers_.get_run(index).registers;
  for (const MemoryNodeId node : context_->remote.get_node_ids()) {
    Stream& stream = streams_[node.value];
    if (stream.next_index == index && !stream.probe_time && can_send(node, stream)) {
      send_registers(node, stream.next_index++, packed);
    }
  }
}

void LogWriter::on_refusal(MemoryNodeId node, const memory::WriteRefusal& refusal) {
  if (refusal.epoch != opening_.epoch) {
    return;
  }
  Stream& stream = streams_[node.value];
  stream.probe_time = stream.probe_time.value_or(TimePoint{});
  stream.next_index = refusal.next_index;
}

TimePoint LogWriter::poll() {
  TimePoint deadline = kNoDeadline;
  std::array<uint64_t, kMaxNodeCount> trim_lengths{};
  for (const MemoryNodeId node : context_->remote.get_node_ids()) {
    deadline = std::min(deadline, poll_stream(node, streams_[node.value]));
    const memory::LogPrefix& trimmed = context_->remote.get_view(node).get_checkpoint().prefix;
    trim_lengths[node.value] = trimmed.epoch == opening_.epoch ? trimmed.length : 0;
  }
  // A checkpoint on a majority survives any tolerated failure, so a lagging node can copy it.
  const auto majority = trim_lengths.begin() + context_->get_quorums().memory_majority - 1;
  std::ranges::nth_element(trim_lengths, majority, std::greater());
  registers_.trim_below(*majority);
  return deadline;
}

// Another process with the same key can hold the epoch on other nodes. A node that granted it to
// this one stores no other's registers above its checkpoint.
std::optional<ByteView> LogWriter::find_register(const memory::LogPrefix& prefix) const {
  const auto stores_own_copy = [&](const learner::NodeView& node) {
    return node.is_writable(prefix.epoch, context_->incarnation) &&
           node.find_log(prefix) != nullptr && !node.has_trimmed(prefix);
  };
  if (prefix.epoch != opening_.epoch || !registers_.contains(prefix.length - 1) ||
      std::ranges::none_of(context_->remote.get_views(), stores_own_copy)) {
    return std::nullopt;
  }
  return registers_.get_register(prefix.length - 1);
}

uint64_t LogWriter::get_in_flight_count() const {
  const memory::LogPrefix& decided = context_->get_decided().prefix;
  const uint64_t length = registers_.get_end_index();
  return length - (decided.epoch == opening_.epoch ? std::min(decided.length, length) : 0);
}

size_t LogWriter::get_in_flight_bytes() const {
  return registers_.get_size_from(registers_.get_end_index() - get_in_flight_count());
}

TimePoint LogWriter::poll_stream(MemoryNodeId node, Stream& stream) {
  const wire::LinkId link = context_->remote.get_link(node);
  if (stream.link != link) {
    // Writes in flight on the previous link may be lost, and the new view is still incomplete.
    stream.probe_time = stream.next_index == 0 ? std::nullopt : std::optional(TimePoint{});
    stream.next_index -= std::min<uint64_t>(stream.next_index, 1);
    stream.link = link;
  }
  const learner::LogView* log = context_->remote.get_view(node).find_log(opening_.epoch);
  const uint64_t stored_length = log == nullptr ? 0 : log->copy.get_length();
  if (stream.probe_time && stored_length > stream.next_index) {
    stream.probe_time.reset();
  }
  stream.next_index = std::max(stream.next_index, stored_length);
  if (!can_send(node, stream)) {
    return kNoDeadline;
  }
  if (stream.probe_time) {
    return poll_probe(node, stream.next_index, *stream.probe_time);
  }
  const learner::RegisterQueue::Run run = registers_.get_run(stream.next_index);
  send_registers(node, stream.next_index, run.registers);
  stream.next_index += run.count;
  return can_send(node, stream) ? context_->host.get_time() : kNoDeadline;
}

TimePoint LogWriter::poll_probe(MemoryNodeId node, uint64_t index, TimePoint& probe_time) {
  const TimePoint now = context_->host.get_time();
  if (now >= probe_time) {
    probe_time = now + kWriteProbeInterval;
    send_registers(node, index, registers_.get_run(index).registers.get_slice(0, 1));
  }
  return probe_time;
}

bool LogWriter::can_send(MemoryNodeId node, const Stream& stream) const {
  return registers_.contains(stream.next_index) &&
         context_->remote.get_view(node).is_writable(opening_.epoch, context_->incarnation) &&
         context_->remote.get_link(node) == stream.link &&
         context_->host.get_backlog_bytes(stream.link) < kMaxBacklogBytes;
}

void LogWriter::send_registers(MemoryNodeId node, uint64_t first_index,
                               memory::PackedRegisters registers) {
  FENCELINE_CHECK(
      context_->remote.get_view(node).is_writable(opening_.epoch, context_->incarnation));
  // The message ends with the length and the bytes of its registers.
  const wire::LinkId link = context_->remote.get_link(node);
  const memory::WriteRequest request{opening_.epoch, context_->incarnation, first_index, path_};
  head_.clear();
  wire::append_encoded(head_, memory::WriteRequest::kType,
                       wire::InFormat{context_->host.get_link_format(link), request});
  wire::Writer(MutableByteView(head_).last(sizeof(uint32_t)))
      .write(static_cast<uint32_t>(registers.bytes.size()));
  context_->host.send_shared_frame(link, head_,
                                   {registers_.share_run(first_index), registers.bytes});
}

}  // namespace fenceline::consensus
