#include "sql/functions/aggregate.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "sql/expression/arithmetic.h"
#include "sql/expression/call.h"
#include "sql/functions/json_arguments.h"
#include "sql/types/ascii.h"
#include "sql/types/comparison.h"
#include "sql/types/encoding.h"
#include "sql/types/format.h"

namespace tenantdb::sql {
namespace {

// The digits that SUM adds to its argument's.
constexpr int kSumExtraDigits = 22;

class NamedAggregate;

struct AggregateDefinition {
  std::string_view name;
  AggregateKind kind;
  std::size_t min_argument_count;
  std::size_t max_argument_count;
  ExpressionType (*get_type)(const Call& call);
  Accumulator* (*create)(const NamedAggregate& aggregate, Arena& arena);
};

class NamedAggregate final : public Aggregate {
 public:
  NamedAggregate(const AggregateDefinition& definition, ExpressionType type,
                 ExpressionList all_arguments, AggregateCall call, int scale_increment)
      : Aggregate(definition.kind, std::move(type), std::move(all_arguments)),
        definition_(definition),
        call_(std::move(call)),
        scale_increment_(scale_increment) {
    call_.name = definition.name;
  }

  Accumulator* create_accumulator(Arena& arena) const override {
    return definition_.create(*this, arena);
  }

  bool is_distinct() const override { return call_.is_distinct; }
  bool can_merge() const override {
    return !call_.is_distinct && call_.name != "group_concat" && !call_.name.starts_with("json_");
  }

  const AggregateCall& call() const { return call_; }
  int scale_increment() const { return scale_increment_; }

 private:
  const AggregateDefinition& definition_;
  AggregateCall call_;
  int scale_increment_;
};

// Evaluates the arguments, and drops the rows that have a NULL or that DISTINCT has seen.
class RowAccumulator : public Accumulator {
 public:
  RowAccumulator(const NamedAggregate& aggregate, Arena& arena)
      : aggregate_(aggregate), arena_(arena) {}

  void add_row(EvaluationContext& context) final {
    const ExpressionList& arguments = aggregate_.call().arguments;
    Value single_value;
    const std::span<Value> values = arguments.size() == 1
                                        ? std::span(&single_value, 1)
                                        : context.arena->create_array<Value>(arguments.size());
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = arguments[index]->evaluate(context);
      if (values[index].is_null() && !accepts_null()) return;
    }
    if (aggregate_.call().is_distinct && !insert_distinct(values, context)) return;
    ++row_count_;
    add_values(values, context);
  }

  void merge_rows(const Accumulator& accumulator, EvaluationContext& context) final {
    const auto& other = static_cast<const RowAccumulator&>(accumulator);
    if (other.row_count_ == 0) return;
    merge_state(other, context);
    row_count_ += other.row_count_;
  }

 protected:
  ~RowAccumulator() = default;

  virtual bool accepts_null() const { return false; }
  virtual void add_values(std::span<const Value> values, EvaluationContext& context) = 0;
  // `other` has this object's class and at least one row, which `row_count_` does not yet include.
  virtual void merge_state(const RowAccumulator& other, EvaluationContext& context) = 0;

  // If true, get_result() must start with add_spilled_values(), and no row may follow it.
  virtual bool can_spill() const { return false; }

  void add_spilled_values(EvaluationContext& context) {
    if (spilled_set_id_ == 0) return;
    context.spilled_sets->visit_set(std::exchange(spilled_set_id_, 0), [&](Value value) {
      ++row_count_;
      add_values({&value, 1}, context);
    });
  }

  const ExpressionType& get_argument_type(std::size_t index = 0) const {
    return aggregate_.arguments()[index]->type();
  }
  bool is_named(std::string_view name) const { return aggregate_.call().name == name; }

  const NamedAggregate& aggregate_;
  Arena& arena_;
  std::int64_t row_count_ = 0;

