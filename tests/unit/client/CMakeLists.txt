# The client fuzzer also uses this library.
add_library(fenceline_scripted_cluster STATIC scripted_cluster.cpp)
target_include_directories(fenceline_scripted_cluster PUBLIC .)
target_link_libraries(fenceline_scripted_cluster PUBLIC fenceline_client_core)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
fenceline_add_test(client_test LABEL unit SOURCES ${test_sources}
  DEPENDS fenceline_client fenceline_harness fenceline_scripted_cluster)
