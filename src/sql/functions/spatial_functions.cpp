#include <absl/strings/ascii.h>

#include "base/coding.h"
#include "sql/expression/function_tables.h"
#include "sql/functions/spatial_arguments.h"

// Constructors, conversions and accessors of spatial values.
namespace tenantdb::sql {
namespace {

using Kind = GeometryKind;

constexpr std::uint32_t kCountWidth = 10;

std::uint32_t get_srid(const Arguments& arguments) {
  return load_fixed<std::uint32_t>(arguments.get_bytes(0).data());
}

ExpressionType get_count_result() {
  ExpressionType type = get_integer_result(kCountWidth);
  type.id = TypeId::kInt;
  return type;
}

ExpressionPtr build_point(const Call& call) {
  return call.build(make_geometry_type(Kind::kPoint), [](const Arguments& arguments) {
    return make_spatial_value(
        arguments, {Kind::kPoint, {{arguments.get_double(0), arguments.get_double(1)}}}, 0);
  });
}

Value combine_parts(const Arguments& arguments) {
  Geometry result{arguments.node.type().geometry};
  const bool is_line = result.kind == Kind::kLineString;
  const Kind part_kind = is_line ? Kind::kPoint : get_part_kind(result.kind);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    std::optional<Geometry> part = parse_spatial_value(arguments.get_bytes(index));
    if (!part || (part_kind != Kind::kAny && part->kind != part_kind) ||
        (result.kind == Kind::kPolygon && (part->points.size() < 2 || !part->is_closed())))
      return {};
    is_line ? result.add_point(part->points[0]) : result.add_part(std::move(*part));
  }
  return make_spatial_value(arguments, result, 0);
}

ExpressionPtr build_from_parts(const Call& call) {
  require_geometries(call, call.size());
  for (const ExpressionType& type : call.get_types()) {
    if (!type.is_geometry()) {
      throw_error(ErrorNumber::kIllegalValueForType,
                  "Illegal non geometric '{}' value found during parsing", get_type_name(type));
    }
  }
  return call.build(make_geometry_type(find_geometry_kind(call.name)), combine_parts);
}

// The optional second argument is the SRID.
ExpressionPtr build_parser(const Call& call, std::optional<Geometry> (*parse)(std::string_view)) {
  const auto convert = [parse](const Arguments& arguments) {
    const auto geometry = arguments.is_null(0) ? std::nullopt : parse(arguments.get_bytes(0));
    const bool has_srid = arguments.size() > 1 && !arguments.is_null(1);
    return geometry ? make_spatial_value(arguments, *geometry, has_srid ? arguments.get_bits(1) : 0)
                    : Value();
  };
  return call.build(make_geometry_type(Kind::kAny), convert, {.accepts_null = true});
}

ExpressionPtr build_from_text(const Call& call) {
  return build_parser(call, parse_wkt);
}

ExpressionPtr build_from_wkb(const Call& call) {
  require_geometries(call, 1);
  if (!call.get_type(0).is_geometry()) return build_parser(call, parse_wkb);
  return call.size() == 1 ? call.arguments[0] : build_parser(call, parse_spatial_value);
}

ExpressionPtr build_as_text(const Call& call) {
  return build_accessor(call, call.get_ascii_result(UINT32_MAX),
                        [](const Geometry& geometry, const Arguments& arguments) {
                          return arguments.make_string(format_wkt(geometry));
                        });
}

ExpressionPtr build_as_wkb(const Call& call) {
  return build_accessor(call, get_binary_result(UINT32_MAX),
                        [](const Geometry&, const Arguments& arguments) {
                          return Value::from_string(arguments.get_bytes(0).substr(kSridBytes));
                        });
}

ExpressionPtr build_srid(const Call& call) {
  return build_accessor(call, get_count_result(), [](const Geometry&, const Arguments& arguments) {
    return Value::from_integer(get_srid(arguments));
  });
}

ExpressionPtr build_type_name(const Call& call) {
  return build_accessor(call, call.get_ascii_result(20),
                        [](const Geometry& geometry, const Arguments& arguments) {
                          return arguments.make_string(
                              absl::AsciiStrToUpper(std::string(get_geometry_name(geometry.kind))));
                        });
}

template <double Point::*kCoordinate>
ExpressionPtr build_coordinate(const Call& call) {
  return build_accessor(call, get_double_result(), [](const Geometry& geometry, const Arguments&) {
    return geometry.kind == Kind::kPoint ? check_double(geometry.points[0].*kCoordinate, "st_x")
                                         : Value();
  });
}

// A numbered sequence within geometries of some kinds.
struct Components {
  Kind first_kind;
  Kind last_kind;
  std::int64_t skipped_count = 0;

