#include "sql/executor/windows.h"

#include <algorithm>

#include "sql/executor/buffers.h"
#include "sql/executor/sorter.h"

namespace tenantdb::sql {
namespace {

using Kind = WindowFunction::Kind;
using BoundType = ast::FrameBound::Type;

struct WindowRow {
  const Value* values = nullptr;
  // The partition's key, then that of the order.
  std::string_view key;
  std::size_t partition_key_size = 0;

  std::string_view get_partition_key() const { return key.substr(0, partition_key_size); }
};

// Computes one function over one sorted partition.
class PartitionEvaluator {
 public:
  PartitionEvaluator(const QueryBlock& block, const WindowFunction& function,
                     std::span<const WindowRow> rows, Execution& execution)
      : block_(block),
        function_(function),
        rows_(rows),
        row_count_(std::ssize(rows)),
        execution_(execution),
        accumulator_memory_(execution) {}

  // Requires: `position` rises by one with each call, from 0.
  Value evaluate(std::int64_t position) {
    if (position == peer_end_) {
      peer_start_ = position;
      while (peer_end_ < row_count_ && rows_[peer_end_].key == rows_[position].key) ++peer_end_;
    }
    load_row(position);
    switch (function_.kind) {
      case Kind::kPercentRank:
        return divide(peer_start_, std::max<std::int64_t>(row_count_ - 1, 1));
      case Kind::kCumulativeDistribution:
        return divide(peer_end_, row_count_);
      case Kind::kTile:
        return evaluate_tile(position);
      case Kind::kLag:
      case Kind::kLead:
        return evaluate_neighbour(position);
      default:
        return evaluate_over_frame(position);
    }
  }

 private:
  static Value divide(std::int64_t dividend, std::int64_t divisor) {
    return Value::from_double(static_cast<double>(dividend) / static_cast<double>(divisor));
  }

  void load_row(std::int64_t position) {
    execution_.poll();
    restore_slots(execution_, block_.window_slots, rows_[position].values);
  }

  // Limited to just beyond the partition's size, which keeps sums of positions from overflowing.
  std::optional<std::int64_t> evaluate_count(const Expression& expression) {
    const Value value = expression.evaluate(execution_);
    if (value.is_null()) return std::nullopt;
    return static_cast<std::int64_t>(std::clamp<__int128>(
        to_integer(value, expression.type(), execution_), -row_count_ - 1, row_count_ + 1));
  }

  Value evaluate_argument_at(std::int64_t position) {
    load_row(position);
    return function_.arguments.front()->evaluate(execution_);
  }

  Value evaluate_tile(std::int64_t position) {
    const std::int64_t tile_count = evaluate_count(*function_.arguments.front()).value_or(0);
    if (tile_count <= 0) throw_error(ErrorNumber::kWrongArguments, "Incorrect arguments to NTILE");
    const std::int64_t small_size = row_count_ / tile_count;
    const std::int64_t large_count = row_count_ % tile_count;
    const std::int64_t large_end = large_count * (small_size + 1);
    return Value::from_integer(1 + (position < large_end
                                        ? position / (small_size + 1)
                                        : large_count + (position - large_end) / small_size));
  }

  Value evaluate_neighbour(std::int64_t position) {
    const ExpressionList& arguments = function_.arguments;
    // As in MariaDB, a NULL distance is 0.
    const std::int64_t distance =
        arguments.size() > 1 ? evaluate_count(*arguments[1]).value_or(0) : 1;
    const std::int64_t target = position + (function_.kind == Kind::kLag ? -distance : distance);
    if (target >= 0 && target < row_count_) return evaluate_argument_at(target);
    return arguments.size() > 2 ? arguments[2]->evaluate(execution_) : Value();
  }

  // The first row whose key is at least (or if `is_end`, above) the current one plus the distance.
  std::int64_t find_range_bound(const WindowFunction::Bound& bound, std::int64_t position,
                                bool is_end) {
    const SortKey& order = function_.order_by.front();
    const ExpressionType& type = order.expression->type();
    load_row(position);
    const Value current = order.expression->evaluate(execution_);
    const Value distance = bound.distance->evaluate(execution_);
    if (current.is_null() || distance.is_null()) return is_end ? peer_end_ : peer_start_;
    Decimal step = to_decimal(distance, bound.distance->type(), execution_);
    if ((bound.type == BoundType::kPreceding) != order.is_descending) step = step.negate();
    const Value target =
        type.is_floating()
            ? Value::from_double(current.as_double() + step.to_double())
            : Value::from_decimal(Decimal::add(current.as_decimal(), step).value_or(step),
                                  *execution_.arena);
    std::string key(rows_.front().get_partition_key());
    append_key_part(key, target, type, {.is_descending = order.is_descending});
    return std::ranges::partition_point(
               rows_,
               [&](const WindowRow& row) { return is_end ? row.key <= key : row.key < key; }) -
           rows_.begin();
  }

