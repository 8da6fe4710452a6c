#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>

#include "sql/expression/function_tables.h"
#include "sql/functions/json_arguments.h"
#include "sql/functions/spatial_arguments.h"
#include "sql/types/ascii.h"
#include "sql/types/format.h"

// Conversions from and to GeoJSON (RFC 7946), in two dimensions.
namespace tenantdb::sql {
namespace {

using Kind = GeometryKind;

constexpr std::pair<Kind, std::string_view> kTypeNames[] = {
    {Kind::kPoint, "Point"},
    {Kind::kLineString, "LineString"},
    {Kind::kPolygon, "Polygon"},
    {Kind::kMultiPoint, "MultiPoint"},
    {Kind::kMultiLineString, "MultiLineString"},
    {Kind::kMultiPolygon, "MultiPolygon"},
    {Kind::kCollection, "GeometryCollection"}};

class GeoJsonWriter {
 public:
  explicit GeoJsonWriter(std::int64_t fraction_digit_count)
      : fraction_digit_count_(fraction_digit_count) {}

  std::string format_object(const Geometry& geometry, bool has_bounds = false) const {
    const Rectangle bounds(geometry);
    return fmt::format(
        R"({{{}"type": "{}", "{}": {}}})",
        has_bounds && !bounds.is_empty()
            ? fmt::format(R"("bbox": [{}, {}], )", format_point(bounds.low),
                          format_point(bounds.high))
            : "",
        std::ranges::find(kTypeNames, geometry.kind, &std::pair<Kind, std::string_view>::first)
            ->second,
        geometry.kind == Kind::kCollection ? "geometries" : "coordinates", format_array(geometry));
  }

 private:
  std::string format_number(double number) const {
    const double scale = std::pow(10.0, static_cast<double>(fraction_digit_count_));
    const double rounded = std::nearbyint(number * scale) / scale;
    return format_value(Value::from_double(std::isfinite(rounded) ? rounded : number),
                        get_double_result());
  }

  std::string format_point(Point point) const {
    return format_number(point.x) + ", " + format_number(point.y);
  }

  std::string format_array(const Geometry& geometry) const {
    if (geometry.kind == Kind::kPoint) return '[' + format_point(geometry.points[0]) + ']';
    std::string text;
    for (const Point point : geometry.points) text += ", [" + format_point(point) + ']';
    for (const Geometry& part : geometry.parts)
      text +=
          ", " + (geometry.kind == Kind::kCollection ? format_object(part) : format_array(part));
    return '[' + text.erase(0, 2) + ']';
  }

  const std::int64_t fraction_digit_count_;
};

std::optional<Point> read_position(const JsonNode& array) {
  Point point;
  const JsonNode* element = array.kind == JsonKind::kArray ? array.first_child : nullptr;
  for (double* coordinate : {&point.x, &point.y}) {
    if (element == nullptr || element->kind != JsonKind::kNumber ||
        !absl::SimpleAtod(std::string(element->text), coordinate) || !std::isfinite(*coordinate))
      return std::nullopt;
    element = element->next_sibling;
  }
  return point;
}

std::optional<Geometry> read_object(JsonNode& object);

std::optional<Geometry> read_array(Kind kind, JsonNode* array) {
  constexpr std::size_t kMinRingPointCount = 4;
  if (array == nullptr || array->kind != JsonKind::kArray) return std::nullopt;
  Geometry geometry{kind};
  if (kind == Kind::kPoint) {
    const std::optional<Point> point = read_position(*array);
    return point ? std::optional(Geometry{kind, {*point}}) : std::nullopt;
  }
  for (JsonNode* element = array->first_child; element != nullptr;
       element = element->next_sibling) {
    std::optional<Geometry> part =
        kind == Kind::kCollection
            ? read_object(*element)
            : read_array(kind == Kind::kLineString ? Kind::kPoint : get_part_kind(kind), element);
    if (!part || (kind == Kind::kPolygon &&
                  (part->points.size() < kMinRingPointCount || !part->is_closed())))
      return std::nullopt;
    kind == Kind::kLineString ? geometry.points.push_back(part->points[0])
                              : geometry.parts.push_back(std::move(*part));
  }
  return array->first_child != nullptr || kind == Kind::kCollection
             ? std::optional(std::move(geometry))
             : std::nullopt;
}

std::optional<Geometry> read_object(JsonNode& object) {
  const JsonNode* type = object.kind == JsonKind::kObject ? object.find_member("type") : nullptr;
  if (type == nullptr || type->kind != JsonKind::kString) return std::nullopt;
  const std::string name = ascii::to_lower(unquote_json_string(type->text));
  if (name == "featurecollection")
    return read_array(Kind::kCollection, object.find_member("features"));
  if (name == "feature") {
    JsonNode* const geometry = object.find_member("geometry");
    return geometry != nullptr ? read_object(*geometry) : std::nullopt;
  }
  for (const auto& [kind, type_name] : kTypeNames) {
    if (ascii::equals_ignoring_case(name, type_name))
      return read_array(
          kind, object.find_member(kind == Kind::kCollection ? "geometries" : "coordinates"));
  }
  return std::nullopt;
}

ExpressionPtr build_as_geojson(const Call& call) {
  return build_accessor(
      call, call.get_ascii_result(UINT32_MAX),
      [](const Geometry& geometry, const Arguments& arguments) {
        const GeoJsonWriter writer(arguments.size() > 1 ? arguments.get_integer(1) : INT32_MAX);
        const std::string text = writer.format_object(
            geometry, arguments.size() > 2 && (arguments.get_integer(2) & 1) != 0);
        return arguments.check_result_size(text.size()) ? arguments.make_string(text) : Value();
      });
}

// The second argument says what to do with further dimensions, which are always dropped.
ExpressionPtr build_from_geojson(const Call& call) {
  return call.build(make_geometry_type(Kind::kAny),
                    [](const Arguments& arguments) {
                      JsonNode* const root = read_document(arguments, 0);
                      if (root == nullptr) return Value();
                      if (const std::optional<Geometry> geometry = read_object(*root))
                        return make_spatial_value(arguments, *geometry,
                                                  arguments.size() > 2 ? arguments.get_bits(2) : 0);
                      arguments.context.warn(
                          ErrorNumber::kInvalidGeoJson,
                          "Incorrect GeoJSON format specified for st_geomfromgeojson function.");
                      return Value();
                    },
                    {.charset = Charset::kUtf8mb4});
}

constexpr FunctionDefinition kFunctions[] = {
    {"st_asgeojson", 1, 3, build_as_geojson},
    {"st_geomfromgeojson", 1, 3, build_from_geojson},
};

}  // namespace

FunctionTable get_geojson_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
