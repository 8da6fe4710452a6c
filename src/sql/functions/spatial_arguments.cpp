#include "sql/functions/spatial_arguments.h"

namespace tenantdb::sql {

void require_geometries(const Call& call, std::size_t count) {
  for (const ExpressionType& type : call.get_types(0, count)) {
    if (type.id != TypeId::kNull && (!type.is_string() || type.get_charset() != Charset::kBinary)) {
      throw_error(ErrorNumber::kIllegalOperandType,
                  "Illegal parameter data type {} for operation '{}'", get_type_name(type),
                  call.name);
    }
  }
}

Value make_spatial_value(const Arguments& arguments, const Geometry& geometry, std::uint32_t srid) {
  return arguments.make_string(encode_spatial_value(geometry, srid));
}

ExpressionPtr build_accessor(const Call& call, const ExpressionType& type,
                             std::function<Value(const Geometry&, const Arguments&)> compute) {
  require_geometries(call, 1);
  return call.build(
      make_nullable(type), [compute = std::move(compute)](const Arguments& arguments) {
        const std::optional<Geometry> geometry = parse_spatial_value(arguments.get_bytes(0));
        return geometry ? compute(*geometry, arguments) : Value();
      });
}

ExpressionPtr build_for_pair(
    const Call& call, const ExpressionType& type,
    std::function<Value(const Geometry&, const Geometry&, const Arguments&)> compute) {
  require_geometries(call, 2);
  return call.build(make_nullable(type),
                    [compute = std::move(compute)](const Arguments& arguments) {
                      const auto left = parse_spatial_value(arguments.get_bytes(0));
                      const auto right = parse_spatial_value(arguments.get_bytes(1));
                      return left && right ? compute(*left, *right, arguments) : Value();
                    });
}

void Rectangle::cover_geometry(const Geometry& geometry) {
  for (const Point& point : geometry.points) {
    low = {std::min(low.x, point.x), std::min(low.y, point.y)};
    high = {std::max(high.x, point.x), std::max(high.y, point.y)};
  }
  for (const Geometry& part : geometry.parts) cover_geometry(part);
}

}  // namespace tenantdb::sql
