#include <algorithm>
#include <cmath>

#include "sql/expression/function_tables.h"
#include "sql/functions/geos_context.h"
#include "sql/functions/spatial_arguments.h"

// The relations, measures and set operations of exact shapes in the plane.
namespace tenantdb::sql {
namespace {

using Kind = GeometryKind;
using GeometryPtr = GeosContext::GeometryPtr;

bool is_empty(const Geometry& geometry) {
  return geometry.points.empty() && std::ranges::all_of(geometry.parts, is_empty);
}

int get_dimension(const Geometry& geometry) {
  if (geometry.kind == Kind::kPolygon) return 2;
  int dimension = geometry.kind == Kind::kLineString ? 1 : 0;
  for (const Geometry& part : geometry.parts) dimension = std::max(dimension, get_dimension(part));
  return dimension;
}

// The relations and set operations of GEOS take no mixed collection with overlapping members.
GeometryPtr import_operand(GeosContext& geos, const Geometry& geometry) {
  GeometryPtr result = geos.import_geometry(geometry);
  return result && geometry.kind == Kind::kCollection ? geos.call(GEOSUnaryUnion_r, result.get())
                                                      : std::move(result);
}

// The result is NULL if an operand is empty, or if GEOS refuses it.
ExpressionPtr build_for_shapes(const Call& call, const ExpressionType& type,
                               Value (*compute)(GeosContext&, GEOSGeometry*, GEOSGeometry*)) {
  return build_for_pair(
      call, type,
      [compute](const Geometry& left, const Geometry& right, const Arguments& arguments) {
        if (is_empty(left) || is_empty(right)) return Value();
        GeosContext geos(arguments);
        const GeometryPtr first = import_operand(geos, left);
        const GeometryPtr second = import_operand(geos, right);
        return first && second ? compute(geos, first.get(), second.get()) : Value();
      });
}

// A predicate of GEOS returns 2 if it fails.
Value to_predicate_value(char result) {
  return result == 2 ? Value() : Value::from_integer(result);
}

template <auto kPredicate>
ExpressionPtr build_relation(const Call& call) {
  return build_for_shapes(call, get_boolean_result(),
                          [](GeosContext& geos, GEOSGeometry* left, GEOSGeometry* right) {
                            return to_predicate_value(geos.call(kPredicate, left, right));
                          });
}

template <auto kOperation>
ExpressionPtr build_set_operation(const Call& call) {
  return build_for_shapes(call, make_geometry_type(Kind::kAny),
                          [](GeosContext& geos, GEOSGeometry* left, GEOSGeometry* right) {
                            return geos.export_geometry(geos.call(kOperation, left, right));
                          });
}

ExpressionPtr build_distance(const Call& call) {
  return build_for_pair(
      call, get_double_result(),
      [](const Geometry& left, const Geometry& right, const Arguments& arguments) {
        if (left.kind == Kind::kPoint && right.kind == Kind::kPoint) {
          const double width = left.points[0].x - right.points[0].x;
          const double height = left.points[0].y - right.points[0].y;
          return check_double(std::sqrt(width * width + height * height), "st_distance");
        }
        GeosContext geos(arguments);
        const GeometryPtr first = geos.import_geometry(left);
        const GeometryPtr second = geos.import_geometry(right);
        double distance = 0;
        return first && second && !is_empty(left) && !is_empty(right) &&
                       geos.call(GEOSDistance_r, first.get(), second.get(), &distance) != 0
                   ? check_double(distance, "st_distance")
                   : Value();
      });
}

// As build_accessor(), with the first argument in the form of GEOS.
ExpressionPtr build_for_shape(const Call& call, const ExpressionType& type,
                              Value (*compute)(GeosContext&, GEOSGeometry*, const Geometry&,
                                               const Arguments&)) {
  return build_accessor(call, type,
                        [compute](const Geometry& geometry, const Arguments& arguments) {
                          GeosContext geos(arguments);
                          const GeometryPtr shape = geos.import_geometry(geometry);
                          return shape ? compute(geos, shape.get(), geometry, arguments) : Value();
                        });
}

// As in MariaDB, it is NULL for a geometry of a lower dimension than `kMinDimension`.
template <auto kOperation, int kMinDimension = 0>
ExpressionPtr build_derived_shape(const Call& call) {
  return build_for_shape(
      call, make_geometry_type(Kind::kAny),
      [](GeosContext& geos, GEOSGeometry* shape, const Geometry& geometry, const Arguments&) {
        const bool is_defined = kMinDimension == 0 || (get_dimension(geometry) >= kMinDimension &&
                                                       geometry.kind != Kind::kCollection);
        return is_defined ? geos.export_geometry(geos.call(kOperation, shape)) : Value();
      });
}

ExpressionPtr build_buffer(const Call& call) {
  return build_for_shape(
      call, make_geometry_type(Kind::kAny),
      [](GeosContext& geos, GEOSGeometry* shape, const Geometry&, const Arguments& arguments) {
        constexpr int kSegmentsPerQuadrant = 32;
        const double distance = arguments.get_double(1);
        return distance == 0 ? arguments.values[0]
                             : geos.export_geometry(
                                   geos.call(GEOSBuffer_r, shape, distance, kSegmentsPerQuadrant));
      });
}

bool has_polygon_or_points(const Geometry& geometry) {
  return geometry.kind == Kind::kPolygon || geometry.kind == Kind::kMultiPoint ||
         std::ranges::any_of(geometry.parts, has_polygon_or_points);
}

template <auto kMeasure>
Value measure_shape(GeosContext& geos, GEOSGeometry* shape, const Geometry&, const Arguments&) {
  double result = 0;
  return geos.call(kMeasure, shape, &result) != 0 ? check_double(result, "a measure of a geometry")
                                                  : Value();
}

ExpressionPtr build_area(const Call& call) {
  return build_for_shape(call, get_double_result(), measure_shape<GEOSArea_r>);
}

ExpressionPtr build_length(const Call& call) {
  return build_for_shape(call, get_double_result(),
                         [](GeosContext& geos, GEOSGeometry* shape, const Geometry& geometry,
                            const Arguments& arguments) {
                           return has_polygon_or_points(geometry)
                                      ? Value()
                                      : measure_shape<GEOSLength_r>(geos, shape, geometry,
                                                                    arguments);
                         });
}

ExpressionPtr build_is_simple(const Call& call) {
  return build_for_shape(
      call, get_integer_result(2),
      [](GeosContext& geos, GEOSGeometry* shape, const Geometry&, const Arguments&) {
        return to_predicate_value(geos.call(GEOSisSimple_r, shape));
      });
}

// As in MariaDB, it is -1 for a geometry that is not made of lines.
template <auto kPredicate>
ExpressionPtr build_line_test(const Call& call) {
  return build_for_shape(
      call, get_integer_result(2),
      [](GeosContext& geos, GEOSGeometry* shape, const Geometry& geometry, const Arguments&) {
        const bool has_lines =
            geometry.kind == Kind::kLineString || geometry.kind == Kind::kMultiLineString;
        return has_lines ? to_predicate_value(geos.call(kPredicate, shape))
                         : Value::from_integer(-1);
      });
}

ExpressionPtr build_dimension(const Call& call) {
  return build_accessor(call, get_integer_result(10),
                        [](const Geometry& geometry, const Arguments&) {
                          return Value::from_integer(get_dimension(geometry));
                        });
}

// In MariaDB, no well-formed geometry counts as empty.
ExpressionPtr build_is_empty(const Call& call) {
  return build_accessor(call, get_boolean_result(), [](const Geometry&, const Arguments&) {
    return Value::from_boolean(false);
  });
}

// As in MariaDB, a shape contains its boundary.
constexpr FunctionDefinition kFunctions[] = {
    {"st_contains,contains", 2, 2, build_relation<GEOSCovers_r>},
    {"st_within,within", 2, 2, build_relation<GEOSCoveredBy_r>},
    {"st_intersects", 2, 2, build_relation<GEOSIntersects_r>},
    {"st_disjoint", 2, 2, build_relation<GEOSDisjoint_r>},
    {"st_equals,equals", 2, 2, build_relation<GEOSEquals_r>},
    {"st_touches,touches", 2, 2, build_relation<GEOSTouches_r>},
    {"st_crosses,crosses", 2, 2, build_relation<GEOSCrosses_r>},
    {"st_overlaps", 2, 2, build_relation<GEOSOverlaps_r>},
    {"st_union", 2, 2, build_set_operation<GEOSUnion_r>},
    {"st_intersection", 2, 2, build_set_operation<GEOSIntersection_r>},
    {"st_difference", 2, 2, build_set_operation<GEOSDifference_r>},
    {"st_symdifference", 2, 2, build_set_operation<GEOSSymDifference_r>},
    {"st_distance", 2, 2, build_distance},
    {"st_centroid,centroid", 1, 1, build_derived_shape<GEOSGetCentroid_r, 2>},
    {"st_pointonsurface,pointonsurface", 1, 1, build_derived_shape<GEOSPointOnSurface_r, 2>},
    {"st_convexhull,convexhull", 1, 1, build_derived_shape<GEOSConvexHull_r>},
    {"st_boundary,boundary", 1, 1, build_derived_shape<GEOSBoundary_r>},
    {"st_buffer,buffer", 2, 2, build_buffer},
    {"st_area,area", 1, 1, build_area},
    {"st_length,glength", 1, 1, build_length},
    {"st_issimple,issimple", 1, 1, build_is_simple},
    {"st_isclosed,isclosed", 1, 1, build_line_test<GEOSisClosed_r>},
    {"st_isring,isring", 1, 1, build_line_test<GEOSisRing_r>},
    {"st_dimension,dimension", 1, 1, build_dimension},
    {"st_isempty,isempty", 1, 1, build_is_empty},
};

}  // namespace

FunctionTable get_topology_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
