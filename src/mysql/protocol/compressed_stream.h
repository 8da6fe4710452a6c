#pragma once

#include <memory>
#include <string_view>

#include "net/network.h"

namespace tenantdb::mysql {

// Wraps `stream`, which must outlive the result, in the zlib frames of CLIENT_COMPRESS.
// `initial_bytes` have been read from it already. A frame is inflated only as far as the caller
// reads, so its declared size allocates nothing.
std::unique_ptr<net::Stream> make_compressed_stream(net::Stream& stream,
                                                    std::string_view initial_bytes);

}  // namespace tenantdb::mysql