 private:
  using KeySet = absl::flat_hash_set<std::string_view>;

  // Returns whether `values` are new and are to be added now.
  bool insert_distinct(std::span<const Value> values, EvaluationContext& context) {
    std::string key;
    for (std::size_t index = 0; index < values.size(); ++index) {
      append_key(key, values[index], get_argument_type(index));
    }
    if (distinct_keys_ == nullptr) distinct_keys_ = arena_.create<KeySet>();
    if (distinct_keys_->contains(key)) return false;
    const std::size_t byte_count =
        arena_.allocated_bytes() + distinct_keys_->capacity() * sizeof(std::string_view);
    if (spilled_set_id_ != 0 || (can_spill() && context.spilled_sets != nullptr &&
                                 context.spilled_sets->exceeds_memory(byte_count))) {
      const bool needs_value = aggregate_.kind() != AggregateKind::kCount;
      context.spilled_sets->add_to_set(spilled_set_id_, key, needs_value ? values[0] : Value());
      return false;
    }
    return distinct_keys_->insert(arena_.copy(key)).second;
  }

  KeySet* distinct_keys_ = nullptr;
  std::uint64_t spilled_set_id_ = 0;
};

// A value that is replaced many times, in a buffer that grows geometrically.
class ArenaValue {
 public:
  Value get() const { return value_; }
  // The memory of `value` must outlive its use.
  void assign_reference(Value value) { value_ = value; }

  void assign(Value value, Arena& arena) {
    const std::string_view bytes = value.get_external_bytes();
    if (bytes.size() > buffer_.size()) buffer_ = arena.create_array<char>(2 * bytes.size());
    std::ranges::copy(bytes, buffer_.begin());
    value_ = value.relocate(buffer_.data());
  }

 private:
  Value value_;
  std::span<char> buffer_;
};

class CountAccumulator final : public RowAccumulator {
 public:
  using RowAccumulator::RowAccumulator;

  void add_values(std::span<const Value>, EvaluationContext&) override {}
  void merge_state(const RowAccumulator&, EvaluationContext&) override {}
  bool can_spill() const override { return true; }

  Value get_result(EvaluationContext& context) override {
    add_spilled_values(context);
    return Value::from_integer(row_count_);
  }
};

// SUM and AVG.
class SumAccumulator final : public RowAccumulator {
 public:
  using RowAccumulator::RowAccumulator;

  void add_values(std::span<const Value> values, EvaluationContext& context) override {
    if (aggregate_.type().is_floating()) {
      approximate_sum_ += to_double(values[0], get_argument_type(), context);
      return;
    }
    const Value sum = row_count_ == 1 ? Value::from_integer(0) : exact_sum_.get();
    exact_sum_.assign(
        add_decimals(sum, to_number(values[0], get_argument_type(), context), *context.arena),
        arena_);
  }

  void merge_state(const RowAccumulator& accumulator, EvaluationContext& context) override {
    const auto& other = static_cast<const SumAccumulator&>(accumulator);
    approximate_sum_ += other.approximate_sum_;
    if (aggregate_.type().is_floating()) return;
    const Value sum = other.exact_sum_.get();
    exact_sum_.assign(row_count_ == 0 ? sum : add_decimals(exact_sum_.get(), sum, *context.arena),
                      arena_);
  }

  bool can_spill() const override { return true; }

  Value get_result(EvaluationContext& context) override {
    add_spilled_values(context);
    if (row_count_ == 0) return {};
    if (aggregate_.type().is_floating()) {
      return check_double(approximate_sum_ / static_cast<double>(is_named("avg") ? row_count_ : 1),
                          aggregate_.call().name);
    }
    Decimal result = exact_sum_.get().as_decimal();
    if (is_named("avg")) {
      result = *divide_decimals(result, Decimal::from_integer(row_count_),
                                aggregate_.scale_increment(), aggregate_.call().guard_digit_count);
    } else if (aggregate_.call().rounds_result) {
      result = result.round(aggregate_.type().scale);
    }
    return Value::from_decimal(result, *context.arena);
  }

