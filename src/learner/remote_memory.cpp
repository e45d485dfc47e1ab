#include "learner/remote_memory.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/overloaded.h"

namespace fenceline::learner {

RemoteMemory::RemoteMemory(wire::Host& host, const config::ClusterConfig& config,
                           uint32_t reader_index, WriterListener* writer)
    : host_(host),
      config_(config),
      reader_index_(reader_index),
      writer_(writer),
      membership_(config),
      connections_(config.get_memory_node_count()),
      views_(config.get_memory_node_count()) {
  const uint32_t node_count = config.get_memory_node_count();
  for (uint32_t rank = 0; rank < node_count; ++rank) {
    node_ids_.push_back({(reader_index % node_count + rank) % node_count});
  }
  dial_nodes();
}

void RemoteMemory::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  if (peer.role != Role::kMemoryNode || !is_outgoing || peer.index >= connections_.size()) {
    return;
  }
  on_link_down(connections_[peer.index].link);
  connections_[peer.index].link = link;
  host_.send(link, connections_[peer.index].watch);
  update_watch({peer.index});
}

void RemoteMemory::on_link_down(wire::LinkId link) {
  if (const auto node = find_node(link)) {
    connections_[node->value] = {};
    views_[node->value] = {};
    update_watches();
    mark_views_changed();
  }
}

void RemoteMemory::close_links() {
  for (const MemoryNodeId node : node_ids_) {
    if (is_connected(node)) {
      host_.close_link(get_link(node));
      on_link_down(get_link(node));
    }
  }
}

void RemoteMemory::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  // The memory nodes report the new keys of replicas.
  if (peer.role == Role::kMemoryNode && membership_.add_key(peer, key)) {
    dial_nodes();
  }
}

bool RemoteMemory::on_frame(wire::LinkId link, ByteView frame) {
  const auto node = find_node(link);
  if (!node) {
    return false;
  }
  const auto message =
      wire::decode_message<memory::NodeMessage>(frame, host_.get_link_format(link));
  if (!message || !apply_message(*node, *message, frame)) {
    // The view may have missed a report, so it must not be used for a recovery read.
    ++rejected_frame_count_;
    host_.write_log(wire::LogLevel::kWarning,
                    fmt::format("closing the link to {}: a frame of {} bytes violates the protocol",
                                to_string(to_principal(*node)), frame.size()));
    host_.close_link(link);
    on_link_down(link);
  }
  mark_views_changed();
  return true;
}

TimePoint RemoteMemory::get_deadline() const {
  TimePoint deadline = kNoDeadline;
  for (const auto& reference : reads_) {
    if (const auto read = reference.lock(); read && read->deadline > get_time()) {
      deadline = std::min(deadline, read->deadline);
    }
  }
  return deadline;
}

void RemoteMemory::set_report_pace(memory::ReportPace pace) {
  if (std::exchange(report_pace_, pace) != pace) {
    update_watches();
  }
}

uint64_t RemoteMemory::start_sync(MemoryNodeId node) {
  send(node, memory::SyncRequest{++last_request_id_});
  connections_[node.value].last_sync_request_id = last_request_id_;
  return last_request_id_;
}

uint64_t RemoteMemory::start_ping(ByteView padding) {
  ++last_request_id_;
  for (const MemoryNodeId node : node_ids_) {
    send(node, memory::PingRequest{last_request_id_, padding});
  }
  return last_request_id_;
}

uint64_t RemoteMemory::start_ping(MemoryNodeId node, bool should_pad_reply) {
  send(node, memory::PingRequest{++last_request_id_, {}, should_pad_reply});
  return last_request_id_;
}

size_t RemoteMemory::count_ping_replies(uint64_t request_id) const {
  return std::ranges::count_if(connections_, [request_id](const Connection& connection) {
    return connection.last_ping_id >= request_id;
  });
}

std::shared_ptr<PendingRead> RemoteMemory::start_read(NodeSet candidates) {
  const MemoryNodeId node = *std::ranges::min_element(node_ids_, {}, [&](MemoryNodeId id) {
    return candidates[id.value] ? connections_[id.value].last_failed_read : UINT64_MAX;
  });
  auto read =
      std::make_shared<PendingRead>(PendingRead{++last_request_id_,
                                                node,
                                                get_link(node),
                                                kNoDeadline,
                                                {},
                                                get_time(),
                                                host_.get_received_byte_count(get_link(node))});
  std::erase_if(reads_, [](const auto& reference) { return reference.expired(); });
  reads_.push_back(read);
  return read;
}

void RemoteMemory::record_failed_read(MemoryNodeId node) {
  connections_[node.value].last_failed_read = ++failed_read_count_;
}

bool RemoteMemory::has_active_majority() const {
  return select_nodes(&NodeView::is_active).count() >= config_.get_quorums().memory_majority;
}

