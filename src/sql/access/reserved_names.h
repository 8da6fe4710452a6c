#pragma once

#include <algorithm>
#include <string_view>

namespace tenantdb::sql {

// Whether clients or administration tools log in under `name` when they are given none. A login's
// name selects its account, so the holder of such a name would receive other people's statements.
inline bool is_reserved_login_name(std::string_view name) {
  constexpr std::string_view kNames[] = {
      // The administrators of MariaDB, MySQL and hosting panels.
      "root", "mysql", "mariadb", "mariadb.sys", "mysql.sys", "mysql.session", "mysql.infoschema",
      "debian-sys-maint", "admin", "da_admin", "phpmyadmin", "pma",
      // A client's default is its operating system user, or ODBC on Windows.
      "www-data", "apache", "nginx", "httpd", "wwwrun", "nobody", "daemon", "ubuntu", "debian",
      "centos", "ec2-user", "Administrator", "ODBC"};
  return std::ranges::count(kNames, name) != 0;
}

}  // namespace tenantdb::sql
