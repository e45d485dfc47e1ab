// fenceline._native: the C++ library with its callbacks replaced by queues of records. No Python
// code runs inside Poller::poll, so no signal handler can raise an exception through the library.
//
// Thread: nothing here blocks or releases the GIL. The Python layer waits on the descriptor.
#include <deque>
#include <map>

#include "base/check.h"
#include "base/error.h"
#include "conversions.h"
#include "engine.h"
#include "fenceline/client.h"
#include "fenceline/subscriber.h"

namespace fenceline::python {
namespace {

py::object to_python(const OrderOutcome& outcome) {
  const RecordTypes& types = get_record_types();
  return create_record(
      types.order_outcome, py::int_(outcome.order_number),
      types.statuses[static_cast<size_t>(outcome.status)], py::int_(outcome.slot),
      py::bool_(outcome.was_unknown),
      outcome.error != nullptr ? py::str(outcome.error->message) : types.empty_text,
      py::bool_(outcome.was_skipped));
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
  py::object message = py::none();
  if (content.own_message) {
    message = py::make_tuple(content.own_message->recipient_id, content.own_message->order_number,
                             py::bytes(content.own_message->payload));
  }
  py::object client_id = py::none();
  if (content.client_id) {
    client_id = py::int_(*content.client_id);
  }
  return py::make_tuple(content.slot, content.timestamp_ns, client_id, order_number, payload,
                        message);
}

py::object to_python(const std::vector<OrderRange>& ranges) {
  py::list rows;
  for (const OrderRange& range : ranges) {
    rows.append(py::make_tuple(range.first_order_number, range.first_slot, range.order_count));
  }
  return py::tuple(rows);
}

// The payloads of one call. The client accepts them in order, with consecutive numbers.
struct OrderGroup {
  // Validates all of `objects`, so that an invalid one submits no other.
  OrderGroup(const py::object& objects, std::optional<uint32_t> recipient_id, bool needs_outcomes)
      : recipient_id(recipient_id), needs_outcomes(needs_outcomes) {
    for (const py::handle object : objects) {
      payloads.push_back(convert_payload(object));
    }
  }

  [[nodiscard]] py::bytes convert_payload(py::handle object) const {
    if (PyObject_CheckBuffer(object.ptr()) == 0) {
      throw py::type_error(fmt::format("payload {} has the type {}; pass a bytes-like object",
                                       payloads.size(), Py_TYPE(object.ptr())->tp_name));
    }
    // This copies any other buffer than `bytes`, which the caller can change while it waits.
    auto payload = py::reinterpret_steal<py::bytes>(PyBytes_FromObject(object.ptr()));
    if (!payload) {
      throw py::error_already_set();
    }
    if (const size_t size = std::string_view(payload).size(); size == 0 || size > kMaxOrderBytes) {
      get_value_or_raise<void>(make_error(ErrorCode::kInvalidArgument,
                                          "payload {} has {} bytes; an order has 1 to {}",
                                          payloads.size(), size, kMaxOrderBytes));
    }
    return payload;
  }

  [[nodiscard]] bool has_all_outcomes() const { return outcome_count == accepted_count; }

  std::vector<py::bytes> payloads;
  std::optional<uint32_t> recipient_id;
  bool needs_outcomes;
  // 0 until a payload is accepted.
  uint64_t first_order_number = 0;
  size_t accepted_count = 0;
  // With `needs_outcomes`: the first outcome of each accepted order, or None.
  py::list outcomes;
  size_t outcome_count = 0;
  bool has_refusal = false;
};

struct BoundClient {
  // By OrderGroup::first_order_number.
  using Groups = std::map<uint64_t, std::shared_ptr<OrderGroup>, std::greater<>>;

  BoundClient(Poller& poller, const Cluster& cluster, uint32_t client_id, ClientOptions options,
              bool should_queue_outcomes)
      : should_queue_outcomes(should_queue_outcomes) {
    options.on_ready = [this](uint64_t order_number) {
      resumed_order_number = order_number;
      report_event();
    };
    options.on_outcome = [this](const OrderOutcome& outcome) { append_outcome(outcome); };
    options.on_closed = [this](const Error& error) {
      close_error = to_python(error);
      report_event();
    };
    client = get_value_or_raise(Client::connect(poller, cluster, client_id, std::move(options)));
  }

