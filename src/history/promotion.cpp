#include "history/promotion.h"

#include <fmt/format.h>

#include "base/error.h"
#include "config/standby.h"
#include "history/batch_copier.h"
#include "history/mirrored_history.h"
#include "history/standby_history.h"
#include "history/unplanned_history.h"

namespace fenceline::history {
namespace {

// The copy follows the running old site until a round is this small, or for this many rounds.
constexpr size_t kMaxLastRoundBytes = 4 * kMiB;
constexpr int kMaxRoundCount = 10;

// Sends EnterGeneration again, if it has reached too few nodes for any to vote. `entered` is the
// index of one of them. Only nodes that hold the interrupted command's copy take part.
Result<> repeat_entry(SiteNodes& nodes, size_t entered) {
  NodeReader& reader = nodes.get_reader(entered);
  const config::SignedGeneration generation = reader.get_generation_report().generation.current;
  const uint64_t number = generation.statement.number;
  const auto start = reader.read_retained_checkpoint(memory::CheckpointSelector::kNewest, 0);
  FENCELINE_RETURN_IF_ERROR(start);
  const uint64_t end_batch = start->get_batch_count();
  const auto base =
      reader.read_retained_checkpoint(memory::CheckpointSelector::kBatchCountAtMost, end_batch - 1);
  FENCELINE_RETURN_IF_ERROR(base);
  nodes.run_step([&](NodeSource& node) -> Result<> {
    if (get_generation_state(node).get_number() == number) {
      return {};
    }
    if (get_generation_state(node).min_next_number != number ||
        node.view.get_checkpoint().batch_count < base->get_batch_count()) {
      return make_error(ErrorCode::kUnavailable, "it lacks the copy for generation {}", number);
    }
    // The empty checkpoint only restarts the copy.
    return send_command(node, {memory::CopyCheckpoint{number}});
  });
  BatchCopier copier(nodes, number, base->get_batch_count());
  for (uint64_t batch = base->get_batch_count(); batch < end_batch;) {
    const Result<memory::PackedRegisters> run = reader.read_history(batch, end_batch);
    FENCELINE_RETURN_IF_ERROR(run);
    for (const ByteView value : *run) {
      FENCELINE_RETURN_IF_ERROR(copier.add_batch(value));
      ++batch;
    }
  }
  FENCELINE_RETURN_IF_ERROR(copier.flush_batches());
  return nodes.command_majority(
      {memory::EnterGeneration{generation, start->certified.checkpoint, start->state}});
}

// Returns nullopt unless an earlier command has made a node of `site` enter a generation.
Result<std::optional<config::Generation>> complete_earlier_promotion(
    const config::ClusterConfig& site, SiteNodes& nodes) {
  const auto get_number = [](const Result<NodeSource>& node) {
    return node ? get_generation_state(*node).get_number() : 0;
  };
  const auto latest = std::ranges::max_element(nodes.get_nodes(), {}, get_number);
  if (config::get_generation_membership(get_number(*latest)) < site.get_membership_number()) {
    return std::nullopt;
  }
  const config::Generation generation = get_generation_state(**latest).current.statement;
  size_t entered_count = 0;
  bool has_voted = false;
  for (const Result<NodeSource>& node : nodes.get_nodes()) {
    if (get_number(node) == generation.number) {
      ++entered_count;
      has_voted |= node->view.get_table().epoch != Epoch{generation.first_term + 1, 0};
    }
  }
  if (!has_voted && entered_count < site.get_quorums().memory_majority) {
    FENCELINE_RETURN_IF_ERROR(repeat_entry(nodes, latest - nodes.get_nodes().begin()));
  }
  return generation;
}

// As a BatchSource, it serves the batches of the standby's mirrors, then those of the old site's
// memory nodes, and then the tail of `unplanned_`.
class Promotion final : private BatchSource {
 public:
  Promotion(const PromotionOptions& options, const config::ClusterConfig& site, SiteNodes& nodes)
      : options_(options),
        site_(site),
        nodes_(nodes),
        old_nodes_(options.config, options.open_link, options.run_tasks),
        snapshot_(old_nodes_.take_snapshot(/*must_be_sealed=*/false)),
        builder_(site) {}

