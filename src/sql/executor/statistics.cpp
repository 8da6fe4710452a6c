#include "sql/executor/statistics.h"

#include <absl/hash/hash.h>

#include <bit>
#include <cstdlib>

#include "base/coding.h"
#include "sql/executor/execution.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr char kCacheKeyPrefix = '#';
constexpr std::size_t kSamplesPerEnd = 8;

constexpr std::uint64_t kMinRememberedRangeSize = 8;
constexpr std::int64_t kRangeSizeLifetime = kMicrosecondsPerSecond;

struct RangeSize {
  std::size_t hash = 0;  // A collision can only spoil an estimate.
  std::int64_t time = 0;
  double key_count = 0;
};

class KeySampler {
 public:
  KeySampler(txn::Transaction& transaction, const Table& table, const IndexOption& index,
             std::size_t part_count)
      : transaction_(transaction),
        table_(table),
        index_(index),
        space_(get_index_space(table, index)),
        parts_(index.parts.data(), part_count) {}

  double estimate_rows_per_key() {
    const auto cursor = transaction_.open_cursor(space_, {});
    for (std::size_t sample = 0; sample < 2 * kSamplesPerEnd; ++sample) {
      const bool is_forward = sample % 2 == 0;
      cursor->reset(remaining_.view(),
                    is_forward ? txn::Direction::kForward : txn::Direction::kReverse);
      if (!get_or_throw(cursor->next()) || !sample_key(cursor->value(), is_forward)) break;
    }
    return key_count_ == 0 ? 1 : std::max(1.0, row_count_ / key_count_);
  }

 private:
  // Counts the rows with the same key as this entry, and removes them from the remaining range.
  bool sample_key(std::string_view entry, bool is_forward) {
    std::string buffer;
    txn::Transaction::OptionalValue stored = entry;
    if (!index_.is_row_space) {
      stored =
          get_or_throw(transaction_.get(table_.get_row_space(), get_entry_row_key(entry), buffer));
    }
    if (!stored) return false;
    Arena arena;
    const TableDefinition& definition = *table_.definition;
    std::vector<Value> row(definition.columns.size());
    decode_row(*stored, definition, row, arena);

    std::string prefix;
    bool has_null = false;
    for (const KeyPart& part : parts_) {
      has_null |= row[part.column_index].is_null();
      append_key_part(prefix, row[part.column_index], definition.columns[part.column_index].type,
                      part);
    }
    const std::string end = txn::get_prefix_end(prefix);
    if (!has_null) {
      row_count_ +=
          static_cast<double>(get_or_throw(transaction_.estimate_key_count(space_, {prefix, end})));
      ++key_count_;
    }
    (is_forward ? remaining_.lower : remaining_.upper) = is_forward ? end : prefix;
    return !end.empty() && remaining_.view().is_below_upper(remaining_.lower);
  }

  txn::Transaction& transaction_;
  const Table& table_;
  const IndexOption& index_;
  const txn::Space space_;
  const std::span<const KeyPart> parts_;
  engine::OwnedKeyRange remaining_;
  double row_count_ = 0;
  double key_count_ = 0;
};

}  // namespace

double get_range_size(const StatementContext& statement, txn::Transaction& transaction,
                      txn::Space space, txn::KeyRange range) {
  thread_local std::vector<RangeSize> recent_sizes(1024);
  const std::size_t hash = absl::HashOf(&statement.transactions, space, range.lower, range.upper);
  RangeSize& entry = recent_sizes[hash % recent_sizes.size()];
  if (entry.hash == hash && std::abs(statement.start_time - entry.time) < kRangeSizeLifetime) {
    return entry.key_count;
  }
  const std::uint64_t key_count = get_or_throw(transaction.estimate_key_count(space, range));
  if (key_count >= kMinRememberedRangeSize)
    entry = {hash, statement.start_time, static_cast<double>(key_count)};
  return static_cast<double>(key_count);
}

double get_rows_per_key(CatalogCache& cache, const Table& table, const IndexOption& index,
                        std::size_t part_count, std::uint64_t row_count) {
  std::string key(1, kCacheKeyPrefix);
  txn::append_engine_key(key, get_index_space(table, index));
  key.push_back(static_cast<char>(part_count));
  key.push_back(static_cast<char>(std::bit_width(row_count)));
  // The cache samples in a transaction of its own, so the statement's snapshot does not start
  // early.
  return *cache.find_entry<double>(key, [&](txn::Transaction& transaction) {
    return std::make_shared<const double>(
        KeySampler(transaction, table, index, part_count).estimate_rows_per_key());
  });
}

}  // namespace tenantdb::sql
