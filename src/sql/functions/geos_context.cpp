#include "sql/functions/geos_context.h"

#include <mutex>

#include "base/coding.h"
#include "sql/functions/spatial_arguments.h"
#include "sql/preemption.h"

namespace tenantdb::sql {
namespace {

// The C interface of GEOS catches the exception of an interruption, and returns a failure.
void pass_geos_preemption_point() {
  thread_local InterruptPoller poller;
  poller.poll_tick();
}

GEOSContextHandle_t create_handle() {
  static std::once_flag has_callback;
  std::call_once(has_callback, [] { GEOS_interruptRegisterCallback(pass_geos_preemption_point); });
  return GEOS_init_r();
}

}  // namespace

GeosContext::GeosContext(const Arguments& arguments)
    : arguments_(arguments), handle_(create_handle()) {}

void GeosContext::rethrow_interruption() const {
  pass_preemption_point();
  if (arguments_.context.session != nullptr) arguments_.context.session->check_interrupt();
}

GeosContext::GeometryPtr GeosContext::import_geometry(const Geometry& geometry) {
  // Between its preemption points, GEOS can take time that is quadratic in the number of points.
  constexpr std::size_t kLongComputationBytes = 4 << 10;
  const std::string value = encode_spatial_value(geometry, 0);
  if (value.size() > kLongComputationBytes)
    pass_preemption_point(std::max(value.size(), kLargeInputBytes));
  return call(GEOSGeomFromWKB_buf_r,
              reinterpret_cast<const unsigned char*>(value.data() + kSridBytes),
              value.size() - kSridBytes);
}

Value GeosContext::export_geometry(const GeometryPtr& geometry) {
  if (!geometry) return {};
  std::optional<Geometry> result = Geometry();
  if (GEOSisEmpty_r(handle_, geometry.get()) == 0) {
    std::size_t size = 0;
    unsigned char* const bytes = GEOSGeomToWKB_buf_r(handle_, geometry.get(), &size);
    const std::string wkb(reinterpret_cast<const char*>(bytes), bytes != nullptr ? size : 0);
    GEOSFree_r(handle_, bytes);
    result = parse_wkb(wkb);
  }
  return result ? make_spatial_value(arguments_, *result,
                                     load_fixed<std::uint32_t>(arguments_.get_bytes(0).data()))
                : Value();
}

}  // namespace tenantdb::sql
