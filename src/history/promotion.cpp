#include "history/promotion.h"

#include <fmt/format.h>

#include "base/error.h"
#include "config/standby.h"
#include "history/batch_copier.h"
#include "history/earlier_promotion.h"
#include "history/operator_settings.h"
#include "history/retained_history.h"
#include "history/standby_history.h"
#include "memory/protocol/standby_protocol.h"

namespace fenceline::history {
namespace {

// The copy follows the trading old site until a round is this small, or until this many rounds have
// failed to shrink. The last round estimates the pause.
constexpr size_t kMaxLastRoundBytes = 4 * kMiB;
constexpr int kMaxStalledRoundCount = 3;
constexpr std::chrono::seconds kMaxLastRoundTime(2);

struct CopyRound {
  size_t byte_count = 0;
  Duration duration{};
};

// As a BatchSource, it serves the batches of the standby's mirrors, and then those of the old
// site's memory nodes.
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
    FENCELINE_RETURN_IF_ERROR(
        options_.planner.can_use_incomplete_log ? Result<>() : check_log_baseline(options_.log));
    FENCELINE_RETURN_IF_ERROR(open_mirrors());
    const std::set<uint64_t>& withdrawn = options_.log.withdrawn_generations;
    const Result<uint64_t> number = config::choose_generation_number(
        site_,
        std::max({withdrawn.empty() ? 0 : *withdrawn.rbegin(),
                  find_highest_number(options_.log, nodes_.get_nodes()),
                  find_highest_number(options_.log, old_nodes_.get_nodes())}),
        options_.now);
    FENCELINE_RETURN_IF_ERROR(number);
    number_ = *number;
    FENCELINE_RETURN_IF_ERROR(has_recovery_base() ? Result<>() : get_planner().check_plan(number_));
    return seal_standby_nodes()
        .and_then([&] { return has_recovery_base() ? copy_checkpoint() : Result<>(); })
        .and_then([&] { return prepare_stop(); })
        .and_then([&] { return stop_old_site(); })
        .and_then(
            [&] { return has_recovery_base() ? copy_recovery_base() : copy_surviving_history(); })
        .and_then([&](const GenerationPlan& plan) { return enter_generation(plan); })
        .map_error([&](const Error& error) {
          return Error{error.code, error.message + describe_effect()};
        });
  }

 private:
  [[nodiscard]] bool has_recovery_base() const { return snapshot_ && snapshot_->is_complete(); }
  [[nodiscard]] const config::SignedGeneration& get_parent() const {
    return mirrors_.get_generation();
  }

  // An interrupted command can have sealed so many nodes that the others are no majority.
  [[nodiscard]] bool is_sealed_already() const {
    const auto is_node_sealed = [](const Result<NodeSource>& node) {
      return node && is_sealed(*node);
    };
    return std::ranges::count_if(old_nodes_.get_nodes(), is_node_sealed) >
           options_.config.get_memory_node_count() - options_.config.get_quorums().memory_majority;
  }

