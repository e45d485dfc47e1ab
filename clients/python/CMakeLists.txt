option(FENCELINE_BUILD_PYTHON "Build the Python package" ${PROJECT_IS_TOP_LEVEL})
# An uninstrumented interpreter cannot load a module that needs a sanitizer runtime.
if(NOT FENCELINE_BUILD_PYTHON OR FENCELINE_SANITIZERS)
  return()
endif()

set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter to build the package for")
set(FENCELINE_PYTHON_INSTALL_DIR lib/python3/dist-packages
    CACHE STRING "Parent directory of the installed Python package, relative to the prefix")
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

# <build>/python is a complete package directory for PYTHONPATH.
set(package_directory ${PROJECT_BINARY_DIR}/python/fenceline)
pybind11_add_module(fenceline_python NO_EXTRAS
                    native/engine.cpp native/engine_output.cpp native/module.cpp)
target_link_libraries(fenceline_python PRIVATE fenceline_engine)
target_link_options(fenceline_python PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(fenceline_python PROPERTIES
  OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package_directory})

file(GLOB package_files CONFIGURE_DEPENDS fenceline/*.py fenceline/*.pyi fenceline/py.typed)
file(MAKE_DIRECTORY ${package_directory})
foreach(path ${package_files})
  cmake_path(GET path FILENAME name)
  file(CREATE_LINK ${path} ${package_directory}/${name} SYMBOLIC)
endforeach()

install(TARGETS fenceline_python
        LIBRARY DESTINATION ${FENCELINE_PYTHON_INSTALL_DIR}/fenceline COMPONENT python)
install(FILES ${package_files}
        DESTINATION ${FENCELINE_PYTHON_INSTALL_DIR}/fenceline COMPONENT python)

if(FENCELINE_BUILD_TESTS)
  enable_testing()
  add_test(NAME python_package COMMAND Python::Interpreter -B -m pytest
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/tests)
  set_tests_properties(python_package PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 600
    ENVIRONMENT PYTHONPATH=${PROJECT_BINARY_DIR}/python
    ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endif()