bool RemoteMemory::is_storage_full() const {
  const NodeSet full =
      select_nodes([](const NodeView& node) { return node.get_table().is_disk_full; });
  return full.any() && (select_nodes(&NodeView::is_active) & ~full).count() <
                           config_.get_quorums().memory_majority;
}

uint64_t RemoteMemory::get_retained_seek_key() const {
  return find_majority_start(select_nodes(&NodeView::is_active));
}

uint64_t RemoteMemory::get_expired_seek_key() const {
  const uint64_t key = find_majority_start(select_nodes([](const NodeView& node) {
    return node.is_active() && !node.get_table().health.can_retain_more;
  }));
  // A node's start is never before the end of the last lost range, whatever it has expired.
  return key > generation_.statement.surviving_origin.last_slot ? key : 0;
}

uint64_t RemoteMemory::find_majority_start(NodeSet nodes) const {
  uint64_t highest_key = 0;
  for (const NodeView& view : views_) {
    const uint64_t key = view.get_table().retained_seek_key;
    const NodeSet later_nodes = select_nodes(
        [key](const NodeView& node) { return node.get_table().retained_seek_key >= key; });
    if ((nodes & later_nodes).count() >= config_.get_quorums().memory_majority) {
      highest_key = std::max(highest_key, key);
    }
  }
  return highest_key;
}

void RemoteMemory::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("active_memory_nodes", select_nodes(&NodeView::is_active).count());
  metrics.add_counter("failed_reads_total", failed_read_count_);
  metrics.add_counter("rejected_frames_total", rejected_frame_count_, {"layer", "memory"});
}

std::optional<MemoryNodeId> RemoteMemory::find_node(wire::LinkId link) const {
  for (const MemoryNodeId node : node_ids_) {
    if (is_connected(node) && get_link(node) == link) {
      return node;
    }
  }
  return std::nullopt;
}

void RemoteMemory::dial_nodes() {
  for (const MemoryNodeId node : node_ids_) {
    const config::NodeConfig& target = membership_.get_node(to_principal(node));
    host_.connect(to_principal(node), target.get_address(), target.key);
  }
}

void RemoteMemory::send_frame(MemoryNodeId node, const FramesByFormat& frames) {
  if (get_view(node).is_active() && !frames.front().empty()) {
    const Bytes& frame = frames[wire::kCurrentFormat - host_.get_link_format(get_link(node))];
    wire::Writer(host_.allocate_frame(get_link(node), frame.size())).write_raw(frame);
  }
}

// At the limit, a second copy takes about a twentieth of a core at each end.
void RemoteMemory::record_payload_bytes(MemoryNodeId node, size_t byte_count) {
  constexpr Duration kPeriod = std::chrono::milliseconds(50);
  constexpr size_t kMinBytesPerPeriod = 3 * kMiB;
  const bool had_single_source = has_single_source_;
  if (get_time() >= payload_period_end_) {
    has_single_source_ &=
        std::ranges::max(connections_, {}, &Connection::payload_bytes).payload_bytes >=
        kMinBytesPerPeriod / 2;
    for (Connection& connection : connections_) {
      connection.payload_bytes = 0;
    }
    payload_period_end_ = get_time() + kPeriod;
  }
  has_single_source_ |=
      (connections_[node.value].payload_bytes += byte_count) >= kMinBytesPerPeriod;
  if (has_single_source_ != had_single_source) {
    update_watches();
  }
}

// Takes payloads from just enough nodes that every deciding quorum includes one of them. With a
// single source, LogReader reads the batches that are decided without it.
void RemoteMemory::update_watch(MemoryNodeId node) {
  const memory::PermissionTable& table = get_view(node).get_table();
  const config::Quorums quorums = config_.get_quorums();
  const bool is_backup = !table.epoch.is_fast() && table.grant_holder.value != 0;
  const uint32_t quorum = is_backup ? quorums.memory_majority : quorums.fast;
  // The backup path usually runs because nodes are down, and those are in no quorum.
  const NodeSet candidates = select_nodes(
      [&](const NodeView& view) { return !(is_backup || has_single_source_) || view.is_active(); });
  const size_t count = std::max<size_t>(candidates.count(), 1);
  const size_t index = count - std::min((candidates >> node.value).count(), count);
  const size_t rank = (index + count - reader_index_ % count) % count;
  const bool is_source =
      has_single_source_ ? rank == 0 : rank + quorum <= std::max<size_t>(count, quorum);
  const bool is_writer = writer_ != nullptr && table.grant_holder == writer_->get_incarnation();
  const memory::WatchRequest request{.mode = is_source && !is_writer && read_window_bytes_ == 0
                                                 ? memory::WatchMode::kBytes
                                                 : memory::WatchMode::kDigests,
                                     .pace = report_pace_};
  if (is_connected(node) && std::exchange(connections_[node.value].watch, request) != request) {
    send(node, request);
  }
}

void RemoteMemory::update_watches() {
  for (const MemoryNodeId node : node_ids_) {
    update_watch(node);
  }
}

