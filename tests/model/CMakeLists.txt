add_executable(model_test member_model_test.cpp model.cpp model_test.cpp read_model_test.cpp)
target_link_libraries(model_test PRIVATE tenantdb_base GTest::gmock_main)
add_test(NAME model COMMAND model_test)
set_tests_properties(model PROPERTIES TIMEOUT 900)
