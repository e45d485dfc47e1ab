#include "config/cluster_file.h"

#include <fmt/format.h>

#include "base/error.h"
#include "config/config_signatures.h"
#include "config/toml_reader.h"
#include "config/tuning_settings.h"
#include "crypto/text_encoding.h"

namespace fenceline::config {
namespace {

constexpr uint64_t kFormatVersion = 3;
// A file without former memberships, mirrors and zones needs nothing newer.
constexpr uint64_t kBasicFormatVersion = 2;

std::vector<crypto::PublicKey> read_keys(const TomlValue& array) {
  std::vector<crypto::PublicKey> keys;
  for (const TomlValue& key : array.get_elements()) {
    key.get_hex(keys.emplace_back());
  }
  return keys;
}

Membership read_membership(const TomlValue& table) {
  table.expect_keys({"max_byzantine_replicas", "replica_keys", "memory_node_keys"});
  return {static_cast<uint32_t>(table["max_byzantine_replicas"].get_integer(0, kMaxNodeCount / 2)),
          read_keys(table["replica_keys"]), read_keys(table["memory_node_keys"])};
}

// Reads the keys that the tables of all servers have. `table` may also have `other_keys`.
NodeConfig read_node(const TomlValue& table, std::vector<std::string_view> other_keys) {
  other_keys.insert(other_keys.end(), {"id", "host", "zone", "port", "metrics_port", "key",
                                       "key_version", "key_signature"});
  table.expect_keys(other_keys);
  NodeConfig node;
  node.host = table["host"].get_string();
  node.zone = table.contains("zone") ? table["zone"].get_string() : "";
  node.port = table["port"].get_integer(1, UINT16_MAX);
  node.metrics_port = table["metrics_port"].get_integer(1, UINT16_MAX);
  table["key"].get_hex(node.key);
  node.key_version = table["key_version"].get_integer(0, UINT32_MAX);
  table["key_signature"].get_hex(node.key_signature);
  return node;
}

NodeConfig read_replica(const TomlValue& table) {
  NodeConfig node = read_node(table, {"client_port", "move_count", "move_signature"});
  if (table.contains("move_count")) {
    node.move_count = table["move_count"].get_integer(1, UINT32_MAX);
    table["move_signature"].get_hex(node.move_signature);
  }
  node.client_port = table["client_port"].get_integer(1, UINT16_MAX);
  return node;
}

std::vector<NodeConfig> read_nodes(const TomlValue& array, Role role) {
  std::vector<NodeConfig> nodes;
  for (const TomlValue& table : array.get_elements()) {
    const size_t id = nodes.size();
    nodes.push_back(role == Role::kReplica ? read_replica(table) : read_node(table, {}));
    if (table["id"].get_integer(0, kMaxNodeCount - 1) != id) {
      table["id"].report_error(fmt::format("must be {}; list nodes in id order", id));
    }
  }
  return nodes;
}

MirrorId read_mirror_id(const TomlValue& value) {
  return {static_cast<uint32_t>(value.get_integer(0, kMaxMirrorCount - 1))};
}

MirrorConfig read_mirror(const TomlValue& table) {
  MirrorConfig mirror{
      read_node(table, {"upstreams", "retention_max_bytes", "retention_max_age_seconds", "archive",
                        "archive_number", "site"})};
  mirror.site = table.contains("site") ? table["site"].get_string() : "";
  if (table.contains("archive_number")) {
    mirror.archive_number = table["archive_number"].get_integer(0, INT64_MAX);
  }
  if (table.contains("archive")) {
    mirror.archive_location = table["archive"].get_string();
  }
  if (table.contains("upstreams")) {
    std::ranges::transform(table["upstreams"].get_elements(),
                           std::back_inserter(mirror.upstream_ids), read_mirror_id);
  }
  if (table.contains("retention_max_bytes")) {
    mirror.retention_max_bytes = table["retention_max_bytes"].get_integer(0, INT64_MAX);
  }
  if (table.contains("retention_max_age_seconds")) {
    mirror.retention_max_age =
        std::chrono::seconds(table["retention_max_age_seconds"].get_integer(0, UINT32_MAX));
  }
  return mirror;
}

std::map<MirrorId, MirrorConfig> read_mirrors(const TomlValue& array) {
  std::map<MirrorId, MirrorConfig> mirrors;
  for (const TomlValue& table : array.get_elements()) {
    if (!mirrors.emplace(read_mirror_id(table["id"]), read_mirror(table)).second) {
      table["id"].report_error("is that of an earlier mirror; give each mirror its own id");
    }
  }
  return mirrors;
}

Standby read_standby(const TomlValue& table) {
  table.expect_keys(
      {"site", "max_byzantine_replicas", "signature", "replicas", "memory_nodes", "predecessor"});
  Standby standby{
      table["site"].get_string(),
      static_cast<uint32_t>(table["max_byzantine_replicas"].get_integer(0, kMaxNodeCount / 2)),
      read_nodes(table["replicas"], Role::kReplica),
      read_nodes(table["memory_nodes"], Role::kMemoryNode), read_membership(table["predecessor"])};
  table["signature"].get_hex(standby.signature);
  return standby;
}

Tuning read_tuning(const TomlValue& table) {
  Tuning tuning;
  std::vector<std::string_view> names;
  for (const TuningSetting& setting : kTuningSettings) {
    if (table.contains(setting.name)) {
      setting.set_value(tuning,
                        table[setting.name].get_integer(setting.min_value, setting.max_value));
    }
    names.push_back(setting.name);
  }
  table.expect_keys(names);
  return tuning;
}

Durability read_durability(const TomlValue& value) {
  const std::string name = value.get_string();
  if (name != "disk" && name != "memory") {
    value.report_error(fmt::format(R"(is {}; use "disk" or "memory")", quote_toml_string(name)));
  }
  return name == "memory" ? Durability::kMemory : Durability::kDisk;
}

ClusterConfig read_config(const TomlValue& root) {
  if (const uint64_t version = root["format_version"].get_integer(1, UINT16_MAX);
      version > kFormatVersion) {
    root["format_version"].report_error(fmt::format(
        "is {}, but this release reads up to {}; upgrade Fenceline", version, kFormatVersion));
  }
  root.expect_keys({"format_version", "cluster_id", "max_byzantine_replicas", "durability",
                    "runtime_directory", "operator_key", "stream_key", "signature", "tuning",
                    "replicas", "memory_nodes", "mirrors", "former_memberships", "site", "standby",
                    "initial_clients"});
  ClusterConfig config;
  root["cluster_id"].get_hex(config.id);
  config.max_byzantine_replicas = root["max_byzantine_replicas"].get_integer(0, kMaxNodeCount / 2);
  config.durability = read_durability(root["durability"]);
  config.runtime_directory = root["runtime_directory"].get_string();
  root["operator_key"].get_hex(config.operator_key);
  root["stream_key"].get_hex(config.stream_key);
  root["signature"].get_hex(config.signature);
  if (root.contains("tuning")) {
    config.tuning = read_tuning(root["tuning"]);
  }
  config.replicas = read_nodes(root["replicas"], Role::kReplica);
  config.memory_nodes = read_nodes(root["memory_nodes"], Role::kMemoryNode);
  if (root.contains("mirrors")) {
    config.mirrors = read_mirrors(root["mirrors"]);
  }
  if (root.contains("former_memberships")) {
    std::ranges::transform(root["former_memberships"].get_elements(),
                           std::back_inserter(config.former_memberships), read_membership);
  }
  config.site = root.contains("site") ? root["site"].get_string() : "";
  if (root.contains("standby")) {
    config.standby = read_standby(root["standby"]);
  }
  root["initial_clients"].expect_keys({"keys"});
  config.initial_client_keys = read_keys(root["initial_clients"]["keys"]);
  return config;
}

std::string format_keys(std::string_view name, const std::vector<crypto::PublicKey>& keys) {
  std::string text = fmt::format("{} = [\n", name);
  for (size_t id = 0; id < keys.size(); ++id) {
    text += fmt::format("  \"{}\",  # {}\n", crypto::encode_hex(keys[id]), id);
  }
  return text + "]\n";
}

std::string format_node(std::string_view table_name, size_t id, const NodeConfig& node) {
  std::string text =
      fmt::format("\n[[{}]]\nid = {}\nhost = {}\n", table_name, id, quote_toml_string(node.host));
  if (!node.zone.empty()) {
    text += fmt::format("zone = {}\n", quote_toml_string(node.zone));
  }
  text += fmt::format("port = {}\n", node.port);
  if (node.client_port != 0) {
    text += fmt::format("client_port = {}\n", node.client_port);
  }
  text += fmt::format("metrics_port = {}\nkey = \"{}\"\nkey_version = {}\nkey_signature = \"{}\"\n",
                      node.metrics_port, crypto::encode_hex(node.key), node.key_version,
                      crypto::encode_hex(node.key_signature));
  if (node.move_count > 0) {
    text += fmt::format("move_count = {}\nmove_signature = \"{}\"\n", node.move_count,
                        crypto::encode_hex(node.move_signature));
  }
  return text;
}

std::string format_nodes(std::string_view table_name, const std::vector<NodeConfig>& nodes) {
  std::string text;
  for (size_t id = 0; id < nodes.size(); ++id) {
    text += format_node(table_name, id, nodes[id]);
  }
  return text;
}

std::string format_site(const std::string& site) {
  return site.empty() ? "" : fmt::format("site = {}\n", quote_toml_string(site));
}

std::string format_membership(std::string_view header, const Membership& membership) {
  return fmt::format("\n{}\nmax_byzantine_replicas = {}\n{}{}", header,
                     membership.max_byzantine_replicas,
                     format_keys("replica_keys", membership.replica_keys),
                     format_keys("memory_node_keys", membership.memory_node_keys));
}

std::string format_standby(const Standby& standby) {
  return fmt::format("\n[standby]\n{}max_byzantine_replicas = {}\nsignature = \"{}\"\n",
                     format_site(standby.site), standby.max_byzantine_replicas,
                     crypto::encode_hex(standby.signature)) +
         format_nodes("standby.replicas", standby.replicas) +
         format_nodes("standby.memory_nodes", standby.memory_nodes) +
         format_membership("[standby.predecessor]", standby.predecessor);
}

std::string format_mirror(MirrorId id, const MirrorConfig& mirror) {
  std::vector<uint32_t> upstream_ids;
  std::ranges::transform(mirror.upstream_ids, std::back_inserter(upstream_ids), &MirrorId::value);
  return format_node("mirrors", id.value, mirror.node) + format_site(mirror.site) +
         fmt::format("upstreams = [{}]\nretention_max_bytes = {}\nretention_max_age_seconds = {}\n",
                     fmt::join(upstream_ids, ", "), mirror.retention_max_bytes,
                     mirror.retention_max_age / std::chrono::seconds(1)) +
         (mirror.archive_location.empty()
              ? ""
              : fmt::format("archive = {}\narchive_number = {}\n",
                            quote_toml_string(mirror.archive_location), mirror.archive_number));
}

uint64_t choose_format_version(const ClusterConfig& config) {
  const auto has_zone = [&](Principal node) { return !config.get_node(node).zone.empty(); };
  const bool needs_newest = !config.former_memberships.empty() || !config.mirrors.empty() ||
                            std::ranges::any_of(config.list_nodes(), has_zone);
  return needs_newest ? kFormatVersion : kBasicFormatVersion;
}

}  // namespace

Result<ClusterConfig> parse_config(std::string_view text, const std::filesystem::path& path) {
  ClusterConfig config;
  FENCELINE_RETURN_IF_ERROR(TomlValue::read_document(
      text, path, [&](const TomlValue& root) { config = read_config(root); }));
  const Result<> validity =
      validate_config(config).and_then([&] { return verify_config_signatures(config); });
  if (!validity) {
    return make_error(validity.error().code, "{}: {}", path.string(), validity.error().message);
  }
  return config;
}

std::string format_config(const ClusterConfig& config) {
  std::string text = fmt::format(
      R"(# Fenceline cluster. This file holds no secret; every node and client needs a copy.
format_version = {}
cluster_id = "{}"
# Only runtime_directory, tuning, hosts and ports can be edited; the rest is signed.
max_byzantine_replicas = {}
# "disk": acknowledge after a sync. "memory": sync in the background.
durability = "{}"
# Must not survive a reboot.
runtime_directory = {}
operator_key = "{}"
stream_key = "{}"
signature = "{}"
{}
[tuning]
)",
      choose_format_version(config), crypto::encode_hex(config.id), config.max_byzantine_replicas,
      get_durability_name(config.durability), quote_toml_string(config.runtime_directory),
      crypto::encode_hex(config.operator_key), crypto::encode_hex(config.stream_key),
      crypto::encode_hex(config.signature), format_site(config.site));
  for (const TuningSetting& setting : kTuningSettings) {
    const uint64_t value = setting.get_value(config.tuning);
    text += fmt::format("{}{} = {}\n", value == setting.get_value(Tuning()) ? "# " : "",
                        setting.name, value);
  }
  text += format_nodes("replicas", config.replicas);
  text += format_nodes("memory_nodes", config.memory_nodes);
  for (const auto& [id, mirror] : config.mirrors) {
    text += format_mirror(id, mirror);
  }
  for (const Membership& former : config.former_memberships) {
    text += format_membership("[[former_memberships]]", former);
  }
  if (config.standby) {
    text += format_standby(*config.standby);
  }
  text +=
      "\n# The registry at the start of the log. Add clients with `fenceline admin add-client`.\n"
      "[initial_clients]\n";
  return text + format_keys("keys", config.initial_client_keys);
}

}  // namespace fenceline::config
