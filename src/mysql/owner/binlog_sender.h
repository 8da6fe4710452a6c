#pragma once

#include <optional>

#include "binlog/reader.h"
#include "mysql/backend.h"
#include "mysql/context.h"

namespace tenantdb::mysql {

// Answers one session's RequestKind::kReadBinlog. A reply is an error, or else a packet with the
// next request's cursor and then the client's packets. An empty cursor starts and ends the stream.
// A request has no effect, so any owner may repeat it.
class BinlogSender {
 public:
  BinlogSender(Context& context, const SessionHeader& header)
      : context_(context),
        header_(header),
        reservation_(context.binlog_budget, header.account_id) {}

  // `end` is the binlog's current end.
  Response send_batch(const Request& request, sql::Session& session, const sql::BinlogPosition& end,
                      ReplyChannel& channel);

 private:
  Result<binlog::Reader::Batch> read_batch(const Request& request, const sql::BinlogPosition& end,
                                           const sql::BinlogDumpSettings& settings);
  Result<void> open_reader(const binlog::Cursor& cursor);
  void close_reader();

  Context& context_;
  const SessionHeader& header_;
  BufferReservation reservation_;
  std::optional<binlog::Reader> reader_;
};

}  // namespace tenantdb::mysql
