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

}  // namespace tenantdb::sql
