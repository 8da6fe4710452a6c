#pragma once

#include <cstdint>
#include <string_view>

#include "mysql/protocol/packet_writer.h"
#include "sql/session.h"

// The packets that end a reply.
namespace tenantdb::mysql {

struct OkPacket {
  std::uint64_t affected_rows = 0;
  std::uint64_t last_insert_id = 0;
  std::uint16_t status_flags = 0;
  std::uint16_t warning_count = 0;
  std::string_view info;
  std::string_view session_changes;  // From encode_session_changes().
};

struct ErrorNumber {
  std::uint16_t code;
  std::string_view sql_state;  // Five characters.
};

// The errors that arise in the protocol layer rather than in a statement.
inline constexpr ErrorNumber kTooManyConnections{1040, "08004"};
inline constexpr ErrorNumber kOutOfResources{1041, "HY000"};
inline constexpr ErrorNumber kBadHandshake{1043, "08S01"};
inline constexpr ErrorNumber kAccessDenied{1045, "28000"};
inline constexpr ErrorNumber kUnknownCommand{1047, "08S01"};
inline constexpr ErrorNumber kAccountUnavailable{1053, "08S01"};
inline constexpr ErrorNumber kPacketTooLarge{1153, "08S01"};
inline constexpr ErrorNumber kPacketsOutOfOrder{1156, "08S01"};
inline constexpr ErrorNumber kTooManyAccountConnections{1203, "42000"};
inline constexpr ErrorNumber kWrongArguments{1210, "HY000"};
inline constexpr ErrorNumber kTransactionLost{1213, "40001"};
inline constexpr ErrorNumber kNotSupported{1235, "42000"};
inline constexpr ErrorNumber kUnknownStatement{1243, "HY000"};
inline constexpr ErrorNumber kTooManyPlaceholders{1390, "HY000"};
inline constexpr ErrorNumber kNoOpenCursor{1421, "HY000"};
inline constexpr ErrorNumber kTooManyStatements{1461, "42000"};
inline constexpr ErrorNumber kPasswordExpired{1862, "HY000"};
inline constexpr ErrorNumber kLoginLocked{4151, "HY000"};
inline constexpr ErrorNumber kLocalFilesDisabled{4166, "HY000"};
inline constexpr ErrorNumber kTlsRequired{3159, "08004"};

// Empty unless there are changes and the client's `capabilities` include session tracking.
std::string encode_session_changes(const sql::SessionChanges& changes, std::uint32_t capabilities);
void write_ok(PacketWriter& writer, const OkPacket& ok);
void write_error(PacketWriter& writer, ErrorNumber number, std::string_view message);
// Ends rows or a field list, in the form that the client's `capabilities` select.
void write_end_of_rows(PacketWriter& writer, std::uint32_t capabilities, std::uint16_t status_flags,
                       std::uint16_t warning_count);
// Ends column definitions, unless the client's `capabilities` make that implicit.
void write_end_of_columns(PacketWriter& writer, std::uint32_t capabilities,
                          std::uint16_t status_flags, std::uint16_t warning_count = 0);

}  // namespace tenantdb::mysql