  void report_events_to(py::set keys, py::int_ own_key) {
    due_keys = std::move(keys);
    key = std::move(own_key);
  }

  void report_event() { due_keys.add(key); }

  void append_outcome(const OrderOutcome& outcome) {
    unknown_order_count += outcome.status == OrderStatus::kUnknown ? 1 : 0;
    unknown_order_count -= outcome.was_unknown ? 1 : 0;
    const auto group = outcome.was_unknown ? groups.end() : find_group(outcome.order_number);
    const bool is_refusal = outcome.status == OrderStatus::kRefused;
    if (group != groups.end() || should_queue_outcomes || is_refusal) {
      const py::object record = to_python(outcome);
      if (group != groups.end()) {
        store_outcome(group, outcome, record);
      }
      if (should_queue_outcomes) {
        append_to_outcomes(record);
      } else if (is_refusal && unreported_refusal.is_none()) {
        unreported_refusal = record;
      }
    }
    report_event();
  }

  [[nodiscard]] Groups::iterator find_group(uint64_t order_number) {
    // The map descends, so this is the last group that starts at or before `order_number`.
    const auto group = groups.lower_bound(order_number);
    return group != groups.end() && order_number - group->first < group->second->accepted_count
               ? group
               : groups.end();
  }

  void store_outcome(Groups::iterator position, const OrderOutcome& outcome,
                     const py::object& record) {
    OrderGroup& group = *position->second;
    group.outcomes[outcome.order_number - group.first_order_number] = record;
    group.has_refusal |= outcome.status == OrderStatus::kRefused;
    ++group.outcome_count;
    if (group.has_all_outcomes()) {
      finished_order_numbers.attr("append")(group.first_order_number);
      groups.erase(position);
    }
  }

  // Appends (request_id, value, None) or (request_id, None, error) to `replies`.
  template <typename T>
  std::function<void(const Result<T>&)> make_reply_callback(uint64_t request_id) {
    return [this, request_id](const Result<T>& result) {
      replies.attr("append")(
          result ? py::make_tuple(request_id, to_python(*result), py::none())
                 : py::make_tuple(request_id, py::none(), to_python(result.error())));
      report_event();
    };
  }

  // Submits the remaining payloads of `group` until back-pressure. The first has `first_timeout`.
  // The result is in `group`, because a signal handler can raise before the caller has stored one.
  // Returns whether all are accepted.
  bool submit_payloads(const std::shared_ptr<OrderGroup>& group, double first_timeout,
                       double timeout) {
    auto duration = to_duration(first_timeout);
    for (; group->accepted_count < group->payloads.size(); duration = to_duration(timeout)) {
      const std::string_view payload(group->payloads[group->accepted_count]);
      Result<uint64_t> order_number =
          group->recipient_id
              ? client.value().submit_message(*group->recipient_id, payload, duration)
              : client.value().submit(payload, duration);
      if (!order_number && order_number.error().code == ErrorCode::kBackPressure) {
        return false;
      }
      last_order_number = get_value_or_raise(std::move(order_number));
      if (group->accepted_count == 0) {
        group->first_order_number = last_order_number;
      }
      FENCELINE_CHECK(last_order_number == group->first_order_number + group->accepted_count);
      if (group->needs_outcomes) {
        if (group->has_all_outcomes()) {
          groups.emplace(group->first_order_number, group);
        }
        group->outcomes.append(py::none());
      }
      ++group->accepted_count;
    }
    return true;
  }

  void read_slot(uint64_t request_id, uint64_t slot) {
    client.value().read_slot(slot, make_reply_callback<SlotContent>(request_id));
  }

  void read_latest_slot(uint64_t request_id) {
    client.value().read_latest_slot(make_reply_callback<uint64_t>(request_id));
  }

  void read_order_history(uint64_t request_id, uint64_t first_order_number) {
    client.value().read_order_history(first_order_number,
                                      make_reply_callback<std::vector<OrderRange>>(request_id));
  }

  [[nodiscard]] std::string describe_connection_error() const {
    return client.value().get_connection_error().value_or(Error{}).message;
  }

