find_package(GTest REQUIRED)

# Fails the current directory's tests on a report of src/base/suspension_check.h.
function(fail_tests_on_suspension_report)
  get_directory_property(tests TESTS)
  set_tests_properties(${tests} PROPERTIES
    FAIL_REGULAR_EXPRESSION "suspension under a thread lock")
endfunction()

# tests/unit/<module>[_<part>]/ becomes the executable <module>[_<part>]_test.
file(GLOB suites CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit
  unit/*)
foreach(suite ${suites})
  string(REGEX REPLACE "_.*" "" module ${suite})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS unit/${suite}/*.cpp)
  if(NOT sources)
    continue()
  endif()
  add_executable(${suite}_test ${sources})
  target_include_directories(${suite}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_compile_options(${suite}_test PRIVATE -O0)
  target_link_libraries(${suite}_test PRIVATE tenantdb_${module} GTest::gmock_main)
  add_test(NAME ${suite} COMMAND ${suite}_test)
  set_tests_properties(${suite} PROPERTIES TIMEOUT 900)
endforeach()
target_link_libraries(base_test PRIVATE ${TENANTDB_ALLOCATOR})
# This suite injects a fault before each call of txn::Gate::enter().
target_link_options(mysql_failover_test PRIVATE -Wl,--wrap=_ZN8tenantdb3txn4Gate5enterEv)
target_sources(mysql_failover_test PRIVATE unit/txn_transaction/fixture.cpp)
fail_tests_on_suspension_report()

foreach(directory simulator model fuzz)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()

add_library(tenantdb-clock-offset MODULE faults/clock_offset.cpp)
set_target_properties(tenantdb-clock-offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

add_library(tenantdb-planted-crash MODULE faults/planted_crash.cpp)
set_target_properties(tenantdb-planted-crash PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
