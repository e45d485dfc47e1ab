// fenceline._native: the C++ library with its callbacks replaced by lists of tuples. No Python code
// runs inside Poller::poll, so no Python exception can unwind through the library.
//
// Thread: nothing here blocks or releases the GIL. The Python layer waits on the descriptor.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "fenceline/client.h"
#include "fenceline/subscriber.h"

namespace fenceline::python {
namespace {

namespace py = pybind11;

py::object create_exception(const Error& error) {
  return py::module_::import("fenceline.errors")
      .attr("FencelineError")(static_cast<int>(error.code), error.message);
}

template <typename T>
T get_value_or_raise(Result<T> result) {
  if (!result) {
    const py::object exception = create_exception(result.error());
    PyErr_SetObject(py::type::of(exception).ptr(), exception.ptr());
    throw py::error_already_set();
  }
  if constexpr (!std::is_void_v<T>) {
    return *std::move(result);
  }
}

// Saturates, so that an infinite timeout is valid.
std::chrono::nanoseconds to_duration(double seconds) {
  constexpr double kMaxSeconds = 1e9;
  return std::chrono::duration_cast<std::chrono::nanoseconds>(
      std::chrono::duration<double>(seconds > 0 ? std::min(seconds, kMaxSeconds) : 0));
}

py::object to_python(uint64_t slot) { return py::int_(slot); }

py::object to_python(const Error& error) {
  return py::make_tuple(static_cast<int>(error.code), error.message);
}

py::object to_python(const SlotContent& content) {
  py::object order_number = py::none();
  py::object payload = py::none();
  if (content.own_order) {
    order_number = py::int_(content.own_order->order_number);
    payload = py::bytes(content.own_order->payload);
  }
  return py::make_tuple(content.slot, content.timestamp_ns, content.client_id, order_number,
                        payload);
}

py::object to_python(const std::vector<OrderRange>& ranges) {
  py::list rows;
  for (const OrderRange& range : ranges) {
    rows.append(py::make_tuple(range.first_order_number, range.first_slot, range.order_count));
  }
  return py::tuple(rows);
}

// Appends (request_id, value, None) or (request_id, None, error) to `replies`.
template <typename T>
std::function<void(const Result<T>&)> make_reply_callback(py::list replies, uint64_t request_id) {
  return [replies = std::move(replies), request_id](const Result<T>& result) mutable {
    replies.append(result ? py::make_tuple(request_id, to_python(*result), py::none())
                          : py::make_tuple(request_id, py::none(), to_python(result.error())));
  };
}

struct BoundClient {
  BoundClient(Poller& poller, const std::filesystem::path& cluster_directory, uint32_t client_id,
              bool should_resume, bool can_skip_order_numbers, bool is_read_only, double timeout,
              size_t max_pending_orders, bool has_lease, bool should_share_links)
      : client(get_value_or_raise(Client::connect(
            poller, get_value_or_raise(Cluster::load(cluster_directory)), client_id,
            {.on_ready = [this](uint64_t order_number) { resumed_order_number = order_number; },
             .on_outcome = [this](const OrderOutcome& outcome) { append_outcome(outcome); },
             .on_closed = [this](const Error& error) { close_error = to_python(error); },
             .should_resume = should_resume,
             .can_skip_order_numbers = can_skip_order_numbers,
             .is_read_only = is_read_only,
             .timeout = to_duration(timeout),
             .max_pending_orders = max_pending_orders,
             .has_lease = has_lease,
             .should_share_links = should_share_links}))) {}

  void append_outcome(const OrderOutcome& outcome) {
    outcomes.append(py::make_tuple(outcome.order_number, static_cast<int>(outcome.status),
                                   outcome.slot, outcome.was_unknown,
                                   outcome.error != nullptr ? outcome.error->message : ""));
  }

  // Returns nullopt under back-pressure.
  std::optional<uint64_t> try_submit(const py::bytes& payload, std::optional<double> timeout,
                                     std::optional<uint32_t> recipient_id) {
    const auto duration = timeout ? std::optional(to_duration(*timeout)) : std::nullopt;
    Result<uint64_t> order_number =
        recipient_id ? client.submit_message(*recipient_id, std::string_view(payload), duration)
                     : client.submit(std::string_view(payload), duration);
    if (!order_number && order_number.error().code == ErrorCode::kBackPressure) {
      return std::nullopt;
    }
    return get_value_or_raise(std::move(order_number));
  }

  void read_slot(uint64_t request_id, uint64_t slot) {
    client.read_slot(slot, make_reply_callback<SlotContent>(replies, request_id));
  }

  void read_latest_slot(uint64_t request_id) {
    client.read_latest_slot(make_reply_callback<uint64_t>(replies, request_id));
  }

  void read_order_history(uint64_t request_id, uint64_t first_order_number) {
    client.read_order_history(first_order_number,
                              make_reply_callback<std::vector<OrderRange>>(replies, request_id));
  }

  [[nodiscard]] std::string describe_connection_error() const {
    return client.get_connection_error().value_or(Error{}).message;
  }