  bool should_queue_outcomes;
  // With `should_queue_outcomes`: every outcome.
  py::object outcomes = create_deque();
  py::object append_to_outcomes = outcomes.attr("append");
  // Without it: the first refusal since the Python layer last reset this.
  py::object unreported_refusal = py::none();
  // Those that need outcomes and lack some.
  Groups groups;
  // The first order number of each group that has left `groups`.
  py::object finished_order_numbers = create_deque();
  py::object replies = create_deque();
  std::optional<uint64_t> resumed_order_number;
  uint64_t last_order_number = 0;
  size_t unknown_order_count = 0;
  py::object close_error = py::none();
  // Each event adds `key` to this set, which the clients of one poller share.
  py::set due_keys;
  py::int_ key;
  // Absent after close.
  std::optional<Client> client;
};

std::unique_ptr<BoundClient> create_client(
    Poller& poller, const Cluster& cluster, uint32_t client_id,
    std::optional<uint64_t> first_order_number, bool should_resume,
    bool has_permanent_order_numbers, bool can_skip_order_numbers, bool has_waiting_orders,
    bool is_read_only, double timeout, size_t max_pending_orders, size_t max_pending_bytes,
    bool has_lease, bool has_standby_connections, bool should_share_links,
    bool can_read_after_close, bool should_queue_outcomes) {
  return std::make_unique<BoundClient>(
      poller, cluster, client_id,
      ClientOptions{.first_order_number = first_order_number,
                    .should_resume = should_resume,
                    .can_skip_order_numbers = can_skip_order_numbers,
                    .has_waiting_orders = has_waiting_orders,
                    .is_read_only = is_read_only,
                    .timeout = to_duration(timeout),
                    .max_pending_orders = max_pending_orders,
                    .max_pending_bytes = max_pending_bytes,
                    .has_standby_connections = has_standby_connections,
                    .has_permanent_order_numbers = has_permanent_order_numbers,
                    .has_lease = has_lease,
                    .should_share_links = should_share_links,
                    .can_read_after_close = can_read_after_close},
      should_queue_outcomes);
}

// The fields of fenceline.records.StreamPosition.
using PositionFields =
    std::tuple<uint64_t, uint64_t, std::optional<uint64_t>, std::optional<uint64_t>, uint64_t>;

StreamPosition to_position(const PositionFields& fields) {
  const auto& [next_slot, generation, batch_count, last_event_batch, batch_event_count] = fields;
  return {next_slot, generation, batch_count, last_event_batch.value_or(batch_count.value_or(0)),
          batch_event_count};
}

PositionFields to_fields(const StreamPosition& position) {
  return {position.next_slot, position.generation, position.delivered_batch_count,
          position.last_event_batch, position.batch_event_count};
}

struct BoundSubscriber {
  // Delivery pauses when `events` has this size, until resume_delivery.
  static constexpr size_t kMaxEventCount = 4096;

  BoundSubscriber(Poller& poller, Cluster cluster, const PositionFields& position,
                  bool should_follow, bool should_use_mirrors,
                  std::optional<uint32_t> preferred_mirror_id, bool is_matching_engine,
                  std::string name, bool can_omit_leading_session_events)
      : poller(poller),
        cluster(std::move(cluster)),
        options{
            .on_order =
                [this](const DeliveredOrder& order) { append_event(create_order_record(order)); },
            .on_session_event =
                [this](const SessionEvent& event) { append_event(create_event_record(event)); },
            .on_error = [this](const Error& cause) { record_error(cause); },
            .can_omit_leading_session_events = can_omit_leading_session_events,
            .source =
                should_use_mirrors ? SubscriberSource::kMirrors : SubscriberSource::kMemoryNodes,
            .preferred_mirror_id = preferred_mirror_id,
            .is_matching_engine = is_matching_engine,
            .name = std::move(name)},
        should_follow(should_follow) {
    get_value_or_raise(connect_subscriber(to_position(position)));
  }

  // Discards `events`.
  Result<> connect_subscriber(const StreamPosition& position) {
    options.position = position;
    Result<Subscriber> result = Subscriber::connect(poller, cluster, options);
    FENCELINE_RETURN_IF_ERROR(result);
    subscriber = std::move(*result);
    events.attr("clear")();
    last_position = position;
    error = py::none();
    is_finished = false;
    is_paused = false;
    if (!should_follow) {
      subscriber->catch_up([this](uint64_t /*last_slot*/) {
        is_finished = true;
        subscriber->pause_delivery();
      });
    }
    return {};
  }

  // The stream starts at the next slot, and needs no session event before it.
  void connect_at_next_slot() {
    const StreamPosition position = get_position();
    options.can_omit_leading_session_events = true;
    get_value_or_raise(connect_subscriber({position.next_slot, position.generation}));
  }

