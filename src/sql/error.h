#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <exception>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tenantdb::sql {

// MySQL error numbers in numeric order. SQLSTATEs other than HY000 are listed in error.cpp.
enum class ErrorNumber : std::uint16_t {
  kAutoIncrementOutOfRange = 167,
  kCannotCreateTable = 1005,
  kDatabaseExists = 1007,
  kCannotDropMissingDatabase = 1008,
  kDiskFull = 1021,
  kRenameFailed = 1025,
  kStorageError = 1030,
  kOutOfMemory = 1037,
  kTooManyConnections = 1040,
  kBadHandshake = 1043,
  kDatabaseAccessDenied = 1044,
  kAccessDenied = 1045,
  kNoDatabaseSelected = 1046,
  kUnknownCommand = 1047,
  kColumnCannotBeNull = 1048,
  kUnknownDatabase = 1049,
  kTableExists = 1050,
  kUnknownTable = 1051,
  kAmbiguousColumn = 1052,
  kServerShutdown = 1053,
  kUnknownColumn = 1054,
  kColumnNotInGroupBy = 1055,
  kCannotGroupOn = 1056,
  kIdentifierTooLong = 1059,
  kDuplicateColumnName = 1060,
  kDuplicateKeyName = 1061,
  kDuplicateEntry = 1062,
  kWrongColumnSpecifier = 1063,
  kSyntaxError = 1064,
  kEmptyQuery = 1065,
  kDuplicateTableAlias = 1066,
  kInvalidDefault = 1067,
  kMultiplePrimaryKeys = 1068,
  kTooManyKeys = 1069,
  kTooManyKeyParts = 1070,
  kKeyTooLong = 1071,
  kKeyColumnMissing = 1072,
  kColumnTooLong = 1074,
  kWrongAutoIncrementKey = 1075,
  kWrongFieldTerminators = 1083,
  kWrongPrefixKey = 1089,
  kCannotRemoveAllColumns = 1090,
  kCannotDropColumnOrKey = 1091,
  kUnknownThread = 1094,
  kKillDenied = 1095,
  kNoTablesUsed = 1096,
  kTooManySetMembers = 1097,
  kTableLockedForRead = 1099,
  kTableNotLocked = 1100,
  kWrongDatabaseName = 1102,
  kWrongTableName = 1103,
  kUnknownError = 1105,
  kUnknownTableInClause = 1109,
  kColumnSpecifiedTwice = 1110,
  kInvalidGroupFunctionUse = 1111,
  kTableMustHaveColumns = 1113,
  kTableFull = 1114,
  kUnknownCharset = 1115,
  kTooManyTables = 1116,
  kTooManyColumns = 1117,
  kRowTooLarge = 1118,
  kUnknownUser = 1133,
  kColumnCountMismatch = 1136,
  kCannotReopenTable = 1137,
  kRegexpError = 1139,
  kMixOfGroupFunctionsAndColumns = 1140,
  kNoSuchGrant = 1141,
  kTableAccessDenied = 1142,
  kColumnAccessDenied = 1143,
  kWrongPrivilegeLevel = 1144,
  kNoSuchTable = 1146,
  kPacketTooLarge = 1153,
  kPacketsOutOfOrder = 1156,
  kEngineLacksBlobs = 1163,
  kWrongColumnName = 1166,
  kBlobKeyWithoutLength = 1170,
  kPrimaryKeyCannotBeNull = 1171,
  kTooManyRows = 1172,
  kNoSuchKey = 1176,
  kNoFulltextIndex = 1191,
  kLockOrActiveTransaction = 1192,
  kUnknownSystemVariable = 1193,
  kLockWaitTimeout = 1205,
  kWrongArguments = 1210,
  kDeadlock = 1213,
  kEngineLacksFulltext = 1214,
  kTableHasForeignKeys = 1217,
  kWrongUsage = 1221,
  kUnionColumnCountMismatch = 1222,
  kUserLimitReached = 1226,
  kPrivilegeRequired = 1227,
  kSessionVariable = 1228,
  kGlobalVariable = 1229,
  kWrongValueForVariable = 1231,
  kWrongTypeForVariable = 1232,
  kNotSupported = 1235,
  kReadOnlyVariable = 1238,
  kWrongForeignKey = 1239,
  kOperandColumnCount = 1241,
  kSubqueryReturnsManyRows = 1242,
  kUnknownPreparedStatement = 1243,
  kIllegalReference = 1247,
  kDerivedTableNeedsAlias = 1248,
  kSpatialIndexNullable = 1252,
  kCollationCharsetMismatch = 1253,
  kGroupConcatTruncated = 1260,
  kTooFewFields = 1261,
  kTooManyFields = 1262,
  kNullToNotNull = 1263,
  kOutOfRangeForColumn = 1264,
  kDataTruncated = 1265,
  kOtherEngineUsed = 1266,
  kIllegalMixOfTwoCollations = 1267,
  kIllegalMixOfThreeCollations = 1270,
  kIllegalMixOfCollations = 1271,
  kUnknownCollation = 1273,
  kWrongIndexName = 1280,
  kColumnNotFulltext = 1283,
  kUnknownStorageEngine = 1286,
  kNotUpdatable = 1288,
  kDuplicateMember = 1291,
  kTruncatedWrongValue = 1292,
  kInvalidOnUpdate = 1294,
  kNotPreparable = 1295,
  kCascadeTooDeep = 1296,
  kUnknownTimeZone = 1298,
  kInvalidTimestamp = 1299,
  kInvalidCharacterString = 1300,
  kResultExceedsPacket = 1301,
  kNestedRoutineCreation = 1303,
  kRoutineExists = 1304,
  kRoutineOrSavepointMissing = 1305,
  kUnknownLabel = 1308,
  kLabelRedefined = 1309,
  kLabelMismatch = 1310,
  kCannotReturnResultSet = 1312,
  kReturnOutsideFunction = 1313,
  kNotAllowedInProgram = 1314,
  kQueryInterrupted = 1317,
  kWrongRoutineArgumentCount = 1318,
  kUndefinedCondition = 1319,
  kFunctionLacksReturn = 1320,
  kFunctionEndedWithoutReturn = 1321,
  kCursorWithInto = 1323,
  kUndefinedCursor = 1324,
  kCursorAlreadyOpen = 1325,
  kCursorNotOpen = 1326,
  kUndeclaredVariable = 1327,
  kWrongFetchCount = 1328,
  kNoRowsFetched = 1329,
  kDuplicateParameter = 1330,
  kDuplicateVariable = 1331,
  kDuplicateCondition = 1332,
  kDuplicateCursor = 1333,
  kNotAllowedInFunction = 1336,
  kVariableAfterCursor = 1337,
  kCursorAfterHandler = 1338,
  kCaseNotFound = 1339,
  kViewNoExplain = 1345,
  kWrongObjectType = 1347,
  kColumnNotUpdatable = 1348,
  kVariableInDefinition = 1351,
  kViewUsesTemporaryTable = 1352,
  kViewColumnCountMismatch = 1353,
  kViewInvalid = 1356,
  kNestedRoutineChange = 1357,
  kTriggerExists = 1359,
  kNoSuchTrigger = 1360,
  kTriggerOnTemporaryTable = 1361,
  kTriggerCannotChangeRow = 1362,
  kTriggerLacksRow = 1363,
  kNoDefaultForColumn = 1364,
  kDivisionByZero = 1365,
  kWrongValueForColumn = 1366,
  kIllegalValueForType = 1367,
  kCheckOptionOnReadOnlyView = 1368,
  kCheckOptionFailed = 1369,
  kRoutineAccessDenied = 1370,
  kPasswordHashFormat = 1372,
  kTooManyParameters = 1390,
  kKeyPartZero = 1391,
  kCannotDeleteFromJoinView = 1395,
  kUserOperationFailed = 1396,
  kDataTooLong = 1406,
  kBadSqlState = 1407,
  kWrongValueForFunction = 1411,
  kTableDefinitionChanged = 1412,
  kDuplicateHandler = 1413,
  kArgumentNotVariable = 1414,
  kResultSetInFunction = 1415,
  kInvalidGeometry = 1416,
  kCommitInFunction = 1422,
  kRecursiveFunction = 1424,
  kScaleTooBig = 1425,
  kPrecisionTooBig = 1426,
  kScaleExceedsPrecision = 1427,
  kTriggerInWrongDatabase = 1435,
  kNestingTooDeep = 1436,
  kDisplayWidthTooBig = 1439,
  kDatetimeOverflow = 1441,
  kTableUsedByInvoker = 1442,
  kAutocommitInFunction = 1445,
  kUnknownDefiner = 1449,
  kRowIsReferenced = 1451,
  kNoReferencedRow = 1452,
  kRecursionDepthExceeded = 1456,
  kWrongRoutineName = 1458,
  kTooManyPreparedStatements = 1461,
  kViewRecursion = 1462,
  kAutoIncrementReadFailed = 1467,
  kStringTooLong = 1470,
  kNotInsertable = 1471,
  kWrongValue = 1525,
  kEventExists = 1537,
  kNoSuchEvent = 1539,
  kWrongEventInterval = 1542,
  kEventEndsBeforeStart = 1543,
  kPastEventDisabled = 1544,
  kSameEventName = 1551,
  kDropIndexUsedByForeignKey = 1553,
  kTransactionInProgress = 1568,
  kNestedEventBody = 1576,
  kWrongParameterCount = 1582,
  kWrongFunctionParameters = 1583,
  kPastEventDropped = 1588,
  kPastEventUnchanged = 1589,
  kCommentTooLong = 1629,
  kDuplicateSignalItem = 1641,
  kSignalWarning = 1642,
  kSignalNotFound = 1643,
  kSignalException = 1644,
  kResignalOutsideHandler = 1645,
  kSignalNeedsSqlState = 1646,
  kSignalItemTruncated = 1647,
  kSignalItemTooLong = 1648,
  kUnknownLocale = 1649,
  kValueOutOfRange = 1690,
  kTruncateReferencedTable = 1701,
  kMultiUpdateKeyConflict = 1706,
  kInvalidConditionNumber = 1758,
  kReadOnlyTransaction = 1792,
  kOnlineLogTooBig = 1799,
  kDuplicateConstraintName = 1826,
  kForeignKeyColumnDrop = 1828,
  kReferencedColumnDrop = 1829,
  kForeignKeyColumnNotNull = 1830,
  kForeignKeyColumnChange = 1832,
  kReferencedColumnChange = 1833,
  kReferencedRowsDropped = 1834,
  kMalformedPacket = 1835,
  kAlterNotSupported = 1846,
  kExpressionNotAllowed = 1901,
  kForeignKeyOnGeneratedColumn = 1905,
  kGeneratedColumnValueIgnored = 1906,
  kDataOverflow = 1916,
  kBadData = 1918,
  kConnectionKilled = 1927,
  kRecursionLimitReached = 1931,
  kBadBase64Data = 1958,
  kIsView = 1965,
  kDefinitionTooLarge = 1967,
  kStatementTimeout = 1969,
  kSubqueryNotAllowed = 1970,
  kCannotConvertCharacter = 1977,
  kUnsupportedSpatialArgument = 3034,
  kCoordinateOutOfRange = 3048,
  kInvalidJsonText = 3141,
  kExpressionIndexOnAutoIncrement = 3754,
  kExpressionInPrimaryKey = 3756,
  kExpressionIndexOnLargeObject = 3757,
  kExpressionInFulltextIndex = 3759,
  kExpressionIndexOnColumn = 3762,
  kWrongCommonTableColumnCount = 4002,
  kTooManyCommonTables = 4003,
  kDuplicateCommonTable = 4004,
  kRecursionWithoutAnchor = 4005,
  kUnknownWindow = 4009,
  kWindowFunctionMisplaced = 4015,
  kConstraintFailed = 4025,
  kUninitializedColumnReference = 4029,
  kAdjacentTriggerMissing = 4031,
  kJsonSyntax = 4038,
  kJsonPathSyntax = 4042,
  kJsonOneOrAll = 4046,
  kJsonPathEmpty = 4051,
  kWrongCursorArgumentCount = 4059,
  kIllegalOperandTypes = 4078,
  kIllegalOperandType = 4079,
  kUnknownSequence = 4091,
  kUnknownView = 4092,
  kValuesRowLengthMismatch = 4099,
};

