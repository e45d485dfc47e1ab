#include "memory/operator_service.h"

#include <algorithm>

#include "base/overloaded.h"
#include "config/change_description.h"
#include "memory/history/archive_holds.h"

namespace fenceline::memory {
namespace {

constexpr size_t kMaxPendingReplies = 256;

tl::unexpected<Error> make_signature_error() {
  return make_error(ErrorCode::kUnauthorized,
                    "the signature does not verify; sign with this cluster's operator key");
}

// Inserts `change` in order of number. Returns false if that number is present.
bool insert_change(ControlState& control, const config::SignedRegistryChange& change) {
  std::vector<NodeChange>& changes = control.node_changes;
  const uint64_t number = change.statement.number;
  const auto next = std::partition_point(changes.begin(), changes.end(), [&](const auto& other) {
    return other.change.statement.number < number;
  });
  if (next != changes.end() && next->change.statement.number == number) {
    return false;
  }
  changes.insert(next, {change, control.epoch});
  return true;
}

std::string describe_request(const OperatorRequest& request) {
  const Overloaded describe_command{
      [](const RetentionRule& rule) {
        return fmt::format(
            "set-retention --max-bytes {} --max-age {}{}", rule.max_bytes,
            rule.max_age / std::chrono::seconds(1),
            rule.min_age == Duration::zero()
                ? ""
                : fmt::format(" --min-age {}", rule.min_age / std::chrono::seconds(1)));
      },
      [](const ConfirmRetention& command) {
        return fmt::format("confirmation {} of the retention rule", command.number);
      },
      [](const SetArchiveHold& command) {
        return fmt::format("{} the archive hold of mirror-{}",
                           command.is_released ? "release" : "place", command.mirror.value);
      },
      [](config::ActivateFormat command) {
        return fmt::format("finalize-upgrade to format {}", command.format);
      },
      [](const AccessListUpdate& update) { return describe_access_list(update.list.statement); },
      [](VoteFromDisk /*command*/) { return std::string("vote-from-disk"); },
      [](VoteWithoutStandby /*command*/) { return std::string("vote-without-standby"); },
      [](const SealGeneration& command) {
        return fmt::format("accept-loss: seal for generation {}", command.next_number);
      },
      [](const CopyCheckpoint& command) {
        return fmt::format("accept-loss: copy the checkpoint at slot {}",
                           command.certified.checkpoint.seek_key);
      },
      [](const CopyBatches& command) {
        return fmt::format("accept-loss: copy batches from {}", command.first_batch);
      },
      [](const EnterGeneration& command) {
        return fmt::format("accept-loss: enter generation {} after slot {}",
                           command.generation.statement.number, command.checkpoint.seek_key);
      },
      [](const config::SignedRegistryChange& change) { return describe_change(change.statement); }};
  return std::visit(describe_command, request.command);
}

// Each node counts the commands that reach it, failed ones too, so a higher retention_version does
// not prove that an unconfirmed rule is the operator's latest.
bool should_adopt_retention(const ControlState& control, const ControlState& peer,
                            const PeerTable& peers, uint32_t majority) {
  // A sealed peer can hold the rule of a later generation that has abandoned this node's history.
  if (peer.is_sealed() && !control.is_sealed() &&
      !peer.retention.keeps_at_least(control.retention)) {
    return false;
  }
  if (peer.retention == control.retention || peer.retention_version.is_confirmed()) {
    return peer.retention_version > control.retention_version;
  }
  if (peer.retention.keeps_at_least(control.retention)) {
    return peer.retention_version >= control.retention_version;
  }
  const auto holds_rule = [&](const auto& entry) {
    return entry.second.status.control.retention == peer.retention;
  };
  return peer.retention_version > control.retention_version &&
         std::ranges::count_if(peers, holds_rule) >= majority;
}

}  // namespace

void OperatorService::handle_request(wire::LinkId link, const OperatorRequest& request) {
  if (replies_.size() == kMaxPendingReplies) {
    context_.host.close_link(link);
    return;
  }
  const Overloaded execute{
      [&](const RetentionRule& rule) { return set_retention(rule); },
      [&](const ConfirmRetention& command) { return confirm_retention(command); },
      [&](const SetArchiveHold& command) { return set_archive_hold(command); },
      [&](config::ActivateFormat command) { return activate_format(command.format); },
      [&](const AccessListUpdate& update) { return set_access_list(update.list); },
      [&](VoteFromDisk command) { return rejoin_.force_vote(command); },
      [&](VoteWithoutStandby command) { return standby_.force_permission(command); },
      [&](const SealGeneration& command) {
        return generations_.seal_generation(command, /*is_from_operator=*/true);
      },
      [&](const CopyCheckpoint& command) { return generations_.copy_checkpoint(command); },
      [&](const CopyBatches& command) { return generations_.copy_batches(command); },
      [&](const EnterGeneration& command) { return generations_.enter_generation(command); },
      [&](const config::SignedRegistryChange& change) { return replace_node(change); }};
  const Result<> result = std::visit(execute, request.command);
  const OperatorReply reply{result.has_value(), result ? "" : result.error().message};
  context_.host.write_log(result ? wire::LogLevel::kInfo : wire::LogLevel::kWarning,
                          result ? "operator command applied: " + describe_request(request)
                                 : fmt::format("operator command refused: {}: {}",
                                               describe_request(request), reply.message));
  replies_.push_back({link, context_.state.get_control_version(), reply});
}

void OperatorService::merge_settings(const ControlState& peer, const PeerTable& peers) {
  ControlState control = context_.state.get_control();
  bool has_changed =
      should_adopt_retention(control, peer, peers, context_.config.get_quorums().memory_majority);
  if (has_changed) {
    control.retention = peer.retention;
    control.retention_version = peer.retention_version;
  }
  for (const NodeChange& entry : peer.node_changes) {
    has_changed |= insert_change(control, entry.change);
  }
  for (const ArchiveHold& hold : peer.archive_holds) {
    has_changed |= raise_archive_hold(control.archive_holds, hold);
  }
  if (peer.active_format > control.active_format) {
    control.active_format = peer.active_format;
    has_changed = true;
  }
  if (peer.access_list.statement.version > control.access_list.statement.version) {
    control.access_list = peer.access_list;
    has_changed = true;
  }
  if (has_changed) {
    context_.state.write_settings(control);
  }
}

void OperatorService::send_replies() {
  while (!replies_.empty() &&
         replies_.front().control_version <= context_.state.get_published_control_version()) {
    context_.host.send(replies_.front().link, replies_.front().reply);
    replies_.pop_front();
  }
}

NodeSettings OperatorService::get_settings() const {
  const ControlState& control = context_.state.get_control();
  return {control.retention_version.command_count == 0 ? std::optional(control.retention)
                                                       : std::nullopt,
          add_configured_holds(control.archive_holds, context_.config), control.access_list};
}

Result<> OperatorService::set_retention(const RetentionRule& rule) {
  RetentionVersion version = context_.state.get_control().retention_version;
  ++version.command_count;
  return store_retention(rule, version);
}

Result<> OperatorService::confirm_retention(const ConfirmRetention& command) {
  const ControlState& control = context_.state.get_control();
  const RetentionVersion version{.confirmation_number = command.number};
  if (version > control.retention_version) {
    return store_retention(command.rule, version);
  }
  if (control.retention != command.rule) {
    return make_error(ErrorCode::kInvalidArgument, "a concurrent command has set another rule");
  }
  return {};
}

Result<> OperatorService::store_retention(const RetentionRule& rule, RetentionVersion version) {
  if (rule.max_age < Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "max_age is {} ns; give a positive age, or 0 for no limit",
                      rule.max_age.count());
  }
  if (rule.min_age < Duration::zero() ||
      (rule.max_age > Duration::zero() && rule.min_age > rule.max_age)) {
    return make_error(ErrorCode::kInvalidArgument, "min_age is {} ns; give 0 to max_age",
                      rule.min_age.count());
  }
  ControlState control = context_.state.get_control();
  control.retention = rule;
  control.retention_version = version;
  return store_control(control);
}