  std::int64_t find_bound(const WindowFunction::Bound& bound, std::int64_t position, bool is_end) {
    if (bound.type == BoundType::kCurrentRow && function_.is_range_frame) {
      return is_end ? peer_end_ : peer_start_;
    }
    if (bound.distance && function_.is_range_frame)
      return find_range_bound(bound, position, is_end);
    std::int64_t distance = 0;
    if (bound.type != BoundType::kCurrentRow) {
      distance = bound.distance ? evaluate_count(*bound.distance).value_or(0) : row_count_;
    }
    return std::clamp<std::int64_t>(
        position + (bound.type == BoundType::kPreceding ? -distance : distance) + (is_end ? 1 : 0),
        0, row_count_);
  }

  Value evaluate_over_frame(std::int64_t position) {
    const std::int64_t start = find_bound(function_.frame_start, position, false);
    const std::int64_t end = std::max(start, find_bound(function_.frame_end, position, true));
    if (function_.kind == Kind::kAggregate) return aggregate_frame(start, end);
    std::int64_t target = function_.kind == Kind::kLastValue ? end - 1 : start;
    if (function_.kind == Kind::kNthValue) {
      target += evaluate_count(*function_.arguments[1]).value_or(0) - 1;
    }
    return target >= start && target < end ? evaluate_argument_at(target) : Value();
  }

  // A frame is a suffix of the rows before `split_`, followed by the rows of `tail_`. Each row is
  // added to the tail once and to a suffix once, so a partition takes linear time. Nothing is
  // subtracted, which would lose the precision of doubles and is impossible for MIN and MAX.
  Value aggregate_frame(std::int64_t start, std::int64_t end) {
    if (tail_ == nullptr || start > split_ || start < split_ - std::ssize(suffixes_) ||
        end < tail_end_) {
      const bool has_moved = tail_ != nullptr && function_.aggregate->can_merge();
      build_suffixes(start, has_moved ? end : start);
    }
    for (; tail_end_ < end; ++tail_end_) {
      const RowScope scope(execution_);
      load_row(tail_end_);
      tail_->add_row(execution_);
    }
    accumulator_memory_.update_charge(0);
    if (start == split_) return tail_->get_result(execution_);
    Accumulator* frame = function_.aggregate->create_accumulator(*execution_.arena);
    frame->merge_rows(*suffixes_[split_ - start - 1], execution_);
    frame->merge_rows(*tail_, execution_);
    return frame->get_result(execution_);
  }

  // Aggregates each suffix of the rows in [`start`, `split`), and starts an empty tail after them.
  void build_suffixes(std::int64_t start, std::int64_t split) {
    Arena& arena = accumulator_memory_.arena();
    arena.reset();
    split_ = tail_end_ = split;
    tail_ = function_.aggregate->create_accumulator(arena);
    suffixes_ = arena.create_array<Accumulator*>(split - start);
    for (std::int64_t index = 0; index < std::ssize(suffixes_); ++index) {
      const RowScope scope(execution_);
      load_row(split - index - 1);
      suffixes_[index] = function_.aggregate->create_accumulator(arena);
      suffixes_[index]->add_row(execution_);
      if (index > 0) suffixes_[index]->merge_rows(*suffixes_[index - 1], execution_);
      accumulator_memory_.update_charge(0);
    }
  }

  const QueryBlock& block_;
  const WindowFunction& function_;
  const std::span<const WindowRow> rows_;
  const std::int64_t row_count_;
  Execution& execution_;
  std::int64_t peer_start_ = 0;
  std::int64_t peer_end_ = 0;
  OperatorMemory accumulator_memory_;
  std::span<Accumulator*> suffixes_;  // Element i has the i + 1 rows before `split_`.
  Accumulator* tail_ = nullptr;       // Has the rows in [`split_`, `tail_end_`).
  std::int64_t split_ = 0;
  std::int64_t tail_end_ = 0;
};

// Computes one function over rows that arrive sorted by partition and order. Holds one partition,
// or nothing if the function needs only the rows before the current one.
class WindowStage {
 public:
  // `input_slots` starts with the block's window slots.
  WindowStage(const QueryBlock& block, const WindowFunction& function, SlotList input_slots,
              Execution& execution)
      : block_(block),
        function_(function),
        input_slots_(std::move(input_slots)),
        sort_keys_(list_sort_keys(function)),
        execution_(execution),
        sorter_(execution, sort_keys_, input_slots_, UINT64_MAX),
        memory_(execution) {}

