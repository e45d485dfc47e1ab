// What a promotion does about the generations that interrupted commands have signed for its site.
//
// Thread: one. The functions block.
#pragma once

#include "history/site_nodes.h"

namespace fenceline::history {

// Returns the generation that an earlier command has started on `nodes`, after completing that
// start if necessary. Returns nullopt if the site needs a new generation: no node has entered one,
// or a minority has, and too few others can follow it.
[[nodiscard]] Result<std::optional<config::Generation>> complete_earlier_promotion(
    const config::ClusterConfig& site, const OperatorLog& log, SiteNodes& nodes);

// The last generation that an earlier command has signed for `site`, unless none of them can have
// traded. None of `nodes` has entered one, which proves that if a majority still has the stores
// that the first of those commands sealed.
[[nodiscard]] const config::Generation* find_possibly_started_promotion(
    const config::ClusterConfig& site, const OperatorLog& log, const SiteNodes& nodes);

}  // namespace fenceline::history