 private:
  ArenaValue exact_sum_;
  double approximate_sum_ = 0;
};

class ExtremumAccumulator final : public RowAccumulator {
 public:
  using RowAccumulator::RowAccumulator;

  void add_values(std::span<const Value> values, EvaluationContext&) override {
    if (is_new_extremum(values[0])) extremum_.assign(values[0], arena_);
  }
  void merge_state(const RowAccumulator& other, EvaluationContext&) override {
    const Value value = static_cast<const ExtremumAccumulator&>(other).extremum_.get();
    if (is_new_extremum(value)) extremum_.assign_reference(value);
  }
  Value get_result(EvaluationContext&) override { return extremum_.get(); }

 private:
  bool is_new_extremum(Value value) const {
    const int order = compare_values(value, extremum_.get(), aggregate_.type().collation);
    return extremum_.get().is_null() ||
           (aggregate_.kind() == AggregateKind::kMinimum ? order < 0 : order > 0);
  }

  ArenaValue extremum_;
};

class BitAccumulator final : public RowAccumulator {
 public:
  using RowAccumulator::RowAccumulator;

  void add_values(std::span<const Value> values, EvaluationContext& context) override {
    add_bits(static_cast<std::uint64_t>(to_integer(values[0], get_argument_type(), context)));
  }
  void merge_state(const RowAccumulator& other, EvaluationContext&) override {
    add_bits(static_cast<const BitAccumulator&>(other).bits_);
  }
  Value get_result(EvaluationContext&) override { return Value::from_unsigned(bits_); }

 private:
  void add_bits(std::uint64_t bits) {
    bits_ = is_named("bit_and") ? bits_ & bits : is_named("bit_or") ? bits_ | bits : bits_ ^ bits;
  }

  std::uint64_t bits_ = is_named("bit_and") ? ~0ULL : 0;
};

// Variance and standard deviation, by Welford's method.
class VarianceAccumulator final : public RowAccumulator {
 public:
  using RowAccumulator::RowAccumulator;

  void add_values(std::span<const Value> values, EvaluationContext& context) override {
    const double number = to_double(values[0], get_argument_type(), context);
    const double deviation = number - mean_;
    mean_ += deviation / static_cast<double>(row_count_);
    squared_deviations_ += deviation * (number - mean_);
  }

  // The pairwise formula of Chan, Golub and LeVeque.
  void merge_state(const RowAccumulator& accumulator, EvaluationContext&) override {
    const auto& other = static_cast<const VarianceAccumulator&>(accumulator);
    const double deviation = other.mean_ - mean_;
    const double weight =
        static_cast<double>(other.row_count_) / static_cast<double>(row_count_ + other.row_count_);
    mean_ += deviation * weight;
    squared_deviations_ += other.squared_deviations_ +
                           static_cast<double>(row_count_) * weight * deviation * deviation;
  }

  Value get_result(EvaluationContext&) override {
    const std::string_view name = aggregate_.call().name;
    const std::int64_t divisor = row_count_ - name.ends_with("_samp");
    if (divisor <= 0) return {};
    const double variance = squared_deviations_ / static_cast<double>(divisor);
    return check_double(name.starts_with("std") ? std::sqrt(variance) : variance, name);
  }

 private:
  double mean_ = 0;
  double squared_deviations_ = 0;
};

// GROUP_CONCAT, JSON_ARRAYAGG and JSON_OBJECTAGG.
class ConcatenationAccumulator final : public RowAccumulator {
 public:
  using RowAccumulator::RowAccumulator;

  bool accepts_null() const override { return !is_named("group_concat"); }
  void merge_state(const RowAccumulator&, EvaluationContext&) override {
    TDB_CHECK(aggregate_.can_merge(), "aggregate={} cannot be merged", aggregate_.call().name);
  }

