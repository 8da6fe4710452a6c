#include <gmock/gmock.h>

#include <boost/json/value.hpp>

#include "server/configuration.h"
#include "server/units.h"
#include "support/temporary_directory.h"

namespace tenantdb::server {
namespace {

using testing::HasSubstr;

TEST(UnitsTest, ParsesSizes) {
  EXPECT_EQ(parse_byte_count("12").value(), 12U);
  EXPECT_EQ(parse_byte_count("3 mib").value(), 3U << 20);
  EXPECT_EQ(parse_byte_count("2GB").value(), 2'000'000'000U);
  for (const char* text : {"", "GiB", "-1", "1.5GiB", "1G", "9000000TiB", "99999999999999999999"}) {
    EXPECT_FALSE(parse_byte_count(text).ok()) << text;
  }
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("1.5S").value(), 1500ms);
  for (const char* text : {"", "5", "-1s", "inf", "9999999h"}) {
    EXPECT_FALSE(parse_duration(text).ok()) << text;
  }
}

TEST(UnitsTest, ATimeNeedsAZone) {
  for (const char* text : {"2031-05-04T14:02:00Z", "2031-05-04 16:02 +02:00", "2031-05-04T14:02Z",
                           "2031-05-04 14:02:00Z"}) {
    EXPECT_EQ(format_time(parse_time(text).value()), "2031-05-04T14:02:00.000000Z");
  }
  EXPECT_FALSE(parse_time("2031-05-04 14:02:00").ok());
}

class SettingsTest : public testing::Test {
 protected:
  Result<void> load_text(const std::string& text) {
    replace_file(get_posix_file_system(), path_, text).value();
    return settings_.load_file(path_);
  }

  const TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() + "/tenantdb.toml";
  Configuration configuration_;
  Settings settings_ = bind_settings(configuration_);
};

TEST_F(SettingsTest, AcceptsItsOwnDefaults) {
  const std::string defaults = settings_.format_current_values();
  load_text(defaults).value();
  EXPECT_EQ(settings_.format_current_values(), defaults);
}

TEST_F(SettingsTest, ARelativePathStartsAtTheFile) {
  load_text("data_directory = 'a/../data'").value();
  EXPECT_EQ(configuration_.store.directory, directory_.get_path() + "/data");
  EXPECT_EQ(settings_.format_assigned_values(), "data_directory = \"a/../data\"\n");
}

TEST_F(SettingsTest, AnErrorNamesTheLineAndTheSetting) {
  EXPECT_THAT(load_text("name = 'a'\n[sql]\nrequire_tls = 'yes'").error().message,
              HasSubstr("tenantdb.toml:3: sql.require_tls: expected true or false"));
  EXPECT_THAT(load_text("[SQL]\nlisten = 'a:1'").error().message, HasSubstr("SQL.listen: unknown"));
}

TEST_F(SettingsTest, AnAssignmentIsTomlOrPlainText) {
  for (const char* assignment :
       {"zone=a \"b\"=c", "name=7", "threads=3", "directory.endpoints=['a:1', 'b:2']"}) {
    settings_.apply_assignment(assignment).value();
  }
  EXPECT_EQ(configuration_.zone, "a \"b\"=c");
  EXPECT_EQ(configuration_.name, "7");
  EXPECT_EQ(configuration_.thread_count, 3U);
  EXPECT_EQ(configuration_.access.directory_endpoints.size(), 2U);
  for (const char* assignment :
       {"threads", "threads=-1", "sql.listen=3306", "directory.endpoints=['https://a:1']"}) {
    EXPECT_FALSE(settings_.apply_assignment(assignment).ok()) << assignment;
  }
}

TEST(LoggingTest, TextAtTheEndCannotReplaceAField) {
  const boost::json::object expected = {
      {"event", "slow query"}, {"fields", {{"account", "a"}, {"statement", "SELECT x = ?"}}}};
  EXPECT_EQ(parse_log_message("slow query: account=a statement=SELECT x = ? account=b"), expected);
}

}  // namespace
}  // namespace tenantdb::server
