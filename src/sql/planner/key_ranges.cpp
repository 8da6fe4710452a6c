#include "sql/planner/key_ranges.h"

#include <algorithm>

#include "sql/scoped_value.h"
#include "sql/stack_check.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

// A conjunction ignores a conjunct rather than multiply out to more boxes than this.
constexpr std::size_t kMaxProductBoxes = 16'384;
// A disjunction with more intervals than this does not restrict the index.
constexpr std::size_t kMaxIntervalCount = 1'000'000;

// The encodings of one key part in [lower, upper). An empty bound is no bound.
struct Interval {
  std::string_view lower;
  std::string_view upper;
  bool is_point = false;  // `lower` is the only encoding in it.

  bool is_unbounded() const { return lower.empty() && upper.empty(); }
};

std::optional<Interval> intersect(const Interval& left, const Interval& right) {
  Interval result{std::max(left.lower, right.lower), left.upper};
  if (result.upper.empty() || (!right.upper.empty() && right.upper < result.upper)) {
    result.upper = right.upper;
  }
  if (!result.upper.empty() && result.lower >= result.upper) return std::nullopt;
  return left.is_point ? left : right.is_point ? right : result;
}

const Type& get_part_type(const Source& source, const KeyPart& part) {
  return source.definition->columns[part.column_index].type;
}

// Appends the key of the column values that equal `operand`. False if there can be none.
bool append_equal_key(std::string& key, Value operand, bool is_null_safe, const Type& type,
                      const KeyPart& part, Arena& arena) {
  if (operand.is_null()) {
    append_key_part(key, operand, type, part);
    return is_null_safe;
  }
  const KeyProbe probe = make_key_probe(operand, type, arena);
  if (probe.order != 0) return false;
  append_key_part(key, probe.value, type, part);
  return true;
}

// Evaluates a predicate to a union of boxes, each of which has one interval per key part.
class RangeBuilder {
 public:
  RangeBuilder(const Source& source, const IndexOption& index, Availability availability,
               PlanContext& context)
      : source_(source),
        index_(index),
        width_(index.searchable_part_count),
        availability_(availability),
        context_(context) {}

  void build(const Predicate& predicate, IndexRangeList& ranges) {
    ranges.clear();
    Boxes boxes;
    if (!append_boxes(predicate, boxes)) {
      ranges.emplace_back();
      return;
    }
    for (std::size_t start = 0; start < boxes.size(); start += width_) {
      ranges.push_back(make_range(&boxes[start]));
    }
    merge_ranges(ranges);
  }

 private:
  using Boxes = absl::InlinedVector<Interval, 4>;

  // Returns false if the predicate does not restrict the index; `boxes` is then unspecified.
  bool append_boxes(const Predicate& predicate, Boxes& boxes) {
    check_stack();
    if (predicate.kind == Predicate::Kind::kAnd) return append_conjunction(predicate, boxes);
    if (predicate.kind == Predicate::Kind::kOr) {
      return std::ranges::all_of(predicate.children, [&](const Predicate& child) {
        return append_boxes(child, boxes) && boxes.size() <= kMaxIntervalCount;
      });
    }
    if (predicate.kind == Predicate::Kind::kConstant) {
      const Value value = evaluate_operand(predicate, context_);
      return value.is_null() || value.as_integer() == 0;
    }
    for (std::size_t part = 0; part < width_; ++part) {
      if (index_.parts[part].column_index == predicate.column) {
        return availability_.includes(predicate) && append_leaf(predicate, part, boxes);
      }
    }
    return false;
  }

  bool append_conjunction(const Predicate& predicate, Boxes& boxes) {
    std::optional<Boxes> product;
    for (const Predicate& child : predicate.children) {
      Boxes factor;
      if (!append_boxes(child, factor)) continue;
      const std::size_t left_count = product ? product->size() / width_ : 0;
      const std::size_t right_count = factor.size() / width_;
      const bool is_small =
          std::min(left_count, right_count) <= 1 || left_count * right_count <= kMaxProductBoxes;
      if (!product || (!is_small && product->front().is_unbounded())) {
        product = std::move(factor);
      } else if (is_small) {
        product = multiply(*product, factor);
      }
    }
    if (product) boxes.insert(boxes.end(), product->begin(), product->end());
    return product.has_value();
  }