  void add_values(std::span<const Value> values, EvaluationContext& context) override {
    const bool sorts_values = aggregate_.call().is_distinct && aggregate_.call().order_by.empty();
    const bool is_full = !sorts_values && aggregate_.call().order_by.empty() &&
                         aggregate_.call().offset == 0 && byte_count_ > get_limit(context);
    if (is_full || (is_named("json_objectagg") && values[0].is_null())) return;
    std::string key;
    for (std::size_t index = 0; sorts_values && index < values.size(); ++index) {
      append_key(key, values[index], get_argument_type(index));
    }
    for (const AggregateOrder& order : aggregate_.call().order_by) {
      const std::size_t start = key.size();
      append_key(key, order.key->evaluate(context), order.key->type());
      if (order.is_descending)
        std::for_each(key.begin() + start, key.end(), [](char& byte) { byte = ~byte; });
    }
    const std::string text = format_values(values, context);
    byte_count_ += text.size();
    last_item_ = arena_.create<Item>(Item{arena_.copy(key), arena_.copy(text), last_item_});
  }

  Value get_result(EvaluationContext& context) override {
    if (last_item_ == nullptr) return {};
    std::vector<const Item*> items;
    for (const Item* item = last_item_; item != nullptr; item = item->previous)
      items.push_back(item);
    std::ranges::reverse(items);
    std::ranges::stable_sort(items, {}, &Item::sort_key);
    const std::size_t skipped_count = std::min(aggregate_.call().offset, items.size());
    items.erase(items.begin(), items.begin() + static_cast<std::ptrdiff_t>(skipped_count));
    items.resize(std::min(aggregate_.call().row_limit, items.size()));
    const std::uint64_t limit = get_limit(context);
    std::string text;
    for (std::size_t index = 0; index < items.size(); ++index) {
      const std::size_t previous_size = text.size();
      text.append(index > 0 ? aggregate_.call().separator : "").append(items[index]->text);
      if (text.size() <= limit) continue;
      truncate_text(text, previous_size, items[index]->text, context);
      context.warn(ErrorNumber::kGroupConcatTruncated,
                   fmt::format("Row {} was cut by {}()", index + 1, aggregate_.call().name));
      break;
    }
    if (is_named("json_arrayagg")) text = "[" + text + "]";
    if (is_named("json_objectagg")) text = "{" + text + "}";
    const Value result = Value::from_string(context.arena->copy(text));
    return is_named("group_concat") ? result
                                    : convert_json_result(result, aggregate_.type(), context);
  }

 private:
  struct Item {
    std::string_view sort_key;
    std::string_view text;
    const Item* previous;
  };

  Charset get_item_charset() const {
    return is_named("group_concat") ? aggregate_.type().get_charset() : Charset::kUtf8mb4;
  }

  std::uint64_t get_limit(const EvaluationContext& context) const {
    if (is_named("json_objectagg")) return kMaxResultBytes;
    return std::min(context.session->get_group_concat_max_length(), kMaxResultBytes);
  }

  // `text` had `previous_size` bytes before the separator and `last_item` took it past the limit.
  // JSON stays valid: it keeps the start of the item only if that is a value.
  void truncate_text(std::string& text, std::size_t previous_size, std::string_view last_item,
                     EvaluationContext& context) const {
    const std::size_t item_offset = text.size() - last_item.size();
    const bool needs_quote = is_named("json_arrayagg") && last_item.starts_with('"');
    text.resize(get_limit(context) - needs_quote);
    text.resize(get_valid_length(text, get_item_charset()));
    if (is_named("group_concat")) return;
    if (needs_quote) text += '"';
    const bool is_value =
        is_named("json_arrayagg") && item_offset < text.size() &&
        parse_json(std::string_view(text).substr(item_offset), *context.arena) != nullptr;
    if (!is_value) text.resize(previous_size);
  }

