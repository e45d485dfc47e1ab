// Where the gateway's subscribers connect, and with which key. A value, usable on any thread.
#pragma once

#include "fenceline/subscriber_types.h"

namespace fenceline::gateway {

struct StreamSource {
  SubscriberSource nodes = SubscriberSource::kMemoryNodes;
  // As SubscriberOptions::name.
  std::string subscriber_name;
};

}  // namespace fenceline::gateway
