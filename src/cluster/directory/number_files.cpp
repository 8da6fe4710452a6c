#include "cluster/directory/number_files.h"

#include <absl/strings/numbers.h>

namespace tenantdb::cluster {

Result<std::int64_t> NumberFiles::read_number(const std::string& name) const {
  const std::string path = directory + "/" + name;
  const Result<std::string> text =
      runtime.run_blocking([&] { return read_file(file_system, path); });
  if (text.has_error(ErrorCode::kNotFound)) {
    return 0;
  }
  TDB_TRY(text);
  std::int64_t number = 0;
  if (!absl::SimpleAtoi(*text, &number)) {
    return make_error(ErrorCode::kCorruption, "expected a number: path={}", path);
  }
  return number;
}

Result<void> NumberFiles::write_number(const std::string& name, std::int64_t number) const {
  return runtime.run_blocking([&] {
    return replace_file(file_system, directory + "/" + name, fmt::format("{}\n", number));
  });
}

}  // namespace tenantdb::cluster
