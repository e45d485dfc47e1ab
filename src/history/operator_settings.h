// The operator's settings that a new generation inherits: the archives' holds and releases, the
// access list, and the retention rule. It merges the operator's files with what memory nodes store.
//
// Invariants: of each setting, the one with the highest number wins. The holds are placed before
// the rule, and a rule that no intact majority has shown as confirmed is never placed.
// Thread: any; read_node can run concurrently.
#pragma once

#include <mutex>

#include "history/operator_log.h"
#include "history/site_nodes.h"

namespace fenceline::history {

class OperatorSettings {
 public:
  OperatorSettings(const config::ClusterConfig& config, const OperatorLog& log);

  void add_access_list(const config::SignedAccessList& list);
  // Merges the holds and the access list of a node, and returns the node's reply.
  [[nodiscard]] Result<memory::RetentionEstimate> read_node(NodeReader& reader);
  // Raises each unreleased hold of no batch, which stands for a new archive, to its entry of
  // `starts`. Call it after read_node.
  void add_archive_starts(const std::vector<memory::ArchiveHold>& starts);
  // Places the holds and the access list on a sealed node that read_node has read.
  [[nodiscard]] Result<> place_on_node(NodeReader& reader) const;

  // Reads the sealed nodes of the site that a promotion replaces. Returns whether they show the
  // retention rule that is in effect, for which their majority must be intact.
  [[nodiscard]] bool read_old_site(SiteNodes& nodes, bool is_majority_intact);
  // Places all settings on a majority. Without a known rule the nodes keep all history, so the rule
  // of an abandoned promotion does not stay.
  [[nodiscard]] Result<> place_on_new_site(SiteNodes& nodes);

 private:
  std::mutex mutex_;
  uint32_t majority_;
  // The highest confirmation number of the log and of the nodes that were read.
  uint32_t retention_number_;
  memory::NodeSettings settings_;
};

}  // namespace fenceline::history
