#include "memory/history/mirror_links.h"

#include <fmt/core.h>

namespace fenceline::memory {

void MirrorLinks::connect_mirrors() {
  if (std::exchange(has_dialed_, true) || context_.site_mirrors.empty()) {
    return;
  }
  for (const StandbyMirror& mirror : context_.site_mirrors) {
    mirrors_.push_back({.id = mirror.id, .address = mirror.address});
    context_.host.connect(to_principal(mirror.id), mirror.address, mirror.key);
  }
  // The nodes start at different mirrors.
  const auto offset = static_cast<ptrdiff_t>(context_.id.value % mirrors_.size());
  std::rotate(mirrors_.begin(), mirrors_.begin() + offset, mirrors_.end());
}

void MirrorLinks::add_link(wire::LinkId link, MirrorId id) {
  if (const auto mirror = std::ranges::find(mirrors_, id, &Mirror::id); mirror != mirrors_.end()) {
    mirror->link = link;
    mirror->summary.reset();
    context_.host.send(link, HistorySummaryRequest{});
  }
}

void MirrorLinks::remove_link(wire::LinkId link) {
  for (Mirror& mirror : mirrors_) {
    if (mirror.link == link) {
      mirror.link.reset();
      mirror.summary.reset();
    }
  }
}

void MirrorLinks::handle_summary(MirrorId id, const HistorySummary& summary) {
  if (const auto mirror = std::ranges::find(mirrors_, id, &Mirror::id); mirror != mirrors_.end()) {
    mirror->summary = summary;
  }
}

std::vector<std::string> MirrorLinks::list_unreachable_mirrors() const {
  std::vector<std::string> names;
  for (const Mirror& mirror : mirrors_) {
    if (!mirror.link) {
      names.push_back(fmt::format("mirror-{} at {}", mirror.id.value, to_string(mirror.address)));
    }
  }
  return names;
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
