#pragma once

#include <cstdint>
#include <type_traits>

namespace tenantdb {

// Random, and never reused, unlike an account's name.
enum class AccountId : std::uint64_t {};
// Random; identifies one stay of an account on one server.
enum class CopyId : std::uint64_t {};
// Unique within an account, never reused. Database 0 is the account's system database.
enum class DatabaseId : std::uint32_t {};
// A key range within a database: a table, an index or the catalog. Never reused.
enum class SpaceId : std::uint32_t {};
// A commit's number within its account, from 1.
enum class Sequence : std::uint64_t {};
// A commit's number within one database's change log, from 1.
enum class LogPosition : std::uint64_t {};
// An offset in a server's WAL.
enum class Lsn : std::uint64_t {};
// Rises with each change of an account's owner or standby.
enum class Epoch : std::uint64_t {};
// Unique within an account, across servers and restarts.
enum class TransactionId : std::uint64_t {};

inline constexpr DatabaseId kSystemDatabase{0};

template <typename Id>
constexpr std::underlying_type_t<Id> to_number(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <typename Id>
constexpr Id get_successor(Id id) {
  return static_cast<Id>(to_number(id) + 1);
}

}  // namespace tenantdb
