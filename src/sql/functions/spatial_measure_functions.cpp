#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/coding.h"
#include "sql/expression/function_tables.h"
#include "sql/functions/spatial_arguments.h"

// Bounding rectangles and the distances of points, with which applications search for nearby rows.
namespace tenantdb::sql {
namespace {

using Kind = GeometryKind;

constexpr double kEarthRadiusMetres = 6'370'986;

struct Rectangle {
  Point low{HUGE_VAL, HUGE_VAL};
  Point high{-HUGE_VAL, -HUGE_VAL};

  explicit Rectangle(const Geometry& geometry) { cover_geometry(geometry); }

  void cover_geometry(const Geometry& geometry) {
    for (const Point& point : geometry.points) {
      low = {std::min(low.x, point.x), std::min(low.y, point.y)};
      high = {std::max(high.x, point.x), std::max(high.y, point.y)};
    }
    for (const Geometry& part : geometry.parts) cover_geometry(part);
  }

  bool is_empty() const { return low.x > high.x; }
};

bool is_at_most(Point left, Point right) {
  return left.x <= right.x && left.y <= right.y;
}

bool contains_rectangle(const Rectangle& outer, const Rectangle& inner) {
  return is_at_most(outer.low, inner.low) && is_at_most(inner.high, outer.high);
}

// Unlike MBRContains, this excludes a point or a line on the boundary.
bool is_within(const Rectangle& inner, const Rectangle& outer) {
  const auto meets_interior = [&](double Point::*axis) {
    return outer.low.*axis == outer.high.*axis ||
           (inner.high.*axis > outer.low.*axis && inner.low.*axis < outer.high.*axis);
  };
  return contains_rectangle(outer, inner) && meets_interior(&Point::x) && meets_interior(&Point::y);
}

bool have_intersection(const Rectangle& left, const Rectangle& right) {
  return is_at_most(left.low, right.high) && is_at_most(right.low, left.high);
}

ExpressionPtr build_envelope(const Call& call) {
  const auto compute = [](const Geometry& geometry, const Arguments& arguments) {
    const Rectangle bounds(geometry);
    const Point low = bounds.low;
    const Point high = bounds.high;
    const Geometry ring{Kind::kLineString, {low, {high.x, low.y}, high, {low.x, high.y}, low}};
    return make_spatial_value(arguments,
                              bounds.is_empty() ? Geometry() : Geometry{Kind::kPolygon, {}, {ring}},
                              load_fixed<std::uint32_t>(arguments.get_bytes(0).data()));
  };
  return build_accessor(call, make_geometry_type(Kind::kPolygon), compute);
}

ExpressionPtr build_for_pair(const Call& call, const ExpressionType& type,
                             Value (*compute)(const Geometry&, const Geometry&, const Arguments&)) {
  require_geometries(call, 2);
  return call.build(make_nullable(type), [compute](const Arguments& arguments) {
    const auto left = parse_spatial_value(arguments.get_bytes(0));
    const auto right = parse_spatial_value(arguments.get_bytes(1));
    return left && right ? compute(*left, *right, arguments) : Value();
  });
}

template <bool (*kRelation)(const Rectangle&, const Rectangle&)>
ExpressionPtr build_relation(const Call& call) {
  return build_for_pair(call, get_boolean_result(),
                        [](const Geometry& left, const Geometry& right, const Arguments&) {
                          const Rectangle first(left);
                          const Rectangle second(right);
                          return first.is_empty() || second.is_empty()
                                     ? Value()
                                     : Value::from_integer(kRelation(first, second));
                        });
}

Point get_point(const Geometry& geometry) {
  if (geometry.kind != Kind::kPoint)
    throw_not_supported("distances of other geometries than points");
  return geometry.points[0];
}

Value compute_distance(const Geometry& left, const Geometry& right, const Arguments&) {
  const double width = get_point(left).x - get_point(right).x;
  const double height = get_point(left).y - get_point(right).y;
  return check_double(std::sqrt(width * width + height * height), "st_distance");
}

Point convert_to_radians(Point degrees) {
  if (std::abs(degrees.x) > 180 || std::abs(degrees.y) > 90) {
    throw_error(ErrorNumber::kCoordinateOutOfRange,
                "Out of range error: longitude={} should be [-180,180] and latitude={} [-90,90] in "
                "function ST_Distance_Sphere",
                degrees.x, degrees.y);
  }
  return {degrees.x * std::numbers::pi / 180, degrees.y * std::numbers::pi / 180};
}

// This is the haversine formula.
Value compute_spherical_distance(const Geometry& left, const Geometry& right,
                                 const Arguments& arguments) {
  const double radius = arguments.size() > 2 ? arguments.get_double(2) : kEarthRadiusMetres;
  if (radius <= 0) {
    throw_error(ErrorNumber::kUnsupportedSpatialArgument,
                "Calling geometry function st_distance_sphere with radius={}", radius);
  }
  const Point first = convert_to_radians(get_point(left));
  const Point second = convert_to_radians(get_point(right));
  const double latitude_term = std::pow(std::sin((second.y - first.y) / 2), 2);
  const double longitude_term = std::pow(std::sin((second.x - first.x) / 2), 2);
  const double haversine = latitude_term + std::cos(first.y) * std::cos(second.y) * longitude_term;
  return check_double(2 * radius * std::asin(std::sqrt(std::min(haversine, 1.0))),
                      "st_distance_sphere");
}

template <auto kCompute>
ExpressionPtr build_distance(const Call& call) {
  return build_for_pair(call, get_double_result(), kCompute);
}

constexpr FunctionDefinition kFunctions[] = {
    {"st_envelope,envelope", 1, 1, build_envelope},
    {"mbrcontains", 2, 2, build_relation<contains_rectangle>},
    {"mbrwithin", 2, 2, build_relation<is_within>},
    {"mbrintersects", 2, 2, build_relation<have_intersection>},
    {"st_distance", 2, 2, build_distance<compute_distance>},
    {"st_distance_sphere", 2, 3, build_distance<compute_spherical_distance>},
};

}  // namespace

FunctionTable get_spatial_measure_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
