// Refills RecentEntries after a restore from a checkpoint, which names each client's last entries
// but does not hold them. The replica asks all peers for those records, so that resumptions need no
// replay after a rolling restart.
//
// Invariant: it accepts only a record that a witness quorum of peers in its generation has sent.
// Limit: one request per peer, which is answered at a fraction of min_leader_bytes_per_second.
// Thread: the core thread.
#pragma once

#include <map>

#include "sequencer/peer_table.h"
#include "sequencer/recent_entries.h"

namespace fenceline::sequencer {

// Replaces the sender's previous request. A record that would need a replay gets no reply.
struct RecordRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 64;
  std::vector<uint64_t> entry_numbers;
  FENCELINE_FIELDS(entry_numbers)
};

struct RecordReply {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 65;
  uint64_t generation = 0;
  EntryRecord record;
  FENCELINE_FIELDS(generation, record)
};

using RecordMessage = std::variant<RecordRequest, RecordReply>;

class RecordExchange {
 public:
  RecordExchange(const ReplicaContext& context, const PeerTable& peers, RecentEntries& entries);

  // The state has been replaced by a checkpoint.
  void on_restore();
  // Returns false unless `frame` is a valid RecordMessage.
  [[nodiscard]] bool handle_frame(wire::LinkId link, ReplicaId sender, ByteView frame);
  TimePoint poll();

 private:
  struct Transfer {
    // Carried this replica's request.
    wire::LinkId request_link;
    // Carried the peer's request, of which `requested_numbers` remain.
    wire::LinkId reply_link;
    std::vector<uint64_t> requested_numbers;
    TimePoint next_reply_time;
  };

  void handle_reply(ReplicaId sender, const RecordReply& reply);
  void send_request(ReplicaId replica);
  TimePoint send_replies(Transfer& transfer);

  const ReplicaContext& context_;
  const PeerTable& peers_;
  RecentEntries& entries_;
  // Indexed by replica.
  std::vector<Transfer> transfers_;
  // By entry number: the digest of the record that each peer has sent.
  std::map<uint64_t, std::map<ReplicaId, crypto::Digest>> missing_records_;
};

}  // namespace fenceline::sequencer
