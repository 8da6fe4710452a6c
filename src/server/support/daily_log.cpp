#include "server/support/daily_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <boost/json/serialize.hpp>
#include <deque>

#include "base/hash.h"

namespace tenantdb::server {
namespace {

std::chrono::days get_day(WallTime time) {
  return std::chrono::floor<std::chrono::days>(time.time_since_epoch());
}

std::string make_file_name(std::chrono::days day, std::size_t shard) {
  return fmt::format("{:06}-{:02}.jsonl", day.count(), shard);
}

}  // namespace

Result<void> DailyLog::append_entries(const std::vector<json::object>& entries) {
  if (entries.empty()) {
    return {};
  }
  const std::chrono::days day = get_day(runtime_.get_wall_time());
  std::map<std::string, std::string> texts;  // By file name.
  for (const json::object& entry : entries) {
    // The line break comes first, and so ends a line that a crash has cut short.
    texts[make_file_name(day, get_shard(find_text(entry, "account")))] +=
        '\n' + json::serialize(entry);
    yield_if_due();
  }
  const std::lock_guard guard(mutex_);
  const bool is_new_day = day != last_day_;
  Result<void> result;
  TDB_TRY(runtime_.run_blocking([&]() -> Result<void> {
    if (is_new_day) {
      TDB_TRY(file_system_.create_directory(get_parent_path(options_.directory)));
      TDB_TRY(file_system_.create_directory(options_.directory));
      TDB_ASSIGN(const auto files, list_files());
      for (const auto& [name, file_day] : files) {
        TDB_TRY(file_day < day - options_.retention
                    ? file_system_.remove_path(options_.directory + '/' + name)
                    : Result<void>());
      }
    }
    for (const auto& [name, text] : texts) {
      if (Result<void> appended = append_text(options_.directory + '/' + name, text); !appended) {
        result = std::move(appended);
      }
    }
    return {};
  }));
  last_day_ = day;
  return result;
}

Result<void> DailyLog::append_text(const std::string& path, std::string_view text) {
  TDB_ASSIGN(const auto file, file_system_.open_file(path, {.mode = OpenMode::kOpenOrCreate}));
  TDB_ASSIGN(const std::uint64_t size, file->get_size());
  if (size >= options_.max_file_bytes) {
    return make_error(ErrorCode::kNoSpace, "the file is full until tomorrow: path={} byte_count={}",
                      path, size);
  }
  return file->write_at(size, text);
}

Result<json::array> DailyLog::read_entries(const std::optional<std::string>& account,
                                           WallTime since, std::size_t limit) {
  std::deque<json::object> entries;
  // Parsing would delay an event loop too.
  TDB_TRY(runtime_.run_blocking([&]() -> Result<void> {
    TDB_ASSIGN(const auto files, list_files());
    for (const auto& [name, day] : files) {
      if (day < get_day(since) || name != make_file_name(day, get_shard(account))) {
        continue;
      }
      TDB_ASSIGN(const std::string text, read_file(file_system_, options_.directory + '/' + name));
      for (const absl::string_view part : absl::StrSplit(text, '\n')) {
        const std::string_view line(part.data(), part.size());
        if (account && line.find(*account) == std::string_view::npos) {
          continue;
        }
        Result<json::object> entry = parse_object(line);
        if (entry && (!account || find_text(*entry, "account") == account) &&
            WallTime(std::chrono::microseconds(get_number(*entry, "time_us"))) >= since) {
          entries.push_back(std::move(*entry));
        }
        if (entries.size() > limit) {
          entries.pop_front();
        }
      }
    }
    return {};
  }));
  return json::array(std::make_move_iterator(entries.begin()),
                     std::make_move_iterator(entries.end()));
}

std::size_t DailyLog::get_shard(const std::optional<std::string>& account) const {
  return compute_hash64(account.value_or("")) % options_.shard_count;
}

Result<std::map<std::string, std::chrono::days>> DailyLog::list_files() {
  std::map<std::string, std::chrono::days> files;
  const auto names = file_system_.list_directory(options_.directory);
  if (names.has_error(ErrorCode::kNotFound)) {
    return files;
  }
  TDB_TRY(names);
  for (const std::string& name : *names) {
    if (int day = 0; absl::SimpleAtoi(name.substr(0, name.find('-')), &day)) {
      files.emplace(name, day);
    }
  }
  return files;
}

}  // namespace tenantdb::server