  // The end of the message of a failed step.
  [[nodiscard]] std::string describe_effect() const {
    if (is_old_site_sealed_) {
      return "\nNo site trades until the command is repeated.";
    }
    return has_tried_seal_ ? "" : "\nThis command has not stopped the old site.";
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

  // The fence needs the same quorum.
  [[nodiscard]] Result<> check_mirror_quorum() const {
    const size_t quorum = memory::get_fence_quorum(options_.config.list_standby_mirrors().size());
    if (mirrors_.count_mirrors() < quorum) {
      return make_error(ErrorCode::kUnavailable,
                        "the command needs {} of the standby's mirrors; start these and repeat "
                        "it:{}",
                        quorum, mirrors_.describe_failures());
    }
    return {};
  }

  Result<> open_mirrors() {
    for (const MirrorId id : options_.config.list_standby_mirrors()) {
      mirrors_.add_mirror(id, options_.open_link(site_, to_principal(id)));
    }
    mirrors_.read_summaries();
    if (const Result<> quorum = check_mirror_quorum(); !quorum) {
      return make_error(quorum.error().code, "nothing was changed, because {}",
                        quorum.error().message);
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

  Result<> seal_standby_nodes() {
    nodes_.run_step([&](NodeSource& node) -> Result<> {
      if (!can_enter_generation(node, get_parent().statement)) {
        return make_error(ErrorCode::kHistoryChanged,
                          "it holds a copy of an abandoned history; move its data directory away");
      }
      return seal_node(node, number_);
    });
    return nodes_.require_majority();
  }

  Result<> copy_checkpoint() {
    Result<LoadedCheckpoint> base = retained_.copy_missing_history(number_);
    FENCELINE_RETURN_IF_ERROR(base);
    base_ = std::move(*base);
    FENCELINE_RETURN_IF_ERROR(builder_.restore_checkpoint(base_));
    copier_.emplace(nodes_, number_, base_.get_batch_count());
    return nodes_.command_majority(
        {memory::CopyCheckpoint{number_, get_parent(), base_.certified, base_.state}});
  }

  Result<> copy_batch(ByteView batch) {
    builder_.apply_batch(batch);
    return copier_->add_batch(batch);
  }

  Result<> read_mirror_summaries() {
    mirrors_.read_summaries();
    if (mirrors_.find_latest_generation().statement.number > get_parent().statement.number) {
      return make_error(ErrorCode::kHistoryChanged,
                        "the mirrors have entered another generation; repeat the command");
    }
    return {};
  }

  // Copies up to `end_batch`, and beyond it what the mirrors hold.
  Result<> copy_batches(uint64_t end_batch) {
    return visit_batches(builder_.get_batch_count(),
                         std::max(end_batch, mirrors_.get_batch_count()),
                         std::bind_front(&Promotion::copy_batch, this));
  }

  // Checks both sites' quorums and the older history, and copies what has been decided since.
  Result<CopyRound> run_copy_round() {
    Result<ClusterSnapshot> snapshot = old_nodes_.take_snapshot(/*must_be_sealed=*/false);
    if (!snapshot || !snapshot->is_complete() ||
        snapshot->get_generation().statement.number != get_parent().statement.number) {
      return make_error(
          ErrorCode::kUnavailable,
          "no intact majority of the old site's memory nodes answers in history "
          "generation {} any more; repeat the command{}",
          get_parent().statement.number,
          describe_failures(snapshot ? snapshot->get_sources() : old_nodes_.get_nodes()));
    }
    snapshot_ = std::move(snapshot);
    FENCELINE_RETURN_IF_ERROR(read_mirror_summaries());
    FENCELINE_RETURN_IF_ERROR(check_mirror_quorum());
    Result<std::vector<config::LostRange>> absent = retained_.list_absent_ranges();
    FENCELINE_RETURN_IF_ERROR(absent);
    checked_ranges_ = {std::move(*absent), mirrors_.count_mirrors()};
    const TimePoint start_time = options_.get_time();
    const size_t byte_count = copier_->get_byte_count();
    FENCELINE_RETURN_IF_ERROR(copy_batches(snapshot_->get_decided_batch_count()));
    FENCELINE_RETURN_IF_ERROR(copier_->flush_batches());
    return CopyRound{copier_->get_byte_count() - byte_count, options_.get_time() - start_time};
  }

  // Leaves little to copy while no site trades. A round can fail because the old site has trimmed
  // its logs or changed its leader meanwhile.
  Result<> follow_old_site() {
    size_t min_byte_count = SIZE_MAX;
    for (int stalled_count = 0;;) {
      const Result<CopyRound> round = run_copy_round();
      FENCELINE_RETURN_IF_ERROR(nodes_.require_majority());
      if (round && round->byte_count <= kMaxLastRoundBytes &&
          round->duration <= kMaxLastRoundTime) {
        return {};
      }
      if (round && round->byte_count < min_byte_count / 10 * 9) {
        min_byte_count = round->byte_count;
      } else if (++stalled_count == kMaxStalledRoundCount) {
        return round.and_then([&](const CopyRound& last) { return check_pause(last); });
      }
    }
  }

  [[nodiscard]] Result<> check_pause(const CopyRound& round) const {
    if (round.duration <= kMaxLastRoundTime || options_.can_pause_long ||
        options_.is_old_site_stopped) {
      return {};
    }
    return make_error(
        ErrorCode::kUnavailable,
        "the copy does not catch up with the old site: its last {:.1f} MB took {:.1f} "
        "s, and trading would pause as long. Run the command at the standby site or "
        "at a lower order rate, or accept the pause with --allow-long-pause",
        round.byte_count / 1e6, std::chrono::duration<double>(round.duration).count());
  }

  // The seal cannot be undone, so a round directly precedes it. The check of the replicas can wait
  // for a silent one, and would make that round's copy outdated.
  Result<> prepare_stop() {
    if (!has_recovery_base() || is_old_site_sealed_) {
      return {};
    }
    return follow_old_site().and_then(options_.check_standby).and_then([&] {
      return follow_old_site();
    });
  }

  // The fence follows the seal, because it ends the mirrors' copy, and because a surviving node
  // keeps the old site from being silent until it is sealed.
  Result<> stop_old_site() {
    FENCELINE_CHECK(nodes_.require_majority().has_value());
    has_tried_seal_ = true;
    // A node whose reply is lost may be sealed too, so the snapshot decides.
    old_nodes_.run_step([&](NodeSource& node) {
      std::ignore = seal_node(node, number_);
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
    is_old_site_sealed_ |= has_recovery_base();
    FENCELINE_RETURN_IF_ERROR(options_.fence_standby(has_recovery_base()));
    is_old_site_sealed_ = true;
    return {};
  }

  // The old nodes that have timed out are given up, and cost no second timeout.
  LossPlanner& get_planner() {
    if (!planner_) {
      open_planner_link_ = [this](const config::ClusterConfig& site,
                                  Principal server) -> Result<std::unique_ptr<NodeLink>> {
        if (&site == &options_.config && server.role == Role::kMemoryNode) {
          if (const Result<NodeSource>& node = old_nodes_.get_nodes()[server.index];
              !node && node.error().code == ErrorCode::kTimeout) {
            return tl::make_unexpected(node.error());
          }
        }
        return options_.open_link(site, server);
      };
      planner_.emplace(LossPlanner::Context{options_.config, site_, options_.operator_key,
                                            options_.log, options_.planner, open_planner_link_,
                                            options_.run_tasks});
    }
    return *planner_;
  }

  Result<GenerationPlan> copy_surviving_history() {
    std::ignore = warn_of_earlier_promotion();
    return get_planner().copy_plan(number_, nodes_.get_step_runner(), "nothing was promoted");
  }

  // The old site's nodes can have become complete only with the seal, so that no copy has started.
  Result<GenerationPlan> copy_recovery_base() {
    FENCELINE_RETURN_IF_ERROR(copier_ ? Result<>() : copy_checkpoint());
    FENCELINE_RETURN_IF_ERROR(copy_last_batches());
    Result<GenerationPlan> plan = plan_promotion();
    FENCELINE_RETURN_IF_ERROR(plan);
    FENCELINE_RETURN_IF_ERROR(copy_operator_batches(*plan));
    return plan;
  }

  // Returns whether an earlier promotion may have traded.
  [[nodiscard]] bool warn_of_earlier_promotion() const {
    const config::Generation* earlier =
        find_possibly_started_promotion(site_, options_.log, nodes_);
    if (earlier != nullptr) {
      options_.planner.report_warning(
          fmt::format("the history is kept without any orders of generation {}, which an earlier "
                      "promotion has signed",
                      earlier->number));
    }
    return earlier != nullptr;
  }

  Result<> copy_last_batches() {
    FENCELINE_RETURN_IF_ERROR(read_mirror_summaries());
    const uint64_t end_batch = snapshot_->get_preserved_batch_count();
    if (const uint64_t batch_count =
            std::max(builder_.get_batch_count(), mirrors_.get_batch_count());
        batch_count > end_batch) {
      return make_error(ErrorCode::kCorrupt,
                        "the standby holds {} batches, but the old site only {}, so its disks "
                        "were rolled back; stop that site, and use --old-site-is-stopped",
                        batch_count, end_batch);
    }
    return copy_batches(end_batch);
  }

  // The fence has stopped the mirrors' retention, so these ranges are final.
  Result<std::vector<config::LostRange>> list_absent_ranges() {
    Result<std::vector<config::LostRange>> ranges = retained_.list_absent_ranges();
    if (ranges || !checked_ranges_ || mirrors_.count_mirrors() == checked_ranges_->mirror_count) {
      return ranges;
    }
    // The backfill waits for that mirror, as for one that fails after the promotion.
    options_.report_progress(
        fmt::format("a mirror that alone holds older history has failed. Start it, and keep the "
                    "old site's data "
                    "until the new memory nodes are healthy:{}",
                    mirrors_.describe_failures()));
    return checked_ranges_->absent_ranges;
  }

  // Only the old site's nodes show that retention has removed a range.
  [[nodiscard]] uint64_t find_last_expired_slot(
      const std::vector<config::LostRange>& ranges) const {
    const config::Generation& parent = get_parent().statement;
    const auto parent_report = options_.log.reports.find(parent.number);
    const uint64_t expired_slot = retained_.get_last_expired_slot();
    uint64_t last_slot =
        parent_report == options_.log.reports.end() ? 0 : parent_report->second.last_expired_slot;
    for (const config::LostRange& range : ranges) {
      if (!config::LostHistory(parent).is_range_end(range.end.batch_count)) {
        last_slot = std::max(last_slot, std::min(range.end.last_slot, expired_slot));
      }
    }
    return ranges.empty() ? 0 : last_slot;
  }

  Result<GenerationPlan> plan_promotion() {
    const Result<std::vector<config::LostRange>> absent = list_absent_ranges();
    FENCELINE_RETURN_IF_ERROR(absent);
    const std::vector<config::LostRange>& ranges = *absent;
    const session::StateMachine& machine = builder_.get_machine();
    const config::Generation& parent = get_parent().statement;
    const uint64_t last_slot = machine.get_last_slot();
    config::Generation generation =
        continue_generation(site_, number_, parent,
                            {parent.number, builder_.get_batch_count(), last_slot}, options_.log);
    store_lost_ranges(ranges, generation);
    // Consumers cannot tell two continuations of one lineage apart.
    const bool is_lossless = !warn_of_earlier_promotion();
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

  Result<> copy_operator_batches(const GenerationPlan& plan) {
    for (const Bytes& batch : plan.tail) {
      FENCELINE_RETURN_IF_ERROR(copier_->add_batch(batch));
    }
    return copier_->flush_batches();
  }

  Result<> copy_settings(const GenerationPlan& plan) {
    OperatorSettings settings(options_.config, options_.log);
    settings.add_access_list(plan.access_list);
    if (!settings.read_old_site(old_nodes_, has_recovery_base())) {
      options_.report_progress(fmt::format(
          "warning: no intact majority of the old site runs release 0.5.0 or later and shows a "
          "confirmed retention rule, so site {} keeps all history; run `fenceline admin "
          "set-retention`",
          site_.site));
    }
    if (planner_) {
      settings.add_archive_starts(planner_->list_archive_starts());
    }
    return settings.place_on_new_site(nodes_);
  }

  Result<config::Generation> enter_generation(const GenerationPlan& plan) {
    FENCELINE_RETURN_IF_ERROR(copy_settings(plan));
    if (plan.format > wire::kBaseFormat) {
      FENCELINE_RETURN_IF_ERROR(nodes_.command_majority({config::ActivateFormat{plan.format}}));
    }
    FENCELINE_RETURN_IF_ERROR(save_plan(plan, site_, options_.operator_key, options_.save_record));
    FENCELINE_RETURN_IF_ERROR(nodes_.command_majority(
        {memory::EnterGeneration{plan.generation, plan.start.certified.checkpoint, plan.start.state,
                                 memory::list_site_mirrors(site_)}}));
    return plan.generation.statement;
  }

  LoadedCheckpoint read_checkpoint(uint64_t max_batch_count) override {
    LoadedCheckpoint mirrored = mirrors_.read_checkpoint(max_batch_count);
    if (mirrored.get_batch_count() > 0 && max_batch_count <= mirrors_.get_batch_count()) {
      return mirrored;
    }
    Result<LoadedCheckpoint> stored =
        snapshot_->read_checkpoint(memory::CheckpointSelector::kBatchCountAtMost, max_batch_count);
    return stored && stored->get_batch_count() <= max_batch_count &&
                   stored->get_batch_count() > mirrored.get_batch_count()
               ? std::move(*stored)
               : std::move(mirrored);
  }

  // The mirrors are closer. The old nodes continue where those end or fail.
  Result<> visit_batches(uint64_t first_batch, uint64_t end_batch,
                         const BatchVisitor& visit) override {
    Result<> visited;
    const Result<> mirrored = mirrors_.visit_batches(
        first_batch, std::min(end_batch, mirrors_.get_batch_count()), [&](ByteView batch) {
          ++first_batch;
          return visited = visit(batch);
        });
    FENCELINE_RETURN_IF_ERROR(visited);
    const Result<> stored = snapshot_->visit_batches(first_batch, end_batch, visit);
    return stored || mirrored ? stored
                              : make_error(stored.error().code, "{}; {}", mirrored.error().message,
                                           stored.error().message);
  }

  // What the last check before the seal has found, and how many mirrors have answered it.
  struct CheckedRanges {
    std::vector<config::LostRange> absent_ranges;
    size_t mirror_count = 0;
  };

  const PromotionOptions& options_;
  const config::ClusterConfig& site_;
  SiteNodes& nodes_;
  SiteNodes old_nodes_;
  // Of the old site.
  Result<ClusterSnapshot> snapshot_;
  StandbyHistory mirrors_;
  RetainedHistory retained_{options_, snapshot_, mirrors_, nodes_};
  std::optional<CheckedRanges> checked_ranges_;
  bool has_tried_seal_ = false;
  // Or else stopped and fenced.
  bool is_old_site_sealed_ = is_sealed_already();
  uint64_t number_ = 0;
  // The checkpoint that the nodes get. `builder_` and `copier_` have all later batches so far.
  LoadedCheckpoint base_;
  CheckpointBuilder builder_;
  std::optional<BatchCopier> copier_;
  // Only without a recovery base.
  LinkOpener open_planner_link_;
  std::optional<LossPlanner> planner_;
};

}  // namespace

Result<config::Generation> promote_standby(const PromotionOptions& options) {
  const config::ClusterConfig site = config::get_standby_config(options.config);
  SiteNodes nodes(site, options.open_link, options.run_tasks);
  FENCELINE_RETURN_IF_ERROR(nodes.require_majority());
  const Result<std::optional<config::Generation>> earlier =
      complete_earlier_promotion(site, options.log, nodes);
  FENCELINE_RETURN_IF_ERROR(earlier);
  if (const std::optional<config::Generation>& generation = *earlier) {
    return *generation;
  }
  return Promotion(options, site, nodes).start_generation();
}

}  // namespace fenceline::history
