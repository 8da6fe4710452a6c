#include "sql/executor/statistics.h"

#include <absl/hash/hash.h>

#include <bit>
#include <cstdlib>
#include <map>

#include "base/coding.h"
#include "sql/executor/execution.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr char kIndexKeyPrefix = '#';
constexpr char kColumnKeyPrefix = '%';
constexpr std::uint64_t kColumnSampleCount = 128;
constexpr std::size_t kSamplesPerEnd = 8;
constexpr std::uint64_t kRowSampleCount = 16;
// In a smaller table, a wrong estimate costs less than sampling its rows.
constexpr std::uint64_t kMinSampledRowCount = 1000;

constexpr std::uint64_t kMinRememberedRangeSize = 8;
constexpr std::int64_t kRangeSizeLifetime = kMicrosecondsPerSecond;

struct RangeSize {
  std::size_t hash = 0;  // A collision can only spoil an estimate.
  std::int64_t time = 0;
  double key_count = 0;
};

// Returns the key at `index` / `count` of the distance from `first` to `last`.
std::string interpolate_key(std::string_view first, std::string_view last, std::uint64_t index,
                            std::uint64_t count) {
  const std::size_t prefix_size = std::ranges::mismatch(first, last).in1 - first.begin();
  const auto read_number = [&](std::string_view key) {
    std::uint64_t number = 0;
    for (std::size_t offset = prefix_size; offset < prefix_size + sizeof number; ++offset) {
      number = number << 8 | (offset < key.size() ? static_cast<unsigned char>(key[offset]) : 0);
    }
    return number;
  };
  const std::uint64_t number =
      read_number(first) + (read_number(last) - read_number(first)) / count * index;
  std::string key(first.substr(0, prefix_size));
  for (int shift = 56; shift >= 0; shift -= 8) key.push_back(static_cast<char>(number >> shift));
  return key;
}

// Visits up to `sample_count` different rows, whose keys are about evenly spaced.
void visit_sample_rows(txn::Transaction& transaction, const Table& table,
                       std::uint64_t sample_count,
                       absl::FunctionRef<void(std::string_view)> visit) {
  const auto cursor = transaction.open_cursor(table.get_row_space(), {});
  if (!get_or_throw(cursor->next())) return;
  const std::string first(cursor->key());
  cursor->reset({}, txn::Direction::kReverse);
  if (!get_or_throw(cursor->next())) return;
  const std::string last(cursor->key());
  std::string lower;
  std::string next_unvisited;
  for (std::uint64_t sample = 1; sample <= sample_count; ++sample) {
    lower = std::max(next_unvisited, interpolate_key(first, last, sample, sample_count + 1));
    cursor->reset({.lower = lower}, txn::Direction::kForward);
    if (!get_or_throw(cursor->next())) return;
    next_unvisited.assign(cursor->key()).push_back('\0');
    visit(cursor->value());
  }
}

std::vector<std::string> sample_column(txn::Transaction& transaction, const Table& table,
                                       const KeyPart& part) {
  const TableDefinition& definition = *table.definition;
  std::vector<Value> row(definition.columns.size());
  std::vector<std::string> keys;
  visit_sample_rows(transaction, table, kColumnSampleCount, [&](std::string_view stored_row) {
    Arena arena;
    decode_row(stored_row, definition, row, arena);
    append_key_part(keys.emplace_back(), row[part.column_index],
                    definition.columns[part.column_index].type, part);
  });
  std::ranges::sort(keys);
  return keys;
}

// A sample lasts until the table's size has doubled or halved.
std::string make_cache_key(char prefix, txn::Space space, std::uint64_t row_count) {
  std::string key(1, prefix);
  txn::append_engine_key(key, space);
  key.push_back(static_cast<char>(std::bit_width(row_count)));
  return key;
}

// Estimates the rows divided by the distinct keys. The keys of rows from all over the table reveal
// the frequent ones, and the keys at both ends of the index include the rare ones.
class KeySampler {
 public:
  KeySampler(txn::Transaction& transaction, const Table& table, const IndexOption& index,
             std::size_t part_count)
      : transaction_(transaction),
        table_(table),
        index_(index),
        space_(get_index_space(table, index)),
        parts_(index.parts.data(), part_count) {}

  double estimate_rows_per_key(std::uint64_t table_row_count) {
    sample_ends();
    if (table_row_count >= kMinSampledRowCount) {
      visit_sample_rows(transaction_, table_, kRowSampleCount,
                        [this](std::string_view row) { sample_key(row, /*is_at_end=*/false); });
    }
    const auto row_count = static_cast<double>(table_row_count);
    double null_row_count = 0;
    KeyTotals frequent;
    KeyTotals rare;
    for (const auto& [prefix, key] : keys_) {
      if (key.has_null) {
        null_row_count += key.row_count;
      } else if (key.row_count >= row_count / kRowSampleCount) {
        frequent.add(key.row_count, 1);
      } else {
        // A row sample meets a key in proportion to its rows.
        rare.add(key.row_count, key.is_at_end ? 1 : 1 / key.row_count);
      }
    }
    const double rare_row_count =
        rare.key_count == 0
            ? 0
            : std::max(rare.row_count, row_count - null_row_count - frequent.row_count);
    const double key_count =
        frequent.key_count + rare_row_count * rare.key_count / std::max(1.0, rare.row_count);
    return key_count == 0 ? 1 : std::max(1.0, (frequent.row_count + rare_row_count) / key_count);
  }