  Result<config::Generation> start_generation() {
    FENCELINE_RETURN_IF_ERROR(check_old_site("nothing was changed"));
    FENCELINE_RETURN_IF_ERROR(options_.can_use_incomplete_log ? Result<>()
                                                              : check_log_baseline(options_.log));
    FENCELINE_RETURN_IF_ERROR(open_mirrors());
    const Result<uint64_t> number = config::choose_generation_number(
        site_,
        std::max(find_highest_number(options_.log, nodes_.get_nodes()),
                 find_highest_number(options_.log, old_nodes_.get_nodes())),
        options_.now);
    FENCELINE_RETURN_IF_ERROR(number);
    number_ = *number;
    FENCELINE_RETURN_IF_ERROR(copy_checkpoint());
    FENCELINE_RETURN_IF_ERROR(follow_old_site());
    FENCELINE_RETURN_IF_ERROR(stop_old_site());
    return copy_last_batches()
        .and_then([&] { return enter_generation(); })
        .map_error([](const Error& error) {
          return Error{error.code,
                       error.message + "\nNo site trades until the command is repeated."};
        });
  }

 private:
  [[nodiscard]] bool has_recovery_base() const { return snapshot_ && snapshot_->is_complete(); }
  [[nodiscard]] const config::SignedGeneration& get_parent() const {
    return mirrors_.get_generation();
  }

  // `effect` says what a stop leaves behind.
  [[nodiscard]] Result<> check_old_site(std::string_view effect) const {
    if (has_recovery_base() || options_.is_old_site_stopped) {
      return {};
    }
    return make_error(
        ErrorCode::kUnavailable,
        "{}, because no intact majority of the old site's memory nodes answers. Start them and "
        "repeat the command. If that site is lost, make sure that it is stopped, and give up the "
        "orders that the standby lacks with --old-site-is-stopped{}",
        effect, describe_failures(snapshot_ ? snapshot_->get_sources() : old_nodes_.get_nodes()));
  }

  Result<> open_mirrors() {
    const std::vector<MirrorId> ids = options_.config.list_standby_mirrors();
    for (const MirrorId id : ids) {
      mirrors_.add_mirror(id, options_.open_link(site_, to_principal(id)));
    }
    mirrors_.read_summaries();
    if (2 * mirrors_.count_mirrors() < ids.size()) {
      return make_error(ErrorCode::kUnavailable,
                        "nothing was changed, because the command needs {} of the standby's "
                        "mirrors; start these and repeat it:\n  {}",
                        (ids.size() + 1) / 2, fmt::join(mirrors_.list_failures(), "\n  "));
    }
    config::SignedGeneration parent = mirrors_.find_latest_generation();
    if (snapshot_ && snapshot_->get_generation().statement.number >= parent.statement.number) {
      parent = snapshot_->get_generation();
    } else if (snapshot_) {
      snapshot_ = make_error(ErrorCode::kHistoryChanged, "the old site's nodes are outdated");
      FENCELINE_RETURN_IF_ERROR(check_old_site("nothing was changed"));
    }
    if (!options_.config.has_membership(
            config::get_generation_membership(parent.statement.number))) {
      return make_error(ErrorCode::kOutdatedGeneration,
                        "site {0} has already run history generation {1}, but none of its memory "
                        "nodes that answer holds it; start the others, and repeat the command",
                        site_.site, parent.statement.number);
    }
    mirrors_.set_generation(parent);
    return {};
  }

