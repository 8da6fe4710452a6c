// RocksDB writes the host name, the time and random identifiers into its files, and has no option
// for the session identifier. These definitions take precedence over the shared libraries' own, so
// that the files depend only on the seed.

#include <fmt/format.h>
#include <rocksdb/env.h>
#include <unistd.h>

#include <cstring>
#include <ctime>

namespace {

// Has the form of a session identifier: 20 digits in base 36.
std::string generate_identifier() {
  static std::uint64_t last_number = 0;
  return fmt::format("{:020}", ++last_number);
}

}  // namespace

namespace rocksdb {

class DBImpl {
 public:
  static std::string GenerateDbSessionId(Env* environment);  // NOLINT(*-identifier-naming)
};

std::string DBImpl::GenerateDbSessionId(Env* /*environment*/) {
  return generate_identifier();
}

std::string Env::GenerateUniqueId() {
  return generate_identifier();
}

}  // namespace rocksdb

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int gethostname(char* name, std::size_t size) noexcept {
  std::strncpy(name, "simulator", size);
  return 0;
}

extern "C" std::time_t time(std::time_t* result) noexcept {
  constexpr std::time_t kFixedTime = 1'800'000'000;
  return result != nullptr ? *result = kFixedTime : kFixedTime;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