 private:
  struct SampledKey {
    double row_count = 1;
    bool has_null = false;
    bool is_at_end = false;
  };
  struct KeyTotals {
    double row_count = 0;
    double key_count = 0;

    void add(double key_row_count, double weight) {
      row_count += weight * key_row_count;
      key_count += weight;
    }
  };

  void sample_ends() {
    const auto cursor = transaction_.open_cursor(space_, {});
    engine::OwnedKeyRange remaining;
    std::string buffer;
    for (std::size_t sample = 0; sample < 2 * kSamplesPerEnd; ++sample) {
      const bool is_forward = sample % 2 == 0;
      cursor->reset(remaining.view(),
                    is_forward ? txn::Direction::kForward : txn::Direction::kReverse);
      if (!get_or_throw(cursor->next())) return;
      const txn::Transaction::OptionalValue row =
          index_.is_row_space
              ? cursor->value()
              : get_or_throw(transaction_.get(table_.get_row_space(),
                                              get_entry_row_key(cursor->value()), buffer));
      if (!row) return;
      const std::string prefix = sample_key(*row, /*is_at_end=*/true);
      const std::string end = txn::get_prefix_end(prefix);
      (is_forward ? remaining.lower : remaining.upper) = is_forward ? end : prefix;
      if (end.empty() || !remaining.view().is_below_upper(remaining.lower)) return;
    }
  }

  // Counts the rows with the same key as this one, and returns that key.
  std::string sample_key(std::string_view stored_row, bool is_at_end) {
    Arena arena;
    const TableDefinition& definition = *table_.definition;
    std::vector<Value> row(definition.columns.size());
    decode_row(stored_row, definition, row, arena);

    std::string prefix;
    bool has_null = false;
    for (const KeyPart& part : parts_) {
      has_null |= row[part.column_index].is_null();
      append_key_part(prefix, row[part.column_index], definition.columns[part.column_index].type,
                      part);
    }
    if (!keys_.contains(prefix)) {
      const std::uint64_t row_count = get_or_throw(
          transaction_.estimate_key_count(space_, {prefix, txn::get_prefix_end(prefix)}));
      keys_[prefix] = {std::max(1.0, static_cast<double>(row_count)), has_null, is_at_end};
    }
    return prefix;
  }

  txn::Transaction& transaction_;
  const Table& table_;
  const IndexOption& index_;
  const txn::Space space_;
  const std::span<const KeyPart> parts_;
  std::map<std::string, SampledKey> keys_;
};

// A read can change the calling task's thread, so the result must not be kept across one.
[[gnu::noinline]] RangeSize& get_recent_size(std::size_t hash) {
  thread_local std::vector<RangeSize> recent_sizes(1024);
  return recent_sizes[hash % recent_sizes.size()];
}

}  // namespace

double get_range_size(const StatementContext& statement, txn::Transaction& transaction,
                      txn::Space space, txn::KeyRange range) {
  const std::size_t hash = absl::HashOf(&statement.transactions, space, range.lower, range.upper);
  if (const RangeSize& entry = get_recent_size(hash);
      entry.hash == hash && std::abs(statement.start_time - entry.time) < kRangeSizeLifetime) {
    return entry.key_count;
  }
  const std::uint64_t key_count = get_or_throw(transaction.estimate_key_count(space, range));
  if (key_count >= kMinRememberedRangeSize)
    get_recent_size(hash) = {hash, statement.start_time, static_cast<double>(key_count)};
  return static_cast<double>(key_count);
}

double get_rows_per_key(CatalogCache& cache, const Table& table, const IndexOption& index,
                        std::size_t part_count, std::uint64_t row_count) {
  std::string key = make_cache_key(kIndexKeyPrefix, get_index_space(table, index), row_count);
  key.push_back(static_cast<char>(part_count));
  // The cache samples in a transaction of its own, so the statement's snapshot does not start
  // early.
  return *cache.find_entry<double>(key, [&](txn::Transaction& transaction) {
    return std::make_shared<const double>(
        KeySampler(transaction, table, index, part_count).estimate_rows_per_key(row_count));
  });
}

double get_selectivity(CatalogCache& cache, const Table& table, const KeyPart& part,
                       std::span<const txn::KeyRange> ranges, std::uint64_t row_count) {
  using Keys = std::vector<std::string>;
  std::string key = make_cache_key(kColumnKeyPrefix, table.get_row_space(), row_count);
  append_varint(key, part.column_index);
  const auto keys = cache.find_entry<Keys>(key, [&](txn::Transaction& transaction) {
    return std::make_shared<const Keys>(sample_column(transaction, table, part));
  });
  std::ptrdiff_t match_count = 0;
  for (const txn::KeyRange& range : ranges) {
    const auto first = std::lower_bound(keys->begin(), keys->end(), range.lower);
    match_count += std::partition_point(
                       first, keys->end(),
                       [&](const std::string& sampled) { return range.is_below_upper(sampled); }) -
                   first;
  }
  return std::max(0.5, static_cast<double>(match_count)) /
         std::max(1.0, static_cast<double>(keys->size()));
}

}  // namespace tenantdb::sql
