// Unlike the rest of the module, an engine runs Python code inside Poller::poll. No exception
// passes through the library: the first one is stored, fails the engine, and is raised afterwards.
//
// Thread: one at a time, which holds the GIL except while it waits for the poller's descriptor.
#include "engine.h"

#include <poll.h>

#include "base/error.h"
#include "conversions.h"
#include "engine_output.h"
#include "fenceline/engine.h"

namespace fenceline::python {
namespace {

class BoundApplication final : public EngineApplication {
 public:
  explicit BoundApplication(const py::object& application)
      : application_(application),
        apply_order_(application.attr("apply_order")),
        flush_effects_(application.attr("flush_effects")) {}

  void apply_order(const DeliveredOrder& order, EngineOutput& output) override {
    run_python([&] {
      apply_event(apply_order_, create_order_record(order), output, [&] {
        return fmt::format("slot {}, an order of client {}", order.slot, order.client_id);
      });
    });
  }
  void apply_session_event(const SessionEvent& event, EngineOutput& output) override {
    run_python([&] {
      apply_event(application_.attr("apply_session_event"), create_event_record(event), output,
                  [&] {
                    return fmt::format("a session event of client {} at {} ns", event.client_id,
                                       event.timestamp_ns);
                  });
    });
  }
  void apply_timer(const TimerEvent& timer, EngineOutput& output) override {
    run_python([&] {
      apply_event(
          application_.attr("apply_timer"),
          create_record(timer_type_, py::int_(timer.timer_id), py::int_(timer.timestamp_ns)),
          output,
          [&] { return fmt::format("timer {} at {} ns", timer.timer_id, timer.timestamp_ns); });
    });
  }

  [[nodiscard]] std::string save_state() const override {
    std::string state;
    run_python([&] {
      const py::object result = application_.attr("save_state")();
      if (!py::isinstance<py::bytes>(result)) {
        throw py::type_error(fmt::format("save_state returned the type {}; it must return bytes",
                                         Py_TYPE(result.ptr())->tp_name));
      }
      state = result.cast<std::string>();
    });
    return state;
  }
  [[nodiscard]] Result<> load_state(std::string_view state) override {
    run_python([&] { application_.attr("load_state")(py::bytes(state)); });
    return get_result();
  }
  [[nodiscard]] Result<> flush_effects() override {
    run_python([&] { flush_effects_(); });
    return get_result();
  }

  // Raises the application's exception, once.
  void raise_exception() {
    if (exception_) {
      std::rethrow_exception(std::exchange(exception_, nullptr));
    }
  }

 private:
  template <typename Function>
  void run_python(const Function& function) const {
    if (has_failed_) {
      return;
    }
    try {
      function();
    } catch (const std::exception&) {
      has_failed_ = true;
      exception_ = std::current_exception();
    }
  }

  template <typename Describer>
  void apply_event(const py::object& method, const py::object& event, EngineOutput& output,
                   const Describer& describe_event) {
    std::array<PyObject*, 3> arguments{nullptr, event.ptr(), output_object_.ptr()};
    output_.target = &output;
    const auto result = py::reinterpret_steal<py::object>(PyObject_Vectorcall(
        method.ptr(), &arguments[1], 2 | PY_VECTORCALL_ARGUMENTS_OFFSET, nullptr));
    output_.target = nullptr;
    if (!result) {
      const py::error_already_set error;
      error.value().attr("add_note")(
          fmt::format("The engine was applying {}. Every copy stops there at each start, until the "
                      "application handles that event.",
                      describe_event()));
      throw py::error_already_set(error);
    }
  }

  [[nodiscard]] Result<> get_result() const {
    if (has_failed_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the application has raised an exception, so its state is unknown; start "
                        "a new engine");
    }
    return {};
  }

  py::object application_;
  py::object apply_order_;
  py::object flush_effects_;
  py::object timer_type_ = get_record_types().records.attr("TimerEvent");
  py::object output_object_ = create_output_object();
  OutputObject& output_ = *reinterpret_cast<OutputObject*>(output_object_.ptr());
  mutable bool has_failed_ = false;
  mutable std::exception_ptr exception_;
};

class BoundEngine {
 public:
  BoundEngine(const Cluster& cluster, const py::object& application, EngineOptions options)
      : poller_(get_value_or_raise(Poller::create())), application_(application) {
    options.on_log = [this](std::string_view line) { log_lines_.emplace_back(line); };
    Result<Engine> engine = Engine::start(poller_, cluster, application_, std::move(options));
    application_.raise_exception();
    engine_ = get_value_or_raise(std::move(engine));
  }