std::string_view get_sql_state(ErrorNumber number);

inline constexpr std::string_view kNoRowsMessage =
    "No data - zero rows fetched, selected, or processed";

// What SIGNAL sets and GET DIAGNOSTICS reads. The last two belong to a statement, not a condition.
enum class DiagnosticsItem : std::uint8_t {
  kSqlState,
  kClassOrigin,
  kSubclassOrigin,
  kConstraintCatalog,
  kConstraintSchema,
  kConstraintName,
  kCatalogName,
  kSchemaName,
  kTableName,
  kColumnName,
  kCursorName,
  kMessageText,
  kErrorNumber,
  kConditionCount,
  kRowCount,
};

// The items before kMessageText, of a condition that SIGNAL has raised; otherwise it is empty.
using SignalItems = std::vector<std::string>;

// The only exception that sql/ throws. It is caught at the Session boundary.
class SqlError : public std::exception {
 public:
  SqlError(ErrorNumber number, std::string message, SignalItems signal_items = {})
      : number_(number), message_(std::move(message)), signal_items_(std::move(signal_items)) {}

  ErrorNumber number() const { return number_; }
  const std::string& message() const { return message_; }
  const SignalItems& get_signal_items() const { return signal_items_; }
  const char* what() const noexcept override { return message_.c_str(); }

