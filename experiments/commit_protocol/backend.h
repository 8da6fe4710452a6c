#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/runtime.h"

namespace tenantdb::experiment {

struct Dataset {
  std::string directory;
  std::uint32_t account_count = 250;
  std::uint32_t databases_per_account = 10;
  std::uint32_t rows_per_database = 1000;
};

struct RowId {
  std::uint32_t account = 0;
  std::uint32_t database = 0;
  std::uint32_t row = 0;
};

// A row is a counter and 120 bytes of text, with an index on the counter. A missing row counts 0.
inline std::uint64_t decode_counter(std::optional<std::string_view> row) {
  return row.has_value() ? load_fixed<std::uint64_t>(row->data()) : 0;
}

inline std::string encode_row(std::uint64_t counter, std::uint64_t seed) {
  std::string row;
  row.reserve(128);
  append_fixed(row, counter);
  while (row.size() < 128) {
    seed = seed * 6364136223846793005 + 1442695040888963407;
    append_fixed(row, seed);
  }
  return row;
}

inline std::string encode_index_key(std::uint64_t counter, std::uint32_t row) {
  std::string key;
  append_big_endian(key, counter);
  append_big_endian(key, row);
  return key;
}

// One commit protocol. Any error aborts the process.
class Backend {
 public:
  virtual ~Backend() = default;

  // Increments the row's counter and updates its index entry, durably. Thread-safe.
  virtual void increment_row(RowId id) = 0;
  // Inserts `value` in an account of its own, durably. Returns false if the backend cannot.
  virtual bool insert_blob(std::string_view /*value*/) { return false; }
  virtual std::uint64_t get_sync_count() = 0;
  // Replays the history so far on a second store, and returns the commits per second.
  virtual std::optional<double> measure_replay() { return std::nullopt; }
  // Drops what is only in memory, and recovers.
  virtual void restart() = 0;
  virtual std::uint64_t sum_counters() = 0;
};

std::unique_ptr<Backend> create_store_backend(Runtime& runtime, const Dataset& dataset,
                                              Duration checkpoint_interval);

struct RocksDbOptions {
  // Each transaction is prepared durably in RocksDB's WAL before the shared WAL decides it.
  // Otherwise RocksDB's WAL is off, and the shared WAL carries the redo.
  bool has_durable_prepare = false;
  bool has_instance_per_account = false;
};

std::unique_ptr<Backend> create_rocksdb_backend(Runtime& runtime, const Dataset& dataset,
                                                RocksDbOptions options);

}  // namespace tenantdb::experiment
