set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Werror=unused-result
  -Werror=return-type -fno-omit-frame-pointer -fstack-clash-protection)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports false positives for these inside std::string and std::optional.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
endif()
add_link_options(-fuse-ld=mold)

# A long request changes its thread (EventLoop::continue_on_thread). If an accessor of a
# thread-local variable is inlined from another file, it keeps using the previous thread's address.
if(CMAKE_INTERPROCEDURAL_OPTIMIZATION OR CMAKE_CXX_FLAGS MATCHES "-flto")
  message(FATAL_ERROR "Link-time optimization makes tenantdb crash. Remove -flto from "
    "CMAKE_CXX_FLAGS (CXXFLAGS), and unset CMAKE_INTERPROCEDURAL_OPTIMIZATION.")
endif()

if(TENANTDB_SANITIZERS)
  # Instrumented code compiles much more slowly at -O2, and its stack traces are less exact.
  add_compile_options(-O1 -fsanitize=${TENANTDB_SANITIZERS} -fno-sanitize-recover=undefined)
  add_compile_definitions(TENANTDB_SANITIZED)
  add_link_options(-fsanitize=${TENANTDB_SANITIZERS})
endif()
