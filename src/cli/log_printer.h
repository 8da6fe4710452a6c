#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tenantdb::cli {

// Formats the lines of "log/read", in memory that does not grow with a commit's size. It prints
// small commits whole, and continues a large one where a broken stream left it.
class LogPrinter {
 public:
  LogPrinter(bool prints_json, std::uint64_t first_position,
             std::function<void(std::string_view)> print)
      : prints_json_(prints_json), next_position_(first_position), print_(std::move(print)) {}

  std::uint64_t get_next_position() const { return next_position_; }
  // Whether it has formatted a part of the commit at get_next_position().
  bool has_partial_commit() const { return formatted_line_count_ > 0; }
  // Rises with each new line of the log.
  std::pair<std::uint64_t, std::uint64_t> get_progress() const {
    return {next_position_, formatted_line_count_};
  }
  // Requires: !has_partial_commit().
  void set_next_position(std::uint64_t position) { next_position_ = position; }
  // The next part starts with the first line of the commit at get_next_position().
  void restart_stream();
  Result<void> add_output(std::string_view part);

 private:
  Result<void> add_line(std::string_view line);

  const bool prints_json_;
  std::uint64_t next_position_;
  const std::function<void(std::string_view)> print_;
  std::string partial_line_;
  std::string output_;
  // Lines of the current commit: those formatted from any stream, and those of this stream.
  std::uint64_t formatted_line_count_ = 0;
  std::uint64_t received_line_count_ = 0;
};

}  // namespace tenantdb::cli
