// The binding of fenceline::Engine.
#pragma once

#include <pybind11/pybind11.h>

namespace fenceline::python {

void define_engine(pybind11::module_& module);

}  // namespace fenceline::python
