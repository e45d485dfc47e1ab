# The checker uses no protocol code, and the recorder only the public library.
add_library(black_box_record STATIC record.cpp)

add_library(black_box_checks STATIC fault_log.cpp feed_checker.cpp history_checker.cpp
                                    operator_checks.cpp order_checker.cpp read_checker.cpp
                                    record_checker.cpp session_checker.cpp verdict.cpp)
target_link_libraries(black_box_checks
                      PUBLIC black_box_record fenceline_checker fmt::fmt nlohmann_json::nlohmann_json)

add_executable(fenceline-checker checker_main.cpp)
target_link_libraries(fenceline-checker PRIVATE black_box_checks CLI11::CLI11)

add_executable(fenceline-recorder recorder_main.cpp address.cpp client_load.cpp recorded_client.cpp
                                  recorded_feed.cpp recorded_member.cpp recorded_subscriber.cpp
                                  slot_exchange.cpp soup_connection.cpp)
target_link_libraries(fenceline-recorder
                      PRIVATE black_box_record fenceline_client fmt::fmt CLI11::CLI11)

add_executable(fenceline-machine-emulator machine_emulator_main.cpp)
target_link_libraries(fenceline-machine-emulator PRIVATE fenceline_base CLI11::CLI11)

fenceline_add_test(black_box_checker_test LABEL unit SOURCES checker_test.cpp
                   DEPENDS black_box_checks)

# The 5 s of P5 apply to release builds. A sanitizer slows every process severalfold.
if(FENCELINE_SANITIZERS)
  set(judge_options --max-stall-ms=60000)
endif()
set(check_command ${CMAKE_CURRENT_SOURCE_DIR}/run_local_check.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_test(NAME BlackBox.PromisesHoldUnderFaults COMMAND ${check_command} faults ${judge_options})
add_test(NAME BlackBox.PromisesHoldAcrossRestore COMMAND ${check_command} restore ${judge_options})
set_tests_properties(BlackBox.PromisesHoldUnderFaults BlackBox.PromisesHoldAcrossRestore
                     PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 600)
