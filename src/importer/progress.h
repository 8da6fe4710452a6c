#pragma once

#include <cstdint>
#include <string_view>

namespace tenantdb::importer {

// Receives an import's progress. An implementation must be thread-safe.
class ProgressListener {
 public:
  virtual ~ProgressListener() = default;

  // `total_work` is an estimate in the phase's own unit, or 0 if it has none.
  virtual void begin_phase(std::string_view name, std::uint64_t total_work) = 0;
  virtual void add_work(std::uint64_t amount) = 0;
  // Tells why work is repeated.
  virtual void report_retry(std::string_view reason) = 0;
};

}  // namespace tenantdb::importer
