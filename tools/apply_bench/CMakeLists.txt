add_executable(fenceline-apply-bench main.cpp log_generator.cpp)
target_link_libraries(fenceline-apply-bench PRIVATE fenceline_query fenceline_client_core
                                                    fenceline_client CLI11::CLI11)
