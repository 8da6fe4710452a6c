file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(/main|/simulator/tests/.*)\\.cpp$")
add_library(tenantdb_simulation STATIC ${sources})
target_include_directories(tenantdb_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tenantdb_simulation PUBLIC tenantdb_cluster)

add_executable(tenantdb-simulator main.cpp)
target_link_libraries(tenantdb-simulator
  PRIVATE ${TENANTDB_ALLOCATOR} tenantdb_simulation CLI11::CLI11)

file(GLOB test_sources CONFIGURE_DEPENDS tests/*.cpp)
add_executable(simulator_test ${test_sources})
target_compile_options(simulator_test PRIVATE -O0)
target_link_libraries(simulator_test PRIVATE tenantdb_simulation GTest::gmock_main)
add_test(NAME simulator_parts COMMAND simulator_test)
