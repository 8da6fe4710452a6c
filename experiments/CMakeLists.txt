add_subdirectory(commit_protocol)

add_executable(background_io EXCLUDE_FROM_ALL background_io.cpp)
target_link_libraries(background_io PRIVATE Threads::Threads)