  py::list outcomes;
  py::list replies;
  std::optional<uint64_t> resumed_order_number;
  py::object close_error = py::none();
  Client client;
};

struct BoundSubscriber {
  // Delivery pauses when this many events wait for take_events.
  static constexpr size_t kMaxEventCount = 4096;

  BoundSubscriber(Poller& poller, const std::filesystem::path& cluster_directory,
                  uint64_t from_slot, bool should_follow, uint64_t generation)
      : subscriber(get_value_or_raise(Subscriber::connect(
            poller, get_value_or_raise(Cluster::load(cluster_directory)),
            {.from_slot = from_slot,
             .on_order = [this](const DeliveredOrder& order) { append_order(order); },
             .on_session_event = [this](const SessionEvent& event) { append_session_event(event); },
             .on_error = [this](const Error& cause) { error = to_python(cause); },
             .generation = generation}))) {
    if (!should_follow) {
      subscriber.catch_up([this](uint64_t /*last_slot*/) {
        is_finished = true;
        subscriber.pause_delivery();
      });
    }
  }

  void append_order(const DeliveredOrder& order) {
    py::object message = py::none();
    if (order.message) {
      message = message_type(order.message->recipient_id, order.message->order_number,
                             py::bytes(order.message->payload));
    }
    append_event(true,
                 py::make_tuple(order.slot, order.timestamp_ns, order.client_id, order.is_void,
                                order.order_number, py::bytes(order.payload), message));
  }

  void append_session_event(const SessionEvent& event) {
    const py::object cause = event.cause ? cause_type(to_string(*event.cause)) : py::none();
    append_event(false,
                 py::make_tuple(event.kind == SessionEventKind::kOpened, event.client_id,
                                event.session_number, event.next_slot, event.timestamp_ns, cause));
  }

  void append_event(bool is_order, const py::tuple& fields) {
    events.append(py::make_tuple(is_order, fields));
    if (events.size() >= kMaxEventCount) {
      subscriber.pause_delivery();
    }
  }

  py::list take_events() {
    if (events.size() >= kMaxEventCount && !is_finished) {
      subscriber.resume_delivery();
    }
    return std::exchange(events, py::list());
  }

  [[nodiscard]] std::string describe_connection_error() const {
    return subscriber.get_connection_error().value_or(Error{}).message;
  }

  py::object message_type = py::module_::import("fenceline.records").attr("AddressedMessage");
  py::object cause_type = py::module_::import("fenceline.records").attr("SessionCloseCause");
  py::list events;
  py::object error = py::none();
  bool is_finished = false;
  Subscriber subscriber;
};

void define_module(py::module_& module) {
  py::class_<Poller>(module, "Poller")
      .def(py::init([] { return get_value_or_raise(Poller::create()); }))
      .def("poll", [](Poller& poller) { get_value_or_raise(poller.poll({})); })
      .def("validate_process",
           [](const Poller& poller) { get_value_or_raise(poller.validate_process()); })
      .def("get_descriptor", &Poller::get_descriptor)
      .def("get_timeout", [](const Poller& poller) {
        return std::chrono::duration<double>(poller.get_timeout()).count();
      });

  py::class_<BoundClient>(module, "Client")
      .def(py::init<Poller&, const std::filesystem::path&, uint32_t, bool, bool, bool, double,
                    size_t, bool, bool>())
      .def("try_submit", &BoundClient::try_submit)
      .def("read_slot", &BoundClient::read_slot)
      .def("read_latest_slot", &BoundClient::read_latest_slot)
      .def("read_order_history", &BoundClient::read_order_history)
      .def("describe_connection_error", &BoundClient::describe_connection_error)
      .def("close_session", [](BoundClient& bound) { bound.client.close_session(); })
      .def("abort_session", [](BoundClient& bound) { bound.client.abort_session(); })
      .def("get_pending_count",
           [](const BoundClient& bound) { return bound.client.get_pending_count(); })
      .def_readonly("outcomes", &BoundClient::outcomes)
      .def_readonly("replies", &BoundClient::replies)
      .def_readonly("resumed_order_number", &BoundClient::resumed_order_number)
      .def_readonly("close_error", &BoundClient::close_error);

  py::class_<BoundSubscriber>(module, "Subscriber")
      .def(py::init<Poller&, const std::filesystem::path&, uint64_t, bool, uint64_t>())
      .def("get_generation",
           [](const BoundSubscriber& bound) { return bound.subscriber.get_generation(); })
      .def("take_events", &BoundSubscriber::take_events)
      .def("has_events", [](const BoundSubscriber& bound) { return !bound.events.empty(); })
      .def("describe_connection_error", &BoundSubscriber::describe_connection_error)
      .def_readonly("error", &BoundSubscriber::error)
      .def_readonly("is_finished", &BoundSubscriber::is_finished);
}

}  // namespace
}  // namespace fenceline::python

PYBIND11_MODULE(_native, module) { fenceline::python::define_module(module); }
