#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "engine/snapshot.h"
#include "txn/space.h"

// A row of kReservationSpace. Its key is a space's prefix, and its value says how far that space's
// counter may have been issued. The value 0 stands for an absent row.
namespace tenantdb::txn {

// Returns the engine key.
inline std::string make_reservation_key(Space space) {
  std::string key;
  append_engine_key(key, {kSystemDatabase, kReservationSpace});
  append_engine_key(key, space);
  return key;
}

inline std::optional<std::string> encode_reservation(std::uint64_t value) {
  std::optional<std::string> bytes;
  if (value != 0) {
    append_fixed(bytes.emplace(), value);
  }
  return bytes;
}

inline std::uint64_t decode_reservation(std::optional<std::string_view> bytes) {
  return ByteReader(bytes.value_or("")).read_fixed<std::uint64_t>();
}

inline Result<std::uint64_t> read_reservation(const engine::Snapshot& snapshot, Space space) {
  std::string buffer;
  TDB_ASSIGN(const auto lookup, snapshot.get(make_reservation_key(space), buffer));
  return decode_reservation(lookup.value);
}

}  // namespace tenantdb::txn
