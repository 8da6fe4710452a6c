# With -DTENANTDB_SANITIZERS=fuzzer-no-link,... (see ./run) these are libFuzzer targets. Otherwise
# they replay inputs, and CTest runs each on its seeds.
foreach(name log_record packet sql_parser sql_session)
  add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE tenantdb_mysql GTest::gtest)
  if(TENANTDB_SANITIZERS MATCHES fuzzer)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
    target_link_libraries(${name}_fuzzer PRIVATE fmt_instantiation)
  else()
    target_sources(${name}_fuzzer PRIVATE replay_main.cpp)
    add_test(NAME ${name}_seeds COMMAND ${name}_fuzzer ${CMAKE_CURRENT_SOURCE_DIR}/seeds/${name}.txt)
  endif()
endforeach()

# Only libFuzzer builds link these; every build compiles them.
add_library(fmt_instantiation OBJECT fmt_instantiation.cpp)
add_library(sql_mutator OBJECT sql_mutator.cpp)
target_link_libraries(sql_mutator PRIVATE tenantdb_sql)
if(TENANTDB_SANITIZERS MATCHES fuzzer)
  target_link_libraries(sql_session_fuzzer PRIVATE sql_mutator)
endif()
