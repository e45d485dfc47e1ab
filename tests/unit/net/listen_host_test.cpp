#include "net/listen_host.h"

#include <gmock/gmock.h>

namespace fenceline::net {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

ListenHost choose_for_mapping(const std::string& advertised_host, const std::string& numeric_host) {
  return choose_listen_host(advertised_host, parse_address({numeric_host, 0}).value());
}

TEST(ListenHostTest, LocalClusterStaysOnLoopback) {
  EXPECT_THAT(choose_for_mapping("127.0.0.1", "127.0.0.1"), FieldsAre("127.0.0.1", ""));
  EXPECT_THAT(choose_for_mapping("127.0.0.10", "127.0.0.10"), FieldsAre("127.0.0.10", ""));
  EXPECT_THAT(choose_for_mapping("localhost", "127.0.0.1"), FieldsAre("127.0.0.1", ""));
  EXPECT_THAT(choose_for_mapping("::1", "::1"), FieldsAre("::1", ""));
}

TEST(ListenHostTest, NameThatMapsToLoopbackListensOnAllInterfaces) {
  EXPECT_THAT(choose_for_mapping("replica0.test", "127.0.1.1"),
              FieldsAre("0.0.0.0", HasSubstr("loopback address 127.0.1.1")));
  EXPECT_THAT(choose_for_mapping("replica0.test", "::1"), FieldsAre("::", HasSubstr("loopback")));
}

TEST(ListenHostTest, HostBehindNatListensOnAllInterfaces) {
  // RFC 5737 reserves the address for documentation. Nothing is sent to it.
  EXPECT_THAT(choose_for_mapping("replica0.test", "203.0.113.7"),
              FieldsAre("0.0.0.0", HasSubstr("not an address of this machine")));
}

}  // namespace
}  // namespace fenceline::net
