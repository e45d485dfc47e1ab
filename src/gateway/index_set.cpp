#include "gateway/index_set.h"

#include "base/error.h"
#include "gateway/index_directory.h"
#include "gateway/session_name.h"

namespace fenceline::gateway {

Result<std::unique_ptr<IndexSet>> IndexSet::create(IndexSetOptions options,
                                                   const MessageRule& rule) {
  Result<FileDescriptor> lock = lock_index_directory(options.directory);
  FENCELINE_RETURN_IF_ERROR(lock);
  std::unique_ptr<IndexSet> indexes(new IndexSet(std::move(options), std::move(*lock)));
  Result<std::unique_ptr<StreamIndex>> index =
      indexes->create_index(rule, indexes->options_.write_log);
  FENCELINE_RETURN_IF_ERROR(index);
  indexes->client_index_ = std::move(*index);
  return indexes;
}

Result<> IndexSet::add_drop_copies(const LoginTable& feeds) {
  std::map<std::string, std::string> usernames;
  for (const auto& [username, login] : feeds) {
    if (login.drop_copy) {
      usernames.emplace(format_name(*login.drop_copy), username);
    }
  }
  const std::lock_guard lock(mutex_);
  for (const auto& entry : drop_copies_) {
    usernames.emplace(entry.first, "");
  }
  if (usernames.size() > kMaxDropCopyCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a gateway serves at most {} different drop copies, and removed ones count "
                      "until its restart; these are {}, so move some to another gateway",
                      kMaxDropCopyCount, usernames.size());
  }
  for (const auto& [name, username] : usernames) {
    if (!drop_copies_.contains(name)) {
      const std::string prefix = fmt::format("drop copy {}: ", username);
      Result<std::unique_ptr<StreamIndex>> index =
          create_index(feeds.at(username).drop_copy.value_or(MessageRule{}),
                       [this, prefix](LogLevel level, std::string_view message) {
                         options_.write_log(level, prefix + std::string(message));
                       });
      FENCELINE_RETURN_IF_ERROR(index);
      drop_copies_[name].index = std::move(*index);
    }
    drop_copies_.at(name).username = username;
  }
  return {};
}

void IndexSet::set_overdue_slot(uint64_t slot) {
  client_index_->set_overdue_slot(slot);
  for (const auto& [name, drop_copy] : drop_copies_) {
    drop_copy.index->set_overdue_slot(slot);
  }
}

StreamIndex& IndexSet::get_index(const Login& login) const {
  if (!login.drop_copy) {
    return *client_index_;
  }
  const std::string name = format_name(*login.drop_copy);
  const std::lock_guard lock(mutex_);
  return *drop_copies_.at(name).index;
}

void IndexSet::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("gateway_index_ready", client_index_->is_ready() ? 1 : 0);
  metrics.add_gauge("gateway_index_slot", client_index_->get_last_slot());
  const std::lock_guard lock(mutex_);
  for (const auto& [name, drop_copy] : drop_copies_) {
    if (const StreamIndex& index = *drop_copy.index; !drop_copy.username.empty()) {
      const bool is_ready =
          index.is_ready() && index.can_number_messages() && index.find_disk_problem().empty();
      metrics.add_gauge("gateway_drop_copy_ready", is_ready ? 1 : 0, {"feed", drop_copy.username});
    }
  }
}

std::string IndexSet::format_name(const MessageRule& rule) const {
  const StreamKind kind = rule.is_drop_copy() ? StreamKind::kDropCopy : StreamKind::kCombined;
  return SessionNames(options_.cluster_id, kind, rule).format_name(/*generation=*/0);
}

Result<std::unique_ptr<StreamIndex>> IndexSet::create_index(const MessageRule& rule,
                                                            LogWriter write_log) const {
  const std::string file_name =
      fmt::format("{}-{}-{}.sqlite", rule.is_drop_copy() ? "drop-copy" : "index",
                  kIndexFormatVersion, format_name(rule));
  return StreamIndex::create(
      options_.cluster, {options_.directory / file_name, options_.max_bytes, rule, options_.source},
      std::move(write_log));
}

}  // namespace fenceline::gateway
