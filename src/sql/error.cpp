#include "sql/error.h"

#include <algorithm>
#include <initializer_list>

namespace tenantdb::sql {
namespace {

struct SqlStateGroup {
  std::string_view state;
  std::initializer_list<std::uint16_t> numbers;
};

const SqlStateGroup kSqlStates[] = {
    {"01000", {1261, 1262, 1265, 1642}},
    {"02000", {1329, 1643}},
    {"08004", {1040, 1251}},
    {"08S01", {1043, 1047, 1053, 1153, 1156}},
    {"0A000", {1312, 1314, 1336, 1415}},
    {"0K000", {1645}},
    {"20000", {1339}},
    {"21000", {1222, 1241, 1242}},
    {"21S01", {1136}},
    {"22001", {1406}},
    {"22003", {167, 1264, 1416, 1690, 1916}},
    {"22004", {1138, 1263}},
    {"22007", {1292, 1366, 1367}},
    {"22008", {1441}},
    {"22012", {1365}},
    {"22032", {3141}},
    {"23000", {1022, 1048, 1052, 1062, 1169, 1216, 1217, 1451, 1452, 1761, 1762, 4025}},
    {"24000", {1325, 1326}},
    {"25001", {1568}},
    {"25006", {1792}},
    {"28000", {1045, 1133}},
    {"2F003", {1303}},
    {"2F005", {1321}},
    {"35000", {1758}},
    {"3D000", {1046}},
    {"40001", {1213}},
    {"42000", {1044, 1049, 1055, 1056, 1059, 1061, 1063, 1064, 1065, 1066, 1067, 1068, 1069, 1070,
               1071, 1072, 1074, 1075, 1090, 1091, 1102, 1103, 1110, 1113, 1115, 1118, 1139, 1140,
               1141, 1142, 1143, 1149, 1163, 1166, 1170, 1171, 1172, 1176, 1226, 1227, 1231, 1232,
               1234, 1235, 1239, 1248, 1250, 1252, 1253, 1280, 1286, 1304, 1305, 1308, 1309, 1310,
               1313, 1318, 1319, 1320, 1323, 1324, 1327, 1330, 1331, 1332, 1333, 1337, 1338, 1370,
               1407, 1413, 1414, 1425, 1426, 1427, 1439, 1458, 1461, 1582, 1641, 1701, 4059}},
    {"42S01", {1050}},
    {"42S02", {1051, 1109, 1146, 1965, 4091, 4092}},
    {"42S21", {1060}},
    {"42S22", {1054, 1247}},
    {"44000", {1369}},
    {"70100", {1317, 1927, 1969}},
    {"HY001", {1037}},
};

}  // namespace

std::string_view get_sql_state(ErrorNumber number) {
  for (const SqlStateGroup& group : kSqlStates) {
    if (std::ranges::count(group.numbers, static_cast<std::uint16_t>(number)) != 0) {
      return group.state;
    }
  }
  return "HY000";
}

void throw_formatted_error(ErrorNumber number, fmt::string_view format,
                           fmt::format_args arguments) {
  throw SqlError(number, fmt::vformat(format, arguments));
}

void throw_not_supported(std::string_view feature) {
  throw_error(ErrorNumber::kNotSupported, "This version of tenantdb doesn't yet support '{}'",
              feature);
}

}  // namespace tenantdb::sql
