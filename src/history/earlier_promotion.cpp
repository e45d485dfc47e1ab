#include "history/earlier_promotion.h"

#include "base/error.h"
#include "history/batch_copier.h"

namespace fenceline::history {
namespace {

uint64_t get_number(const Result<NodeSource>& node) {
  return node ? get_generation_state(*node).get_number() : 0;
}

// Sends EnterGeneration again, which has reached too few nodes for any to vote. `entered` is the
// index of one of them. Returns false, and changes nothing, unless a majority has entered or holds
// the interrupted command's copy.
Result<bool> repeat_entry(const config::ClusterConfig& site, SiteNodes& nodes, size_t entered) {
  const size_t majority = site.get_quorums().memory_majority;
  NodeReader& reader = nodes.get_reader(entered);
  const config::SignedGeneration generation = reader.get_generation_report().generation.current;
  const uint64_t number = generation.statement.number;
  const auto start = reader.read_retained_checkpoint(memory::CheckpointSelector::kNewest, 0);
  FENCELINE_RETURN_IF_ERROR(start);
  const uint64_t end_batch = start->get_batch_count();
  const auto base =
      reader.read_retained_checkpoint(memory::CheckpointSelector::kBatchCountAtMost, end_batch - 1);
  FENCELINE_RETURN_IF_ERROR(base);
  const auto can_enter = [&](const NodeSource& node) {
    return get_generation_state(node).min_next_number == number &&
           node.view.get_checkpoint().batch_count >= base->get_batch_count();
  };
  if (std::cmp_less(
          std::ranges::count_if(nodes.get_nodes(),
                                [&](const auto& node) { return node && can_enter(*node); }),
          majority)) {
    return false;
  }
  nodes.run_step([&](NodeSource& node) -> Result<> {
    if (!can_enter(node)) {
      return make_error(ErrorCode::kUnavailable, "it lacks the copy for generation {}", number);
    }
    // The empty checkpoint only restarts the copy.
    return is_sealed(node) ? send_command(node, {memory::CopyCheckpoint{number}}) : Result<>();
  });
  BatchCopier copier(nodes, number, base->get_batch_count());
  for (uint64_t batch = base->get_batch_count(); batch < end_batch;) {
    // `reader` is gone if its node has failed a step.
    FENCELINE_CHECK(nodes.get_nodes()[entered].has_value());
    const Result<memory::PackedRegisters> run = reader.read_history(batch, end_batch);
    FENCELINE_RETURN_IF_ERROR(run);
    for (const ByteView value : *run) {
      FENCELINE_RETURN_IF_ERROR(copier.add_batch(value));
      ++batch;
    }
  }
  FENCELINE_RETURN_IF_ERROR(copier.flush_batches());
  return nodes
      .command_majority({memory::EnterGeneration{generation, start->certified.checkpoint,
                                                 start->state, memory::list_site_mirrors(site)}})
      .map([] { return true; });
}

}  // namespace

Result<std::optional<config::Generation>> complete_earlier_promotion(
    const config::ClusterConfig& site, const OperatorLog& log, SiteNodes& nodes) {
  const auto latest = std::ranges::max_element(nodes.get_nodes(), {}, get_number);
  if (config::get_generation_membership(get_number(*latest)) < site.get_membership_number()) {
    return std::nullopt;
  }
  const config::Generation generation = get_generation_state(**latest).current.statement;
  const size_t majority = site.get_quorums().memory_majority;
  size_t entered_count = 0;
  bool has_voted = false;
  for (const Result<NodeSource>& node : nodes.get_nodes()) {
    if (get_number(node) == generation.number) {
      ++entered_count;
      has_voted |= node->view.get_table().epoch != Epoch{generation.first_term + 1, 0};
    }
  }
  // A node that has entered is sealed again only by a later command, as `accept-loss` is.
  if (has_voted || entered_count >= majority || is_sealed(**latest)) {
    return generation;
  }
  // The old site may have traded since a withdrawal.
  const Result<bool> has_entered =
      log.withdrawn_generations.contains(generation.number)
          ? false
          : repeat_entry(site, nodes, latest - nodes.get_nodes().begin());
  FENCELINE_RETURN_IF_ERROR(has_entered);
  if (*has_entered) {
    return generation;
  }
  nodes.run_step([&](const NodeSource& node) -> Result<> {
    const uint64_t number = get_generation_state(node).get_number();
    if (config::get_generation_membership(number) < site.get_membership_number()) {
      return {};
    }
    return make_error(ErrorCode::kHistoryChanged,
                      "it has entered generation {}, which too few nodes can follow; start the "
                      "others, or else move its data directory away",
                      number);
  });
  return nodes.require_majority().map([] { return std::optional<config::Generation>(); });
}

const config::Generation* find_possibly_started_promotion(const config::ClusterConfig& site,
                                                          const OperatorLog& log,
                                                          const SiteNodes& nodes) {
  const auto first =
      log.generations.lower_bound(site.get_membership_number() * config::kGenerationsPerMembership);
  if (first == log.generations.end()) {
    return nullptr;
  }
  const auto has_original_store = [&](const Result<NodeSource>& node) {
    const uint64_t number = node ? get_generation_state(*node).first_operator_seal : 0;
    return number != 0 && number <= first->first;
  };
  const bool is_abandoned = std::ranges::count_if(nodes.get_nodes(), has_original_store) >=
                            site.get_quorums().memory_majority;
  return is_abandoned ? nullptr : &log.generations.rbegin()->second;
}

}  // namespace fenceline::history
