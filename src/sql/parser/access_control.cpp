// Logins and grants.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>
#include <string>

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

std::string_view parse_password_hash(TokenStream& tokens) {
  return tokens.get_token().type == TokenType::kHexNumber ? tokens.read_contents()
                                                          : tokens.read_string();
}

// PASSWORD('text') or a hash.
void parse_password_or_hash(TokenStream& tokens, ast::UserSpecification& specification) {
  if (tokens.accept("PASSWORD", "(")) {
    specification.password = tokens.read_string();
    tokens.expect(")");
  } else {
    specification.password_hash = parse_password_hash(tokens);
  }
}

// After IDENTIFIED WITH.
void parse_plugin(TokenStream& tokens, ast::UserSpecification& specification) {
  const std::string_view plugin = tokens.to_lower_case(tokens.read_name());
  if (plugin != "mysql_native_password") {
    throw_not_supported(std::string("authentication plugin ").append(plugin));
  }
  if (tokens.accept("BY")) {
    specification.password = tokens.read_string();
  } else if (tokens.accept_any({"AS", "USING"})) {
    parse_password_or_hash(tokens, specification);
  } else {
    specification.password = "";
  }
}

ast::UserSpecification parse_user_specification(TokenStream& tokens) {
  ast::UserSpecification specification{parse_user_name(tokens)};
  if (tokens.accept("IDENTIFIED", "BY", "PASSWORD")) {
    specification.password_hash = parse_password_hash(tokens);
  } else if (tokens.accept("IDENTIFIED", "BY")) {
    specification.password = tokens.read_string();
  } else if (tokens.accept("IDENTIFIED")) {
    tokens.expect_any({"WITH", "VIA"});
    parse_plugin(tokens, specification);
  }
  return specification;
}

// After PASSWORD EXPIRE.
void parse_password_expiry(TokenStream& tokens, ast::LoginOptions& options) {
  if (tokens.accept_any({"DEFAULT", "NEVER"})) {
    options.password_lifetime_days = 0;
  } else if (tokens.accept("INTERVAL")) {
    options.password_lifetime_days =
        std::min<std::uint64_t>(tokens.read_unsigned(), std::numeric_limits<std::uint16_t>::max());
    tokens.expect("DAY");
  } else {
    options.expires_password = true;
  }
}

// After WITH. A resource limit must be 0, which is unlimited. Returns whether GRANT OPTION occurs.
bool parse_resource_options(TokenStream& tokens, bool allows_grant_option) {
  bool has_grant_option = false;
  while (true) {
    if (allows_grant_option && tokens.accept("GRANT", "OPTION")) {
      has_grant_option = true;
    } else if (!tokens.accept_any({"MAX_QUERIES_PER_HOUR", "MAX_UPDATES_PER_HOUR",
                                   "MAX_CONNECTIONS_PER_HOUR", "MAX_USER_CONNECTIONS"})) {
      tokens.reject_any({"MAX_STATEMENT_TIME"}, "login option ");
      return has_grant_option;
    } else if (tokens.read_unsigned() != 0) {
      throw_not_supported("resource limits of a login");
    }
  }
}

// Returns whether the options include WITH GRANT OPTION.
bool parse_login_options(TokenStream& tokens, ast::LoginOptions& options,
                         bool allows_grant_option = false) {
  if (tokens.accept("REQUIRE")) {
    tokens.reject_any({"X509", "CIPHER", "ISSUER", "SUBJECT"}, "REQUIRE ");
    options.requires_tls = tokens.is_at("SSL");
    tokens.expect_any({"SSL", "NONE"});
  }
  const bool has_grant_option =
      tokens.accept("WITH") && parse_resource_options(tokens, allows_grant_option);
  while (true) {
    if (tokens.accept("ACCOUNT")) {
      options.is_locked = tokens.is_at("LOCK");
      tokens.expect_any({"LOCK", "UNLOCK"});
    } else if (tokens.accept("PASSWORD", "EXPIRE")) {
      parse_password_expiry(tokens, options);
    } else if (!tokens.accept("PASSWORD", "HISTORY", "DEFAULT") &&
               !tokens.accept("PASSWORD", "REUSE", "INTERVAL", "DEFAULT") &&
               !tokens.accept("PASSWORD", "REQUIRE", "CURRENT", "DEFAULT")) {
      tokens.reject_any({"PASSWORD"}, "login option ");
      return has_grant_option;
    }
  }
}

