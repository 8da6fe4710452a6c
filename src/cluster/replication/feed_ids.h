#pragma once

#include <cstdint>

namespace tenantdb::cluster {

// Unique within one link.
enum class FeedId : std::uint64_t {};
// Random.
enum class LinkId : std::uint64_t {};

}  // namespace tenantdb::cluster
