file(GLOB sources CONFIGURE_DEPENDS load/*.cpp)
add_executable(tenantdb-load ${sources})
target_include_directories(tenantdb-load PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(tenantdb-load PRIVATE ${TENANTDB_ALLOCATOR} tenantdb_net PkgConfig::mariadb)

add_executable(tenantdb-engine-benchmark engine/engine_benchmark.cpp)
target_link_libraries(tenantdb-engine-benchmark PRIVATE ${TENANTDB_ALLOCATOR} tenantdb_engine)

add_executable(tenantdb-transaction-benchmark engine/transaction_benchmark.cpp)
target_link_libraries(tenantdb-transaction-benchmark PRIVATE ${TENANTDB_ALLOCATOR} tenantdb_txn)

add_library(tenantdb-slow-sync MODULE slow_sync.cpp)
set_target_properties(tenantdb-slow-sync PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_dependencies(tenantdb-load tenantdb-slow-sync)

add_library(tenantdb-sync-counter MODULE sync_counter.cpp)
set_target_properties(tenantdb-sync-counter PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_dependencies(tenantdb-load tenantdb-sync-counter)

add_executable(tenantdb-delay-relay delay_relay.cpp)
target_link_libraries(tenantdb-delay-relay PRIVATE ${TENANTDB_ALLOCATOR} tenantdb_base)
add_dependencies(tenantdb-load tenantdb-delay-relay)

add_executable(tenantdb-packet-delay packet_delay.cpp)
target_link_libraries(tenantdb-packet-delay PRIVATE ${TENANTDB_ALLOCATOR} tenantdb_base)
add_dependencies(tenantdb-load tenantdb-packet-delay)
