// fenceline-machine-emulator: makes its network namespace and its cores behave like a small virtual
// machine. It carries the IP packets of the TUN device tunnel0 over UDP, from 10.1.0.N to the
// emulator at 10.0.0.N, and spends CPU time on each. Real-time threads take a share of each core.
// A full socket or device queue drops packets. It runs until it is killed.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>
#include <random>
#include <thread>

#include <CLI/CLI.hpp>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "base/time.h"

namespace fenceline::black_box {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint16_t kPort = 4789;
// 10.0.0.0/24.
constexpr uint32_t kOuterNetwork = 0x0a000000;
constexpr uint32_t kHostMask = 0xff;
constexpr int kSocketBufferBytes = 8 << 20;
constexpr Duration kStealPeriod = 3ms;

struct Options {
  uint32_t packet_cost_us = 9;
  uint32_t delay_us = 1200;
  uint32_t steal_percent = 30;
  double loss_percent = 0;
};

struct Datagram {
  // All emulators share the monotonic clock.
  TimePoint arrival_time;
  iphdr header{};
  std::array<char, IP_MAXPACKET> payload{};
};

void spin_for(Duration duration) {
  for (const TimePoint end_time = Clock::now() + duration; Clock::now() < end_time;) {
  }
}

sockaddr_in make_address(uint32_t host) {
  return {.sin_family = AF_INET, .sin_port = htons(kPort), .sin_addr = {htonl(host)}};
}

[[noreturn]] void send_packets(const Options& options, int device, int socket) {
  std::minstd_rand random(std::random_device{}());
  std::bernoulli_distribution draw_loss(options.loss_percent / 100);
  for (Datagram datagram;;) {
    const ssize_t size =
        ::read(device, reinterpret_cast<char*>(&datagram) + sizeof(TimePoint), IP_MAXPACKET);
    FENCELINE_CHECK(size > 0);
    spin_for(options.packet_cost_us * 1us);
    if (datagram.header.version == IPVERSION && !draw_loss(random)) {
      datagram.arrival_time = Clock::now() + options.delay_us * 1us;
      const sockaddr_in peer =
          make_address(kOuterNetwork | (ntohl(datagram.header.daddr) & kHostMask));
      // It fails across a partition, which is a blackhole route.
      ::sendto(socket, &datagram, sizeof(TimePoint) + size, MSG_DONTWAIT,
               reinterpret_cast<const sockaddr*>(&peer), sizeof(peer));
    }
  }
}

[[noreturn]] void receive_packets(const Options& options, int device, int socket) {
  for (Datagram datagram;;) {
    const ssize_t size = ::read(socket, &datagram, sizeof(datagram)) - ssize_t{sizeof(TimePoint)};
    FENCELINE_CHECK(size > 0);
    std::this_thread::sleep_until(datagram.arrival_time);
    spin_for(options.packet_cost_us * 1us);
    FENCELINE_CHECK(::write(device, reinterpret_cast<char*>(&datagram) + sizeof(TimePoint), size) ==
                    size);
  }
}

[[noreturn]] void steal_time(const Options& options, int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  const sched_param priority{.sched_priority = 1};
  FENCELINE_CHECK(::sched_setaffinity(0, sizeof(cores), &cores) == 0);
  FENCELINE_CHECK(::sched_setscheduler(0, SCHED_FIFO, &priority) == 0);
  const Duration stolen_time = kStealPeriod * options.steal_percent / 100;
  while (true) {
    spin_for(stolen_time);
    std::this_thread::sleep_for(kStealPeriod - stolen_time);
  }
}

[[noreturn]] void run_emulator(const Options& options) {
  const FileDescriptor device(::open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  ifreq request{};
  std::string_view("tunnel0").copy(request.ifr_name, IFNAMSIZ);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  FENCELINE_CHECK(::ioctl(device.get(), TUNSETIFF, &request) == 0);
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = make_address(INADDR_ANY);
  FENCELINE_CHECK(
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
  FENCELINE_CHECK(::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kSocketBufferBytes,
                               sizeof(int)) == 0);

  cpu_set_t cores{};
  FENCELINE_CHECK(::sched_getaffinity(0, sizeof(cores), &cores) == 0);
  std::vector<std::jthread> threads;
  for (int core = 0; core < CPU_SETSIZE && options.steal_percent > 0; ++core) {
    if (CPU_ISSET(core, &cores)) {
      threads.emplace_back(steal_time, options, core);
    }
  }
  threads.emplace_back(receive_packets, options, device.get(), socket.get());
  send_packets(options, device.get(), socket.get());
}

}  // namespace
}  // namespace fenceline::black_box

int main(int argc, char** argv) {
  fenceline::black_box::Options options;
  CLI::App app("Emulates one small machine for run_saturated_check.py.");
  app.option_defaults()->always_capture_default();
  app.add_option("--packet-cost-us", options.packet_cost_us,
                 "CPU time per packet sent or received");
  app.add_option("--delay-us", options.delay_us, "Added to each packet sent");
  app.add_option("--loss-percent", options.loss_percent, "Of the packets sent")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--steal-percent", options.steal_percent, "Of each core")
      ->check(CLI::Range(0, 90));
  CLI11_PARSE(app, argc, argv);
  run_emulator(options);
}
