#pragma once

#include "sql/expression/call.h"
#include "sql/types/geometry.h"

namespace tenantdb::sql {

// Throws error 4079 unless each of the first `count` arguments is a binary string or NULL.
void require_geometries(const Call& call, std::size_t count);
Value make_spatial_value(const Arguments& arguments, const Geometry& geometry, std::uint32_t srid);

// A function of the first argument, which is NULL if that is malformed.
ExpressionPtr build_accessor(const Call& call, const ExpressionType& type,
                             std::function<Value(const Geometry&, const Arguments&)> compute);

}  // namespace tenantdb::sql