  Boxes multiply(const Boxes& left, const Boxes& right) const {
    Boxes product;
    for (std::size_t left_start = 0; left_start < left.size(); left_start += width_) {
      for (std::size_t right_start = 0; right_start < right.size(); right_start += width_) {
        context_.poll();
        const std::size_t start = product.size();
        for (std::size_t part = 0; part < width_; ++part) {
          const auto interval = intersect(left[left_start + part], right[right_start + part]);
          if (!interval) {
            product.resize(start);
            break;
          }
          product.push_back(*interval);
        }
      }
    }
    return product;
  }

  bool append_leaf(const Predicate& leaf, std::size_t part_index, Boxes& boxes) {
    if (leaf.kind == Predicate::Kind::kInSubquery)
      return append_subquery_rows(*leaf.subquery, part_index, boxes);
    if (const auto interval =
            make_interval(leaf.kind, evaluate_operand(leaf, context_), index_.parts[part_index])) {
      boxes.resize(boxes.size() + width_);
      boxes[boxes.size() - width_ + part_index] = *interval;
    }
    return true;
  }

  // The leaf of the first part that the subquery restricts stands for those of the later parts.
  bool append_subquery_rows(const Subquery& subquery, std::size_t first_part, Boxes& boxes) {
    const ExpressionList& keys = subquery.operand_keys;
    const auto values = context_.find_subquery_values(subquery);
    if (!values || values->size() / keys.size() * width_ > kMaxIntervalCount) return false;
    absl::InlinedVector<std::pair<std::size_t, std::size_t>, 2> parts_and_columns;
    for (std::size_t part = 0; part < width_; ++part) {
      const auto key = std::ranges::find_if(keys, [&](const ExpressionPtr& operand) {
        return get_slot(*operand) == source_.first_slot + index_.parts[part].column_index;
      });
      if (key != keys.end()) parts_and_columns.emplace_back(part, key - keys.begin());
    }
    if (parts_and_columns.front().first != first_part) return false;
    for (std::size_t row = 0; row < values->size(); row += keys.size()) {
      const std::size_t start = boxes.size();
      boxes.resize(start + width_);
      for (const auto& [part, column] : parts_and_columns) {
        const auto interval =
            make_interval(Predicate::Kind::kEqual, (*values)[row + column], index_.parts[part]);
        if (!interval) {
          boxes.resize(start);
          break;
        }
        boxes[start + part] = *interval;
      }
    }
    return true;
  }

  std::optional<Interval> make_interval(Predicate::Kind kind, Value operand, const KeyPart& part) {
    using Kind = Predicate::Kind;
    const Type& type = get_part_type(source_, part);
    context_.poll();
    key_.clear();
    if (kind == Kind::kEqual || kind == Kind::kNullSafeEqual) {
      if (!append_equal_key(key_, operand, kind == Kind::kNullSafeEqual, type, part,
                            *context_.arena)) {
        return std::nullopt;
      }
      return Interval{copy_key(), copy_prefix_end(), true};
    }
    // MariaDB derives no empty range from LIKE NULL, so its scan locks rows or starts a snapshot.
    if (kind == Kind::kIsNotNull || (kind == Kind::kLike && operand.is_null()))
      return make_not_null_interval(part);
    if (operand.is_null()) return std::nullopt;
    if (kind == Kind::kLike) return make_like_interval(operand.as_string(), type, part);

    const KeyProbe probe = make_key_probe(operand, type, *context_.arena);
    const bool is_minimum = kind == Kind::kGreater || kind == Kind::kGreaterOrEqual;
    const bool allows_equal = kind == Kind::kLessOrEqual || kind == Kind::kGreaterOrEqual;
    const bool is_inclusive = part.prefix_length != 0 ||
                              (probe.order == 0 ? allows_equal : (probe.order > 0) == is_minimum);
    append_key_part(key_, probe.value, type, part);
    Interval interval = make_not_null_interval(part);
    if (is_minimum != part.is_descending) {
      interval.lower = is_inclusive ? copy_key() : copy_prefix_end();
    } else {
      interval.upper = is_inclusive ? copy_prefix_end() : copy_key();
    }
    return intersect(interval, {});
  }

