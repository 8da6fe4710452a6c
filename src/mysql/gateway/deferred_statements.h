#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include "base/sync.h"
#include "mysql/backend.h"

// A gateway answers BEGIN, and a SET whose result it knows, without a round trip. It changes its
// copy of the session's state as the statement would, so any owner can resume from that. The
// current owner instead runs the statement before the next request. See journal/request-path.md.
namespace tenantdb::mysql {

// The results of constant SET statements, by account and by all of the session's previous state.
// Thread-safe.
class SetResultCache {
 public:
  struct Entry {
    std::string ok_packet;  // Without its header.
    std::string settings;   // Without the resume token.
    std::string progress;
    sql::SessionStatus status;
    Duration wait_timeout{};
  };

  std::shared_ptr<const Entry> find_entry(AccountId account, const std::string& key);
  void add_entry(AccountId account, const std::string& key, const Entry& entry);

 private:
  struct alignas(64) Shard {
    ThreadMutex mutex;
    absl::flat_hash_map<std::string, std::shared_ptr<const Entry>> entries TDB_GUARDED_BY(mutex);
    std::size_t byte_count TDB_GUARDED_BY(mutex) = 0;
  };

  Shard& get_shard(AccountId account) { return shards_[to_number(account) % shards_.size()]; }

  std::array<Shard, 16> shards_;
};

// For one forwarded session.
class StatementDeferrer {
 public:
  // All must outlive it.
  StatementDeferrer(SetResultCache& cache, const SessionHeader& header, SessionState& state,
                    SessionSummary& summary)
      : cache_(cache), header_(header), state_(state), summary_(summary) {}

  // Returns true if it has written the reply, and has handed the statement to `backend`. Results
  // are shared only within one `route_version`, since another server may have another release.
  bool try_defer(const Request& request, std::uint64_t route_version, Backend& backend,
                 PacketWriter& writer);
  // Call it for the response to a statement that was not deferred, once the state includes that.
  void record_response(const Response& response, const PacketWriter& writer);
  void cancel_recording() { missing_key_.clear(); }

 private:
  bool try_defer_begin(std::string_view text, Backend& backend, PacketWriter& writer);
  bool try_defer_set(std::string_view text, std::uint64_t route_version, Backend& backend,
                     PacketWriter& writer);
  std::string_view get_shared_settings() const;

  SetResultCache& cache_;
  const SessionHeader& header_;
  SessionState& state_;
  SessionSummary& summary_;
  std::string missing_key_;  // Of the running SET.
  std::size_t reply_offset_ = 0;
};

}  // namespace tenantdb::mysql
