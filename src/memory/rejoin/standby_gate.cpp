#include "memory/rejoin/standby_gate.h"

#include "config/mirror_key.h"

namespace fenceline::memory {
namespace {

// The StandbyRecord::version of the list with this grant number. The next version stays free for
// the operator's statement that the standby no longer exists.
constexpr uint64_t get_record_version(uint64_t number) { return 2 * number + 1; }

}  // namespace

void StandbyGate::add_link(wire::LinkId link, MirrorId mirror) {
  if (std::ranges::count(mirrors_, mirror, &StandbyMirror::id) > 0) {
    links_[link] = {};
  }
}

bool StandbyGate::handle_reply(wire::LinkId link, ByteView frame) {
  const auto message = wire::decode_message<std::variant<VotePermissionReply>>(
      frame, context_.host.get_link_format(link));
  if (!message) {
    return false;
  }
  const auto& [permission, promotion] = std::get<VotePermissionReply>(*message);
  links_.at(link).permission = permission;
  if (!promotion) {
    return true;
  }
  const uint64_t number = promotion->statement.number;
  if (context_.config.has_membership(config::get_generation_membership(number)) ||
      !promotion->is_authentic(context_.config)) {
    return false;
  }
  promotion_number_ = number;
  return true;
}

bool StandbyGate::handle_contacts(Principal sender, const StandbyContacts& contacts) {
  if (contacts.mirrors.empty() || contacts.mirrors.size() > kMaxMirrorCount ||
      std::ranges::max(contacts.mirrors, {}, &StandbyMirror::id).id.value >= kMaxMirrorCount) {
    return false;
  }
  const auto grant =
      config::decode_mirror_grant(contacts.sender_key ? contacts.sender_key->version : 0);
  if (grant && (!grant->is_standby ||
                config::identify_mirror(context_.config, *contacts.sender_key) != sender)) {
    return false;
  }
  // A list of release 0.4.0 has no number, so it counts only if the node knows of no standby.
  const StandbyRecord& newest = find_newest_record();
  const uint64_t version = grant ? get_record_version(grant->number)
                                 : newest.version + (newest.contacts.mirrors.empty() ? 1 : 0);
  if (contacts.membership == context_.config.get_membership_number() &&
      version > find_newest_record().version) {
    // The mirror repeats its message on its next link, and the peers pass it on.
    std::ignore = store_record({version, {contacts.membership, contacts.mirrors}});
  }
  return true;
}

Result<> StandbyGate::force_permission(const VoteWithoutStandby& command) {
  if (is_replaced()) {
    return make_error(ErrorCode::kOutdatedGeneration,
                      "the standby was promoted, so this node never votes again");
  }
  const uint64_t version = std::max(find_newest_record().version, get_record_version(file_number_));
  if (command.should_forget_standby && !store_record({version + 1})) {
    return make_disk_full_error();
  }
  context_.has_site_permission = true;
  return {};
}

void StandbyGate::update_permission() {
  if (promotion_number_ != 0) {
    generations_.seal_at_least(promotion_number_);
  }
  if (const StandbyRecord& newest = find_newest_record();
      newest.version > context_.state.get_control().standby.version) {
    std::ignore = store_record(newest);
  }
  connect_mirrors();
  if (is_replaced()) {
    context_.has_site_permission = false;
  } else if (!context_.has_site_permission) {
    const std::string_view source = find_permission();
    context_.has_site_permission = !source.empty();
    if (context_.has_site_permission && !mirrors_.empty()) {
      context_.host.write_log(wire::LogLevel::kInfo,
                              fmt::format("the node may vote, because {}", source));
    }
  }
  const bool is_awaiting = !context_.has_site_permission && !mirrors_.empty();
  if (!std::exchange(context_.is_awaiting_standby, is_awaiting) && is_awaiting) {
    context_.host.write_log(
        wire::LogLevel::kInfo,
        fmt::format("voting only once running peers, or {} mirrors of the standby site, confirm "
                    "that the standby was not promoted",
                    get_permission_quorum(mirrors_.size())));
  }
  send_requests();
}

void StandbyGate::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("awaiting_standby", context_.is_awaiting_standby);
  metrics.add_gauge("site_replaced", is_replaced());
  metrics.add_gauge("standby_mirrors", mirrors_.size());
  const StandbyRecord& stored = context_.state.get_published_control().standby;
  metrics.add_gauge("standby_number", stored.version / 2);
  metrics.add_gauge("standby_checksum", compute_standby_checksum(stored.contacts.mirrors));
  metrics.add_gauge("standby_answers", count_replies(VotePermission::kGranted),
                    {"kind", "granted"});
  metrics.add_gauge("standby_answers", count_replies(VotePermission::kFenced), {"kind", "fenced"});
}

