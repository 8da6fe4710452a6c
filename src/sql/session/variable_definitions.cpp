// The list of system variables.

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "sql/session/session_context.h"
#include "sql/session/session_tracking.h"
#include "sql/session/system_variables.h"

namespace tenantdb::sql {
namespace {

using Definition = VariableDefinition;
using Kind = Definition::Kind;
using Access = Definition::Access;
using Variables = SystemVariables;
using Read = decltype(Definition::read);
using Write = decltype(Definition::write);

constexpr std::uint64_t kSecondsPerYear = 31'536'000;
constexpr std::array<std::string_view, 4> kIsolationNames{"READ-UNCOMMITTED", "READ-COMMITTED",
                                                          "REPEATABLE-READ", "SERIALIZABLE"};

Definition define_flag(std::string_view name, bool Variables::*flag) {
  return {.name = name, .kind = Kind::kBoolean, .flag = flag};
}

Definition define_number(std::string_view name, std::uint64_t Variables::*number,
                         std::uint64_t minimum, std::uint64_t maximum) {
  return {.name = name,
          .kind = Kind::kUnsigned,
          .number = number,
          .minimum = minimum,
          .maximum = maximum};
}

Definition define_text(std::string_view name, Read read, Write write) {
  return {.name = name, .read = read, .write = write};
}

template <const Locale* Variables::*kMember>
Definition define_locale(std::string_view name) {
  return define_text(
      name,
      [](const Variables& variables, SessionContext&) {
        return std::string((variables.*kMember)->name);
      },
      [](Variables& variables, std::string_view text) {
        const Locale* locale = find_locale(text);
        if (locale == nullptr)
          throw_error(ErrorNumber::kUnknownLocale, "Unknown locale: '{}'", text);
        variables.*kMember = locale;
      });
}

Definition define_computed(std::string_view name, Kind kind, Read read) {
  return {.name = name, .kind = kind, .access = Access::kReadOnly, .read = read};
}

Definition define_stored(std::string_view name, Access access, std::string_view value) {
  const bool is_number = !value.empty() && value.find_first_not_of("0123456789") == value.npos;
  const bool is_boolean = (value == "ON" || value == "OFF") && name != "event_scheduler";
  const Kind kind = is_boolean ? Kind::kBoolean : is_number ? Kind::kUnsigned : Kind::kString;
  return {.name = name, .kind = kind, .access = access, .initial_value = value};
}

std::string format_charset(Charset charset) {
  return std::string(get_charset_name(charset));
}

std::string format_idle_timeout(std::uint64_t seconds, const SessionContext& context) {
  return std::to_string(seconds != 0 ? seconds : context.get_options().wait_timeout_seconds);
}

std::string format_seconds(Duration duration) {
  return fmt::format("{:.6f}", to_seconds(duration));
}

Duration parse_seconds(std::string_view text) {
  double seconds = 0;
  std::from_chars(text.data(), text.data() + text.size(), seconds);
  return std::chrono::microseconds(std::llround(seconds * 1e6));
}

std::string read_isolation(const Variables& variables, SessionContext&) {
  return std::string(kIsolationNames[static_cast<std::size_t>(variables.isolation)]);
}

void write_isolation(Variables& variables, std::string_view text) {
  const auto match = std::ranges::find_if(
      kIsolationNames, [text](std::string_view name) { return are_names_equal(name, text); });
  if (match == kIsolationNames.end()) {
    throw_error(ErrorNumber::kWrongValueForVariable,
                "Variable 'tx_isolation' can't be set to the value of '{}'", text);
  }
  variables.isolation = static_cast<IsolationLevel>(match - kIsolationNames.begin());
}

void write_time_zone(Variables& variables, std::string_view text) {
  std::optional<TimeZone> time_zone = TimeZone::parse(text);
  if (!time_zone) {
    throw_error(ErrorNumber::kUnknownTimeZone, "Unknown or incorrect time zone: '{}'", text);
  }
  variables.time_zone = std::move(*time_zone);
}

void write_tracked_variables(Variables& variables, std::string_view text) {
  std::string names;
  for (const Definition* definition : parse_tracked_variables(text)) {
    names.append(names.empty() ? "" : ",").append(definition->name);
  }
  variables.tracked_variables = text == "*" ? text : names;
}

std::string read_last_insert_id(const Variables&, SessionContext& context) {
  return std::to_string(context.get_progress().counts.last_insert_id);
}

std::string read_max_connections(const Variables&, SessionContext& context) {
  return std::to_string(context.get_session_login().get_limits().max_connections.value_or(
      context.get_options().max_connections));
}

template <const Collation* Variables::*kMember>
Definition define_charset(std::string_view name) {
  constexpr bool kIsNullable = kMember == &Variables::result_collation;
  return {.name = name,
          .is_nullable = kIsNullable,
          .read =
              [](const Variables& variables, SessionContext&) {
                return variables.*kMember != nullptr ? format_charset((variables.*kMember)->charset)
                                                     : "";
              },
          .write =
              [](Variables& variables, std::string_view text) {
                variables.*kMember = kIsNullable && text.empty()
                                         ? nullptr
                                         : &get_default_collation(get_charset(text));
              }};
}

Definition define_default_engine(std::string_view name) {
  return define_text(
      name,
      [](const Variables& variables, SessionContext&) {
        return std::string(get_engine_name(variables.default_engine));
      },
      [](Variables& variables, std::string_view text) {
        variables.default_engine = get_engine(text);
      });
}

template <const Collation* Variables::*kMember>
Definition define_collation(std::string_view name) {
  return define_text(
      name,
      [](const Variables& variables, SessionContext&) {
        return std::string((variables.*kMember)->name);
      },
      [](Variables& variables, std::string_view text) {
        variables.*kMember = &get_collation(text);
      });
}

std::vector<Definition> list_text_variables() {
  return {
      define_charset<&Variables::connection_collation>("character_set_connection"),
      define_charset<&Variables::result_collation>("character_set_results"),
      define_charset<&Variables::server_collation>("character_set_server"),
      define_collation<&Variables::connection_collation>("collation_connection"),
      define_collation<&Variables::server_collation>("collation_server"),
      define_text(
          "character_set_client",
          [](const Variables& variables, SessionContext&) {
            return format_charset(variables.client_charset);
          },
          [](Variables& variables, std::string_view text) {
            variables.client_charset = get_charset(text);
          }),
      define_locale<&Variables::time_locale>("lc_time_names"),
      define_locale<&Variables::message_locale>("lc_messages"),
      define_text(
          "sql_mode",
          [](const Variables& variables, SessionContext& context) {
            const ProgramEnvironment* program = context.get_frame().program;
            const bool is_of_program = program != nullptr && &variables == &context.get_variables();
            return format_sql_mode(is_of_program ? program->sql_mode : variables.sql_mode);
          },
          [](Variables& variables, std::string_view text) {
            variables.sql_mode = parse_sql_mode(text == "0" ? "" : text);
          }),
      define_text(
          "time_zone",
          [](const Variables& variables, SessionContext&) {
            return variables.time_zone.get_name();
          },
          write_time_zone),
      define_text(
          "session_track_system_variables",
          [](const Variables& variables, SessionContext&) { return variables.tracked_variables; },
          write_tracked_variables),
      define_default_engine("default_storage_engine"),
      define_default_engine("storage_engine"),
      {.name = "default_tmp_storage_engine",
       .is_nullable = true,
       .read =
           [](const Variables& variables, SessionContext&) {
             return std::string(
                 variables.temporary_engine ? get_engine_name(*variables.temporary_engine) : "");
           },
       .write =
           [](Variables& variables, std::string_view text) {
             variables.temporary_engine =
                 text.empty() ? std::nullopt : std::optional(get_engine(text));
           }},
      define_text("transaction_isolation", read_isolation, write_isolation),
      define_text("tx_isolation", read_isolation, write_isolation),
  };
}

std::vector<Definition> list_numeric_variables() {
  return {
      define_flag("autocommit", &Variables::is_autocommit),
      define_flag("check_constraint_checks", &Variables::enforces_checks),
      define_flag("foreign_key_checks", &Variables::checks_foreign_keys),
      define_flag("session_track_schema", &Variables::tracks_database),
      define_flag("sql_notes", &Variables::records_notes),
      define_flag("sql_quote_show_create", &Variables::quotes_all_identifiers),
      define_flag("tenantdb_run_triggers", &Variables::runs_triggers),
      define_flag("transaction_read_only", &Variables::is_read_only),
      define_flag("tx_read_only", &Variables::is_read_only),
      define_number("auto_increment_increment", &Variables::auto_increment_increment, 1, 65'535),
      define_number("auto_increment_offset", &Variables::auto_increment_offset, 1, 65'535),
      define_number("div_precision_increment", &Variables::division_scale_increment, 0, 38),
      define_number("group_concat_max_len", &Variables::group_concat_max_length, 4, UINT32_MAX),
      define_number("innodb_lock_wait_timeout", &Variables::row_lock_timeout_seconds, 0,
                    100'000'000),
      define_number("lock_wait_timeout", &Variables::table_lock_timeout_seconds, 0,
                    kSecondsPerYear),
      define_number("max_recursive_iterations", &Variables::max_recursive_iterations, 0,
                    UINT32_MAX),
      define_number("max_sp_recursion_depth", &Variables::max_recursion_depth, 0, 255),
      define_number("sql_select_limit", &Variables::select_limit, 0, UINT64_MAX),
      // CLIENT_INTERACTIVE selects it as the initial wait_timeout, so the two have one default.
      {.name = "interactive_timeout",
       .kind = Kind::kUnsigned,
       .number = &Variables::interactive_timeout_seconds,
       .minimum = 1,
       .maximum = kSecondsPerYear,
       .read =
           [](const Variables& variables, SessionContext& context) {
             return format_idle_timeout(variables.interactive_timeout_seconds, context);
           }},
      {.name = "net_write_timeout",
       .kind = Kind::kUnsigned,
       .number = &Variables::write_timeout_seconds,
       .minimum = 1,
       .maximum = kSecondsPerYear,
       .read =
           [](const Variables& variables, SessionContext&) {
             const std::uint64_t seconds = variables.write_timeout_seconds;
             return std::to_string(seconds != 0 ? seconds : 60);
           }},
      {.name = "wait_timeout",
       .kind = Kind::kUnsigned,
       .number = &Variables::wait_timeout_seconds,
       .minimum = 1,
       .maximum = kSecondsPerYear,
       .read =
           [](const Variables& variables, SessionContext& context) {
             return format_idle_timeout(variables.wait_timeout_seconds, context);
           }},
      {.name = "long_query_time",
       .kind = Kind::kSeconds,
       .initial_value = "10.000000",
       .maximum = kSecondsPerYear},
      {.name = "max_statement_time",
       .kind = Kind::kSeconds,
       .maximum = kSecondsPerYear,
       .read = [](const Variables& variables,
                  SessionContext&) { return format_seconds(variables.max_statement_time); },
       .write = [](Variables& variables,
                   std::string_view text) { variables.max_statement_time = parse_seconds(text); }},
      {.name = "timestamp",
       .kind = Kind::kSeconds,
       .maximum = INT32_MAX,
       .read =
           [](const Variables& variables, SessionContext& context) {
             const bool is_global = &variables != &context.get_variables();
             return format_seconds(
                 std::chrono::microseconds(is_global ? 0 : context.get_start_time()));
           },
       .write = [](Variables& variables,
                   std::string_view text) { variables.fixed_time = parse_seconds(text); }},
  };
}

std::vector<Definition> list_computed_variables() {
  return {
      // mariadb-import assigns it. An empty value selects the database's own.
      define_text(
          "character_set_database",
          [](const Variables&, SessionContext& context) {
            return format_charset(context.get_statement_host().get_database_collation().charset);
          },
          [](Variables& variables, std::string_view text) {
            variables.database_collation =
                text.empty() ? nullptr : &get_default_collation(get_charset(text));
          }),
      define_computed("collation_database", Kind::kString,
                      [](const Variables&, SessionContext& context) {
                        return std::string(
                            context.get_statement_host().get_database_collation().name);
                      }),
      define_computed("error_count", Kind::kUnsigned,
                      [](const Variables&, SessionContext& context) {
                        return std::to_string(
                            std::ranges::count(context.get_progress().diagnostics.conditions(),
                                               Severity::kError, &Condition::severity));
                      }),
      define_computed("warning_count", Kind::kUnsigned,
                      [](const Variables&, SessionContext& context) {
                        return std::to_string(context.get_progress().diagnostics.count());
                      }),
      define_computed("in_transaction", Kind::kUnsigned,
                      [](const Variables&, SessionContext& context) {
                        return std::string(context.get_transactions().is_in_transaction() ? "1"
                                                                                          : "0");
                      }),
      define_computed("max_allowed_packet", Kind::kUnsigned,
                      [](const Variables&, SessionContext& context) {
                        return std::to_string(context.get_options().max_allowed_packet);
                      }),
      define_computed("pseudo_thread_id", Kind::kUnsigned,
                      [](const Variables&, SessionContext& context) {
                        return std::to_string(context.get_identity().connection_id);
                      }),
      define_computed("have_ssl", Kind::kString,
                      [](const Variables&, SessionContext& context) {
                        return std::string(context.get_identity().tls.is_offered ? "YES"
                                                                                 : "DISABLED");
                      }),
      define_computed("identity", Kind::kUnsigned, read_last_insert_id),
      define_computed("last_insert_id", Kind::kUnsigned, read_last_insert_id),
      define_computed("max_connections", Kind::kUnsigned, read_max_connections),
      define_computed("max_user_connections", Kind::kUnsigned, read_max_connections),
  };
}

using NamedValue = std::pair<std::string_view, std::string_view>;

// Tuning and permissions to skip work. They are remembered, and no value changes a result.
constexpr NamedValue kHints[] = {
    {"aria_sort_buffer_size", "268434432"},
    {"big_tables", "OFF"},
    {"bulk_insert_buffer_size", "8388608"},
    {"eq_range_index_dive_limit", "200"},
    {"in_predicate_conversion_threshold", "1000"},
    {"innodb_strict_mode", "ON"},
    {"join_buffer_size", "262144"},
    {"join_cache_level", "2"},
    {"low_priority_updates", "OFF"},
    {"max_heap_table_size", "16777216"},
    {"max_join_size", "18446744073709551615"},
    {"max_length_for_sort_data", "1024"},
    {"max_seeks_for_key", "4294967295"},
    {"max_sort_length", "1024"},
    {"myisam_sort_buffer_size", "134216704"},
    {"net_read_timeout", "30"},
    {"note_verbosity", "basic,explain"},
    {"optimizer_prune_level", "2"},
    {"optimizer_search_depth", "62"},
    {"optimizer_switch", ""},
    {"optimizer_use_condition_selectivity", "4"},
    {"query_cache_type", "OFF"},
    {"read_buffer_size", "131072"},
    {"read_rnd_buffer_size", "262144"},
    {"slow_query_log", "OFF"},
    {"sort_buffer_size", "2097152"},
    {"sql_big_selects", "ON"},
    {"sql_buffer_result", "OFF"},
    {"sql_log_off", "OFF"},
    {"sql_warnings", "OFF"},
    {"tmp_disk_table_size", "18446744073709551615"},
    {"tmp_memory_table_size", "16777216"},
    {"tmp_table_size", "16777216"},
    {"unique_checks", "ON"},
    {"use_stat_tables", "NEVER"},
    {"wsrep_sync_wait", "0"},
};

constexpr NamedValue kFixedDefaults[] = {
    {"completion_type", "NO_CHAIN"},
    {"default_week_format", "0"},
    {"explicit_defaults_for_timestamp", "ON"},
    {"innodb_ft_enable_stopword", "ON"},
    {"innodb_table_locks", "ON"},
    {"max_error_count", "64"},
    {"old_mode", "UTF8_IS_UTF8MB3"},
    {"old_passwords", "OFF"},
    {"profiling", "OFF"},
    {"session_track_state_change", "OFF"},
    {"session_track_transaction_info", "OFF"},
    {"sql_auto_is_null", "OFF"},
    {"sql_log_bin", "ON"},
    {"sql_safe_updates", "OFF"},
    {"wsrep_on", "OFF"},
};

// What clients read to learn about the server. Buffer and cache sizes are MariaDB's defaults, from
// which installers and indexers derive their batch sizes. The server's paths and addresses are not
// disclosed.
constexpr NamedValue kConstants[] = {
    {"basedir", ""},
    {"binlog_format", "ROW"},
    {"character_set_filesystem", "binary"},
    {"character_set_system", "utf8mb3"},
    {"connect_timeout", "10"},
    {"datadir", ""},
    {"event_scheduler", "ON"},
    {"ft_boolean_syntax", "+ -><()~*:\"\"&|"},
    {"ft_max_word_len", "84"},
    {"ft_min_word_len", "4"},
    {"ft_stopword_file", "(built-in)"},
    {"general_log", "OFF"},
    {"have_compress", "NO"},
    {"have_geometry", "YES"},
    {"have_openssl", "YES"},
    {"have_profiling", "NO"},
    {"have_query_cache", "NO"},
    {"have_rtree_keys", "NO"},
    {"have_symlink", "DISABLED"},
    {"hostname", "tenantdb"},
    {"init_connect", ""},
    {"innodb_autoinc_lock_mode", "1"},
    {"innodb_buffer_pool_size", "134217728"},
    {"innodb_default_row_format", "dynamic"},
    {"innodb_file_per_table", "ON"},
    {"innodb_flush_log_at_trx_commit", "1"},
    {"innodb_force_recovery", "0"},
    {"innodb_ft_max_token_size", "84"},
    {"innodb_ft_min_token_size", "3"},
    {"innodb_log_buffer_size", "16777216"},
    {"innodb_log_file_size", "100663296"},
    {"innodb_page_size", "16384"},  // Applications derive the maximum key length from it.
    {"innodb_read_only", "OFF"},
    {"innodb_rollback_on_timeout", "OFF"},
    {"innodb_stats_on_metadata", "OFF"},
    {"innodb_stats_persistent", "OFF"},
    {"key_buffer_size", "134217728"},
    {"license", ""},
    {"local_infile", "ON"},
    {"log_bin", "OFF"},
    {"log_bin_trust_function_creators", "OFF"},
    {"log_error", ""},
    {"lower_case_file_system", "OFF"},
    {"lower_case_table_names", "0"},
    {"max_prepared_stmt_count", "16382"},
    {"net_buffer_length", "16384"},
    {"open_files_limit", "32768"},
    {"performance_schema", "OFF"},
    {"plugin_dir", ""},
    {"port", "0"},
    {"protocol_version", "10"},
    {"query_cache_limit", "1048576"},
    {"query_cache_size", "0"},
    {"read_only", "OFF"},
    {"secure_file_priv", ""},
    {"server_id", "1"},
    {"skip_name_resolve", "ON"},
    {"skip_networking", "OFF"},
    {"socket", ""},
    {"system_time_zone", "UTC"},
    {"table_definition_cache", "400"},
    {"table_open_cache", "2000"},
    {"thread_cache_size", "151"},
    {"thread_stack", "299008"},
    {"tmpdir", ""},
    {"version", kServerVersion},
    {"version_comment", "tenantdb"},
    {"version_compile_machine", ""},
    {"version_compile_os", "Linux"},
};

std::vector<Definition> make_definitions() {
  std::vector<Definition> definitions;
  for (const auto& group :
       {list_text_variables(), list_numeric_variables(), list_computed_variables()}) {
    definitions.insert(definitions.end(), group.begin(), group.end());
  }
  const auto add_stored = [&definitions](std::span<const NamedValue> group, Access access) {
    for (const auto& [name, value] : group) {
      definitions.push_back(define_stored(name, access, value));
    }
  };
  add_stored(kHints, Access::kSession);
  add_stored(kFixedDefaults, Access::kDefaultOnly);
  add_stored(kConstants, Access::kReadOnly);
  std::ranges::sort(definitions, {}, &Definition::name);
  return definitions;
}

}  // namespace

std::span<const VariableDefinition> list_variable_definitions() {
  static const std::vector<Definition> definitions = make_definitions();
  return definitions;
}

}  // namespace tenantdb::sql