  void start_iteration(bool yields_session_events) {
    has_event_consumer |= yields_session_events;
    if (!yields_session_events && !has_started && !is_finished &&
        !options.can_omit_leading_session_events) {
      connect_at_next_slot();
    }
  }

  // A restore can have abandoned only events that the consumer has not taken.
  void record_error(const Error& cause) {
    StreamPosition position = get_position();
    if (!has_event_consumer) {
      position.last_event_batch = 0;
      position.batch_event_count = 0;
    }
    if (cause.code != ErrorCode::kHistoryChanged || position == subscriber.value().get_position()) {
      error = to_python(cause);
      return;
    }
    options.can_omit_leading_session_events &=
        position.next_slot == options.position.value().next_slot;
    if (const Result<> result = connect_subscriber(position); !result) {
      error = to_python(result.error());
    }
  }

  // Continues at the next slot after kOutOfRetention, for an iterator of orders that has taken all
  // `events`. Returns false if the previous attempt made no progress, so that slot is removed too.
  bool skip_removed_batches() {
    const std::optional<uint64_t> batch_count = subscriber.value().get_delivered_batch_count();
    if (options.can_omit_leading_session_events && batch_count <= skip_batch_count) {
      return false;
    }
    skip_batch_count = batch_count;
    connect_at_next_slot();
    return true;
  }

  [[nodiscard]] std::optional<uint64_t> get_generation() const {
    const std::optional<uint64_t> generation = subscriber.value().get_generation();
    return has_started ? generation.value_or(options.position.value().generation) : generation;
  }

  // The position before `events`.
  [[nodiscard]] StreamPosition get_position() const {
    const size_t event_count = py::len(events);
    return event_count > 0 ? positions[positions.size() - event_count]
                           : subscriber.value().get_position();
  }

  void append_event(const py::object& record) {
    // Batches without events can have passed since the previous event.
    const StreamPosition position = subscriber.value().get_position();
    last_position.generation = position.generation;
    last_position.delivered_batch_count = position.delivered_batch_count;
    positions.push_back(std::exchange(last_position, position));
    if (positions.size() > kMaxEventCount) {
      positions.pop_front();
    }
    has_started = true;
    append_to_events(record);
    if (py::len(events) >= kMaxEventCount) {
      is_paused = true;
      subscriber->pause_delivery();
    }
  }

  void resume_delivery() {
    if (std::exchange(is_paused, false) && !is_finished) {
      subscriber.value().resume_delivery();
    }
  }

  [[nodiscard]] std::string describe_connection_error() const {
    return subscriber.value().get_connection_error().value_or(Error{}).message;
  }