  void poll(double timeout) {
    get_value_or_raise(call_engine([&](Engine& engine) {
      wait_for_events(to_duration(timeout));
      return engine.poll({});
    }));
  }

  // Runs `function`, which can call the application.
  template <typename Function>
  std::invoke_result_t<Function, Engine&> call_engine(const Function& function) {
    require_idle_engine();
    is_busy_ = true;
    auto result = std::invoke(function, engine_.value());
    is_busy_ = false;
    application_.raise_exception();
    return result;
  }

  void require_idle_engine() const {
    if (is_busy_) {
      get_value_or_raise<void>(make_error(
          ErrorCode::kInvalidArgument,
          "the engine is in use; neither its application nor a second thread may call it"));
    }
  }

  void close() {
    require_idle_engine();
    engine_.reset();
  }

  // A path in a line need not be UTF-8.
  [[nodiscard]] std::vector<py::bytes> take_log_lines() {
    const std::vector<std::string> lines = std::exchange(log_lines_, {});
    return {lines.begin(), lines.end()};
  }

 private:
  void wait_for_events(std::chrono::nanoseconds timeout) const {
    timeout = std::min(timeout, poller_.get_timeout());
    if (timeout.count() > 0) {
      const timespec duration{timeout.count() / std::nano::den, timeout.count() % std::nano::den};
      pollfd descriptor{.fd = poller_.get_descriptor(), .events = POLLIN};
      const py::gil_scoped_release release;
      ::ppoll(&descriptor, 1, &duration, nullptr);
    }
  }

  Poller poller_;
  BoundApplication application_;
  std::vector<std::string> log_lines_;
  bool is_busy_ = false;
  // Absent after close.
  std::optional<Engine> engine_;
};

std::unique_ptr<BoundEngine> create_engine(
    const Cluster& cluster, const py::object& application, std::optional<uint32_t> client_id,
    const std::string& subscriber_name, const std::optional<std::filesystem::path>& snapshot_path,
    double snapshot_period, uint64_t snapshot_slot_interval, double takeover_timeout,
    std::optional<uint64_t> last_slot, size_t max_unpublished_bytes, uint64_t divergence_end_slot) {
  return std::make_unique<BoundEngine>(
      cluster, application,
      EngineOptions{.client_id = client_id,
                    .subscriber_name = subscriber_name,
                    .snapshot_path = snapshot_path.value_or(""),
                    .snapshot_period = to_duration(snapshot_period),
                    .snapshot_slot_interval = snapshot_slot_interval,
                    .takeover_timeout = to_duration(takeover_timeout),
                    .last_slot = last_slot.value_or(UINT64_MAX),
                    .max_unpublished_bytes = max_unpublished_bytes,
                    .divergence_end_slot = divergence_end_slot});
}

}  // namespace

void define_engine(py::module_& module) {
  define_engine_output(module);

  py::class_<BoundEngine>(module, "Engine")
      .def(py::init(&create_engine), py::arg("cluster"), py::arg("application"), py::kw_only(),
           py::arg("client_id"), py::arg("subscriber_name"), py::arg("snapshot_path"),
           py::arg("snapshot_period"), py::arg("snapshot_slot_interval"),
           py::arg("takeover_timeout"), py::arg("last_slot"), py::arg("max_unpublished_bytes"),
           py::arg("divergence_end_slot"))
      .def("poll", &BoundEngine::poll)
      .def("stop", [](BoundEngine& bound) { get_value_or_raise(bound.call_engine(&Engine::stop)); })
      .def("is_finished",
           [](BoundEngine& bound) { return bound.call_engine(&Engine::is_finished); })
      .def("compute_digest",
           [](BoundEngine& bound) { return bound.call_engine(&Engine::compute_digest); })
      .def("get_status",
           [](BoundEngine& bound) {
             const EngineStatus status = bound.call_engine(&Engine::get_status);
             return py::make_tuple(status.first_slot, status.last_slot, status.trailing_event_count,
                                   status.published_count, status.unpublished_count,
                                   status.is_publisher, status.rollback_count);
           })
      .def("take_log_lines", &BoundEngine::take_log_lines)
      .def("close", &BoundEngine::close);
}

}  // namespace fenceline::python
