#pragma once

#define GEOS_USE_ONLY_R_API
#include <geos_c.h>

#include <memory>
#include <optional>

#include "sql/expression/call.h"
#include "sql/types/geometry.h"

namespace tenantdb::sql {

// One function call's use of the GEOS library. Its computations pass preemption points, and stop
// when the statement is killed or runs out of memory.
class GeosContext {
 public:
  struct Deleter {
    GEOSContextHandle_t handle;
    void operator()(GEOSGeometry* geometry) const { GEOSGeom_destroy_r(handle, geometry); }
  };
  using GeometryPtr = std::unique_ptr<GEOSGeometry, Deleter>;

  explicit GeosContext(const Arguments& arguments);
  GeosContext(const GeosContext&) = delete;
  ~GeosContext() { GEOS_finish_r(handle_); }

  // Calls a function of GEOS, and then throws if the statement was interrupted.
  template <typename Function, typename... Parameters>
  auto call(Function function, Parameters... parameters) {
    auto result = own_result(function(handle_, parameters...));
    rethrow_interruption();
    return result;
  }
  // Null for a geometry that GEOS refuses, such as a ring of fewer than four points.
  GeometryPtr import_geometry(const Geometry& geometry);
  // NULL for null. The result has the SRID of the first argument.
  Value export_geometry(const GeometryPtr& geometry);

 private:
  template <typename Result>
  static Result own_result(Result result) {
    return result;
  }
  GeometryPtr own_result(GEOSGeometry* geometry) const { return {geometry, {handle_}}; }
  void rethrow_interruption() const;

  const Arguments& arguments_;
  GEOSContextHandle_t handle_;
};

}  // namespace tenantdb::sql
