// The lies that only delay or drop requests, as a leader and as an ingress.
#include "faulty/delay.h"

namespace fenceline::faulty {

using namespace std::chrono_literals;

// "censor". Ignores every fourth client, from client 0 on, and every bundle with an entry of one.
std::unique_ptr<Lie> make_censorship(LieContext& context) {
  return make_delay(context, [](const Request& request) {
    const auto is_censored = [](ClientId client) { return client.value % 4 == 0; };
    const bool should_drop =
        request.ingress ? std::ranges::any_of(request.entries, is_censored, &session::Entry::client)
                        : is_censored(ClientId{request.sender.index});
    return should_drop ? kDropFrame : 0ns;
  });
}

// "slow". Delays all requests by a time that grows without bound.
std::unique_ptr<Lie> make_slowdown(LieContext& context) {
  return make_delay(context, [](const Request& request) { return request.lie_age / 4; });
}

// "marginal". Stays just inside every deadline: it delays each bundle by almost the allowed
// turnaround, stalls bundles for almost a third of the time, and delays its own clients, except
// client 0, by almost their timeout.
std::unique_ptr<Lie> make_marginal_delay(LieContext& context) {
  const Duration client_delay = context.config.tuning.ingress_timeout * 4 / 5;
  return make_delay(context, [client_delay](const Request& request) -> Duration {
    if (request.ingress) {
      return std::max<Duration>(3900us, 80ms - request.lie_age % 300ms);
    }
    return request.sender.index == 0 ? 0ns : client_delay;
  });
}

// "favor". Delays everything but the requests of client 0 by 240 ms.
std::unique_ptr<Lie> make_favoritism(LieContext& context) {
  return make_delay(context, [](const Request& request) -> Duration {
    return request.sender == to_principal(ClientId{0}) ? 0ms : 240ms;
  });
}

// "isolate". Drops the bundles of the f replicas that precede it, whoever submits them. Their own
// votes are one too few.
std::unique_ptr<Lie> make_isolation(LieContext& context) {
  return make_delay(context, [&context](const Request& request) {
    const uint32_t count = context.config.get_replica_count();
    const uint32_t distance =
        (context.self.value + count - request.ingress.value_or(context.self).value) % count;
    return distance > 0 && distance <= context.config.max_byzantine_replicas ? kDropFrame : 0ns;
  });
}

// "slow_ingress". Delays its clients' orders by 50 ms, and answers their queries and moves at once.
std::unique_ptr<Lie> make_slow_ingress(LieContext& context) {
  return make_delay(context, [](const Request& request) -> Duration {
    const bool has_orders = !request.entries.empty() && request.entries.front().order_count > 0;
    return !request.ingress && has_orders ? 50ms : 0ms;
  });
}

// "withhold_moves". Submits its clients' moves only after they have moved elsewhere.
std::unique_ptr<Lie> make_move_withholding(LieContext& context) {
  const Duration delay = 2 * context.config.tuning.ingress_timeout;
  return make_delay(context, [delay](const Request& request) {
    const bool is_move =
        !request.entries.empty() && request.entries.front().kind == session::EntryKind::kMove;
    return !request.ingress && is_move ? delay : 0ns;
  });
}

}  // namespace fenceline::faulty
