#pragma once

#include <boost/json/value.hpp>
#include <mutex>
#include <string>

#include "base/time.h"
#include "cli/output.h"
#include "importer/progress.h"

namespace tenantdb::cli {

// Shows an import's progress bar and retries, and with `prints_phases` a line for each phase.
class ImportProgress final : public importer::ProgressListener {
 public:
  explicit ImportProgress(bool prints_phases) : prints_phases_(prints_phases) {}

  void begin_phase(std::string_view name, std::uint64_t total_work) override;
  void add_work(std::uint64_t amount) override;
  void report_retry(std::string_view reason) override;
  // Removes the bar, and returns the members `phase_ms` and `retries`.
  boost::json::object finish();

 private:
  void end_phase();

  const bool prints_phases_;
  std::mutex mutex_;  // It guards all members below.
  ProgressBar bar_;
  std::string phase_;
  TimePoint phase_start_{};
  std::uint64_t completed_work_ = 0;
  std::uint64_t total_work_ = 0;
  boost::json::object phase_milliseconds_;
  boost::json::array retry_reasons_;
};

}  // namespace tenantdb::cli