std::string_view parse_privilege(TokenStream& tokens) {
  std::string name;
  while (tokens.get_token().type == TokenType::kWord && !tokens.is_at_any({"ON", "TO", "FROM"})) {
    name.append(name.empty() ? "" : " ").append(tokens.read_contents());
  }
  if (name.empty()) {
    tokens.throw_syntax_error();
  }
  if (tokens.is_at("(")) {
    throw_not_supported("column privileges");
  }
  absl::AsciiStrToUpper(&name);
  return name == "ALL PRIVILEGES" ? "ALL" : tokens.copy_text(name);
}

// After ON.
void parse_grant_level(TokenStream& tokens, ast::Grant& grant) {
  tokens.reject_any({"FUNCTION", "PROCEDURE", "PACKAGE"}, "privileges on a ");
  tokens.accept("TABLE");
  if (tokens.accept("*", ".", "*")) {
    grant.level = ast::Grant::Level::kAccount;
    return;
  }
  grant.level = ast::Grant::Level::kDatabase;
  if (tokens.accept("*")) {
    return;
  }
  grant.database = tokens.read_identifier();
  if (!tokens.accept(".", "*")) {
    throw_not_supported("table privileges");
  }
}

}  // namespace

ast::UserName parse_user_name(TokenStream& tokens) {
  ast::UserName user;
  if (tokens.accept("CURRENT_USER") || tokens.accept("USER", "(", ")")) {
    tokens.accept("(", ")");
    return user;
  }
  user.name = tokens.is_at_string() ? tokens.read_string() : tokens.read_identifier();
  if (user.name.empty()) {
    throw_not_supported("anonymous logins");
  }
  if (tokens.get_token().type == TokenType::kUserVariable) {
    user.host = tokens.to_lower_case(tokens.read_user_variable());
  }
  return user;
}

ast::Statement& parse_create_user(TokenStream& tokens, bool or_replace) {
  auto& create = tokens.create<ast::CreateUser>();
  create.or_replace = or_replace;
  create.if_not_exists = accept_if_not_exists(tokens);
  create.users = tokens.read_list(parse_user_specification);
  parse_login_options(tokens, create.options);
  return create;
}

ast::Statement& parse_alter_user(TokenStream& tokens) {
  auto& alter = tokens.create<ast::AlterUser>();
  alter.if_exists = accept_if_exists(tokens);
  alter.users = tokens.read_list(parse_user_specification);
  parse_login_options(tokens, alter.options);
  return alter;
}

ast::Statement& parse_drop_user(TokenStream& tokens) {
  auto& drop = tokens.create<ast::DropUser>();
  drop.if_exists = accept_if_exists(tokens);
  drop.users = tokens.read_list(parse_user_name);
  return drop;
}

ast::Statement& parse_set_password(TokenStream& tokens) {
  ast::UserSpecification specification;
  if (tokens.accept("FOR")) {
    specification.user = parse_user_name(tokens);
  }
  tokens.expect("=");
  parse_password_or_hash(tokens, specification);
  auto& alter = tokens.create<ast::AlterUser>();
  alter.users = tokens.copy_list(&specification, 1);
  return alter;
}

ast::Statement& parse_grant(TokenStream& tokens, bool is_revoke) {
  tokens.reject_any({"PROXY"}, "GRANT ");
  auto& grant = tokens.create<ast::Grant>();
  grant.is_revoke = is_revoke;
  grant.privileges = tokens.read_list(parse_privilege);
  if (tokens.accept("ON")) {
    parse_grant_level(tokens, grant);
  } else if (is_revoke && grant.privileges.front() == "ALL") {
    grant.level = ast::Grant::Level::kEverywhere;
  } else {
    throw_not_supported("roles");
  }
  tokens.expect(is_revoke ? "FROM" : "TO");
  grant.users = tokens.read_list(parse_user_specification);
  if (!is_revoke && parse_login_options(tokens, grant.options, /*allows_grant_option=*/true)) {
    ListBuilder<std::string_view> privileges(grant.privileges.begin(), grant.privileges.end());
    privileges.push_back("GRANT OPTION");
    grant.privileges = tokens.copy_list(privileges);
  }
  return grant;
}

}  // namespace tenantdb::sql::grammar
