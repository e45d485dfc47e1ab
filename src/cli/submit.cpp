// `fenceline submit`: pipelines the lines of standard input as orders.
#include <poll.h>
#include <unistd.h>

#include <deque>

#include <fmt/compile.h>

#include "cli/async_output.h"
#include "cli/command.h"
#include "cli/line_reader.h"
#include "cli/process_age.h"
#include "cli/timeout_error.h"
#include "config/cluster_config.h"
#include "fenceline/client.h"

namespace fenceline::cli {
namespace {

using Clock = std::chrono::steady_clock;

struct SubmitOptions {
  std::filesystem::path directory;
  uint32_t client_id = 0;
  Duration timeout = std::chrono::seconds(60);
  // 0 if the orders continue the client's latest series.
  uint64_t first_order_number = 0;
  bool is_binary = false;
};

class Submitter {
 public:
  Submitter(Poller& poller, const SubmitOptions& options)
      : poller_(poller),
        options_(options),
        reader_(options.is_binary ? LineFormat::kBinary : LineFormat::kText) {}

  Result<> open_session(const Cluster& cluster) {
    // It precedes connect, so that a pause in between cannot count twice.
    const Duration process_age = read_process_age();
    // Resuming keeps the client's order numbers consecutive for its other users, such as a gateway.
    Result<Client> client = Client::connect(
        poller_, cluster, options_.client_id,
        {.on_outcome = [this](const OrderOutcome& outcome) { report_outcome(outcome); },
         .on_closed =
             [this](const Error& error) {
               if (client_result_) {
                 client_result_ = tl::make_unexpected(error);
               }
             },
         .first_order_number =
             is_numbered() ? std::optional(options_.first_order_number) : std::nullopt,
         .should_resume = true,
         .can_skip_order_numbers = true,
         .has_waiting_orders = true,
         .timeout = options_.timeout});
    FENCELINE_RETURN_IF_ERROR(client);
    client_ = std::move(*client);
    client_->backdate_start(process_age);
    if (!poller_.poll_until([this] { return client_->is_ready() || !client_result_; },
                            options_.timeout)) {
      return make_timeout_error("no order was submitted: no session opened", options_.timeout,
                                client_->get_connection_error());
    }
    return client_result_;
  }

  // Bad input is reported only after the lines before it are acknowledged.
  Result<> submit_input() {
    while (client_result_) {
      const bool is_output_full = output_.size() >= kMaxOutputBytes;
      const bool needs_input = input_result_ && !is_output_full && submit_buffered_lines();
      FENCELINE_RETURN_IF_ERROR(writer_.start_write(output_));
      if (!needs_input && !is_output_full && pending_line_numbers_.empty()) {
        close_session();
        return input_result_;
      }
      if (!is_output_full || output_.size() >= kMaxOutputBytes) {
        wait_for_events(needs_input);
      }
    }
    return client_result_;
  }

  // Blocks until the reader of standard output has taken it.
  Result<> write_remaining_output() { return writer_.finish_output(output_); }

  [[nodiscard]] uint64_t get_skipped_count() const { return skipped_count_; }

 private:
  // Beyond this, no further line is submitted.
  static constexpr size_t kMaxOutputBytes = kMiB;

  [[nodiscard]] bool is_numbered() const { return options_.first_order_number != 0; }

  // Every order is already acknowledged, so a failure to close changes no result.
  void close_session() {
    client_->close_session();
    std::ignore =
        poller_.poll_until([this] { return !client_->is_ready(); }, std::chrono::seconds(1));
  }

  // Returns true if it stopped for lack of input that may still come.
  bool submit_buffered_lines() {
    while (true) {
      if (!next_line_) {
        const Result<std::optional<Line>> line = reader_.read_line();
        if (!line) {
          input_result_ = tl::make_unexpected(line.error());
          return false;
        }
        next_line_ = *line;
      }
      if (!next_line_) {
        return !reader_.has_input_ended();
      }
      // An order's own timeout would include its wait behind the earlier lines.
      if (const Result<uint64_t> order_number = client_->submit(next_line_->text, Duration::max());
          !order_number) {
        if (order_number.error().code != ErrorCode::kBackPressure) {
          input_result_ = make_error(order_number.error().code, "line {} was not submitted: {}",
                                     next_line_->number, order_number.error().message);
        }
        return false;
      }
      if (pending_line_numbers_.empty()) {
        progress_time_ = Clock::now();
      }
      pending_line_numbers_.push_back(next_line_->number);
      next_line_.reset();
    }
  }

