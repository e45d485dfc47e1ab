add_library(fenceline_cluster_fixture STATIC cluster_fixture.cpp)
target_link_libraries(fenceline_cluster_fixture PUBLIC fenceline_bench fenceline_client_core
                                                       GTest::gmock)
target_compile_definitions(fenceline_cluster_fixture
                           PUBLIC FENCELINE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

# Each <name>_test.cpp becomes the program cluster_<name>_test.
file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
foreach(source ${test_sources})
  cmake_path(GET source STEM name)
  fenceline_add_test(cluster_${name} LABEL cluster SOURCES ${source}
                     DEPENDS fenceline_cluster_fixture)
  add_dependencies(cluster_${name} fenceline-bench)
endforeach()

# The shim is not instrumented, because it loads before the sanitizer's runtime.
add_library(full_disk_shim MODULE full_disk_shim.cpp)
target_compile_options(full_disk_shim PRIVATE -fno-sanitize=all)
add_dependencies(cluster_disk_faults_test full_disk_shim)
target_compile_definitions(cluster_disk_faults_test
                           PRIVATE FENCELINE_FULL_DISK_SHIM="$<TARGET_FILE:full_disk_shim>")

add_executable(library-host library_host.cpp)
target_link_libraries(library-host PRIVATE fenceline_client OpenSSL::SSL)
add_dependencies(cluster_library_host_test library-host)
if(FENCELINE_SANITIZERS)
  target_compile_definitions(fenceline_cluster_fixture PUBLIC FENCELINE_HAS_SANITIZERS)
endif()

target_link_libraries(cluster_stored_history_test PRIVATE fenceline_history)
