# This directory also builds by itself, against the installed package:
#   cmake -S examples -B examples-build && cmake --build examples-build
cmake_minimum_required(VERSION 3.25)
if(TARGET fenceline_engine)
  set(fenceline_library fenceline_engine)
else()
  project(FencelineExamples LANGUAGES CXX)
  find_package(Fenceline 0.5 REQUIRED)
  find_package(CLI11 REQUIRED)
  find_package(nlohmann_json REQUIRED)
  set(fenceline_library Fenceline::fenceline)
endif()

add_executable(submit-and-subscribe submit_and_subscribe.cpp)
target_link_libraries(submit-and-subscribe PRIVATE ${fenceline_library})

add_library(example_order_book STATIC matching_engine/order_book.cpp)
target_include_directories(example_order_book PUBLIC matching_engine)
target_link_libraries(example_order_book PUBLIC ${fenceline_library} nlohmann_json::nlohmann_json)

add_executable(matching-engine matching_engine/main.cpp)
target_link_libraries(matching-engine PRIVATE example_order_book CLI11::CLI11)
