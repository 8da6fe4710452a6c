#pragma once

#include <cstddef>
#include <cstdint>

// Numbers that the MySQL client/server protocol defines.
namespace tenantdb::mysql {

inline constexpr std::size_t kFrameHeaderBytes = 4;
// A frame of this size is continued by the next one.
inline constexpr std::size_t kMaxFramePayloadBytes = 0xffffff;

enum Capability : std::uint32_t {
  // Its absence identifies a MariaDB peer, which then sends extended capabilities.
  kClientLongPassword = 1U << 0,
  kClientFoundRows = 1U << 1,
  kClientLongFlag = 1U << 2,
  kClientConnectWithDatabase = 1U << 3,
  kClientCompress = 1U << 5,
  kClientLocalFiles = 1U << 7,
  kClientIgnoreSpace = 1U << 8,
  kClientProtocol41 = 1U << 9,
  kClientInteractive = 1U << 10,
  kClientSsl = 1U << 11,
  kClientTransactions = 1U << 13,
  kClientSecureConnection = 1U << 15,
  kClientMultiStatements = 1U << 16,
  kClientMultiResults = 1U << 17,
  kClientPreparedMultiResults = 1U << 18,
  kClientPluginAuth = 1U << 19,
  kClientConnectAttributes = 1U << 20,
  kClientLengthEncodedAuthData = 1U << 21,
  kClientSessionTrack = 1U << 23,
  kClientDeprecateEof = 1U << 24,
  // The handshake carries this one among MariaDB's extended capabilities, in a field of their own.
  kClientExtendedMetadata = 1U << 28,
};

enum StatusFlag : std::uint16_t {
  kStatusInTransaction = 1U << 0,
  kStatusAutocommit = 1U << 1,
  kStatusMoreResults = 1U << 3,
  kStatusCursorExists = 1U << 6,
  kStatusLastRowSent = 1U << 7,
  kStatusNoBackslashEscapes = 1U << 9,
  kStatusOutParameters = 1U << 12,
  kStatusReadOnlyTransaction = 1U << 13,
  kStatusSessionStateChanged = 1U << 14,
  kStatusAnsiQuotes = 1U << 15,
};

enum class Command : std::uint8_t {
  kQuit = 0x01,
  kInitDatabase = 0x02,
  kQuery = 0x03,
  kFieldList = 0x04,
  kStatistics = 0x09,
  kProcessInfo = 0x0a,
  kProcessKill = 0x0c,
  kPing = 0x0e,
  kChangeUser = 0x11,
  kPrepare = 0x16,
  kExecute = 0x17,
  kSendLongData = 0x18,
  kCloseStatement = 0x19,
  kResetStatement = 0x1a,
  kSetOption = 0x1b,
  kFetch = 0x1c,
  kResetConnection = 0x1f,
};

// In the flags of COM_STMT_EXECUTE.
inline constexpr std::uint8_t kReadOnlyCursor = 1;

enum class FieldType : std::uint8_t {
  kDecimal = 0,
  kTiny = 1,
  kShort = 2,
  kLong = 3,
  kFloat = 4,
  kDouble = 5,
  kNull = 6,
  kTimestamp = 7,
  kLongLong = 8,
  kInt24 = 9,
  kDate = 10,
  kTime = 11,
  kDateTime = 12,
  kYear = 13,
  kVarChar = 15,
  kBit = 16,
  kJson = 245,
  kNewDecimal = 246,
  kEnum = 247,
  kSet = 248,
  kTinyBlob = 249,
  kMediumBlob = 250,
  kLongBlob = 251,
  kBlob = 252,
  kVarString = 253,
  kString = 254,
  kGeometry = 255,
};

// The first byte of a reply.
inline constexpr char kOkMarker = '\x00';
inline constexpr char kEofMarker = '\xfe';
inline constexpr char kErrorMarker = '\xff';
inline constexpr char kFileRequestMarker = '\xfb';
// A NULL in a text row.
inline constexpr char kNullMarker = '\xfb';

}  // namespace tenantdb::mysql