  Result<> copy_checkpoint() {
    base_ = mirrors_.read_checkpoint(UINT64_MAX);
    FENCELINE_RETURN_IF_ERROR(builder_.restore_checkpoint(base_));
    nodes_.run_step([&](NodeSource& node) -> Result<> {
      if (!can_enter_generation(node, get_parent().statement)) {
        return make_error(ErrorCode::kHistoryChanged,
                          "it holds a copy of an abandoned history; move its data directory away");
      }
      return send_command(node, {memory::SealGeneration{number_}});
    });
    copier_.emplace(nodes_, number_, base_.get_batch_count());
    return nodes_.command_majority(
        {memory::CopyCheckpoint{number_, get_parent(), base_.certified, base_.state}});
  }

  Result<> copy_batch(ByteView batch) {
    builder_.apply_batch(batch);
    return copier_->add_batch(batch);
  }

  Result<> copy_mirrored_batches() {
    mirrors_.read_summaries();
    if (mirrors_.find_latest_generation().statement.number > get_parent().statement.number) {
      return make_error(ErrorCode::kHistoryChanged,
                        "the old site has started another generation; repeat the command");
    }
    return mirrors_.visit_batches(builder_.get_batch_count(), mirrors_.get_batch_count(),
                                  std::bind_front(&Promotion::copy_batch, this));
  }

  // Leaves little to copy while no site trades, even if the mirrors lag.
  Result<> follow_old_site() {
    FENCELINE_RETURN_IF_ERROR(copy_mirrored_batches());
    if (has_recovery_base() && !std::ranges::any_of(old_nodes_.get_nodes(), [](const auto& node) {
          return node && is_sealed(*node);
        })) {
      const size_t max_byte_count = copier_->get_byte_count() + kMaxMirroredTailBytes;
      const Result<> copied = snapshot_->visit_batches(
          builder_.get_batch_count(), snapshot_->get_newest_checkpoint().batch_count,
          [&](ByteView batch) -> Result<> {
            if (copier_->get_byte_count() > max_byte_count) {
              return make_error(ErrorCode::kUnavailable, "they lack over {} MiB",
                                kMaxMirroredTailBytes / kMiB);
            }
            return copy_batch(batch);
          });
      FENCELINE_RETURN_IF_ERROR(nodes_.require_majority());
      if (!copied) {
        return make_error(
            ErrorCode::kUnavailable,
            "the old site continues, because the standby's mirrors are too far behind "
            "({}); wait until `fenceline status` shows one as current",
            copied.error().message);
      }
    }
    for (int round_count = 0; round_count < kMaxRoundCount; ++round_count) {
      const size_t byte_count = copier_->get_byte_count();
      FENCELINE_RETURN_IF_ERROR(copy_mirrored_batches());
      FENCELINE_RETURN_IF_ERROR(copier_->flush_batches());
      if (copier_->get_byte_count() - byte_count <= kMaxLastRoundBytes) {
        break;
      }
    }
    return {};
  }

  // The fence follows the seal, because it ends the mirrors' copy, and because a surviving node
  // keeps the old site from being silent until it is sealed.
  Result<> stop_old_site() {
    // A node whose reply is lost may be sealed too, so the snapshot decides.
    old_nodes_.run_step([&](NodeSource& node) {
      std::ignore = send_command(node, {memory::SealGeneration{number_}});
      const Result<> link_status = node.reader.get_link_status();
      return !link_status && link_status.error().code == ErrorCode::kTimeout ? link_status
                                                                             : Result<>();
    });
    snapshot_ = old_nodes_.take_snapshot(/*must_be_sealed=*/true);
    const uint64_t number = snapshot_ ? snapshot_->get_generation().statement.number : 0;
    if (number > get_parent().statement.number) {
      return make_error(ErrorCode::kHistoryChanged,
                        "the old site has started another generation; repeat the command");
    }
    if (snapshot_ && number < get_parent().statement.number) {
      snapshot_ = make_error(ErrorCode::kHistoryChanged, "the old site's nodes are outdated");
    }
    FENCELINE_RETURN_IF_ERROR(check_old_site("no site trades"));
    return options_.fence_standby(has_recovery_base());
  }

