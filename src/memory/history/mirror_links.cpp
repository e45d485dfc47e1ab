#include "memory/history/mirror_links.h"

namespace fenceline::memory {

MirrorLinks::MirrorLinks(NodeContext& context) : context_(context) {
  for (const auto& [id, mirror] : context.config.mirrors) {
    if (!mirror.site.empty() && mirror.site == context.config.site) {
      mirrors_.push_back({id});
    }
  }
  // The nodes start at different mirrors.
  if (!mirrors_.empty()) {
    const auto offset = static_cast<ptrdiff_t>(context.id.value % mirrors_.size());
    std::rotate(mirrors_.begin(), mirrors_.begin() + offset, mirrors_.end());
  }
}

void MirrorLinks::connect_mirrors() {
  if (std::exchange(has_dialed_, true)) {
    return;
  }
  for (const Mirror& mirror : mirrors_) {
    const config::NodeConfig& node = context_.config.mirrors.at(mirror.id).node;
    context_.host.connect(to_principal(mirror.id), node.get_address(), node.key);
  }
}

void MirrorLinks::add_link(wire::LinkId link, MirrorId id) {
  if (const auto mirror = std::ranges::find(mirrors_, id, &Mirror::id); mirror != mirrors_.end()) {
    *mirror = {id, link};
    context_.host.send(link, HistorySummaryRequest{});
  }
}

void MirrorLinks::remove_link(wire::LinkId link) {
  for (Mirror& mirror : mirrors_) {
    if (mirror.link == link) {
      mirror = {mirror.id};
    }
  }
}

void MirrorLinks::handle_summary(MirrorId id, const HistorySummary& summary) {
  if (const auto mirror = std::ranges::find(mirrors_, id, &Mirror::id); mirror != mirrors_.end()) {
    mirror->summary = summary;
  }
}

std::optional<wire::LinkId> MirrorLinks::find_link(size_t index, uint64_t batch) const {
  const Mirror& mirror = mirrors_[index];
  const config::Generation& generation = context_.state.get_generation().current.statement;
  return mirror.summary && mirror.summary->holds_batch(generation, batch) ? mirror.link
                                                                          : std::nullopt;
}

void MirrorLinks::renew_summary(size_t index) {
  Mirror& mirror = mirrors_[index];
  if (mirror.link && std::exchange(mirror.summary, std::nullopt)) {
    context_.host.send(*mirror.link, HistorySummaryRequest{});
  }
}

}  // namespace fenceline::memory
