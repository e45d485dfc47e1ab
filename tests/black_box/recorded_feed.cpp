// Records the gateways' feed of all slots, and continues it at the next gateway after a loss.
#include <fmt/format.h>

#include "recording.h"
#include "soup_connection.h"

namespace fenceline::black_box {
namespace {

constexpr std::chrono::milliseconds kRetryInterval(50);
constexpr size_t kHeaderBytes = 21;

Event decode_message(int64_t sequence_number, std::string_view message) {
  return {.kind = EventKind::kFeedMessage,
          .client_id = read_integer(message, 17, 4),
          .order_number = message.starts_with('O') ? 1 : 0,
          .slot = read_integer(message, 1, 8),
          .payload_hash = hash_payload(message.substr(std::min(kHeaderBytes, message.size()))),
          .timestamp_ns = read_integer(message, 9, 8),
          .detail = sequence_number};
}

}  // namespace

void run_feed(Recording& recording) {
  const std::vector<std::string>& addresses = recording.options.feed_ports;
  if (addresses.empty()) {
    return;
  }
  Poller poller = get_value_or_exit(Poller::create());
  SoupLogin login{.username = "FEED",
                  .password = load_passwords(recording.options.cluster_directory).at("FEED"),
                  .sequence_number = 1};
  SoupConnection connection(
      poller, login,
      {.on_accepted = [] {},
       .on_message =
           [&](int64_t sequence_number, std::string_view message) {
             recording.writer.append_event(decode_message(sequence_number, message));
           },
       .on_lost =
           [](const std::string& cause) {
             if (!cause.empty()) {
               fmt::print(stderr, "feed: {}\n", cause);
             }
           }});
  size_t gateway_index = 0;
  auto load_time = Clock::now();
  while (!recording.has_history_changed && Clock::now() < load_time + kDrainTimeout &&
         (recording.has_clients || login.sequence_number <= recording.acknowledged_slot)) {
    load_time = recording.has_clients ? Clock::now() : load_time;
    if (!connection.is_open()) {
      connection.log_in(addresses[gateway_index++ % addresses.size()]);
    }
    std::ignore = poller.poll_until([] { return false; }, kRetryInterval);
    connection.update_timers();
  }
}

}  // namespace fenceline::black_box
