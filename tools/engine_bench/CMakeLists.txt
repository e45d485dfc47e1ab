add_executable(fenceline-engine-bench main.cpp order_load.cpp report_checker.cpp)
target_link_libraries(fenceline-engine-bench PRIVATE fenceline_client fenceline_harness CLI11::CLI11
                                                     nlohmann_json::nlohmann_json)
add_dependencies(fenceline-engine-bench fenceline matching-engine)
