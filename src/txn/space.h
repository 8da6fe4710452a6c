#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/ids.h"

namespace tenantdb::txn {

// Holds a database's table definitions; in the system database, the list of databases.
inline constexpr SpaceId kCatalogSpace{0};
// In any other database: the timers and unfinished runs of its events.
inline constexpr SpaceId kScheduleSpace{2};
// In the system database: the queue positions of table replacements; see ReplacementRecord.
inline constexpr SpaceId kReplacementSpace{14};
// In the system database: how far each counter's values may have been issued; see Counters.
inline constexpr SpaceId kReservationSpace{15};
// Lower identifiers have fixed meanings and need not be created.
inline constexpr SpaceId kFirstAllocatedSpace{16};
// Its spaces exist only in one transaction's write set, take no locks and are never committed.
inline constexpr DatabaseId kTemporaryDatabase{0xfffffffe};

// An ordered set of keys: a table's rows, an index or a catalog.
struct Space {
  DatabaseId database{};
  SpaceId id{};

  // Whether a write to this space changes the catalog version.
  bool is_catalog() const { return id == kCatalogSpace || database == kSystemDatabase; }

  auto operator<=>(const Space&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Space& space) {
    return Hash::combine(std::move(hash), space.database, space.id);
  }
};

inline std::uint64_t pack_space(Space space) {
  return std::uint64_t{to_number(space.database)} << 32 | to_number(space.id);
}

inline Space unpack_space(std::uint64_t number) {
  return {static_cast<DatabaseId>(number >> 32), static_cast<SpaceId>(number)};
}

// An engine key is the big-endian database and space identifiers, then the key within the space.
inline constexpr std::size_t kSpacePrefixBytes = 8;

inline void append_engine_key(std::string& output, Space space, std::string_view key = {}) {
  append_big_endian(output, pack_space(space));
  output.append(key);
}

inline Space get_key_space(std::string_view engine_key) {
  return unpack_space(load_big_endian<std::uint64_t>(engine_key.data()));
}

}  // namespace tenantdb::txn