  // The Python layer keeps it until close.
  Poller& poller;
  Cluster cluster;
  SubscriberOptions options;
  bool should_follow;
  py::object events = create_deque();
  py::object append_to_events = events.attr("append");
  py::object error = py::none();
  // The last ones precede each of `events`.
  std::deque<StreamPosition> positions;
  // It follows the last of `events`.
  StreamPosition last_position;
  // Where the stream had failed at the last skip_removed_batches.
  std::optional<uint64_t> skip_batch_count;
  // Otherwise no session event is part of the consumer's position.
  bool has_event_consumer = false;
  bool has_started = false;
  bool is_paused = false;
  bool is_finished = false;
  // Absent after close.
  std::optional<Subscriber> subscriber;
};

void define_module(py::module_& module) {
  get_record_types();
  module.attr("MAX_ORDER_BYTES") = kMaxOrderBytes;
  module.def("format_position",
             [](const PositionFields& fields) { return format_position(to_position(fields)); });
  module.def("parse_position", [](const std::string& text) {
    return to_fields(get_value_or_raise(parse_position(text)));
  });

  py::class_<Cluster>(module, "Cluster")
      .def(py::init([](const std::filesystem::path& directory,
                       const std::optional<std::filesystem::path>& state_directory) {
        return get_value_or_raise(state_directory ? Cluster::load(directory, *state_directory)
                                                  : Cluster::load(directory));
      }));

  py::class_<Poller>(module, "Poller")
      .def(py::init([] { return get_value_or_raise(Poller::create()); }))
      .def("poll", [](Poller& poller) { get_value_or_raise(poller.poll({})); })
      .def("validate_process",
           [](const Poller& poller) { get_value_or_raise(poller.validate_process()); })
      .def("get_descriptor", &Poller::get_descriptor)
      .def("get_timeout", [](const Poller& poller) {
        return std::chrono::duration<double>(poller.get_timeout()).count();
      });

  py::class_<OrderGroup, std::shared_ptr<OrderGroup>>(module, "OrderGroup")
      .def(py::init<const py::object&, std::optional<uint32_t>, bool>())
      .def("has_all_outcomes", &OrderGroup::has_all_outcomes)
      .def("is_accepted",
           [](const OrderGroup& group) { return group.accepted_count == group.payloads.size(); })
      .def_property_readonly("payload_count",
                             [](const OrderGroup& group) { return group.payloads.size(); })
      .def_readonly("first_order_number", &OrderGroup::first_order_number)
      .def_readonly("accepted_count", &OrderGroup::accepted_count)
      .def_readonly("outcomes", &OrderGroup::outcomes)
      .def_readonly("has_refusal", &OrderGroup::has_refusal);

  py::class_<BoundClient>(module, "Client")
      .def(py::init(&create_client), py::arg("poller"), py::arg("cluster"), py::arg("client_id"),
           py::kw_only(), py::arg("first_order_number"), py::arg("should_resume"),
           py::arg("has_permanent_order_numbers"), py::arg("can_skip_order_numbers"),
           py::arg("has_waiting_orders"), py::arg("is_read_only"), py::arg("timeout"),
           py::arg("max_pending_orders"), py::arg("max_pending_bytes"), py::arg("has_lease"),
           py::arg("has_standby_connections"), py::arg("should_share_links"),
           py::arg("can_read_after_close"), py::arg("should_queue_outcomes"))
      .def("report_events_to", &BoundClient::report_events_to)
      .def("submit_payloads", &BoundClient::submit_payloads)
      .def("read_slot", &BoundClient::read_slot)
      .def("read_latest_slot", &BoundClient::read_latest_slot)
      .def("read_order_history", &BoundClient::read_order_history)
      .def("describe_connection_error", &BoundClient::describe_connection_error)
      .def("close_session", [](BoundClient& bound) { bound.client.value().close_session(); })
      .def("abort_session", [](BoundClient& bound) { bound.client.value().abort_session(); })
      .def("reconnect", [](BoundClient& bound) { bound.client.value().reconnect(); })
      .def("get_generation",
           [](const BoundClient& bound) { return bound.client.value().get_generation(); })
      .def("close", [](BoundClient& bound) { bound.client.reset(); })
      .def("get_pending_count",
           [](const BoundClient& bound) {
             return bound.client ? bound.client->get_pending_count() : 0;
           })
      .def_readonly("outcomes", &BoundClient::outcomes)
      .def_readwrite("unreported_refusal", &BoundClient::unreported_refusal)
      .def_readonly("finished_order_numbers", &BoundClient::finished_order_numbers)
      .def_readonly("replies", &BoundClient::replies)
      .def_readonly("resumed_order_number", &BoundClient::resumed_order_number)
      .def_readonly("last_order_number", &BoundClient::last_order_number)
      .def_readonly("unknown_order_count", &BoundClient::unknown_order_count)
      .def_readonly("close_error", &BoundClient::close_error);

  py::class_<BoundSubscriber>(module, "Subscriber")
      .def(py::init<Poller&, Cluster, const PositionFields&, bool, bool, std::optional<uint32_t>,
                    bool, std::string, bool>())
      .def("get_generation", &BoundSubscriber::get_generation)
      .def("get_position",
           [](const BoundSubscriber& bound) { return to_fields(bound.get_position()); })
      .def("start_iteration", &BoundSubscriber::start_iteration)
      .def("skip_removed_batches", &BoundSubscriber::skip_removed_batches)
      .def("resume_delivery", &BoundSubscriber::resume_delivery)
      .def("close", [](BoundSubscriber& bound) { bound.subscriber.reset(); })
      .def("describe_connection_error", &BoundSubscriber::describe_connection_error)
      .def_readonly("events", &BoundSubscriber::events)
      .def_readonly("error", &BoundSubscriber::error)
      .def_readonly("is_finished", &BoundSubscriber::is_finished);

  define_engine(module);
}

}  // namespace
}  // namespace fenceline::python

PYBIND11_MODULE(_native, module) { fenceline::python::define_module(module); }
