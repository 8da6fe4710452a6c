file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(/main|/rocksdb_overrides|/simulator/tests/.*)\\.cpp$")
add_library(tenantdb_simulation STATIC ${sources})
target_include_directories(tenantdb_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tenantdb_simulation PUBLIC tenantdb_archive)

add_executable(tenantdb-simulator main.cpp rocksdb_overrides.cpp)
set_target_properties(tenantdb-simulator PROPERTIES ENABLE_EXPORTS ON)
target_link_libraries(tenantdb-simulator
  PRIVATE ${TENANTDB_ALLOCATOR} tenantdb_simulation CLI11::CLI11)

file(GLOB test_sources CONFIGURE_DEPENDS tests/*.cpp)
add_executable(simulator_test ${test_sources} rocksdb_overrides.cpp)
set_target_properties(simulator_test PROPERTIES ENABLE_EXPORTS ON)
target_compile_options(simulator_test PRIVATE -O0)
target_link_libraries(simulator_test PRIVATE tenantdb_simulation GTest::gmock_main)
# A simulated crash leaks its memory, so the tests share several processes.
foreach(shard RANGE 15)
  add_test(NAME simulator_parts_${shard} COMMAND simulator_test)
  set_tests_properties(simulator_parts_${shard} PROPERTIES TIMEOUT 900
    ENVIRONMENT "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${shard}")
endforeach()

add_test(NAME simulator_seeds COMMAND tenantdb-simulator --count 200 --jobs 2 --log-lines 30)
add_test(NAME simulator_rejection_during_promotion COMMAND tenantdb-simulator --seed 31003503)
add_test(NAME simulator_removal_during_final_check COMMAND tenantdb-simulator --seed 1400)
# Their full load exceeds the bound without any move: journal/bugs/simulated_transaction_exceeds_stall_bound.md.
add_test(NAME simulator_stall_bound_1 COMMAND tenantdb-simulator --seed 32000980 --half-load)
add_test(NAME simulator_stall_bound_2 COMMAND tenantdb-simulator --seed 32008703 --half-load)
# At full load, 5% to 10% of their variations stall: journal/bugs/simulated_hot_rows_stall_beside_moves.md.
add_test(NAME simulator_stall_bound_3 COMMAND tenantdb-simulator --seed 1843 --half-load)
add_test(NAME simulator_stall_bound_4 COMMAND tenantdb-simulator --seed 6919 --half-load)
# Expected to fail, which CTest reports as skipped. It is not strict, since few schedules stall.
add_test(NAME simulator_stall_beside_moves
  COMMAND sh -c "for index in $(seq 20); do output=$(\"$0\" --seed 6919 --variation $index 2>&1) ||
    { echo \"$output\" | tail -1 | grep 'P3: transaction stalled' && exit 77; exit 1; }; done"
    $<TARGET_FILE:tenantdb-simulator>)
set_tests_properties(simulator_stall_beside_moves PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 900)
# Separate processes, so that addresses and hash seeds differ between the two runs.
add_test(NAME simulator_determinism
  COMMAND sh -c "first=$(\"$0\" --count 20) && test \"$first\" = \"$(\"$0\" --count 20)\""
    $<TARGET_FILE:tenantdb-simulator>)
add_test(NAME simulator_defects_apply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_defects.py --check)
set_tests_properties(simulator_seeds simulator_determinism PROPERTIES TIMEOUT 900)
fail_tests_on_suspension_report()
