add_executable(commit-protocol EXCLUDE_FROM_ALL main.cpp rocksdb_backend.cpp store_backend.cpp)
target_link_libraries(commit-protocol PRIVATE ${TENANTDB_ALLOCATOR} tenantdb_txn CLI11::CLI11)
