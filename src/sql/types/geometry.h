#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/type.h"

// A spatial value is a binary string, as in MariaDB and its dumps: a little-endian SRID of four
// bytes, and then the geometry in little-endian well-known binary (WKB).
namespace tenantdb::sql {

inline constexpr std::size_t kSridBytes = 4;
inline constexpr std::uint32_t kPointValueBytes = 25;

struct Point {
  double x = 0;
  double y = 0;

  bool operator==(const Point&) const = default;
};

struct Geometry {
  GeometryKind kind = GeometryKind::kCollection;
  std::vector<Point> points;    // Of a point or a line string.
  std::vector<Geometry> parts;  // A polygon's rings as line strings, or a collection's members.

  bool is_closed() const { return !points.empty() && points.front() == points.back(); }
  // Both are preemption points: a geometry takes several times the memory of its encoding.
  void add_point(Point point);
  void add_part(Geometry part);
};

// The lower-case name of the column type, and its inverse, which ignores letter case.
std::string_view get_geometry_name(GeometryKind kind);
GeometryKind find_geometry_kind(std::string_view name);
// kNone for a kind that has points instead.
GeometryKind get_part_kind(GeometryKind kind);

// The parsers return nullopt for malformed input, and ignore what follows the geometry.
std::optional<Geometry> parse_wkb(std::string_view bytes);
std::optional<Geometry> parse_spatial_value(std::string_view value);
std::string encode_spatial_value(const Geometry& geometry, std::uint32_t srid);

// Well-known text.
std::optional<Geometry> parse_wkt(std::string_view text);
std::string format_wkt(const Geometry& geometry);

}  // namespace tenantdb::sql