  std::string format_values(std::span<const Value> values, EvaluationContext& context) const {
    const auto get_text = [&](std::size_t index) {
      return coerce_result_text(*aggregate_.arguments()[index], values[index],
                                get_argument_type(index), get_item_charset(), context);
    };
    std::string text;
    if (is_named("group_concat")) {
      for (std::size_t index = 0; index < values.size() && text.size() <= kMaxResultBytes;
           ++index) {
        text += get_text(index);
      }
      return text;
    }
    if (values.size() == 2) {
      append_json_string(text, get_text(0));
      text += ':';
    }
    append_as_json(text, values.back(), get_argument_type(values.size() - 1), context);
    return text;
  }

  const Item* last_item_ = nullptr;
  std::uint64_t byte_count_ = 0;
};

template <typename T>
Accumulator* create(const NamedAggregate& aggregate, Arena& arena) {
  return arena.create<T>(aggregate, arena);
}

ExpressionType get_count_type(const Call&) {
  return get_integer_result(21);
}
ExpressionType get_bit_type(const Call&) {
  return get_integer_result(21, true);
}

ExpressionType get_sum_type(const Call& call) {
  const ExpressionType& operand = call.get_type(0);
  const bool is_average = call.name == "avg";
  const int scale = get_numeric_scale(operand) +
                    (is_average ? call.factory.options().division_scale_increment : 0);
  if (get_numeric_class(operand) == NumericClass::kDouble) {
    return make_nullable(get_double_result(scale));
  }
  return make_nullable(get_decimal_result(
      count_integer_digits(operand) + (is_average ? 0 : kSumExtraDigits), scale));
}

ExpressionType get_extremum_type(const Call& call) {
  ExpressionType type = make_nullable(call.get_type(0));
  type.is_zerofill = type.traits.is_hex_literal = type.traits.is_extracted_json = false;
  type.traits.is_temporal_text = type.traits.prints_value_digits = false;
  return type;
}

ExpressionType get_variance_type(const Call& call) {
  const ExpressionType& operand = call.get_type(0);
  const int scale_increment = get_numeric_class(operand) == NumericClass::kDouble
                                  ? 4
                                  : call.factory.options().division_scale_increment;
  return make_nullable(get_double_result(get_numeric_scale(operand) + scale_increment));
}

ExpressionType get_concatenation_type(const Call& call) {
  return call.get_string_result(1 << 20);
}
ExpressionType get_json_type(const Call& call) {
  return get_json_result(call, call.size());
}

constexpr auto kOther = AggregateKind::kOther;

constexpr AggregateDefinition kAggregates[] = {
    {"count", AggregateKind::kCount, 0, kVariadic, get_count_type, create<CountAccumulator>},
    {"min", AggregateKind::kMinimum, 1, 1, get_extremum_type, create<ExtremumAccumulator>},
    {"max", AggregateKind::kMaximum, 1, 1, get_extremum_type, create<ExtremumAccumulator>},
    {"sum", kOther, 1, 1, get_sum_type, create<SumAccumulator>},
    {"avg", kOther, 1, 1, get_sum_type, create<SumAccumulator>},
    {"bit_and", kOther, 1, 1, get_bit_type, create<BitAccumulator>},
    {"bit_or", kOther, 1, 1, get_bit_type, create<BitAccumulator>},
    {"bit_xor", kOther, 1, 1, get_bit_type, create<BitAccumulator>},
    {"std", kOther, 1, 1, get_variance_type, create<VarianceAccumulator>},
    {"stddev", kOther, 1, 1, get_variance_type, create<VarianceAccumulator>},
    {"stddev_pop", kOther, 1, 1, get_variance_type, create<VarianceAccumulator>},
    {"stddev_samp", kOther, 1, 1, get_variance_type, create<VarianceAccumulator>},
    {"variance", kOther, 1, 1, get_variance_type, create<VarianceAccumulator>},
    {"var_pop", kOther, 1, 1, get_variance_type, create<VarianceAccumulator>},
    {"var_samp", kOther, 1, 1, get_variance_type, create<VarianceAccumulator>},
    {"group_concat", kOther, 1, kVariadic, get_concatenation_type,
     create<ConcatenationAccumulator>},
    {"json_arrayagg", kOther, 1, 1, get_json_type, create<ConcatenationAccumulator>},
    {"json_objectagg", kOther, 2, 2, get_json_type, create<ConcatenationAccumulator>},
};

const AggregateDefinition* find_aggregate(std::string_view name) {
  const auto* definition = std::ranges::find_if(kAggregates, [&](const AggregateDefinition& entry) {
    return ascii::equals_ignoring_case(entry.name, name);
  });
  return definition != std::end(kAggregates) ? definition : nullptr;
}

// A binary result gets the bytes that the client has sent.
std::string convert_separator(const AggregateCall& call, Charset charset,
                              const TypingOptions& options) {
  const std::string& text = call.separator;
  const bool is_utf8_text =
      !call.has_binary_separator && get_valid_length(text, Charset::kUtf8mb4) == text.size();
  const bool needs_client_bytes = is_utf8_text && charset == Charset::kBinary;
  Arena arena;
  const ConvertedText converted =
      convert_charset(text, is_utf8_text ? Charset::kUtf8mb4 : Charset::kBinary,
                      needs_client_bytes ? options.connection_collation->charset : charset, arena);
  return needs_client_bytes && converted.error_offset ? text : std::string(converted.text);
}

}  // namespace

