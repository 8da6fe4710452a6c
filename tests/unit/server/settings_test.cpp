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
  EXPECT_EQ(parse_byte_count("64M").value(), 64U << 20);
  EXPECT_EQ(parse_byte_count("2GB").value(), 2'000'000'000U);
  EXPECT_EQ(parse_byte_count("1.5GiB").value(), 1536U << 20);
  EXPECT_EQ(parse_byte_count("0.3 GB").value(), 300'000'000U);
  for (const char* text : {"", "GiB", "-1", "1.5", "nanGiB", "1e3", "1,5GiB", "1Gbit", "9000000TiB",
                           "99999999999999999999"}) {
    EXPECT_FALSE(parse_byte_count(text).ok()) << text;
  }
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("1.5S").value(), 1500ms);
  EXPECT_EQ(parse_duration("0").value(), 0s);
  EXPECT_EQ(parse_duration("7d").value(), 168h);
  EXPECT_EQ(parse_duration("1w1.5d").value(), 204h);
  EXPECT_EQ(parse_duration(" 2 Hours 10 min ").value(), 130min);
  for (const char* text :
       {"", "5", "d", "1h30", "1 2s", "1mo", "1y", "1,5s", "-1s", "inf", "9999999h"}) {
    EXPECT_FALSE(parse_duration(text).ok()) << text;
  }
}

TEST(UnitsTest, ATimeNeedsAZone) {
  for (const char* text :
       {"2031-05-04T14:02:00Z", "2031-05-04 16:02 +02:00", "2031-05-04T14:02Z",
        "2031-05-04 14:02:00Z", "2031-05-04 14:02 UTC", "2031-05-04T14:02:00 gmt"}) {
    EXPECT_EQ(format_time(parse_time(text).value()), "2031-05-04T14:02:00.000000Z");
  }
  EXPECT_FALSE(parse_time("2031-05-04 14:02:00").ok());
}

TEST(UnitsTest, ATimeOfDayIsTodayInItsZone) {
  const WallTime now = parse_time("2031-05-04T23:30:00Z").value();
  for (const auto& [text, expected] : {std::pair("14:02 UTC", "2031-05-04T14:02:00.000000Z"),
                                       {"01:15:07 +02:00", "2031-05-04T23:15:07.000000Z"},
                                       {"9:00 -05:00", "2031-05-04T14:00:00.000000Z"},
                                       {"2030-01-02 03:04Z", "2030-01-02T03:04:00.000000Z"}}) {
    EXPECT_EQ(format_time(parse_time_or_time_of_day(text, now).value()), expected);
  }
  for (const char* text :
       {"", "UTC", "14:02", "14:02 CST", "2:02 pm UTC", "04/05/2031 14:02 UTC"}) {
    EXPECT_FALSE(parse_time_or_time_of_day(text, now).ok()) << text;
  }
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
