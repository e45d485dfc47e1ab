#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/cluster_directory.h"
#include "config/cluster_file.h"
#include "config/cluster_generator.h"
#include "config/config_signatures.h"
#include "config/replica_moves.h"
#include "crypto/text_encoding.h"

namespace fenceline::config {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

GeneratedCluster generate_default_cluster() { return generate_cluster({}, {1}).value(); }

std::string get_error_after_edit(const std::string& original, const std::string& replacement) {
  const std::string text = format_config(generate_default_cluster().config);
  const Result<ClusterConfig> config =
      parse_config(absl::StrReplaceAll(text, {{original, replacement}}), "cluster.toml");
  return config ? "no error" : config.error().message;
}

TEST(MirrorConfig, RoundTripsAndNeedsTheOperatorsSignature) {
  GeneratedCluster cluster =
      generate_cluster({.zones = {"a", "b"}, .mirror_count = 2}, {1}).value();
  MirrorConfig& mirror = cluster.config.mirrors.at({1});
  mirror.upstream_ids = {{0}};
  mirror.retention_max_bytes = kMiB;
  mirror.retention_max_age = std::chrono::hours(1);
  const ClusterConfig parsed = parse_config(format_config(cluster.config), "cluster.toml").value();
  EXPECT_EQ(parsed.memory_nodes, cluster.config.memory_nodes);
  EXPECT_THAT(parsed.mirrors.at({1}).node, mirror.node);
  EXPECT_EQ(format_config(parsed), format_config(cluster.config));

  EXPECT_EQ(identify_mirror(parsed, mirror.node.get_certified_key()), to_principal(MirrorId{1}));
  EXPECT_EQ(identify_mirror(parsed, parsed.replicas[0].get_certified_key()), std::nullopt);
  mirror.node.key = crypto::PrivateKey::generate().get_public_key();
  EXPECT_THAT(parse_config(format_config(cluster.config), "cluster.toml").error().message,
              HasSubstr("key_signature of mirror-1"));
}

TEST(Quorums, DefaultClusterNeedsFourNodesOnTheFastPath) {
  const Quorums quorums = compute_quorums(5, 2);
  EXPECT_EQ(quorums.witness, 3);
  EXPECT_EQ(quorums.memory_majority, 3);
  EXPECT_EQ(quorums.fast, 4);
  EXPECT_EQ(quorums.fast_recovery, 2);
  EXPECT_EQ(compute_quorums(5, 0).fast, 3);
}

TEST(Quorums, FastQuorumIsTheSmallestThatDominatesEveryMajority) {
  for (uint32_t node_count = 3; node_count <= kMaxNodeCount; ++node_count) {
    const Quorums quorums = compute_quorums(node_count, 1);
    EXPECT_LE(quorums.fast, node_count);
    EXPECT_GT(2 * quorums.fast_recovery, quorums.memory_majority);
    EXPECT_LE(2 * (quorums.fast_recovery - 1), quorums.memory_majority);
  }
}

TEST(ClusterFile, SurvivesByteOrderMarkCrlfAndBlankLines) {
  ClusterConfig config = generate_default_cluster().config;
  config.tuning.leader_timeout = std::chrono::microseconds(1500);
  config.runtime_directory = "/run/\"quoted\"\n\\";
  const std::string text = format_config(config);
  const Result<ClusterConfig> parsed = parse_config(
      "\xEF\xBB\xBF" + absl::StrReplaceAll(text, {{"\n", "\r\n\r\n"}}), "cluster.toml");
  ASSERT_TRUE(parsed.has_value()) << parsed.error().message;
  EXPECT_EQ(parsed->tuning.leader_timeout, config.tuning.leader_timeout);
  EXPECT_EQ(parsed->runtime_directory, config.runtime_directory);
  EXPECT_EQ(format_config(*parsed), text);
}

TEST(ClusterFile, ErrorsNameTheLineTheKeyAndTheRemedy) {
  EXPECT_THAT(
      get_error_after_edit("durability =", "durabilty ="),
      AllOf(HasSubstr("cluster.toml:7: durabilty is not a known key"), HasSubstr("durability")));
  EXPECT_THAT(get_error_after_edit("= \"disk\"", "= \"ssd\""),
              HasSubstr(R"(is "ssd"; use "disk" or "memory")"));
  EXPECT_THAT(get_error_after_edit("port = 7401", "port = 70000"),
              HasSubstr("replicas[1].port must be an unquoted integer from 1 to 65535"));
  EXPECT_THAT(get_error_after_edit("port = 7401", "port = 7400"),
              HasSubstr("replica-0 and replica-1 both listen on 127.0.0.1:7400"));
  EXPECT_THAT(get_error_after_edit("stream_key", "# stream_key"),
              HasSubstr("stream_key is missing"));
  EXPECT_THAT(get_error_after_edit("replicas = 2", "replicas = 3"), HasSubstr("needs 7 replicas"));
  EXPECT_THAT(get_error_after_edit("format_version = 2", "format_version = 4"),
              HasSubstr("upgrade Fenceline"));
  EXPECT_THAT(get_error_after_edit("[tuning]", "[tuning]\nmax_batch_bytes = 4194304"),
              HasSubstr("max_batch_bytes must be"));
  EXPECT_THAT(get_error_after_edit("[tuning]", "[tuning"), HasSubstr("correct the TOML syntax"));
}

TEST(ClusterFile, EditedNodeKeyIsRefusedWithTheCommandThatReplacesIt) {
  const ClusterConfig config = generate_default_cluster().config;
  const std::string new_key = crypto::encode_hex(crypto::PrivateKey::generate().get_public_key());
  EXPECT_THAT(get_error_after_edit(crypto::encode_hex(config.replicas[3].key), new_key),
              AllOf(HasSubstr("replica-3"), HasSubstr("admin replace-replica --id 3")));
  EXPECT_THAT(get_error_after_edit(crypto::encode_hex(config.memory_nodes[1].key), new_key),
              HasSubstr("admin replace-memory-node --id 1"));
}

TEST(ClusterFile, EveryEditThatCanBreakAgreementIsRefused) {
  const std::vector<std::function<void(ClusterConfig&)>> edits = {
      [](auto& config) { config.max_byzantine_replicas = 1; },
      [](auto& config) { config.replicas.pop_back(); },
      [](auto& config) { config.memory_nodes.pop_back(); },
      [](auto& config) { config.initial_client_keys.pop_back(); },
      [](auto& config) { std::swap(config.replicas[0], config.replicas[1]); },
      [](auto& config) { ++config.replicas[0].key_version; },
      [](auto& config) { ++config.id[0]; },
      [](auto& config) { ++config.stream_key[0]; },
      [](auto& config) { config.operator_key = crypto::PrivateKey({2}).get_public_key(); }};
  for (size_t index = 0; index < edits.size(); ++index) {
    ClusterConfig config = generate_cluster({.replica_count = 6}, {1}).value().config;
    edits[index](config);
    const Result<ClusterConfig> parsed = parse_config(format_config(config), "cluster.toml");
    ASSERT_FALSE(parsed.has_value()) << "edit " << index;
    EXPECT_THAT(parsed.error().message, HasSubstr("copy the operator's cluster.toml"));
  }
}

TEST(ClusterFile, AddressesCanBeEditedButNotDurability) {
  EXPECT_EQ(get_error_after_edit("127.0.0.1", "127.0.0.2"), "no error");
  EXPECT_EQ(get_error_after_edit("port = 7401", "port = 8401"), "no error");
  EXPECT_THAT(get_error_after_edit("= \"disk\"", "= \"memory\""), HasSubstr("set-durability"));
}

TEST(CertifiedKey, AppliesOnlyToItsNodeAndOnlyIfNewerAndAuthentic) {
  const auto [config, keys] = generate_default_cluster();
  const Principal node{Role::kReplica, 1};
  const crypto::PrivateKey new_key({7});
  const NodeConfig replacement =
      make_replacement(config, node, new_key.get_public_key(), keys.at(kOperatorPrincipal))
          .replacement;
  const NodeConfig forged =
      make_replacement(config, node, new_key.get_public_key(), new_key).replacement;
  const NodeConfig& original = config.get_node(node);
  EXPECT_EQ(apply_newer_key(config, node, original, replacement.get_certified_key()), replacement);
  EXPECT_FALSE(apply_newer_key(config, node, original, forged.get_certified_key()));
  EXPECT_FALSE(apply_newer_key(config, node, replacement, original.get_certified_key()));
  EXPECT_FALSE(apply_newer_key(config, {Role::kReplica, 2}, config.replicas[2],
                               replacement.get_certified_key()));
}

TEST(KeyFile, IsRefusedOnceOthersCanReadIt) {
  const std::filesystem::path directory =
      std::filesystem::path(::testing::TempDir()) / ("fenceline-keys-" + std::to_string(getpid()));
  const crypto::PrivateKey key = crypto::PrivateKey::generate();
  ASSERT_TRUE(save_key(directory, kOperatorPrincipal, key).has_value());
  EXPECT_EQ(load_key(directory, kOperatorPrincipal).value().get_public_key(), key.get_public_key());

  std::filesystem::permissions(get_key_path(directory, kOperatorPrincipal),
                               std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  const Result<crypto::PrivateKey> exposed_key = load_key(directory, kOperatorPrincipal);
  std::filesystem::remove_all(directory);
  ASSERT_FALSE(exposed_key.has_value());
  EXPECT_THAT(exposed_key.error().message, HasSubstr("chmod 600"));
}

TEST(ReplicaMoves, OnlyLaterAuthenticMovesApply) {
  GeneratedCluster cluster = generate_default_cluster();
  const ClusterConfig initial = cluster.config;
  const auto move_to = [&](const char* host) {
    cluster.config.replicas[1].host = host;
    sign_move(cluster.config, {1}, cluster.keys.at(kOperatorPrincipal));
    ReplicaMoves message;
    message.add_move({1}, cluster.config.replicas[1]);
    return wire::decode<ReplicaMoves>(wire::encode(message)).value();
  };
  ReplicaMoves first = move_to("first");
  ReplicaMoves second = move_to("second");
  EXPECT_EQ(select_newer_moves(initial, initial.replicas, second).value().at(0).node,
            cluster.config.replicas[1]);
  EXPECT_TRUE(select_newer_moves(initial, cluster.config.replicas, first).value().empty());

  first.moves[0].statement.node.move_count = 3;
  EXPECT_FALSE(select_newer_moves(initial, cluster.config.replicas, first));
  for (const uint32_t index : {2, 77}) {
    second.moves[0].statement.replica = {index};
    EXPECT_FALSE(select_newer_moves(initial, initial.replicas, second));
  }
}

TEST(OperatorStatement, IsBoundToItsContentsAndCluster) {
  GeneratedCluster cluster = generate_default_cluster();
  SignedRegistryChange change = sign_statement(RegistryChange{.number = 7}, cluster.config.id,
                                               cluster.keys.at(kOperatorPrincipal));
  EXPECT_TRUE(change.is_authentic(cluster.config));
  change.statement.number = 8;
  EXPECT_FALSE(change.is_authentic(cluster.config));
  change.statement.number = 7;
  cluster.config.id[0] ^= 1;
  EXPECT_FALSE(change.is_authentic(cluster.config));
}

}  // namespace
}  // namespace fenceline::config