bool is_aggregate_name(std::string_view name) {
  return find_aggregate(name) != nullptr;
}

AggregatePtr make_aggregate(const ExpressionFactory& factory, AggregateCall call) {
  const AggregateDefinition* definition = find_aggregate(call.name);
  if (definition == nullptr) throw_not_supported(fmt::format("aggregate function {}", call.name));
  if (call.arguments.size() < definition->min_argument_count ||
      call.arguments.size() > definition->max_argument_count) {
    throw_wrong_argument_count(call.name);
  }
  const bool is_extremum =
      definition->kind == AggregateKind::kMinimum || definition->kind == AggregateKind::kMaximum;
  for (ExpressionPtr& argument : call.arguments) {
    const ExpressionType type = argument->type();
    // MIN and MAX order ENUM and SET by their text.
    if (is_extremum && type.has_members()) {
      argument = factory.make_conversion(argument,
                                         make_string_type_for_length(*type.collation, type.length));
    }
    if (is_extremum ? call.rounds_result : call.is_distinct)
      argument = factory.make_result(argument);
  }
  call.is_distinct = call.is_distinct && !is_extremum;
  ExpressionType type = definition->get_type({factory, definition->name, call.arguments});
  call.separator = definition->name == "json_objectagg"
                       ? ", "
                       : convert_separator(call, type.get_charset(), factory.options());
  // As in MariaDB, sorting or deduplicating turns a BIT column's bytes into digits.
  if (definition->name == "group_concat" && (call.is_distinct || !call.order_by.empty())) {
    for (std::size_t index = 0; index < call.arguments.size(); ++index) {
      ExpressionPtr& argument = call.arguments[index];
      if (argument->is_column() && argument->type().id == TypeId::kBit &&
          !std::ranges::binary_search(call.merged_bit_indexes, index))
        argument = factory.make_cast(argument, make_integer_type(TypeId::kBigInt, true));
    }
  }
  ExpressionList all_arguments = call.arguments;
  for (AggregateOrder& order : call.order_by) {
    all_arguments.push_back(order.key = factory.make_result(order.key));
  }
  return std::make_shared<NamedAggregate>(*definition, std::move(type), std::move(all_arguments),
                                          std::move(call),
                                          factory.options().division_scale_increment);
}

}  // namespace tenantdb::sql
