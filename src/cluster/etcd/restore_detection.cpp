#include "cluster/etcd/restore_detection.h"

#include <absl/strings/numbers.h>

#include "cluster/etcd/api.pb.h"
#include "cluster/etcd/methods.h"

namespace tenantdb::cluster::etcd {
namespace {

template <typename Response>
Result<Response> parse_response(const Result<std::string>& body) {
  TDB_TRY(body);
  Response response;
  if (!response.ParseFromString(*body)) {
    return Error{ErrorCode::kUnavailable, "malformed response from etcd"};
  }
  return response;
}

Result<RangeResponse> read_key(ConnectionCall call, const std::string& key) {
  RangeRequest request;
  request.set_key(key);
  return parse_response<RangeResponse>(call(kRangeMethod, request.SerializeAsString()));
}

Result<StatusResponse> read_status(ConnectionCall call) {
  const Result<std::string> body = call(kStatusMethod, "");
  if (!body.ok() && body.error().message.ends_with("permission denied")) {
    return Error{ErrorCode::kPermissionDenied,
                 "etcd denies the Status call, without which a restored snapshot goes undetected; "
                 "run `etcdctl user grant-role server root` with the operator's certificate"};
  }
  return parse_response<StatusResponse>(body);
}

Result<void> store_raft_index(ConnectionCall call, const std::string& key, std::int64_t revision,
                              std::int64_t raft_index) {
  TxnRequest request;
  Compare& compare = *request.add_compare();
  compare.set_key(key);
  compare.set_target(Compare::MOD);
  compare.set_mod_revision(revision);
  PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(key);
  put.set_value(std::to_string(raft_index));
  TDB_TRY(call(kTransactionMethod, request.SerializeAsString()));
  return {};
}

// Each revision takes an entry of the Raft log. `snapshot restore` keeps the revision but begins a
// new log. `key` holds an index from before its own write.
Result<bool> detect_restore(ConnectionCall call, const std::string& key) {
  TDB_ASSIGN(const RangeResponse range, read_key(call, key));
  const KeyValue entry = range.kvs().empty() ? KeyValue() : range.kvs(0);
  TDB_ASSIGN(const StatusResponse status, read_status(call));
  std::int64_t stored_index = 0;
  if (!absl::SimpleAtoi(entry.value(), &stored_index)) {
    TDB_TRY(store_raft_index(call, key, entry.mod_revision(), status.raft_index()));
    return false;
  }
  const std::int64_t revision_count = status.header().revision() - entry.mod_revision();
  if (revision_count < 0) {
    return Error{ErrorCode::kUnavailable, "an etcd member lags behind"};
  }
  return status.raft_index() - stored_index < revision_count;
}

}  // namespace

ConnectionCheck make_restore_check(const std::string& key,
                                   std::shared_ptr<std::atomic<bool>> is_restored) {
  if (key.empty()) {
    return {};
  }
  return {key, [key, is_restored = std::move(is_restored)](ConnectionCall call) -> Result<void> {
            TDB_ASSIGN(const bool has_new_log, detect_restore(call, key));
            if (has_new_log) {
              *is_restored = true;
              return Error{ErrorCode::kUnavailable, "etcd was restored from a snapshot"};
            }
            return {};
          }};
}

ConnectionCheck make_term_check(const std::optional<TermCondition>& condition,
                                std::atomic<std::uint64_t>& term) {
  if (!condition) {
    return {};
  }
  return {fmt::format("{} {}", condition->term, to_number(condition->min_revision)),
          [expected = *condition, &term](ConnectionCall call) -> Result<void> {
            TDB_ASSIGN(const RangeResponse range, read_key(call, expected.key));
            term = range.header().raft_term();
            if (range.header().raft_term() != expected.term || range.kvs().empty() ||
                Revision{range.kvs(0).mod_revision()} < expected.min_revision) {
              return make_error(ErrorCode::kUnavailable,
                                "etcd has restarted or held an election: term={} expected={}",
                                range.header().raft_term(), expected.term);
            }
            return {};
          }};
}

}  // namespace tenantdb::cluster::etcd
