# The tests judge the time limits of the promises and load the Python package, so they need a
# release build.
if(NOT TARGET fenceline_python)
  return()
endif()

# Each programs/<name>_shim.cpp becomes a library for LD_PRELOAD, and any other source a program.
file(GLOB program_sources CONFIGURE_DEPENDS programs/*.cpp)
foreach(source ${program_sources})
  cmake_path(GET source STEM name)
  if(name MATCHES "_shim$")
    add_library(${name} MODULE ${source})
  else()
    add_executable(${name} ${source})
    target_link_libraries(${name} PRIVATE fenceline_client fenceline_config)
  endif()
  set_target_properties(${name} PROPERTIES PREFIX "" SUFFIX ""
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endforeach()

# Each <area>/<name>.py becomes the test of that name.
file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.py)
list(FILTER scripts EXCLUDE REGEX "^(programs|support)/")
list(TRANSFORM scripts REPLACE "\\.py$" "")
foreach(name ${scripts})
  add_test(NAME ${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run ${name})
  set_tests_properties(${name} PROPERTIES LABELS regression PROCESSORS 4 TIMEOUT 600
                                          SKIP_RETURN_CODE 77)
endforeach()

# These offer a large part of the peak load.
set_tests_properties(core/mixed_timeouts_collapse_throughput
                     core/short_timeouts_collapse_many_clients PROPERTIES PROCESSORS 16)
set_tests_properties(core/outage_backlog_expires_leases gateway/gateway_failover_rejects_logins
                     PROPERTIES PROCESSORS 8)
set_tests_properties(overload/reads_fall_behind_the_cache PROPERTIES RUN_SERIAL TRUE)
