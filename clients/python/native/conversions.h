// Conversions of the library's values and errors to Python objects.
//
// Thread: one that holds the GIL.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <chrono>

#include "fenceline/subscriber_types.h"

namespace fenceline::python {

namespace py = pybind11;

inline py::object create_exception(const Error& error) {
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
inline std::chrono::nanoseconds to_duration(double seconds) {
  constexpr double kMaxSeconds = 1e9;
  return std::chrono::duration_cast<std::chrono::nanoseconds>(
      std::chrono::duration<double>(seconds > 0 ? std::min(seconds, kMaxSeconds) : 0));
}

inline py::object create_deque() { return py::module_::import("collections").attr("deque")(); }

// The classes and constants of fenceline.records.
struct RecordTypes {
  py::module_ records = py::module_::import("fenceline.records");
  py::object order_outcome = records.attr("OrderOutcome");
  py::object addressed_message = records.attr("AddressedMessage");
  py::object delivered_order = records.attr("DeliveredOrder");
  py::object session_event = records.attr("SessionEvent");
  // Indexed by OrderStatus.
  py::tuple statuses = records.attr("OrderStatus");
  py::object causes_by_name = records.attr("SessionCloseCause").attr("_value2member_map_");
  py::str empty_text{""};
};

// The first call imports Python code, so it must precede any poll.
inline const RecordTypes& get_record_types() {
  // Never destroyed, since the interpreter ends first.
  static const RecordTypes* const types = new RecordTypes();
  return *types;
}

// Creates an instance of the NamedTuple `type`, whose own constructor is Python code.
template <typename... Fields>
py::object create_record(const py::object& type, Fields&&... fields) {
  auto* record_type = reinterpret_cast<PyTypeObject*>(type.ptr());
  auto record =
      py::reinterpret_steal<py::object>(record_type->tp_alloc(record_type, sizeof...(fields)));
  if (!record) {
    throw py::error_already_set();
  }
  // A record is in no cycle, and millions of tracked ones would slow the garbage collector.
  PyObject_GC_UnTrack(record.ptr());
  py::ssize_t index = 0;
  (PyTuple_SET_ITEM(record.ptr(), index++,
                    py::object(std::forward<Fields>(fields)).release().ptr()),
   ...);
  return record;
}

inline py::object create_order_record(const DeliveredOrder& order) {
  const RecordTypes& types = get_record_types();
  py::object message = py::none();
  if (order.message) {
    message =
        create_record(types.addressed_message, py::int_(order.message->recipient_id),
                      py::int_(order.message->order_number), py::bytes(order.message->payload));
  }
  return create_record(types.delivered_order, py::int_(order.slot), py::int_(order.timestamp_ns),
                       py::int_(order.client_id), py::bool_(order.is_void),
                       py::int_(order.order_number), py::bytes(order.payload), message);
}

inline py::object create_event_record(const SessionEvent& event) {
  const RecordTypes& types = get_record_types();
  const py::object cause = event.cause ? py::cast(to_string(*event.cause)) : py::none();
  return create_record(types.session_event, py::bool_(event.kind == SessionEventKind::kOpened),
                       py::int_(event.client_id), py::int_(event.session_number),
                       py::int_(event.next_slot), py::int_(event.timestamp_ns),
                       types.causes_by_name.attr("get")(cause, cause));
}

}  // namespace fenceline::python
