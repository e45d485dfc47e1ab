#include "history/operator_settings.h"

#include "base/error.h"
#include "memory/history/archive_holds.h"

namespace fenceline::history {

OperatorSettings::OperatorSettings(const config::ClusterConfig& config, const OperatorLog& log)
    : majority_(config.get_quorums().memory_majority), retention_number_(log.retention_number) {
  settings_.archive_holds = memory::add_configured_holds({}, config);
  for (const auto& [number, change] : log.changes) {
    if (const auto* update = std::get_if<config::UpdateAccess>(&change.statement.action)) {
      add_access_list(update->list);
    }
  }
}

Result<memory::RetentionEstimate> OperatorSettings::read_node(NodeReader& reader) {
  Result<memory::RetentionEstimate> estimate = reader.read_settings();
  FENCELINE_RETURN_IF_ERROR(estimate);
  const memory::NodeSettings stored = estimate->settings.value_or(memory::NodeSettings{});
  const std::scoped_lock lock(mutex_);
  retention_number_ = std::max(retention_number_, estimate->confirmation_number);
  for (const memory::ArchiveHold& hold : stored.archive_holds) {
    memory::raise_archive_hold(settings_.archive_holds, hold);
  }
  add_access_list(stored.access_list);
  return estimate;
}

void OperatorSettings::add_access_list(const config::SignedAccessList& list) {
  if (list.statement.version > settings_.access_list.statement.version) {
    settings_.access_list = list;
  }
}

void OperatorSettings::add_archive_starts(const std::vector<memory::ArchiveHold>& starts) {
  for (const memory::ArchiveHold& start : starts) {
    const memory::ArchiveHold hold =
        memory::get_archive_hold(settings_.archive_holds, start.mirror, start.archive_number);
    if (hold.batch_count == 0 && !hold.is_released) {
      memory::raise_archive_hold(settings_.archive_holds, start);
    }
  }
}

Result<> OperatorSettings::place_on_node(NodeReader& reader) const {
  for (const memory::ArchiveHold& hold : settings_.archive_holds) {
    FENCELINE_RETURN_IF_ERROR(reader.send_operator_request({memory::SetArchiveHold{
        hold.mirror, hold.archive_number, hold.is_released, hold.generation, hold.batch_count}}));
  }
  return settings_.access_list.statement.version == 0
             ? Result<>()
             : reader.send_operator_request({memory::AccessListUpdate{settings_.access_list}});
}

bool OperatorSettings::read_old_site(SiteNodes& nodes, bool is_majority_intact) {
  std::vector<memory::RetentionEstimate> estimates;
  nodes.run_step([&](NodeSource& node) {
    return read_node(node.reader).map([&](memory::RetentionEstimate estimate) {
      const std::scoped_lock lock(mutex_);
      estimates.push_back(std::move(estimate));
    });
  });
  // Release 0.4.0 does not state its rule.
  std::erase_if(estimates, [](const auto& estimate) { return !estimate.settings; });
  if (!is_majority_intact || estimates.size() < majority_) {
    return false;
  }
  for (const memory::RetentionEstimate& estimate : estimates) {
    if (estimate.confirmation_number == retention_number_ &&
        estimate.settings->confirmed_retention) {
      settings_.confirmed_retention = estimate.settings->confirmed_retention;
    }
  }
  // An interrupted command can have put a longer rule into effect without confirming it.
  const auto is_unconfirmed = [](const memory::RetentionEstimate& estimate) {
    return !estimate.settings->confirmed_retention;
  };
  if (std::ranges::any_of(estimates, is_unconfirmed)) {
    settings_.confirmed_retention.reset();
  }
  return settings_.confirmed_retention.has_value();
}

Result<> OperatorSettings::place_on_new_site(SiteNodes& nodes) {
  nodes.run_step([&](NodeSource& node) { return read_node(node.reader).map([](const auto&) {}); });
  nodes.run_step([&](NodeSource& node) { return place_on_node(node.reader); });
  return nodes.command_majority({memory::ConfirmRetention{
      settings_.confirmed_retention.value_or(memory::RetentionRule{}), retention_number_ + 1}});
}

}  // namespace fenceline::history
