#include "sql/preemption.h"

#include "base/resources/session_meter.h"
#include "base/task.h"
#include "sql/error.h"

namespace tenantdb::sql {

void pass_preemption_point(std::size_t input_bytes) {
  SessionMeter* const meter = SessionMeter::get_current();
  if (meter == nullptr) {
    yield_if_due();
  } else if (const Result<void> admitted = meter->admit_work(input_bytes); !admitted) {
    throw_error(ErrorNumber::kOutOfMemory, "Out of memory: {}", admitted.error().message);
  }
}

void pass_preemption_point_if_due() {
  if (SessionMeter* meter = SessionMeter::get_current(); meter && meter->is_preemption_point_due())
      [[unlikely]] {
    pass_preemption_point();
  }
}

void InterruptPoller::check_interrupt() {
  pass_preemption_point();
  if (const SessionMeter* meter = SessionMeter::get_current(); meter && meter->is_interrupted()) {
    throw_error(ErrorNumber::kQueryInterrupted, "Query execution was interrupted");
  }
}

}  // namespace tenantdb::sql
