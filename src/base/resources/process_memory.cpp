#include "base/resources/process_memory.h"

#include <absl/strings/str_split.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

namespace tenantdb {
namespace {

// A missing file and the value "max" mean no limit.
std::uint64_t read_cgroup_limit(std::filesystem::path directory, const std::string& cgroup,
                                const std::string& file_name) {
  std::uint64_t lowest_limit = UINT64_MAX;
  for (const absl::string_view name : absl::StrSplit(cgroup, '/')) {
    directory /= std::string(name);
    if (std::uint64_t limit = 0; std::ifstream(directory / file_name) >> limit) {
      lowest_limit = std::min(lowest_limit, limit);
    }
  }
  return lowest_limit;
}

std::uint64_t read_controller_limit(const std::filesystem::path& root,
                                    const std::string& controller,
                                    const char* version_1_file_name) {
  std::uint64_t limit = UINT64_MAX;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // The fields are the hierarchy, its controllers and the cgroup. Version 2 lists no controller.
    std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    fields.resize(3);
    if (fields[1].empty() || fields[1] == controller) {
      limit = std::min(
          limit, read_cgroup_limit(root / "sys/fs/cgroup" / fields[1], fields[2],
                                   fields[1].empty() ? controller + ".max" : version_1_file_name));
    }
  }
  return limit;
}

}  // namespace

std::int64_t read_resident_bytes() {
  std::int64_t virtual_pages = 0;
  std::int64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

std::uint64_t read_available_memory_bytes(const std::string& root_directory) {
  return std::min<std::uint64_t>(
      sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
      read_controller_limit(root_directory, "memory", "memory.limit_in_bytes"));
}

std::uint64_t read_max_thread_count(const std::string& root_directory) {
  rlimit limit{};
  getrlimit(RLIMIT_NPROC, &limit);
  return std::min<std::uint64_t>(limit.rlim_cur,
                                 read_controller_limit(root_directory, "pids", "pids.max"));
}

std::size_t read_max_mapping_count() {
  std::size_t mapping_count = SIZE_MAX;
  std::ifstream("/proc/sys/vm/max_map_count") >> mapping_count;
  return mapping_count;
}

}  // namespace tenantdb
