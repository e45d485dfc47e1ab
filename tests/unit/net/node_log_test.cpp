// A NodeLog whose standard error is a pipe that is read late.
#include "node/node_log.h"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <regex>

#include <gtest/gtest.h>

#include "base/file_descriptor.h"

namespace fenceline::node {
namespace {

class NodeLogTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(::pipe(descriptors.data()), 0);
    reader_ = FileDescriptor(descriptors[0]);
    ASSERT_EQ(::dup2(FileDescriptor(descriptors[1]).get(), STDERR_FILENO), STDERR_FILENO);
    log_.emplace("test");
  }
  void TearDown() override {
    log_.reset();
    ::dup2(original_stderr_.get(), STDERR_FILENO);
  }

  void write_lines(int line_count, size_t line_bytes) {
    for (int index = 0; index < line_count; ++index) {
      log_->write(wire::LogLevel::kInfo, std::string(line_bytes, 'x'));
    }
  }

  // Returns the output up to `last_text`, or what has arrived when the pipe stays empty for 10 s.
  std::string read_output(std::string_view last_text) {
    std::string output;
    std::array<char, 65536> buffer{};
    pollfd request{.fd = reader_.get(), .events = POLLIN};
    while (!output.ends_with(last_text) && ::poll(&request, 1, 10'000) == 1) {
      output.append(buffer.data(), ::read(reader_.get(), buffer.data(), buffer.size()));
    }
    return output;
  }

  FileDescriptor original_stderr_{::dup(STDERR_FILENO)};
  FileDescriptor reader_;
  std::optional<NodeLog> log_;
};

TEST_F(NodeLogTest, PausedReaderGetsEveryLine) {
  write_lines(20'000, 100);
  log_->write(wire::LogLevel::kInfo, "last");
  EXPECT_EQ(std::ranges::count(read_output("last\n"), '\n'), 20'001);
}

TEST_F(NodeLogTest, LinesBeyondTheQueueAreCounted) {
  write_lines(3000, 8000);
  const std::string output = read_output("was not read in time\n");
  const std::string notice = output.substr(output.rfind('\n', output.size() - 2));
  std::smatch match;
  ASSERT_TRUE(std::regex_search(notice, match, std::regex("dropped (\\d+) log lines")));
  EXPECT_EQ(std::ranges::count(output, '\n') - 1 + std::stoi(match[1]), 3000);
}

}  // namespace
}  // namespace fenceline::node
