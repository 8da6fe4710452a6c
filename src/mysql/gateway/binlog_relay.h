#pragma once

#include <string_view>

#include "mysql/gateway/client_channel.h"
#include "mysql/gateway/routed_session.h"

namespace tenantdb::mysql {

// Serves COM_BINLOG_DUMP by fetching one batch of events after another. The gateway keeps the
// cursor, so the stream continues on each new owner. Returns whether the connection stays open.
bool relay_binlog(const Context& context, RoutedSession& session, ClientChannel& client,
                  std::string_view arguments);

}  // namespace tenantdb::mysql
