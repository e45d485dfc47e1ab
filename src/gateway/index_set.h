// A gateway's indexes: one for the streams of all clients, and one for each different drop copy.
// A drop copy thus reads its history without delaying any other stream, and its numbering does not
// depend on the other logins.
//
// Limit: kMaxDropCopyCount. An index runs until the destruction, also after its login is removed.
// Thread: the creator's; the const methods are thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "base/file_descriptor.h"
#include "base/metrics.h"
#include "config/cluster_config.h"
#include "gateway/logins.h"
#include "gateway/stream_index.h"

namespace fenceline::gateway {

struct IndexSetOptions {
  Cluster cluster;
  StreamSource source;
  config::ClusterId cluster_id;
  std::filesystem::path directory;
  // Of each index.
  uint64_t max_bytes = 0;
  LogWriter write_log;
};

class IndexSet {
 public:
  // Each is a subscriber with two threads.
  static constexpr size_t kMaxDropCopyCount = 16;

  // Locks the directory, and starts the index of the clients.
  [[nodiscard]] static Result<std::unique_ptr<IndexSet>> create(IndexSetOptions options,
                                                                const MessageRule& rule);

  // Starts the indexes that the drop copies of `feeds` lack.
  [[nodiscard]] Result<> add_drop_copies(const LoginTable& feeds);
  // See StreamIndex::set_overdue_slot.
  void set_overdue_slot(uint64_t slot);

  [[nodiscard]] StreamIndex& get_client_index() const { return *client_index_; }
  // A drop copy must have passed add_drop_copies.
  [[nodiscard]] StreamIndex& get_index(const Login& login) const;
  void collect_metrics(Metrics& metrics) const;

 private:
  struct DropCopy {
    std::unique_ptr<StreamIndex> index;
    // Of the first login that uses it. Empty if none does.
    std::string username;
  };

  IndexSet(IndexSetOptions options, FileDescriptor lock)
      : options_(std::move(options)), directory_lock_(std::move(lock)) {}

  [[nodiscard]] std::string format_name(const MessageRule& rule) const;
  [[nodiscard]] Result<std::unique_ptr<StreamIndex>> create_index(const MessageRule& rule,
                                                                  LogWriter write_log) const;

  IndexSetOptions options_;
  FileDescriptor directory_lock_;
  std::unique_ptr<StreamIndex> client_index_;
  mutable std::mutex mutex_;
  // By format_name.
  std::map<std::string, DropCopy> drop_copies_;
};

}  // namespace fenceline::gateway
