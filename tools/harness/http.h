// HTTP requests to the metrics port of a local process.
#pragma once

#include "harness/process.h"
#include "wire/endpoint.h"

namespace fenceline::harness {

struct HttpResponse {
  // 0 if there was no response.
  int status = 0;
  std::string body;
};

[[nodiscard]] inline HttpResponse fetch_page(const wire::Address& address,
                                             const std::string& path) {
  const std::string host =
      address.host.find(':') == std::string::npos ? address.host : "[" + address.host + "]";
  const CommandResult result =
      run_command({"curl", "--silent", "--noproxy", "*", "--max-time", "30", "--write-out",
                   "%{stderr}%{http_code}",
                   "http://" + host + ":" + std::to_string(address.port) + path})
          .value();
  return {std::stoi(result.error_output), result.output};
}

}  // namespace fenceline::harness
