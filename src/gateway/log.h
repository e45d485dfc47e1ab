// The gateway's log. Thread: any.
#pragma once

#include <functional>

#include "wire/endpoint.h"

namespace fenceline::gateway {

using wire::LogLevel;
// Must be thread-safe and must not block.
using LogWriter = std::function<void(LogLevel, std::string_view message)>;

}  // namespace fenceline::gateway
