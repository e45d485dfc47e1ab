file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)

fenceline_add_module(simulation
  DEPENDS fenceline_checker fenceline_faulty fenceline_client_core fenceline_history
          fenceline_memory fenceline_mirror fenceline_storage)

# The mangled name of crypto::AeadKey::encrypt, which nonce_monitor.cpp wraps.
set(encrypt_symbol
    _ZNK9fenceline6crypto7AeadKey7encryptEmSt4spanIKhLm18446744073709551615EES4_S2_IhLm18446744073709551615EE)
set_source_files_properties(nonce_monitor.cpp PROPERTIES
                            COMPILE_DEFINITIONS FENCELINE_ENCRYPT_SYMBOL="${encrypt_symbol}")
# crypto_cache.cpp wraps the others.
foreach(symbol ${encrypt_symbol} crypto_sign_detached crypto_sign_verify_detached
               crypto_sign_ed25519_pk_to_curve25519 crypto_box_beforenm)
  target_link_options(fenceline_simulation INTERFACE LINKER:--wrap=${symbol}
                      LINKER:--undefined=__wrap_${symbol})
endforeach()

add_executable(fenceline-simulator simulator_main.cpp)
target_link_libraries(fenceline-simulator PRIVATE fenceline_simulation CLI11::CLI11)

# A simulation has one thread.
if(NOT FENCELINE_SANITIZERS STREQUAL "thread")
  fenceline_add_test(simulation_test LABEL simulation SOURCES ${test_sources}
                     DEPENDS fenceline_simulation)
  fenceline_add_test(promotion_test LABEL simulation
                     SOURCES standby/promotion_faults_test.cpp standby/promotion_steps_test.cpp
                             standby/promotion_test.cpp standby/standby_grant_test.cpp
                     DEPENDS fenceline_simulation)
  fenceline_add_test(engine_simulation_test LABEL simulation
                     SOURCES engine/engine_copy.cpp engine/engine_scenarios_test.cpp
                     DEPENDS fenceline_engine_core fenceline_simulation)
endif()

add_test(NAME Mutants.EditsMatchTheSources
         COMMAND ${PROJECT_SOURCE_DIR}/tests/mutants/run_mutants.py --check-edits)
set_tests_properties(Mutants.EditsMatchTheSources PROPERTIES LABELS simulation)

add_test(NAME Docs.NamedTestsExist COMMAND ${PROJECT_SOURCE_DIR}/tests/docs/check-test-names)
set_tests_properties(Docs.NamedTestsExist PROPERTIES LABELS unit)
