// Submissions that arrived before an earlier one of their session. A datagram can be lost, or
// overtake a frame of the stream, and without this buffer its successors would be resent too.
//
// Limits: kMaxBytesPerClient and kMaxTotalBytes; beyond them a submission is discarded.
// Thread: its shard's.
#pragma once

#include <map>

#include <absl/container/flat_hash_map.h>

#include "session/client_protocol.h"

namespace fenceline::ingress {

class ReorderBuffer {
 public:
  // Above a correct client's window. With less, each resend would advance it by only one run.
  static constexpr size_t kMaxBytesPerClient = 8 * session::kMaxEntryRunBytes;
  static constexpr size_t kMaxTotalBytes = 32 * kMiB;

  struct EarlyRun {
    uint64_t first_sequence = 0;
    wire::CausalPath path;
    Bytes entries;
  };

  // Returns false if it discards `submission`, whose entries have at most kMaxBytesPerClient.
  bool store_run(ClientId client, const session::Submission& submission) {
    if (total_bytes_ + submission.entries.size() > kMaxTotalBytes) {
      return false;
    }
    ClientRuns& stored = clients_[client];
    if (stored.runs.size() == session::kMaxAttestationCount ||
        stored.byte_count + submission.entries.size() > kMaxBytesPerClient) {
      return false;
    }
    const auto [run, is_new] = stored.runs.try_emplace(submission.first_sequence);
    if (is_new) {
      run->second = {submission.first_sequence, submission.path, copy_bytes(submission.entries)};
      stored.byte_count += submission.entries.size();
      total_bytes_ += submission.entries.size();
    }
    return true;
  }

  // Removes the first run of `client` if it starts at or before `next_sequence`.
  [[nodiscard]] std::optional<EarlyRun> take_run(ClientId client, uint64_t next_sequence) {
    const auto found = clients_.empty() ? clients_.end() : clients_.find(client);
    if (found == clients_.end() || found->second.runs.begin()->first > next_sequence) {
      return std::nullopt;
    }
    ClientRuns& stored = found->second;
    EarlyRun run = std::move(stored.runs.extract(stored.runs.begin()).mapped());
    stored.byte_count -= run.entries.size();
    total_bytes_ -= run.entries.size();
    if (stored.runs.empty()) {
      clients_.erase(found);
    }
    return run;
  }

  void discard_runs(ClientId client) {
    if (const auto stored = clients_.extract(client)) {
      total_bytes_ -= stored.mapped().byte_count;
    }
  }

 private:
  struct ClientRuns {
    // By first sequence number; never empty.
    std::map<uint64_t, EarlyRun> runs;
    size_t byte_count = 0;
  };

  absl::flat_hash_map<ClientId, ClientRuns> clients_;
  size_t total_bytes_ = 0;
};

}  // namespace fenceline::ingress