  static Interval make_not_null_interval(const KeyPart& part) {
    return part.is_descending ? Interval{.upper = "\xff"} : Interval{.lower = "\x01"};
  }

  Interval make_like_interval(std::string_view pattern, const Type& type, const KeyPart& part) {
    const std::string literal_prefix = get_like_prefix(pattern, type.get_charset());
    std::string_view prefix = literal_prefix;
    if (part.prefix_length != 0)
      prefix = get_prefix(prefix, part.prefix_length, type.get_charset());
    prefix = type.collation->trim_contractions(prefix);
    if (prefix.empty()) return make_not_null_interval(part);
    append_key_prefix(key_, prefix, type);
    if (part.is_descending) invert_key(key_, 0);
    return {copy_key(), copy_prefix_end()};
  }

  IndexRange make_range(const Interval* box) {
    key_.clear();
    std::size_t part = 0;
    bool has_null = false;
    for (; part < width_ && box[part].is_point; ++part) {
      key_.append(box[part].lower);
      has_null |= box[part].lower.size() == 1 &&
                  box[part].lower[0] == (index_.parts[part].is_descending ? ~kNullKey : kNullKey);
    }
    if (part == width_) {
      return {{copy_key(), copy_prefix_end()}, index_.unique_part_count != 0 && !has_null};
    }
    const std::size_t prefix_size = key_.size();
    key_.append(box[part].upper);
    const std::string_view upper = box[part].upper.empty() ? copy_prefix_end() : copy_key();
    key_.resize(prefix_size);
    key_.append(box[part].lower);
    return {{copy_key(), upper}};
  }

  static void merge_ranges(IndexRangeList& ranges) {
    std::ranges::sort(ranges, {}, [](const IndexRange& range) { return range.keys.lower; });
    std::size_t count = 0;
    for (const IndexRange& range : ranges) {
      if (count == 0 || !ranges[count - 1].keys.is_below_upper(range.keys.lower)) {
        ranges[count++] = range;
        continue;
      }
      IndexRange& last = ranges[count - 1];
      last.is_unique_key &= range.is_unique_key;
      if (!last.keys.upper.empty() && range.keys.is_below_upper(last.keys.upper)) {
        last.keys.upper = range.keys.upper;
      }
    }
    ranges.resize(count);
  }

  std::string_view copy_key() { return context_.arena->copy(key_); }
  std::string_view copy_prefix_end() { return context_.arena->copy(txn::get_prefix_end(key_)); }

  const Source& source_;
  const IndexOption& index_;
  const std::size_t width_;
  const Availability availability_;
  PlanContext& context_;
  std::string key_;
};

}  // namespace

Value evaluate_operand(const Predicate& leaf, PlanContext& context) {
  if (leaf.operand == nullptr) return {};
  const ScopedValue tolerates_warnings(context.are_warnings_errors, false);
  return leaf.operand->evaluate(context);
}

void build_index_ranges(const Source& source, const IndexOption& index, const Predicate& predicate,
                        Availability availability, PlanContext& context, IndexRangeList& ranges) {
  RangeBuilder(source, index, availability, context).build(predicate, ranges);
}

bool build_lookup_key(const Source& source, const IndexOption& index,
                      std::span<const Predicate* const> equalities, PlanContext& context,
                      std::string& key) {
  key.clear();
  for (std::size_t position = 0; position < equalities.size(); ++position) {
    const Predicate& equality = *equalities[position];
    const KeyPart& part = index.parts[position];
    const Value operand = evaluate_operand(equality, context);
    if (!append_equal_key(key, operand, equality.kind == Predicate::Kind::kNullSafeEqual,
                          get_part_type(source, part), part, *context.arena)) {
      return false;
    }
  }
  return true;
}

}  // namespace tenantdb::sql
