// The well-known text of geometry.h, in MariaDB's dialect.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/preemption.h"
#include "sql/types/ascii.h"
#include "sql/types/format.h"
#include "sql/types/geometry.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

using Kind = GeometryKind;

class WktReader {
 public:
  explicit WktReader(std::string_view text) : rest_(text) {}

  std::optional<Geometry> read_outermost() {
    Geometry geometry = read_geometry(Kind::kCollection);
    return is_valid_ ? std::optional(std::move(geometry)) : std::nullopt;
  }

 private:
  bool accept_symbol(char symbol) {
    rest_ = ascii::skip_spaces(rest_);
    return ascii::consume(rest_, symbol);
  }

  std::string_view read_word() {
    rest_ = ascii::skip_spaces(rest_);
    const std::string_view word(rest_.begin(),
                                std::ranges::find_if_not(rest_, absl::ascii_isalpha));
    rest_.remove_prefix(word.size());
    return word;
  }

  double read_coordinate() {
    rest_ = ascii::skip_spaces(rest_);
    const ParsedDouble parsed = parse_double(rest_);
    is_valid_ &= parsed.length > 0 && !parsed.has_overflowed && !rest_.starts_with('.');
    rest_.remove_prefix(parsed.length);
    return parsed.number;
  }

  Geometry read_geometry(Kind last_allowed) {
    const Kind kind = find_geometry_kind(read_word());
    is_valid_ &= kind != Kind::kNone && kind <= last_allowed;
    if (!is_valid_ || (kind == Kind::kCollection && is_at_empty_list())) return {};
    return read_list(kind);
  }

  bool is_at_empty_list() const {
    WktReader lookahead = *this;
    return lookahead.accept_symbol('(')
               ? lookahead.accept_symbol(')')
               : ascii::equals_ignoring_case(lookahead.read_word(), "empty");
  }

  Geometry read_list(Kind kind) {
    Geometry geometry{kind};
    is_valid_ &= accept_symbol('(');
    do {
      if (kind <= Kind::kLineString) {
        geometry.add_point({read_coordinate(), read_coordinate()});
      } else if (kind == Kind::kMultiPoint) {
        geometry.add_part({Kind::kPoint, {{read_coordinate(), read_coordinate()}}});
      } else {
        geometry.add_part(kind == Kind::kCollection ? read_geometry(Kind::kMultiPolygon)
                                                    : read_list(get_part_kind(kind)));
        is_valid_ &= kind != Kind::kPolygon || geometry.parts.back().is_closed();
      }
    } while (is_valid_ && kind != Kind::kPoint && accept_symbol(','));
    is_valid_ &= accept_symbol(')');
    return geometry;
  }

  std::string_view rest_;
  bool is_valid_ = true;
};

void append_wkt(std::string& output, const Geometry& geometry, Kind parent) {
  static const ExpressionType kCoordinateType = make_floating_type();
  if (parent == Kind::kCollection) {
    output += absl::AsciiStrToUpper(std::string(get_geometry_name(geometry.kind)));
  }
  if (geometry.points.empty() && geometry.parts.empty()) {
    output += " EMPTY";
    return;
  }
  output += parent == Kind::kMultiPoint ? "" : "(";
  for (const Point& point : geometry.points) {
    poll_input(output.size());
    output += format_value(Value::from_double(point.x), kCoordinateType) + ' ' +
              format_value(Value::from_double(point.y), kCoordinateType) + ',';
  }
  for (const Geometry& part : geometry.parts) {
    append_wkt(output, part, geometry.kind);
    output += ',';
  }
  output.pop_back();
  output += parent == Kind::kMultiPoint ? "" : ")";
}

}  // namespace

std::optional<Geometry> parse_wkt(std::string_view text) {
  return WktReader(text).read_outermost();
}

std::string format_wkt(const Geometry& geometry) {
  std::string text;
  append_wkt(text, geometry, Kind::kCollection);
  return text;
}

}  // namespace tenantdb::sql
