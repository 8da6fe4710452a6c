#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/check.h"

namespace tenantdb {

class TemporaryDirectory {
 public:
  TemporaryDirectory() : path_(testing::TempDir() + "tenantdb_XXXXXX") {
    TDB_CHECK(mkdtemp(path_.data()) != nullptr, "path={}", path_);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

inline void invert_byte(const std::string& path, std::uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(~byte));
  TDB_CHECK(file.good(), "path={} offset={}", path, offset);
}

}  // namespace tenantdb
