#pragma once

#include "base/result.h"
#include "mysql/context.h"
#include "net/rpc.h"

namespace tenantdb::mysql {

// Serves the owner's end of a forwarded session, until either side ends it.
Result<void> serve_forwarded_session(Context& context, net::RpcStream& stream,
                                     net::PeerRole caller);

}  // namespace tenantdb::mysql