  // Uses poll(2) because standard input can be a regular file, which epoll refuses.
  void wait_for_events(bool needs_input) {
    std::array<pollfd, 2> descriptors = {
        {{needs_input ? STDIN_FILENO : -1, POLLIN, 0}, {poller_.get_descriptor(), POLLIN, 0}}};
    const Duration timeout =
        std::clamp<Duration>(std::min<Duration>(poller_.get_timeout(), get_remaining_time()),
                             Duration::zero(), std::chrono::seconds(1));
    ::poll(descriptors.data(), descriptors.size(),
           std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
    if (descriptors[0].revents != 0) {
      std::array<char, 64 * kKiB> chunk;
      const ssize_t size = ::read(STDIN_FILENO, chunk.data(), chunk.size());
      if (size >= 0) {
        reader_.append_input({chunk.data(), static_cast<size_t>(size)});
      } else if (errno != EAGAIN) {
        input_result_ = make_system_error("cannot read standard input");
      }
    }
    poller_.poll(Duration::zero());
    if (const uint64_t count = client_->get_loaded_order_count();
        std::exchange(loaded_order_count_, count) != count) {
      progress_time_ = Clock::now();
    }
    if (client_result_ && get_remaining_time() <= Duration::zero()) {
      fail_pending_lines(make_timeout_error("no acknowledgment arrived", options_.timeout,
                                            client_->get_connection_error())
                             .value());
    }
  }

  [[nodiscard]] Duration get_remaining_time() const {
    return pending_line_numbers_.empty() ? Duration::max()
                                         : options_.timeout - (Clock::now() - progress_time_);
  }

  void report_outcome(const OrderOutcome& outcome) {
    if (!client_result_) {
      return;
    }
    if (outcome.status == OrderStatus::kCommitted) {
      fmt::format_to(std::back_inserter(output_), FMT_COMPILE("{{\"line\": {}, \"slot\": {}}}\n"),
                     pending_line_numbers_.front(), outcome.slot);
      pending_line_numbers_.pop_front();
      skipped_count_ += outcome.was_skipped ? 1 : 0;
      progress_time_ = Clock::now();
    } else {
      fail_pending_lines(*outcome.error);
    }
  }

  void fail_pending_lines(const Error& cause) {
    const uint64_t first_line = pending_line_numbers_.front();
    if (is_numbered() && cause.code == ErrorCode::kInvalidArgument) {
      client_result_ = make_error(cause.code, "line {} and all later lines were not submitted: {}",
                                  first_line, cause.message);
      return;
    }
    client_result_ = make_error(
        cause.code, "lines {} to {} were not acknowledged: {}. Later lines were not submitted. {}",
        first_line, pending_line_numbers_.back(), cause.message,
        is_numbered() ? "Repeating the command with the same input delivers no line twice"
                      : "Before you resubmit any, look for them with `fenceline tail`");
  }

  Poller& poller_;
  const SubmitOptions& options_;
  LineReader reader_;
  // A line that back-pressure held up.
  std::optional<Line> next_line_;
  std::deque<uint64_t> pending_line_numbers_;
  // When the first of them became the oldest pending line, or `loaded_order_count_` last rose.
  TimePoint progress_time_;
  uint64_t loaded_order_count_ = 0;
  // The lines that an earlier process has delivered.
  uint64_t skipped_count_ = 0;
  // A blocking write would let the timeout pass without a poll.
  AsyncOutput writer_{poller_};
  std::string output_;
  Result<> input_result_;
  Result<> client_result_;
  std::optional<Client> client_;
};

Result<> submit_orders(const SubmitOptions& options) {
  const Result<Cluster> cluster = Cluster::load(options.directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  Result<Poller> poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(poller);
  Submitter submitter(*poller, options);
  FENCELINE_RETURN_IF_ERROR(submitter.open_session(*cluster));
  const Result<> result = submitter.submit_input();
  const Result<> output_result = submitter.write_remaining_output();
  if (submitter.get_skipped_count() > 0) {
    fmt::print(stderr, "skipped {} lines that were already delivered\n",
               submitter.get_skipped_count());
  }
  return result ? output_result : result;
}

}  // namespace

void add_submit_command(CLI::App& app) {
  auto [parser, options] = add_command(
      app, "submit", "Submit each non-blank line of standard input as an order", submit_orders);
  add_cluster_option(parser, options.directory);
  add_client_option(parser, options.client_id);
  add_duration_option(parser, "--timeout", options.timeout, "Longest outage to wait for");
  add_integer_option(parser, "--first-order-number", options.first_order_number, 1, INT64_MAX,
                     "Number the orders from this one, and skip those that are already delivered, "
                     "so that the command can be repeated");
  parser.add_flag("--binary", options.is_binary,
                  "Submit every byte of a line except its LF, also NUL and CR");
}

}  // namespace fenceline::cli
