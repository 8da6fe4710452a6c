#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

// The attributes of stored programs, and their SQL keywords. The numeric values of the enumerations
// are part of the stored format.
namespace tenantdb::sql {

// An anonymous program is a statement such as CALL or BEGIN NOT ATOMIC that a client has sent.
enum class ProgramKind : std::uint8_t { kProcedure, kFunction, kTrigger, kEvent, kAnonymous };
inline constexpr auto kProgramKeywords =
    std::to_array<std::string_view>({"PROCEDURE", "FUNCTION", "TRIGGER", "EVENT"});

enum class TriggerTiming : std::uint8_t { kBefore, kAfter };
inline constexpr auto kTriggerTimingKeywords = std::to_array<std::string_view>({"BEFORE", "AFTER"});

enum class TriggerEvent : std::uint8_t { kInsert, kUpdate, kDelete };
inline constexpr auto kTriggerEventKeywords =
    std::to_array<std::string_view>({"INSERT", "UPDATE", "DELETE"});

// A routine declares it, and nothing enforces it.
enum class DataAccess : std::uint8_t { kContainsSql, kNoSql, kReadsData, kModifiesData };
inline constexpr auto kDataAccessKeywords = std::to_array<std::string_view>(
    {"CONTAINS SQL", "NO SQL", "READS SQL DATA", "MODIFIES SQL DATA"});

enum class EventStatus : std::uint8_t { kEnabled, kDisabled, kDisabledOnReplica };

template <std::size_t kCount, typename Enumeration>
std::string_view get_keyword(const std::array<std::string_view, kCount>& keywords,
                             Enumeration value) {
  return keywords.at(static_cast<std::size_t>(value));
}

}  // namespace tenantdb::sql
