#include "cluster/replication/history_fetch.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/copy_label.h"
#include "cluster/replication/chunk_codec.h"
#include "cluster/replication/history_service.h"

namespace tenantdb::cluster {
namespace {

using changelog::HistoryFile;

constexpr std::size_t kStreamCount = 4;
constexpr Duration kMinRetryInterval = 500ms;
constexpr Duration kMaxRetryInterval = 8s;
constexpr Duration kChunkTimeout = 60s;
constexpr Duration kStopPollInterval = 100ms;

Result<std::string> receive_chunk(Runtime& runtime, net::RpcStream& stream, const Event& stopped) {
  const TimePoint deadline = runtime.now() + kChunkTimeout;
  while (!stopped.is_set()) {
    Result<std::string> chunk = stream.receive(runtime.now() + kStopPollInterval);
    if (!chunk.has_error(ErrorCode::kTimeout) || runtime.now() >= deadline) {
      TDB_TRY(chunk);
      return decode_chunk(std::move(*chunk));
    }
  }
  return Error{ErrorCode::kUnavailable, "the server is stopping"};
}

}  // namespace

void HistoryFetch::run() {
  Duration retry_interval = kMinRetryInterval;
  for (bool is_first = true; context_.store.find_copy(copy_->get_key()) != nullptr;
       is_first = false) {
    const Result<bool> is_complete = run_pass(is_first);
    if (!is_complete.ok() && is_first) {
      log_warning("{}", is_complete.error().message);
    }
    if ((is_complete.ok() && *is_complete) ||
        stopped_.wait_until(context_.runtime.now() + retry_interval)) {
      break;
    }
    TDB_PROBE("cluster.history_fetch_retried");
    retry_interval = std::min(2 * retry_interval, kMaxRetryInterval);
  }
}

Result<bool> HistoryFetch::run_pass(bool is_first) {
  Pass pass;
  TDB_ASSIGN(pass.sources, read_history_sources(*copy_));
  if (pass.sources.empty()) {
    return true;
  }
  TDB_ASSIGN(pass.backfill, copy_->open_backfill());
  changelog::MissingFiles& missing_files = pass.backfill->get_missing_files();
  const std::uint64_t byte_count = missing_files.get_byte_count();
  TDB_ASSIGN(pass.reservation,
             context_.store.reserve_disk(byte_count, missing_files.list_files().size()));
  if (!is_first) {
    add_current_members(pass);
  }

  const TimePoint start_time = context_.runtime.now();
  missing_files.begin_pass();
  run_in_parallel(
      context_.runtime, kStreamCount, kStreamCount, [&](std::size_t) { fetch_files(pass); },
      Placement::kBulkLoop);
  TDB_ASSIGN(const bool is_complete, pass.backfill->try_complete());
  if (is_complete) {
    TDB_PROBE("cluster.history_fetched");
    log_info("fetched the history: account={} bytes={} history_ms={:.0f}", get_account_name(*copy_),
             byte_count, to_milliseconds(context_.runtime.now() - start_time));
    return true;
  }
  for (const auto& [server, error] : pass.unreachable_servers) {
    // The server may have restarted at another address.
    std::ignore = context_.addresses.refresh_address(server, context_.directory.make_deadline());
  }
  TDB_TRY(pass.result);
  return false;
}

// An owner and its standby have one history. Any other copy's may differ, after a forced recovery.
void HistoryFetch::add_current_members(Pass& pass) {
  const txn::CopyKey key = copy_->get_key();
  const auto result = context_.directory.read_account(get_account_name(*copy_), key.account);
  if (!result.ok() || !*result || (*result)->standbys.empty()) {
    return;
  }
  std::vector<CopyLocation> members = list_full_members(**result);
  if (std::erase(members, CopyLocation{context_.identity.name, key.copy}) == 0) {
    return;
  }
  pass.owner = (*result)->owner;
  for (const CopyLocation& member : members) {
    if (std::ranges::count(pass.sources, member) == 0) {
      pass.sources.push_back(member);
    }
  }
}

void HistoryFetch::fetch_files(Pass& pass) {
  changelog::MissingFiles& missing_files = pass.backfill->get_missing_files();
  while (true) {
    stream_permits_.acquire();
    const absl::Cleanup release_permit = [this] { stream_permits_.release(); };
    const std::optional<HistoryFile> file = missing_files.claim_file();
    if (!file) {
      return;
    }
    if (const Result<void> result = fetch_file(pass, *file); !result.ok()) {
      const std::lock_guard guard(mutex_);
      missing_files.fail_file(file->name, result.error());
      pass.result = result;
    }
  }
}

// | Answers of the sources, if none has the file intact | Action                  |
// | Any of them is missing                              | Retry in the next pass. |
// | Damaged                                             | Store it as it is.      |
// | Removed by retention                                | Remove it here too.     |
// | Never received                                      | Retry in the next pass. |
Result<void> HistoryFetch::fetch_file(Pass& pass, const HistoryFile& file) {
  const CopyLocation* damaged_source = nullptr;
  std::optional<Error> retention_error;
  bool have_all_answered = true;
  bool has_owner_removed_file = false;  // As by `log discard`, which a standby follows.
  std::string causes;
  for (const CopyLocation& source : pass.sources) {
    const Result<void> result = fetch_from_source(pass, file, source, /*tolerates_damage=*/false);
    if (result.ok()) {
      return {};
    }
    causes += fmt::format("; {}: {}", source.server, result.error().message);
    if (result.has_error(ErrorCode::kCorruption)) {
      damaged_source = &source;
    } else if (result.has_error(ErrorCode::kNotFound)) {
      retention_error = result.error();
      has_owner_removed_file |= source == pass.owner;
    } else if (!result.has_error(ErrorCode::kFailedPrecondition)) {
      have_all_answered = false;
      const std::lock_guard guard(mutex_);
      if (result.has_error(ErrorCode::kUnavailable) || result.has_error(ErrorCode::kTimeout)) {
        pass.unreachable_servers.emplace(source.server, result.error());
      }
    }
  }
  if (have_all_answered && damaged_source != nullptr) {
    TDB_PROBE("cluster.damaged_history_fetched");
    if (fetch_from_source(pass, file, *damaged_source, /*tolerates_damage=*/true).ok()) {
      return {};
    }
  } else if ((have_all_answered || has_owner_removed_file) && retention_error) {
    TDB_PROBE("cluster.missing_history_expired");
    pass.backfill->expire_file(file);
    return *retention_error;
  }
  return make_error(
      ErrorCode::kUnavailable,
      "a change log file has not arrived since the account's move; `log discard` gives "
      "it up: account={} name={}{}",
      get_account_name(*copy_), file.name, causes);
}

Result<void> HistoryFetch::fetch_from_source(Pass& pass, const HistoryFile& file,
                                             const CopyLocation& source, bool tolerates_damage) {
  if (const std::lock_guard guard(mutex_); pass.unreachable_servers.contains(source.server)) {
    return pass.unreachable_servers.at(source.server);
  }
  TDB_ASSIGN(const auto stream,
             request_history(context_, copy_->get_key().account, source, file.range));
  const auto read_piece = [&]() -> Result<std::string> {
    TDB_ASSIGN(std::string chunk, receive_chunk(context_.runtime, *stream, stopped_));
    context_.transfers.pace_transfer(chunk.size());
    pass.reservation->release(chunk.size());
    return chunk;
  };
  return pass.backfill->store_file(file, read_piece, tolerates_damage);
}

}  // namespace tenantdb::cluster