  // Adds the row that is in the slots.
  void add_row() { sorter_.add_row(); }

  // Restores each row to the slots, with the function's result, until `consume` returns false.
  void emit_rows(Continuation consume) {
    const bool is_ranking = function_.kind == Kind::kRowNumber || function_.kind == Kind::kRank ||
                            function_.kind == Kind::kDenseRank;
    const bool is_complete = sorter_.emit_rows([&] {
      key_.clear();
      append_keys(key_, function_.partition_by, execution_);
      const std::size_t partition_key_size = key_.size();
      append_sort_keys(key_, function_.order_by, execution_);
      return is_ranking ? rank_row(partition_key_size, consume)
                        : buffer_row(partition_key_size, consume);
    });
    if (is_complete) emit_partition(consume);
  }

 private:
  static std::vector<SortKey> list_sort_keys(const WindowFunction& function) {
    std::vector<SortKey> keys;
    keys.reserve(function.partition_by.size() + function.order_by.size());
    for (const ExpressionPtr& expression : function.partition_by) keys.push_back({expression});
    keys.insert(keys.end(), function.order_by.begin(), function.order_by.end());
    return keys;
  }

  bool rank_row(std::size_t partition_key_size, Continuation consume) {
    if (!previous_key_.starts_with(std::string_view(key_).substr(0, partition_key_size))) {
      row_number_ = rank_ = 0;
    }
    ++row_number_;
    if (function_.kind == Kind::kRowNumber || row_number_ == 1 || key_ != previous_key_) {
      rank_ = function_.kind == Kind::kDenseRank ? rank_ + 1 : row_number_;
    }
    previous_key_.swap(key_);
    execution_.slots[function_.slot] = Value::from_integer(rank_);
    return consume();
  }

  bool buffer_row(std::size_t partition_key_size, Continuation consume) {
    if (!rows_.empty() && !key_.starts_with(rows_.front().get_partition_key())) {
      next_row_.clear();
      append_slots(next_row_, execution_, input_slots_);
      if (!emit_partition(consume)) return false;
      restore_slots(execution_, input_slots_, next_row_.data());
    }
    rows_.push_back(
        {memory_.save_slots(input_slots_), memory_.arena().copy(key_), partition_key_size});
    memory_.update_charge(rows_.capacity() * sizeof(WindowRow));
    return true;
  }

  bool emit_partition(Continuation consume) {
    PartitionEvaluator evaluator(block_, function_, rows_, execution_);
    for (std::int64_t position = 0; position < std::ssize(rows_); ++position) {
      const RowScope scope(execution_);
      execution_.slots[function_.slot] = evaluator.evaluate(position);
      restore_slots(execution_, input_slots_, rows_[position].values);
      if (!consume()) return false;
    }
    rows_.clear();
    memory_.arena().reset();
    return true;
  }

  const QueryBlock& block_;
  const WindowFunction& function_;
  const SlotList input_slots_;
  const std::vector<SortKey> sort_keys_;
  Execution& execution_;
  Sorter sorter_;
  std::string key_;

  std::string previous_key_;
  std::int64_t row_number_ = 0;
  std::int64_t rank_ = 0;

  OperatorMemory memory_;
  std::vector<WindowRow> rows_;
  std::vector<Value> next_row_;
};

}  // namespace

void run_windows(const QueryBlock& block, Execution& execution,
                 absl::FunctionRef<void(Continuation)> produce, Continuation consume) {
  SlotList slots = block.window_slots;
  std::unique_ptr<WindowStage> previous;
  for (const WindowFunction& function : block.windows) {
    auto stage = std::make_unique<WindowStage>(block, function, slots, execution);
    const auto add_row = [&stage] {
      stage->add_row();
      return true;
    };
    previous ? previous->emit_rows(add_row) : produce(add_row);
    previous = std::move(stage);
    slots.push_back(function.slot);
  }
  previous->emit_rows(consume);
}

}  // namespace tenantdb::sql
