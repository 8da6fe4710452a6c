set(TENANTDB_GENERATED_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${TENANTDB_GENERATED_DIRECTORY})

# Defines the library tenantdb_<name> from every .cpp and .proto file below src/<name>. The
# remaining arguments go to target_link_libraries. src/a/b.proto is included as "a/b.pb.h".
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.cpp)
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src
    ${PROJECT_SOURCE_DIR}/src/${name}/*.proto)
  foreach(schema ${schemas})
    string(REGEX REPLACE "\\.proto$" "" stem ${TENANTDB_GENERATED_DIRECTORY}/${schema})
    add_custom_command(OUTPUT ${stem}.pb.cc ${stem}.pb.h
      COMMAND protobuf::protoc --cpp_out=${TENANTDB_GENERATED_DIRECTORY} ${schema}
      WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
    list(APPEND sources ${stem}.pb.cc)
  endforeach()
  if(NOT sources)
    file(CONFIGURE OUTPUT ${TENANTDB_GENERATED_DIRECTORY}/empty.cc CONTENT "")
    set(sources ${TENANTDB_GENERATED_DIRECTORY}/empty.cc)
  endif()
  add_library(tenantdb_${name} STATIC ${sources})
  target_include_directories(tenantdb_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(tenantdb_${name} SYSTEM PUBLIC ${TENANTDB_GENERATED_DIRECTORY})
  target_link_libraries(tenantdb_${name} ${ARGN})
endfunction()
