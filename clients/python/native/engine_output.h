// fenceline.EngineOutput. It uses the C API, because pybind11's dispatch costs more than the rest
// of an order; see journal/engine-library.md.
//
// Thread: one that holds the GIL.
#pragma once

#include <pybind11/pybind11.h>

#include "fenceline/engine_types.h"

namespace fenceline::python {

// It exists for as long as Python code refers to it.
struct OutputObject {
  PyObject header;
  // Null outside an event.
  EngineOutput* target;
};

void define_engine_output(pybind11::module_& module);
// Returns an OutputObject without a target.
[[nodiscard]] pybind11::object create_output_object();

}  // namespace fenceline::python
