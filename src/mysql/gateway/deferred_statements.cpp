#include "mysql/gateway/deferred_statements.h"

#include "base/coding.h"
#include "base/resources/session_meter.h"
#include "mysql/protocol/replies.h"
#include "mysql/statement_class.h"

namespace tenantdb::mysql {
namespace {

constexpr std::size_t kMaxKeyBytes = 2 << 10;
constexpr std::size_t kMaxShardBytes = 1 << 20;
constexpr std::size_t kPacketHeaderBytes = 4;

}  // namespace

std::shared_ptr<const SetResultCache::Entry> SetResultCache::find_entry(AccountId account,
                                                                        const std::string& key) {
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  const auto entry = shard.entries.find(key);
  return entry == shard.entries.end() ? nullptr : entry->second;
}

void SetResultCache::add_entry(AccountId account, const std::string& key, const Entry& entry) {
  const UnchargedScope uncharged;
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  if (shard.byte_count > kMaxShardBytes) {
    shard.entries.clear();
    shard.byte_count = 0;
  }
  shard.byte_count += sizeof(Entry) + key.size() + entry.ok_packet.size() + entry.settings.size() +
                      entry.progress.size();
  shard.entries.insert_or_assign(key, std::make_shared<const Entry>(entry));
}

bool StatementDeferrer::try_defer(const Request& request, std::uint64_t route_version,
                                  Backend& backend, PacketWriter& writer) {
  if (!summary_.status.next_isolation || request.kind != RequestKind::kQuery) {
    return false;
  }
  const StatementClass statement = classify_statement(request.text);
  if ((statement != StatementClass::kBegin && statement != StatementClass::kSet) ||
      request.text.find(';') != std::string_view::npos) {
    return false;
  }
  return statement == StatementClass::kBegin
             ? try_defer_begin(request.text, backend, writer)
             : try_defer_set(request.text, route_version, backend, writer);
}

bool StatementDeferrer::try_defer_begin(std::string_view text, Backend& backend,
                                        PacketWriter& writer) {
  if (!backend.defer_statement(text)) {
    return false;
  }
  sql::apply_begin(*summary_.status.next_isolation, state_.progress);
  summary_.status.next_isolation.reset();
  summary_.status.is_in_transaction = true;
  write_ok(writer, {.status_flags = get_status_flags(summary_.status)});
  return true;
}

bool StatementDeferrer::try_defer_set(std::string_view text, std::uint64_t route_version,
                                      Backend& backend, PacketWriter& writer) {
  if (text.size() + state_.settings.size() + state_.progress.size() > kMaxKeyBytes) {
    return false;
  }
  std::string key;
  append_fixed(key, header_.account_id);
  append_fixed(key, route_version);
  append_fixed(key, header_.capabilities);
  append_fixed(key, header_.identity.collation_id);
  for (const std::string_view part :
       {text, get_shared_settings(), {state_.progress}, {header_.identity.login_name}}) {
    append_length_prefixed(key, part);
  }
  const auto entry = cache_.find_entry(header_.account_id, key);
  if (entry == nullptr) {
    missing_key_ = std::move(key);
    reply_offset_ = writer.get_bytes().size();
    return false;
  }
  if (!backend.defer_statement(text)) {
    return false;
  }
  state_.settings.resize(state_.settings.size() - get_shared_settings().size());
  state_.settings += entry->settings;
  state_.progress = entry->progress;
  summary_.status = entry->status;
  summary_.wait_timeout = entry->wait_timeout;
  writer.begin_packet().append(entry->ok_packet);
  writer.end_packet();
  return true;
}

void StatementDeferrer::record_response(const Response& response, const PacketWriter& writer) {
  if (!missing_key_.empty() && response.is_constant_set) {
    cache_.add_entry(header_.account_id, missing_key_,
                     {std::string(writer.get_bytes().substr(reply_offset_ + kPacketHeaderBytes)),
                      std::string(get_shared_settings()), state_.progress, summary_.status,
                      summary_.wait_timeout});
  }
  cancel_recording();
}

std::string_view StatementDeferrer::get_shared_settings() const {
  return std::string_view(state_.settings)
      .substr(std::min(state_.settings.size(), summary_.resume_token_bytes));
}

}  // namespace tenantdb::mysql