 private:
  ErrorNumber number_;
  std::string message_;
  SignalItems signal_items_;
};

[[noreturn]] void throw_formatted_error(ErrorNumber number, fmt::string_view format,
                                        fmt::format_args arguments);

template <typename... Arguments>
[[noreturn]] void throw_error(ErrorNumber number, fmt::format_string<const Arguments&...> format,
                              const Arguments&... arguments) {
  throw_formatted_error(number, format, fmt::make_format_args(arguments...));
}

// Throws error 1235, which names `feature`.
[[noreturn]] void throw_not_supported(std::string_view feature);

enum class Severity : std::uint8_t { kNote, kWarning, kError };

struct Condition {
  std::string_view get_sql_state() const {
    return signal_items.empty() ? sql::get_sql_state(number) : signal_items.front();
  }

  Severity severity;
  ErrorNumber number;
  std::string message;
  SignalItems signal_items;
};

// The conditions that one statement raised, as SHOW WARNINGS lists them.
class Diagnostics {
 public:
  static constexpr std::size_t kMaxStoredConditions = 64;

  void add(Severity severity, ErrorNumber number, std::string message) {
    add({severity, number, std::move(message)});
  }
  void add(Condition condition) {
    if (conditions_.size() < kMaxStoredConditions) {
      conditions_.push_back(std::move(condition));
    }
    ++count_;
  }
  void clear() {
    conditions_.clear();
    count_ = 0;
  }

  // Restores the count of a copy. Requires: count >= conditions().size().
  void set_count(std::uint64_t count) { count_ = count; }

  const std::vector<Condition>& conditions() const { return conditions_; }
  // Includes the conditions beyond kMaxStoredConditions.
  std::uint64_t count() const { return count_; }

 private:
  std::vector<Condition> conditions_;
  std::uint64_t count_ = 0;
};

}  // namespace tenantdb::sql
