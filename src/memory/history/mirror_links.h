// A memory node's links to the mirrors of its site. After a promotion they hold the only copy of
// the older history, until Backfill has copied it.
//
// Invariant: find_link returns only a link that is bound to a generation which shares the batch.
// Thread: the memory node's.
#pragma once

#include <map>

#include "memory/node_context.h"
#include "memory/protocol/history_summary.h"

namespace fenceline::memory {

class MirrorLinks {
 public:
  explicit MirrorLinks(NodeContext& context) : context_(context) {}

  // Dials NodeContext::site_mirrors, unless it already has. A node of the first site has none.
  void connect_mirrors();
  void add_link(wire::LinkId link, MirrorId id);
  void remove_link(wire::LinkId link);
  void handle_summary(MirrorId id, const HistorySummary& summary);

  [[nodiscard]] size_t get_count() const { return mirrors_.size(); }
  // Names each mirror without a link, with the address that is dialed.
  [[nodiscard]] std::vector<std::string> list_unreachable_mirrors() const;
  // The link to the mirror at `index`, if that mirror holds `batch`.
  [[nodiscard]] std::optional<wire::LinkId> find_link(size_t index, uint64_t batch) const;
  // Asks the mirror at `index` again, since it may have changed its generation.
  void renew_summary(size_t index);

 private:
  struct Mirror {
    MirrorId id;
    std::optional<wire::LinkId> link;
    // Absent while it is requested.
    std::optional<HistorySummary> summary;
    wire::Address address;
  };

  NodeContext& context_;
  std::vector<Mirror> mirrors_;
  bool has_dialed_ = false;
};

}  // namespace fenceline::memory
