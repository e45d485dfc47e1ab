// Where the gateway's subscribers connect, and with which key. A value, usable on any thread.
#pragma once

#include "fenceline/subscriber_types.h"

namespace fenceline::gateway {

struct StreamSource {
  SubscriberSource nodes = SubscriberSource::kMemoryNodes;
  // As SubscriberOptions::name.
  std::string subscriber_name;
};

// From a subscriber, kUnauthorized concerns the gateway's key. A member must not take it for its
// own.
[[nodiscard]] inline Error to_gateway_error(const Error& error) {
  return {error.code == ErrorCode::kUnauthorized ? ErrorCode::kSystem : error.code, error.message};
}

}  // namespace fenceline::gateway