bool StandbyGate::is_replaced() const {
  const uint64_t number =
      std::max(promotion_number_, context_.state.get_generation().min_next_number);
  return !context_.config.has_membership(config::get_generation_membership(number));
}

const StandbyRecord& StandbyGate::find_newest_record() const {
  const StandbyRecord* newest = &context_.state.get_control().standby;
  for (const auto& [id, peer] : peers_) {
    const StandbyRecord& other = peer.status.control.standby;
    newest = other.version > newest->version ? &other : newest;
  }
  return *newest;
}

bool StandbyGate::store_record(const StandbyRecord& record) {
  ControlState control = context_.state.get_control();
  control.standby = record;
  return context_.state.write_settings(control);
}

void StandbyGate::connect_mirrors() {
  const auto& [version, stored] = find_newest_record();
  const bool is_stored_valid = !stored.mirrors.empty() &&
                               stored.membership == file_contacts_.membership &&
                               version >= get_record_version(file_number_);
  const StandbyContacts none;
  const std::vector<StandbyMirror>& mirrors = is_replaced()     ? none.mirrors
                                              : is_stored_valid ? stored.mirrors
                                                                : file_contacts_.mirrors;
  if (mirrors == mirrors_) {
    return;
  }
  for (const StandbyMirror& mirror : std::exchange(mirrors_, mirrors)) {
    context_.host.disconnect(to_principal(mirror.id));
  }
  links_.clear();
  for (const StandbyMirror& mirror : mirrors_) {
    context_.host.connect(to_principal(mirror.id), mirror.address, mirror.key);
  }
}

void StandbyGate::send_requests() {
  const TimePoint now = context_.host.get_time();
  for (auto& [link, state] : links_) {
    if (now >= state.next_request_time && context_.host.get_backlog_bytes(link) == 0) {
      state.next_request_time = now + kPermissionRequestInterval;
      context_.host.send(
          link, VotePermissionRequest{file_contacts_.membership, context_.has_site_permission});
    }
  }
}

size_t StandbyGate::count_replies(VotePermission permission) const {
  return std::ranges::count(links_, permission,
                            [](const auto& entry) { return entry.second.permission; });
}

std::string_view StandbyGate::find_permission() const {
  if (mirrors_.empty()) {
    // A node that votes has heard enough peers to know of a standby that a majority has stored.
    const bool is_voting =
        !context_.state.get_control().is_waiting && !context_.is_store_unconfirmed;
    return is_voting ? "the site has no standby" : "";
  }
  if (count_replies(VotePermission::kGranted) >= get_permission_quorum(mirrors_.size())) {
    return "the standby has confirmed that it was not promoted";
  }
  const uint32_t permitted_count = std::ranges::count_if(
      peers_, [](const auto& entry) { return entry.second.status.has_site_permission; });
  const uint32_t other_count = context_.config.get_memory_node_count() - permitted_count;
  return other_count < context_.config.get_quorums().memory_majority ? "the site has not stopped"
                                                                     : "";
}

}  // namespace fenceline::memory
