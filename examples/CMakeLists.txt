add_executable(submit-and-subscribe submit_and_subscribe.cpp)
target_link_libraries(submit-and-subscribe PRIVATE fenceline_client)

add_library(example_order_book STATIC matching_engine/order_book.cpp)
target_include_directories(example_order_book PUBLIC matching_engine)
target_link_libraries(example_order_book
  PUBLIC fenceline_client nlohmann_json::nlohmann_json
  PRIVATE fmt::fmt OpenSSL::Crypto)

add_executable(matching-engine matching_engine/main.cpp matching_engine/report_publisher.cpp)
target_link_libraries(matching-engine PRIVATE example_order_book CLI11::CLI11 fmt::fmt)
