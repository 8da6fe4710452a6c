#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace tenantdb::sql {

// The durations of a session's last statements under @@profiling. It stays behind in a move.
class ProfileHistory {
 public:
  struct Profile {
    std::uint64_t query_id = 0;
    Duration duration{};
    std::string text;
  };

  static constexpr std::size_t kMaxProfileCount = 15;
  static constexpr std::size_t kMaxTextLength = 300;

  // `text` is UTF-8, of at most kMaxTextLength characters.
  void add_profile(std::string_view text, Duration duration) {
    const std::uint64_t query_id = profiles_.empty() ? 1 : profiles_.back().query_id + 1;
    if (profiles_.size() == kMaxProfileCount) profiles_.erase(profiles_.begin());
    profiles_.push_back({query_id, duration, std::string(text)});
  }
  void clear() { profiles_.clear(); }
  const std::vector<Profile>& list_profiles() const { return profiles_; }

 private:
  std::vector<Profile> profiles_;
};

}  // namespace tenantdb::sql