bool RemoteMemory::apply_message(MemoryNodeId node, const memory::NodeMessage& message,
                                 ByteView frame) {
  if (is_superseded_ || (connections_[node.value].generation != generation_.statement.number &&
                         !std::holds_alternative<memory::GenerationReport>(message))) {
    if (const auto* report = std::get_if<memory::TableReport>(&message);
        report != nullptr && is_generation_fixed_ && !is_superseded_) {
      record_earlier_table(node, report->table);
    }
    return true;
  }
  NodeView& view = views_[node.value];
  return std::visit(
      Overloaded{
          [&](const memory::GenerationReport& report) {
            return apply_generation(node, report.generation.current);
          },
          [&](const memory::LogReport& report) {
            record_payload_bytes(node, report.run.registers.bytes.size());
            return view.apply_report(report);
          },
          [&](const memory::TableReport& report) { return apply_table(node, report.table); },
          [&](const memory::NodeChangesReport& report) { return apply_changes(node, report); },
          [&](const memory::CheckpointReport& report) {
            if (report.is_log_replaced) {
              send_frame(node, standing_requests_[memory::EchoRequest::kType]);
            }
            return view.apply_report(report);
          },
          [&](const memory::SyncReply& reply) {
            connections_[node.value].last_synced_id = reply.request_id;
            return true;
          },
          [&](const memory::PingReply& reply) {
            connections_[node.value].last_ping_id = reply.request_id;
            connections_[node.value].ping_wall_time = reply.wall_time;
            return true;
          },
          [&](const memory::WriteRefusal& refusal) {
            if (writer_ != nullptr) {
              writer_->on_write_refusal(node, refusal);
            }
            return writer_ != nullptr;
          },
          [&](const memory::StateRequest& request) {
            if (writer_ != nullptr) {
              writer_->on_state_request(node, request);
            }
            return writer_ != nullptr;
          },
          [](const memory::OperatorReply& /*reply*/) { return false; },
          [&](const auto& read_reply) {
            store_reply(node, read_reply.request_id, frame);
            return true;
          }},
      message);
}

bool RemoteMemory::apply_generation(MemoryNodeId node, const config::SignedGeneration& generation) {
  connections_[node.value].generation = generation.statement.number;
  if (generation.statement.number <= generation_.statement.number) {
    return true;
  }
  if (!generation.is_authentic(config_)) {
    return false;
  }
  for (NodeView& view : views_) {
    view = {};
  }
  if (is_generation_fixed_) {
    is_superseded_ = true;
    host_.write_log(
        wire::LogLevel::kWarning,
        fmt::format("history generation {} replaces generation {}; discarding all state",
                    generation.statement.number, generation_.statement.number));
  } else {
    generation_ = generation;
  }
  return true;
}

bool RemoteMemory::apply_table(MemoryNodeId node, const memory::PermissionTable& table) {
  NodeView& view = views_[node.value];
  const bool was_active = view.is_active();
  const Epoch previous_epoch = view.get_table().epoch;
  view.set_table(table);
  is_generation_fixed_ = is_generation_fixed_ || has_active_majority();
  if (!view.is_active()) {
    return true;
  }

  epoch_ = std::max(epoch_, table.epoch);

  update_watches();
  if (!was_active) {
    for (const auto& [type, frames] : standing_requests_) {
      send_frame(node, frames);
    }
  } else if (table.epoch != previous_epoch) {
    // The node dropped the echo if it arrived before its epoch did.
    send_frame(node, standing_requests_[memory::EchoRequest::kType]);
  }
  return true;
}

void RemoteMemory::record_earlier_table(MemoryNodeId node, const memory::PermissionTable& table) {
  Connection& connection = connections_[node.value];
  connection.is_active_in_earlier_generation = table.voting_state != memory::VotingState::kWaiting;
  const auto is_active_with_node = [&](const Connection& other) {
    return other.is_active_in_earlier_generation && other.generation == connection.generation;
  };
  if (std::ranges::count_if(connections_, is_active_with_node) >=
      config_.get_quorums().memory_majority) {
    earlier_majority_generation_ = connection.generation;
  }
}

bool RemoteMemory::apply_changes(MemoryNodeId node, const memory::NodeChangesReport& report) {
  const size_t known_count = membership_.get_change_count();
  const bool is_valid = std::ranges::all_of(report.changes, [&](const memory::NodeChange& entry) {
    return membership_.add_change(entry.change);
  });
  views_[node.value].set_changes(report.changes);
  if (membership_.get_change_count() != known_count) {
    dial_nodes();
  }
  return is_valid;
}

void RemoteMemory::store_reply(MemoryNodeId node, uint64_t request_id, ByteView frame) {
  for (const auto& reference : reads_) {
    const auto read = reference.lock();
    if (read && read->request_id == request_id && read->node == node) {
      read->replies.push_back(copy_bytes(frame));
      read->reply_format = host_.get_link_format(get_link(node));
    }
  }
}

}  // namespace fenceline::learner
