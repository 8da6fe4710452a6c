// Runs a target without libFuzzer on a seed file, which has one C-escaped input per line. Each
// input's prefixes run too, since truncation is the commonest way to break a decoder.

#include <absl/strings/escaping.h>

#include <fstream>
#include <string>
#include <vector>

#include "base/check.h"
#include "fuzz/fuzz_target.h"

int main(int argument_count, char** arguments) {
  TDB_CHECK(argument_count == 2, "usage: {} SEED_FILE", arguments[0]);
  std::ifstream file(arguments[1]);
  TDB_CHECK(file.is_open(), "cannot open the seeds: path={}", arguments[1]);
  for (std::string line; std::getline(file, line);) {
    std::string input;
    TDB_CHECK(absl::CUnescape(line, &input), "invalid escape: line={}", line);
    for (auto end = input.begin(); end != input.end();) {
      const std::vector<std::uint8_t> prefix(input.begin(), ++end);
      LLVMFuzzerTestOneInput(prefix.data(), prefix.size());
    }
  }
}
