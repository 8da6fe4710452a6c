cmake_minimum_required(VERSION 3.25)
project(tenantdb VERSION 0.4.1 LANGUAGES C CXX)

option(TENANTDB_BUILD_TESTS "Build the unit tests and the simulator" ON)
set(TENANTDB_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

# A module links only to modules that are declared before it.
add_module(base PUBLIC fmt::fmt spdlog::spdlog absl::flat_hash_map absl::flat_hash_set absl::btree
  absl::inlined_vector absl::function_ref absl::any_invocable absl::cleanup absl::strings absl::time
  protobuf::libprotobuf Threads::Threads Boost::context PkgConfig::xxhash)
add_module(net PUBLIC tenantdb_base OpenSSL::SSL Boost::json PkgConfig::nghttp2)
add_module(wal PUBLIC tenantdb_base)
add_module(changelog PUBLIC tenantdb_base)
add_module(engine PUBLIC tenantdb_base RocksDB::rocksdb-shared)
add_module(txn PUBLIC tenantdb_wal tenantdb_changelog tenantdb_engine)
add_module(cluster PUBLIC tenantdb_txn tenantdb_net PkgConfig::libzstd)
add_module(archive PUBLIC tenantdb_cluster OpenSSL::Crypto PkgConfig::libcurl PkgConfig::pugixml)
add_module(sql PUBLIC tenantdb_txn OpenSSL::Crypto PkgConfig::pcre2)
add_module(mysql PUBLIC tenantdb_sql tenantdb_cluster)
add_module(server PUBLIC tenantdb_mysql tenantdb_archive PkgConfig::tomlplusplus prometheus-cpp::core)
set_source_files_properties(src/server/version.cpp PROPERTIES
  COMPILE_DEFINITIONS TENANTDB_VERSION="${PROJECT_VERSION}")
add_module(importer PUBLIC tenantdb_sql Boost::json PkgConfig::mariadb ZLIB::ZLIB)
add_module(cli PUBLIC tenantdb_server tenantdb_importer CLI11::CLI11)

if(EXISTS ${PROJECT_SOURCE_DIR}/src/main.cpp)
  add_executable(tenantdb src/main.cpp)
  target_link_libraries(tenantdb PRIVATE ${TENANTDB_ALLOCATOR} tenantdb_cli)
endif()

foreach(directory bench experiments packaging)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()

if(TENANTDB_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