  Result<> copy_last_batches() {
    const Result<> mirrored = copy_mirrored_batches();
    if (has_recovery_base()) {
      const uint64_t end_batch = snapshot_->get_preserved_batch_count();
      if (builder_.get_batch_count() > end_batch) {
        return make_error(ErrorCode::kCorrupt,
                          "the standby holds {} batches, but the old site only {}, so its disks "
                          "were rolled back; stop that site, and use --old-site-is-stopped",
                          builder_.get_batch_count(), end_batch);
      }
      return snapshot_->visit_batches(builder_.get_batch_count(), end_batch, std::bind_front(&Promotion::copy_batch, this));
    }
    FENCELINE_RETURN_IF_ERROR(mirrored);
    return unplanned_.copy_batches();
  }

  // A mirror lacks only what the parent has lost, and what the old site's retention had removed.
  [[nodiscard]] uint64_t find_last_expired_slot(
      const std::vector<config::LostRange>& ranges) const {
    const config::Generation& parent = get_parent().statement;
    const auto parent_report = options_.log.reports.find(parent.number);
    uint64_t last_slot =
        parent_report == options_.log.reports.end() ? 0 : parent_report->second.last_expired_slot;
    for (const config::LostRange& range : ranges) {
      if (!config::LostHistory(parent).is_range_end(range.end.batch_count)) {
        last_slot = std::max(last_slot, range.end.last_slot);
      }
    }
    return ranges.empty() ? 0 : last_slot;
  }

  // The last generation that an earlier command has signed for this site, unless none of them can
  // have traded. No node that answers has entered one, which proves that if a majority still has
  // the stores that the first of those commands sealed.
  [[nodiscard]] const config::Generation* find_possibly_started_promotion() const {
    const auto& generations = options_.log.generations;
    const auto first =
        generations.lower_bound(site_.get_membership_number() * config::kGenerationsPerMembership);
    if (first == generations.end()) {
      return nullptr;
    }
    const auto has_original_store = [&](const Result<NodeSource>& node) {
      const uint64_t number = node ? get_generation_state(*node).first_operator_seal : 0;
      return number != 0 && number <= first->first;
    };
    const bool is_abandoned = std::ranges::count_if(nodes_.get_nodes(), has_original_store) >=
                              site_.get_quorums().memory_majority;
    return is_abandoned ? nullptr : &generations.rbegin()->second;
  }

  Result<GenerationPlan> plan_promotion() {
    if (mirrors_.count_mirrors() == 0) {
      return make_error(ErrorCode::kUnavailable, "no mirror of the standby answers:\n  {}",
                        fmt::join(mirrors_.list_failures(), "\n  "));
    }
    const session::StateMachine& machine = builder_.get_machine();
    const config::Generation& parent = get_parent().statement;
    const uint64_t last_slot = machine.get_last_slot();
    config::Generation generation =
        continue_generation(site_, number_, parent,
                            {parent.number, builder_.get_batch_count(), last_slot}, options_.log);
    const std::vector<config::LostRange> ranges = mirrors_.list_missing_ranges(
        {base_.get_batch_count(), base_.certified.checkpoint.seek_key});
    store_lost_ranges(ranges, generation);
    // Consumers cannot tell two continuations of one lineage apart.
    const config::Generation* earlier = find_possibly_started_promotion();
    const bool is_lossless = earlier == nullptr && has_recovery_base();
    if (earlier != nullptr) {
      options_.report_warning(fmt::format(
          "any orders of generation {}, which an earlier promotion has signed", earlier->number));
    }
    if (is_lossless) {
      config::mark_lossless(generation, parent);
    }
    GenerationPlan plan{
        .parent = get_parent(),
        .generation = config::sign_statement(generation, site_.id, options_.operator_key),
        .report = {.generation = number_,
                   .last_kept_slot = last_slot,
                   .last_decided_slot = last_slot,
                   .incomplete_history_slot =
                       ranges.empty() ? 0 : generation.surviving_origin.last_slot + 1,
                   .last_kept_time = machine.get_timestamp(),
                   .last_expired_slot = find_last_expired_slot(ranges),
                   .is_lossless = is_lossless}};
    FENCELINE_RETURN_IF_ERROR(
        append_operator_batches(site_, options_.operator_key, options_.log, *this, builder_, plan));
    return plan;
  }

