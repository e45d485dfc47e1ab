// `fenceline keygen`: creates a client's key on the member's own machine.
#include "cli/command.h"
#include "cli/output.h"
#include "cli/write_text.h"
#include "config/cluster_directory.h"
#include "crypto/text_encoding.h"

namespace fenceline::cli {
namespace {

struct KeygenOptions {
  std::filesystem::path directory;
  uint32_t client_id = 0;
};

Result<> generate_key(const KeygenOptions& options) {
  const Principal principal = to_principal(ClientId{options.client_id});
  const std::filesystem::path path = config::get_key_path(options.directory, principal);
  if (std::error_code ignored; std::filesystem::exists(path, ignored)) {
    write_diagnostic("fenceline: {} exists, so this is not a new key; for one, move it away\n",
                     path.string());
  }
  const Result<crypto::PrivateKey> key = config::load_or_generate_key(options.directory, principal);
  FENCELINE_RETURN_IF_ERROR(key);
  write_output(crypto::encode_hex(key->get_public_key()) + "\n");
  return flush_output();
}

}  // namespace

void add_keygen_command(CLI::App& app) {
  auto [parser, options] = add_command(
      app, "keygen", "Create a client's key unless it exists, and print its public half",
      generate_key);
  add_cluster_option(parser, options.directory);
  add_client_option(parser, options.client_id);
}

}  // namespace fenceline::cli
