#include "sql/types/geometry.h"

#include <bit>

#include "base/coding.h"
#include "sql/preemption.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

using Kind = GeometryKind;

constexpr std::string_view kNames[] = {
    "",           "point",           "linestring",   "polygon",
    "multipoint", "multilinestring", "multipolygon", "geometrycollection",
    "geometry"};
constexpr int kMaxCollectionDepth = 32;
constexpr char kLittleEndian = 1;

class WkbReader {
 public:
  explicit WkbReader(std::string_view bytes) : reader_(bytes) {}

  std::optional<Geometry> read_outermost() {
    Geometry geometry = read_geometry(Kind::kAny, 0);
    return reader_.ok() ? std::optional(std::move(geometry)) : std::nullopt;
  }

 private:
  template <typename T>
  T read_number() {
    const T number = reader_.read_fixed<T>();
    return is_little_endian_ ? number : load_big_endian<T>(reinterpret_cast<const char*>(&number));
  }

  double read_coordinate() { return std::bit_cast<double>(read_number<std::uint64_t>()); }

  Geometry read_geometry(Kind expected, int depth) {
    is_little_endian_ = reader_.read_fixed<char>() != 0;
    const auto number = read_number<std::uint32_t>();
    if (number == 0 || number > static_cast<std::uint32_t>(Kind::kCollection) ||
        (expected != Kind::kAny && static_cast<Kind>(number) != expected) ||
        depth > kMaxCollectionDepth) {
      reader_.mark_failed();
      return {};
    }
    return read_body(static_cast<Kind>(number), depth);
  }

  Geometry read_body(Kind kind, int depth) {
    Geometry geometry{kind};
    std::uint32_t count = kind == Kind::kPoint ? 1 : read_number<std::uint32_t>();
    if (count == 0 && kind != Kind::kCollection) reader_.mark_failed();
    for (; count > 0 && reader_.ok(); --count) {
      if (kind <= Kind::kLineString) {
        geometry.add_point({read_coordinate(), read_coordinate()});
      } else {
        geometry.add_part(kind == Kind::kPolygon ? read_body(Kind::kLineString, depth)
                                                 : read_geometry(get_part_kind(kind), depth + 1));
      }
    }
    return geometry;
  }

  ByteReader reader_;
  bool is_little_endian_ = true;
};

void append_wkb(std::string& output, const Geometry& geometry, bool is_ring) {
  if (!is_ring) append_fixed(output += kLittleEndian, static_cast<std::uint32_t>(geometry.kind));
  if (geometry.kind != Kind::kPoint) {
    append_fixed(output,
                 static_cast<std::uint32_t>(geometry.points.size() + geometry.parts.size()));
  }
  for (const Point& point : geometry.points) append_fixed(output, point);
  for (const Geometry& part : geometry.parts) {
    append_wkb(output, part, geometry.kind == Kind::kPolygon);
  }
}

template <typename T>
void append_element(std::vector<T>& elements, T element) {
  admit_input((elements.size() == elements.capacity() ? 2 * elements.size() : 2) * sizeof(T));
  elements.push_back(std::move(element));
}

}  // namespace

void Geometry::add_point(Point point) {
  append_element(points, point);
}

void Geometry::add_part(Geometry part) {
  append_element(parts, std::move(part));
}

std::string_view get_geometry_name(Kind kind) {
  return kNames[static_cast<int>(kind)];
}

Kind find_geometry_kind(std::string_view name) {
  for (const std::string_view& candidate : kNames) {
    if (ascii::equals_ignoring_case(name, candidate)) return static_cast<Kind>(&candidate - kNames);
  }
  return Kind::kNone;
}

Kind get_part_kind(Kind kind) {
  switch (kind) {
    case Kind::kMultiPoint:
      return Kind::kPoint;
    case Kind::kPolygon:
    case Kind::kMultiLineString:
      return Kind::kLineString;
    case Kind::kMultiPolygon:
      return Kind::kPolygon;
    case Kind::kCollection:
      return Kind::kAny;
    default:
      return Kind::kNone;
  }
}

std::optional<Geometry> parse_wkb(std::string_view bytes) {
  return WkbReader(bytes).read_outermost();
}

std::optional<Geometry> parse_spatial_value(std::string_view value) {
  return value.size() > kSridBytes ? parse_wkb(value.substr(kSridBytes)) : std::nullopt;
}

std::string encode_spatial_value(const Geometry& geometry, std::uint32_t srid) {
  std::string value;
  append_fixed(value, srid);
  append_wkb(value, geometry, false);
  return value;
}

}  // namespace tenantdb::sql
