#include "monitoring/metrics_server.h"

#include <gtest/gtest.h>

#include "harness/http.h"
#include "harness/port_range.h"
#include "net/socket.h"

namespace fenceline::monitoring {
namespace {

TEST(MetricsServerTest, ListensOnIpv6) {
  const harness::PortRange ports = harness::PortRange::reserve().value();
  const wire::Address address{"::1", ports.get_spare_port(0)};
  if (!net::open_listener(address, net::LinkClass::kClient)) {
    GTEST_SKIP() << "this host has no IPv6 loopback address";
  }
  MetricsServer server([] { return HealthReport{.is_healthy = true, .summary = "serving"}; });
  ASSERT_TRUE(server.start(address));
  EXPECT_EQ(harness::fetch_page(address, "/health").body, "serving\n");
}

TEST(MetricsServerTest, SilentProcessIsUnavailable) {
  const harness::PortRange ports = harness::PortRange::reserve().value();
  const wire::Address address{harness::kLoopbackHost, ports.get_spare_port(0)};
  MetricsServer server([] { return std::nullopt; });
  ASSERT_TRUE(server.start(address));
  EXPECT_EQ(harness::fetch_page(address, "/health").status, 503);
  EXPECT_EQ(harness::fetch_page(address, "/metrics").status, 503);
}

}  // namespace
}  // namespace fenceline::monitoring