  Result<config::Generation> enter_generation() {
    const Result<GenerationPlan> plan = plan_promotion();
    FENCELINE_RETURN_IF_ERROR(plan);
    for (const Bytes& batch : plan->tail) {
      FENCELINE_RETURN_IF_ERROR(copier_->add_batch(batch));
    }
    FENCELINE_RETURN_IF_ERROR(copier_->flush_batches());
    if (const FormatLevel format = builder_.get_machine().get_format_version();
        format > wire::kBaseFormat) {
      FENCELINE_RETURN_IF_ERROR(nodes_.command_majority({config::ActivateFormat{format}}));
    }
    FENCELINE_RETURN_IF_ERROR(save_plan(*plan, site_, options_.operator_key, options_.save_record));
    FENCELINE_RETURN_IF_ERROR(nodes_.command_majority({memory::EnterGeneration{
        plan->generation, plan->start.certified.checkpoint, plan->start.state}}));
    return plan->generation.statement;
  }

  LoadedCheckpoint read_checkpoint(uint64_t max_batch_count) override {
    return mirrors_.read_checkpoint(max_batch_count);
  }

  Result<> visit_batches(uint64_t first_batch, uint64_t end_batch,
                         const BatchVisitor& visit) override {
    const uint64_t first_tail_batch = unplanned_.get_first_tail_batch();
    const uint64_t stored_end = std::max(first_batch, std::min(end_batch, first_tail_batch));
    FENCELINE_RETURN_IF_ERROR(visit_stored_batches(first_batch, stored_end, visit));
    for (uint64_t batch = stored_end; batch < end_batch; ++batch) {
      FENCELINE_RETURN_IF_ERROR(visit(unplanned_.get_tail().at(batch - first_tail_batch)));
    }
    return {};
  }

  Result<> visit_stored_batches(uint64_t first_batch, uint64_t end_batch,
                                const BatchVisitor& visit) {
    const uint64_t mirrored_end = snapshot_ ? std::clamp(mirrors_.get_batch_count(), first_batch,
                                                         std::max(first_batch, end_batch))
                                            : end_batch;
    FENCELINE_RETURN_IF_ERROR(mirrors_.visit_batches(first_batch, mirrored_end, visit));
    return snapshot_ ? snapshot_->visit_batches(mirrored_end, end_batch, visit) : Result<>();
  }

  const PromotionOptions& options_;
  const config::ClusterConfig& site_;
  SiteNodes& nodes_;
  SiteNodes old_nodes_;
  // Of the old site.
  Result<ClusterSnapshot> snapshot_;
  StandbyHistory mirrors_;
  uint64_t number_ = 0;
  // The checkpoint that the nodes get. `builder_` and `copier_` have all later batches so far.
  LoadedCheckpoint base_;
  CheckpointBuilder builder_;
  std::optional<BatchCopier> copier_;
  UnplannedHistory unplanned_{{options_, snapshot_, mirrors_, nodes_, builder_, std::bind_front(&Promotion::copy_batch, this)}};
};

}  // namespace

Result<config::Generation> promote_standby(const PromotionOptions& options) {
  const config::ClusterConfig site = config::get_standby_config(options.config);
  SiteNodes nodes(site, options.open_link, options.run_tasks);
  FENCELINE_RETURN_IF_ERROR(nodes.require_majority());
  const Result<std::optional<config::Generation>> earlier = complete_earlier_promotion(site, nodes);
  FENCELINE_RETURN_IF_ERROR(earlier);
  if (const std::optional<config::Generation>& generation = *earlier) {
    return *generation;
  }
  return Promotion(options, site, nodes).start_generation();
}

}  // namespace fenceline::history
