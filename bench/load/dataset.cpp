#include "load/dataset.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <exception>
#include <iterator>

#include "base/coding.h"
#include "base/task_group.h"

namespace tenantdb::load {
namespace {

constexpr std::size_t kConcurrency = 32;
constexpr std::size_t kRowsPerInsert = 500;
constexpr std::size_t kPadRandomBytes = 64;

std::string generate_bytes(std::uint64_t seed, std::size_t byte_count) {
  std::string bytes;
  for (seed *= 0xd1b54a32d192ed03; bytes.size() < byte_count;) {
    seed += 0x9e3779b97f4a7c15;
    const auto product = static_cast<unsigned __int128>(seed) * (seed ^ 0xa0761d6478bd642f);
    append_fixed(bytes, static_cast<std::uint64_t>(product ^ (product >> 64)));
  }
  return bytes;
}

void insert_rows(Connection& connection, const std::string& table, std::size_t row_count,
                 absl::FunctionRef<std::string(std::size_t id)> format_values) {
  for (std::size_t first_id = 1; first_id <= row_count; first_id += kRowsPerInsert) {
    std::string statement = fmt::format("INSERT INTO {} VALUES ", table);
    for (std::size_t id = first_id; id < std::min(first_id + kRowsPerInsert, row_count + 1); ++id) {
      fmt::format_to(std::back_inserter(statement), "({},{}),", id, format_values(id));
    }
    statement.pop_back();
    connection.execute(statement);
  }
}

void create_database(Connection& connection, const Group& group, const std::string& database) {
  connection.execute(fmt::format("CREATE DATABASE {} CHARACTER SET utf8mb4", database));
  for (std::size_t table_index = 0; table_index < kTableCount; ++table_index) {
    const std::string table = fmt::format("{}.t{}", database, table_index);
    connection.execute(fmt::format(
        "CREATE TABLE {} (id BIGINT NOT NULL AUTO_INCREMENT PRIMARY KEY, k INT NOT NULL, "
        "total BIGINT NOT NULL, pad VARCHAR(100) NOT NULL, KEY (k))",
        table));
    insert_rows(connection, table, group.row_count,
                [](std::size_t id) { return fmt::format("{},0,'{}'", id, generate_pad(id)); });
  }
  if (group.archive_bytes > 0) {
    const std::string table = database + ".archive";
    connection.execute(fmt::format(
        "CREATE TABLE {} (id BIGINT NOT NULL PRIMARY KEY, payload BLOB NOT NULL)", table));
    const std::uint64_t seed = std::hash<std::string>()(database);
    insert_rows(connection, table, group.get_archive_row_count(), [&](std::size_t id) {
      return "0x" + absl::BytesToHexString(generate_bytes(seed + id, kArchiveRowBytes));
    });
  }
}

// Runs `function` for each index below `count`, and rethrows the first exception.
void run_until_failure(SystemRuntime& runtime, std::size_t count,
                       absl::FunctionRef<void(std::size_t)> function) {
  std::atomic<bool> has_failed = false;
  std::exception_ptr failure;
  run_in_parallel(runtime, count, kConcurrency, [&](std::size_t index) {
    try {
      if (!has_failed) {
        runtime.run_blocking([&] { function(index); });
      }
    } catch (...) {
      if (!has_failed.exchange(true)) {
        failure = std::current_exception();
      }
    }
  });
  if (failure) {
    std::rethrow_exception(failure);
  }
}

}  // namespace

std::string generate_pad(std::uint64_t seed) {
  return absl::Base64Escape(generate_bytes(seed, kPadRandomBytes));
}

void visit_accounts(SystemRuntime& runtime, const Group& group,
                    absl::FunctionRef<void(Connection&, std::size_t)> function) {
  run_until_failure(runtime, group.account_count, [&](std::size_t account_index) {
    Connection connection(runtime, group, account_index);
    function(connection, account_index);
  });
}

void create_dataset(SystemRuntime& runtime, const Group& group) {
  run_until_failure(runtime, group.account_count * group.database_count, [&](std::size_t index) {
    const std::size_t account_index = index / group.database_count;
    Connection connection(runtime, group, account_index);
    create_database(connection, group,
                    group.get_database_name(account_index, index % group.database_count));
  });
}

}  // namespace tenantdb::load
