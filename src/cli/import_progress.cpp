#include "cli/import_progress.h"

#include <fmt/format.h>

namespace tenantdb::cli {

void ImportProgress::begin_phase(std::string_view name, std::uint64_t total_work) {
  const std::lock_guard lock(mutex_);
  end_phase();
  phase_ = name;
  completed_work_ = 0;
  total_work_ = total_work;
  if (prints_phases_) {
    print_diagnostic("phase: " + phase_);
  }
  bar_.update(0, total_work_, phase_);
}

void ImportProgress::add_work(std::uint64_t amount) {
  const std::lock_guard lock(mutex_);
  completed_work_ += amount;
  bar_.update(completed_work_, total_work_, phase_);
}

void ImportProgress::report_retry(std::string_view reason) {
  const std::lock_guard lock(mutex_);
  bar_.clear();
  print_diagnostic(fmt::format("retrying: {}", reason));
  retry_reasons_.emplace_back(reason);
}

boost::json::object ImportProgress::finish() {
  const std::lock_guard lock(mutex_);
  end_phase();
  return {{"phase_ms", phase_milliseconds_}, {"retries", retry_reasons_}};
}

void ImportProgress::end_phase() {
  bar_.clear();
  const TimePoint now = std::chrono::steady_clock::now();
  if (!phase_.empty()) {
    phase_milliseconds_.emplace(phase_, 0.0).first->value().as_double() +=
        to_milliseconds(now - phase_start_);
  }
  phase_start_ = now;
}

}  // namespace tenantdb::cli
