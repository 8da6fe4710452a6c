#pragma once

#include <cstdint>
#include <string>

namespace tenantdb {

std::int64_t read_resident_bytes();

// The machine's memory, or the lowest limit of the process's cgroup and its ancestors if that is
// less. `root_directory` contains proc/ and sys/.
std::uint64_t read_available_memory_bytes(const std::string& root_directory = "/");

// The lowest limit on threads: that of the user, or of the process's cgroup and its ancestors.
std::uint64_t read_max_thread_count(const std::string& root_directory = "/");

// The value of vm.max_map_count.
std::size_t read_max_mapping_count();

}  // namespace tenantdb