Result<> OperatorService::set_archive_hold(const SetArchiveHold& command) {
  ControlState control = context_.state.get_control();
  ArchiveHold hold =
      std::max(get_archive_hold(add_configured_holds(control.archive_holds, context_.config),
                                command.mirror, command.archive_number),
               {command.mirror, command.archive_number, command.generation, command.batch_count});
  if (!command.is_released && hold.archive_number > command.archive_number) {
    return make_error(ErrorCode::kInvalidArgument,
                      "mirror-{} has had the later archive_number {}; correct this machine's "
                      "clock, run `remove-mirror`, and add it again",
                      command.mirror.value, hold.archive_number);
  }
  hold.is_released |= command.is_released;
  return raise_archive_hold(control.archive_holds, hold) ? store_control(control) : Result<>();
}

Result<> OperatorService::activate_format(FormatLevel format) {
  ControlState control = context_.state.get_control();
  control.active_format = std::max(control.active_format, format);
  return store_control(control);
}

Result<> OperatorService::raise_access_list(const config::SignedAccessList& list) {
  if (list.statement.version <= context_.state.get_control().access_list.statement.version) {
    return {};
  }
  if (!list.is_authentic(context_.config)) {
    return make_signature_error();
  }
  ControlState control = context_.state.get_control();
  control.access_list = list;
  return store_control(control);
}

Result<> OperatorService::set_access_list(const config::SignedAccessList& list) {
  if (const uint64_t version = context_.state.get_control().access_list.statement.version;
      version > list.statement.version) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the node has the later access list {}, whose version is the time of its "
                      "command in nanoseconds; correct this machine's clock",
                      version);
  }
  return raise_access_list(list);
}

Result<> OperatorService::replace_node(const config::SignedRegistryChange& change) {
  if (!change.is_authentic(context_.config)) {
    return make_signature_error();
  }
  if (!std::holds_alternative<config::ReplaceNode>(change.statement.action)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "registry change {} concerns a client; send it to the replicas only",
                      change.statement.number);
  }
  ControlState control = context_.state.get_control();
  if (insert_change(control, change)) {
    return store_control(control);
  }
  const auto is_same = [&](const auto& other) {
    return other.change.signature == change.signature;
  };
  if (std::none_of(control.node_changes.begin(), control.node_changes.end(), is_same)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "another replacement has registry number {}; use the next number",
                      change.statement.number);
  }
  return {};
}

Result<> OperatorService::store_control(const ControlState& control) {
  if (standby_.is_replaced()) {
    return make_error(ErrorCode::kOutdatedGeneration,
                      "the node is sealed for the standby site; run `fenceline admin promote`, "
                      "and then repeat the command");
  }
  if (!context_.state.write_settings(control)) {
    return make_disk_full_error();
  }
  return {};
}

}  // namespace fenceline::memory
