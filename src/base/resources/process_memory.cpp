#include "base/resources/process_memory.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

namespace tenantdb {
namespace {

// A missing file and the value "max" mean no limit.
std::uint64_t read_cgroup_limit(std::filesystem::path directory, const std::string& cgroup,
                                const char* file_name) {
  std::uint64_t lowest_limit = UINT64_MAX;
  for (const absl::string_view name : absl::StrSplit(cgroup, '/')) {
    directory /= std::string(name);
    if (std::uint64_t limit = 0; std::ifstream(directory / file_name) >> limit) {
      lowest_limit = std::min(lowest_limit, limit);
    }
  }
  return lowest_limit;
}

}  // namespace

std::int64_t read_resident_bytes() {
  std::int64_t virtual_pages = 0;
  std::int64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

std::uint64_t read_available_memory_bytes(const std::string& root_directory) {
  const std::filesystem::path root = root_directory;
  std::uint64_t limit = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // The fields are the hierarchy, its controllers and the cgroup. Version 2 lists no controller.
    std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    fields.resize(3);
    if (fields[1].empty()) {
      limit = std::min(limit, read_cgroup_limit(root / "sys/fs/cgroup", fields[2], "memory.max"));
    } else if (fields[1] == "memory") {
      limit = std::min(limit, read_cgroup_limit(root / "sys/fs/cgroup/memory", fields[2],
                                                "memory.limit_in_bytes"));
    }
  }
  return limit;
}

}  // namespace tenantdb
