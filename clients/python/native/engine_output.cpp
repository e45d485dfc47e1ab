#include "engine_output.h"

#include <span>
#include <utility>

#include "base/error.h"
#include "conversions.h"

namespace fenceline::python {
namespace {

using Arguments = std::span<PyObject* const>;

template <typename Integer>
Integer convert_integer(py::handle argument, std::string_view name) {
  try {
    return argument.cast<Integer>();
  } catch (const py::cast_error&) {
    throw py::type_error(
        fmt::format("{} is {}; pass an int from {} to {}", name, std::string(py::repr(argument)),
                    std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max()));
  }
}

// An int that a member's order has chosen must not raise, because that would stop every copy.
int64_t convert_clamped_integer(py::handle argument, std::string_view name) {
  if (!py::isinstance<py::int_>(argument)) {
    return convert_integer<int64_t>(argument, name);
  }
  int overflow = 0;
  const int64_t value = PyLong_AsLongLongAndOverflow(argument.ptr(), &overflow);
  return overflow == 0 ? value : overflow > 0 ? INT64_MAX : INT64_MIN;
}

py::object send_message(EngineOutput& output, Arguments arguments) {
  const int64_t value = convert_clamped_integer(arguments[0], "recipient_id");
  const uint32_t recipient_id = std::in_range<uint32_t>(value) ? value : UINT32_MAX;
  if (PyObject_CheckBuffer(arguments[1]) == 0) {
    throw py::type_error(fmt::format("payload has the type {}; pass a bytes-like object",
                                     Py_TYPE(arguments[1])->tp_name));
  }
  // It copies any other buffer than `bytes`.
  const auto payload = py::reinterpret_steal<py::bytes>(PyBytes_FromObject(arguments[1]));
  if (!payload) {
    throw py::error_already_set();
  }
  return py::bool_(output.send_message(recipient_id, std::string_view(payload)).has_value());
}

py::object set_timer(EngineOutput& output, Arguments arguments) {
  output.set_timer(convert_integer<uint64_t>(arguments[0], "timer_id"),
                   convert_clamped_integer(arguments[1], "deadline_ns"));
  return py::none();
}

py::object cancel_timer(EngineOutput& output, Arguments arguments) {
  output.cancel_timer(convert_integer<uint64_t>(arguments[0], "timer_id"));
  return py::none();
}

template <auto kFunction, size_t kArgumentCount>
PyObject* call_method(PyObject* self, PyObject* const* arguments, Py_ssize_t argument_count) {
  try {
    EngineOutput* target = reinterpret_cast<OutputObject*>(self)->target;
    if (target == nullptr) {
      get_value_or_raise<void>(make_error(
          ErrorCode::kInvalidArgument, "an EngineOutput is valid only while an event is applied"));
    }
    if (argument_count != kArgumentCount) {
      throw py::type_error(
          fmt::format("the method takes {} arguments, not {}", kArgumentCount, argument_count));
    }
    return kFunction(*target, {arguments, kArgumentCount}).release().ptr();
  } catch (py::error_already_set& error) {
    error.restore();
  } catch (const py::builtin_exception& error) {
    error.set_error();
  }
  return nullptr;
}

template <auto kFunction, size_t kArgumentCount>
PyMethodDef make_method(const char* name) {
  // The flag METH_FASTCALL states the real signature.
  const auto function = reinterpret_cast<void (*)()>(&call_method<kFunction, kArgumentCount>);
  return {name, reinterpret_cast<PyCFunction>(function), METH_FASTCALL, nullptr};
}

}  // namespace

void define_engine_output(py::module_& module) {
  static std::array methods{make_method<send_message, 2>("send_message"),
                            make_method<set_timer, 2>("set_timer"),
                            make_method<cancel_timer, 1>("cancel_timer"), PyMethodDef{}};
  std::array slots{PyType_Slot{Py_tp_methods, methods.data()}, PyType_Slot{}};
  PyType_Spec specification{"fenceline.EngineOutput", sizeof(OutputObject), 0, Py_TPFLAGS_DEFAULT,
                            slots.data()};
  const auto type = py::reinterpret_steal<py::object>(PyType_FromSpec(&specification));
  if (!type) {
    throw py::error_already_set();
  }
  module.attr("EngineOutput") = type;
}

py::object create_output_object() {
  return py::module_::import("fenceline._native").attr("EngineOutput")();
}

}  // namespace fenceline::python
