#include "host_fixture.h"
#include "net/socket_address.h"

namespace fenceline::net {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::IsEmpty;

// A DNS server on loopback. By a name's first label: "slow" gets no reply, "node" is 127.0.0.1, and
// no other name exists.
class MockNameServer {
 public:
  explicit MockNameServer(EventLoop& loop)
      : watch_(loop, socket_.get(), [this](uint32_t /*events*/) { answer_query(); }) {
    const SocketAddress address = parse_address({kLoopbackHost, 0}).value();
    EXPECT_EQ(::bind(socket_.get(), address.get(), address.size), 0);
    EXPECT_TRUE(watch_.set_events(EPOLLIN));
  }

  [[nodiscard]] std::string get_address() const {
    return to_string(wire::Address{kLoopbackHost, get_local_port(socket_.get())});
  }
  [[nodiscard]] size_t get_ignored_count() const { return ignored_count_; }

 private:
  // RFC 1035, section 4.1.
  void answer_query() {
    constexpr size_t kHeaderBytes = 12;
    std::string message(512, '\0');
    SocketAddress sender{.size = sizeof(sockaddr_storage)};
    message.resize(::recvfrom(socket_.get(), message.data(), message.size(), 0,
                              reinterpret_cast<sockaddr*>(&sender.storage), &sender.size));
    const std::string label = message.substr(kHeaderBytes + 1, message[kHeaderBytes]);
    if (label == "slow") {
      ++ignored_count_;
      return;
    }
    const std::string type_a_class_internet = "\0\1\0\1"s;
    message[2] = '\x81';                             // A response.
    message[3] = label == "node" ? '\x80' : '\x83';  // No error, or a name error.
    if (label == "node" && message.ends_with(type_a_class_internet)) {
      message[7] = 1;  // The answer count.
      // The question's name, a time to live of 0, and 4 bytes of address.
      message += "\xc0\x0c" + type_a_class_internet + "\0\0\0\0\0\4\x7f\0\0\1"s;
    }
    ::sendto(socket_.get(), message.data(), message.size(), 0, sender.get(), sender.size);
  }

  FileDescriptor socket_{::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  DescriptorWatch watch_;
  size_t ignored_count_ = 0;
};

class NameLookupTest : public HostTest {
 protected:
  NameLookupTest() {
    dialer = Dialer::create(*loop, name_server.get_address()).value();
    server = create_node();
    server->listen();
  }

  std::unique_ptr<RecordingNode> dial_name(const std::string& host) {
    std::unique_ptr<RecordingNode> client = create_node();
    client->host.connect(kServerPrincipal, {host, server->address.port},
                         server->key.get_public_key());
    return client;
  }

  MockNameServer name_server{*loop};
  std::unique_ptr<RecordingNode> server;
};

TEST_F(NameLookupTest, SlowNameDelaysNoOtherAndTimesOut) {
  const auto slow_client = dial_name("slow.test.");
  ASSERT_TRUE(run_until([&] { return name_server.get_ignored_count() > 0; }));
  for (const char* host : {"node.test.", "localhost", "127.0.0.1"}) {
    const auto client = dial_name(host);
    ASSERT_TRUE(run_until([&] { return !client->opened_links.empty(); })) << host;
  }
  EXPECT_THAT(slow_client->errors, IsEmpty());
  ASSERT_TRUE(run_until([&] { return !slow_client->errors.empty(); }));
  EXPECT_THAT(slow_client->errors[0].message, HasSubstr("\"slow.test.\": Timeout"));
}

TEST_F(NameLookupTest, UnknownNameIsReportedAndRetried) {
  const auto client = dial_name("unknown.test.");
  ASSERT_TRUE(run_until([&] { return client->errors.size() >= 2; }));
  EXPECT_THAT(client->errors[1].message, HasSubstr("cannot resolve host \"unknown.test.\""));
}

TEST_F(NameLookupTest, ConcurrentRequestsForOneNameAllConnect) {
  std::vector<std::unique_ptr<RecordingNode>> clients(50);
  std::generate(clients.begin(), clients.end(), [&] { return dial_name("node.test."); });
  for (const auto& client : clients) {
    ASSERT_TRUE(run_until([&] { return !client->opened_links.empty(); }));
  }
}

}  // namespace
}  // namespace fenceline::net