  std::optional<std::int64_t> count_in(const Geometry& geometry) const {
    if (geometry.kind < first_kind || geometry.kind > last_kind) return std::nullopt;
    return std::ssize(geometry.points) + std::ssize(geometry.parts) - skipped_count;
  }
};

constexpr Components kPoints{Kind::kLineString, Kind::kLineString};
constexpr Components kRings{Kind::kPolygon, Kind::kPolygon};
constexpr Components kInteriorRings{Kind::kPolygon, Kind::kPolygon, 1};
constexpr Components kMembers{Kind::kMultiPoint, Kind::kCollection};

template <const Components& kComponents>
ExpressionPtr build_count(const Call& call) {
  return build_accessor(call, get_count_result(), [](const Geometry& geometry, const Arguments&) {
    const std::optional<std::int64_t> count = kComponents.count_in(geometry);
    return count ? Value::from_integer(*count) : Value();
  });
}

// Selects by the second argument, which counts from 1, or without it the first or last component.
template <const Components& kComponents, bool kSelectsLast = false>
ExpressionPtr build_component(const Call& call) {
  const auto select = [](const Geometry& geometry, const Arguments& arguments) {
    const std::int64_t count = kComponents.count_in(geometry).value_or(0);
    const std::int64_t number = arguments.size() > 1 ? arguments.get_integer(1)
                                : kSelectsLast       ? count
                                                     : 1;
    if (number < 1 || number > count) return Value();
    const std::int64_t index = kComponents.skipped_count + number - 1;
    return make_spatial_value(arguments,
                              geometry.points.empty()
                                  ? geometry.parts[index]
                                  : Geometry{Kind::kPoint, {geometry.points[index]}},
                              get_srid(arguments));
  };
  return build_accessor(call, make_geometry_type(Kind::kAny), select);
}

// As in MariaDB, the parsers that are named after a kind accept every kind.
constexpr FunctionDefinition kFunctions[] = {
    {"point", 2, 2, build_point},
    {"linestring,polygon,multipoint,multilinestring,multipolygon,geometrycollection", 1, kVariadic,
     build_from_parts},
    {"st_geomfromtext,geomfromtext,st_geometryfromtext,geometryfromtext,st_pointfromtext,"
     "pointfromtext,st_linefromtext,linefromtext,st_linestringfromtext,linestringfromtext,"
     "st_polyfromtext,polyfromtext,st_polygonfromtext,polygonfromtext,st_mpointfromtext,"
     "mpointfromtext,st_multipointfromtext,multipointfromtext,st_mlinefromtext,mlinefromtext,"
     "st_multilinestringfromtext,multilinestringfromtext,st_mpolyfromtext,mpolyfromtext,"
     "st_multipolygonfromtext,multipolygonfromtext,st_geomcollfromtext,geomcollfromtext,"
     "st_geometrycollectionfromtext,geometrycollectionfromtext",
     1, 2, build_from_text},
    {"st_geomfromwkb,geomfromwkb,st_geometryfromwkb,geometryfromwkb,st_pointfromwkb,"
     "pointfromwkb,st_linefromwkb,linefromwkb,st_linestringfromwkb,linestringfromwkb,"
     "st_polyfromwkb,polyfromwkb,st_polygonfromwkb,polygonfromwkb,st_mpointfromwkb,"
     "mpointfromwkb,st_multipointfromwkb,multipointfromwkb,st_mlinefromwkb,mlinefromwkb,"
     "st_multilinestringfromwkb,multilinestringfromwkb,st_mpolyfromwkb,mpolyfromwkb,"
     "st_multipolygonfromwkb,multipolygonfromwkb,st_geomcollfromwkb,geomcollfromwkb,"
     "st_geometrycollectionfromwkb,geometrycollectionfromwkb",
     1, 2, build_from_wkb},
    {"st_astext,astext,st_aswkt,aswkt", 1, 1, build_as_text},
    {"st_asbinary,asbinary,st_aswkb,aswkb", 1, 1, build_as_wkb},
    {"st_srid,srid", 1, 1, build_srid},
    {"st_geometrytype,geometrytype", 1, 1, build_type_name},
    {"st_x,x", 1, 1, build_coordinate<&Point::x>},
    {"st_y,y", 1, 1, build_coordinate<&Point::y>},
    {"st_numpoints,numpoints", 1, 1, build_count<kPoints>},
    {"st_numinteriorrings,numinteriorrings", 1, 1, build_count<kInteriorRings>},
    {"st_numgeometries,numgeometries", 1, 1, build_count<kMembers>},
    {"st_startpoint,startpoint", 1, 1, build_component<kPoints>},
    {"st_endpoint,endpoint", 1, 1, build_component<kPoints, true>},
    {"st_pointn,pointn", 2, 2, build_component<kPoints>},
    {"st_exteriorring,exteriorring", 1, 1, build_component<kRings>},
    {"st_interiorringn,interiorringn", 2, 2, build_component<kInteriorRings>},
    {"st_geometryn,geometryn", 2, 2, build_component<kMembers>},
};

}  // namespace

FunctionTable get_spatial_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
