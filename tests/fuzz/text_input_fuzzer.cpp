// The inputs that come from users: cluster.toml, gateway.toml, submitted lines and SoupBinTCP.
#include "cli/line_reader.h"
#include "cli/output.h"
#include "config/cluster_file.h"
#include "fenceline/client_types.h"
#include "gateway/logins.h"

#include <nlohmann/json.hpp>

namespace fenceline {
namespace {

void check_lines(std::string_view input, cli::LineFormat format) {
  cli::LineReader reader(format);
  reader.append_input(input);
  reader.append_input({});
  for (auto line = reader.read_line(); line && *line; line = reader.read_line()) {
    FENCELINE_CHECK(!(*line)->text.empty() && (*line)->text.size() <= kMaxOrderBytes);
    std::string json = "{";
    cli::append_payload_member(json, (*line)->text);
    FENCELINE_CHECK(nlohmann::json::accept(json + "}"));
  }
}

void check_packets(std::string_view input) {
  while (const std::optional<gateway::Packet> packet = gateway::parse_packet(input)) {
    FENCELINE_CHECK(packet->encoded_size > 0 && packet->encoded_size <= input.size());
    std::ignore = gateway::parse_login_request(packet->payload);
    input.remove_prefix(packet->encoded_size);
  }
}

}  // namespace
}  // namespace fenceline

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input = fenceline::to_string_view({data, size});
  fenceline::check_lines(input, fenceline::cli::LineFormat::kText);
  fenceline::check_lines(input, fenceline::cli::LineFormat::kBinary);
  fenceline::check_packets(input);
  std::ignore = fenceline::config::parse_config(input, "cluster.toml");
  std::ignore = fenceline::gateway::parse_logins(input, "gateway.toml");
  return 0;
}
