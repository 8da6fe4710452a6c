#include "txn/generated_paths.h"

#include <regex>

namespace tenantdb::txn {

Result<std::vector<std::string>> list_generated_paths(FileSystem& file_system,
                                                      const std::string& directory,
                                                      const char* name_pattern) {
  const std::regex pattern(name_pattern);
  TDB_ASSIGN(const auto names, file_system.list_directory(directory));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    if (std::regex_match(name, pattern)) {
      paths.push_back(fmt::format("{}/{}", directory, name));
    }
  }
  return paths;
}

}  // namespace tenantdb::txn
