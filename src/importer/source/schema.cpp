#include "importer/source/schema.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <cstdlib>
#include <regex>

#include "base/hash.h"
#include "importer/source/table_definition.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

using sql::quote_identifier;

// NULL reads as 0.
std::uint64_t parse_count(const std::string& text) {
  return std::strtoull(text.c_str(), nullptr, 10);
}

ValueFormat select_format(const std::string& type, const std::string& charset) {
  static const std::map<std::string_view, ValueFormat> kFormats = {
      {"tinyint", ValueFormat::kInteger},   {"smallint", ValueFormat::kInteger},
      {"mediumint", ValueFormat::kInteger}, {"int", ValueFormat::kInteger},
      {"bigint", ValueFormat::kInteger},    {"decimal", ValueFormat::kDecimal},
      {"year", ValueFormat::kDecimal},      {"float", ValueFormat::kFloating},
      {"double", ValueFormat::kFloating},   {"enum", ValueFormat::kOrdinal},
      {"set", ValueFormat::kOrdinal},       {"bit", ValueFormat::kOrdinal},
      {"date", ValueFormat::kTemporal},     {"time", ValueFormat::kTemporal},
      {"datetime", ValueFormat::kTemporal}, {"timestamp", ValueFormat::kTemporal},
      {"uuid", ValueFormat::kUuid}};
  const auto entry = kFormats.find(type);
  return entry != kFormats.end() ? entry->second
         : charset.empty()       ? ValueFormat::kBinary
                                 : ValueFormat::kText;
}

std::string format_max_value(const std::string& type, const std::string& column_type) {
  const std::size_t comma = column_type.find(',');
  if ((type != "float" && type != "double") || comma == std::string::npos) {
    return {};
  }
  const std::uint64_t precision = parse_count(column_type.substr(type.size() + 1));
  const std::uint64_t scale = parse_count(column_type.substr(comma + 1));
  return fmt::format("0{}.{}0", std::string(precision - scale, '9'), std::string(scale, '9'));
}

// Covers the columns that a function parses as JSON: its first argument, also through other calls,
// and further documents. An empty string has no part that MariaDB could read.
std::string format_malformed_json_condition(const Table& table, const std::string& expression) {
  static const std::regex kOperandPrefixes[] = {
      std::regex(R"(\bjson_(?!(object|array|quote)\()\w+\(((?!json_)\w+\()*(?=`))"),
      std::regex(R"(\bjson_(merge\w*|contains|overlaps|equals)\([^(),]{1,200},(?=`))")};
  std::set<std::string> conditions;
  for (const std::regex& prefix : kOperandPrefixes) {
    for (std::sregex_iterator match(expression.begin(), expression.end(), prefix), end;
         match != end; ++match) {
      const std::string_view operand((*match)[0].second, expression.end());
      for (const Column& column : table.columns) {
        if (column.format >= ValueFormat::kText && operand.starts_with(column.quoted_name)) {
          conditions.insert(
              fmt::format("(JSON_VALID({0}) <=> 0 AND LENGTH({0}) > 0)", column.quoted_name));
        }
      }
    }
  }
  return fmt::format("{}", fmt::join(conditions, " OR "));
}

// It takes an action of any foreign key of `child` for one of the key that references `parent`.
void mark_referential_actions(const Table& child, const std::string& column_name, Table& parent) {
  const auto has_action = [&child](const std::string& clause) {
    return absl::StrContains(child.definition, clause + " CASCADE") ||
           absl::StrContains(child.definition, clause + " SET NULL");
  };
  parent.has_delete_action |= has_action("ON DELETE");
  if (has_action("ON UPDATE")) {
    // A key can spell `column_name` in another letter case.
    const std::string name = quote_identifier(column_name);
    const bool is_exact = std::ranges::count(parent.columns, name, &Column::quoted_name) > 0;
    for (Column& column : parent.columns) {
      column.has_update_action |= !is_exact || column.quoted_name == name;
    }
  }
}

std::uint64_t hash_definition(std::string definition) {
  const std::size_t start = definition.find(" AUTO_INCREMENT=", definition.rfind("\n) ENGINE="));
  if (start != std::string::npos) {
    definition.erase(start, definition.find(' ', start + 1) - start);
  }
  return compute_hash64(definition);
}

class SchemaReader {
 public:
  SchemaReader(Connection& source, std::span<const std::string> databases, Findings& findings)
      : source_(source), databases_(databases), findings_(findings) {}

  Result<Schema> read_schema() {
    TDB_TRY(read_databases());
    TDB_TRY(read_tables());
    TDB_TRY(read_columns());
    TDB_TRY(read_keys());
    return std::move(schema_);
  }

 private:
  Result<std::vector<Row>> query_catalog(std::string_view query) {
    return query_each_database(source_, query, databases_);
  }

  Table* find_table(const std::string& database, const std::string& name) {
    const auto entry = schema_.tables.find({database, name});
    return entry != schema_.tables.end() ? &entry->second : nullptr;
  }

  Result<void> read_databases() {
    TDB_ASSIGN(const auto rows,
               query_catalog("SELECT schema_name, default_collation_name FROM "
                             "information_schema.schemata WHERE schema_name = {0}"));
    for (const std::string& name : databases_) {
      const auto row = std::ranges::find(rows, name, [](const Row& entry) { return entry[0]; });
      if (row == rows.end()) {
        return make_error(ErrorCode::kNotFound, "database {} was dropped", quote_identifier(name));
      }
      schema_.databases.push_back({name, (*row)[1]});
    }
    return {};
  }

  Result<void> read_tables() {
    TDB_ASSIGN(const auto rows,
               query_catalog("SELECT table_schema, table_name, table_type, engine, data_length, "
                             "table_rows, table_comment FROM information_schema.tables "
                             "WHERE table_schema = {0} AND table_type <> 'VIEW'"));
    for (const Row& row : rows) {
      const ObjectName name{row[0], row[1]};
      const std::string& engine = row[3];
      if (engine.empty()) {
        findings_.add_blocker("the source cannot open table {}: {}", name.to_quoted(), row[6]);
      } else if (row[2] != "BASE TABLE") {
        findings_.add_blocker("table {} has the unsupported type {}", name.to_quoted(), row[2]);
      } else if (engine != "InnoDB" && engine != "MyISAM" && engine != "Aria" &&
                 engine != "MEMORY") {
        findings_.add_blocker("table {} has the unsupported engine {}", name.to_quoted(), engine);
      } else {
        TDB_ASSIGN(const Row shown, source_.query_row("SHOW CREATE TABLE " + name.to_quoted()));
        schema_.tables.emplace(name, Table{.name = name,
                                           .quoted_name = name.to_quoted(),
                                           .definition = shown[1],
                                           .definition_hash = hash_definition(shown[1]),
                                           .has_snapshots = engine == "InnoDB",
                                           .estimated_bytes = parse_count(row[4]),
                                           .estimated_row_count = parse_count(row[5]),
                                           .group = schema_.tables.size()});
      }
    }
    return {};
  }

  Result<void> read_columns() {
    TDB_ASSIGN(
        const auto rows,
        query_catalog("SELECT table_schema, table_name, column_name, data_type, "
                      "character_set_name, column_type, column_key, extra, "
                      "datetime_precision, generation_expression FROM information_schema.columns "
                      "WHERE table_schema = {0} ORDER BY ordinal_position"));
    std::vector<std::tuple<Table*, std::size_t, std::string>> json_expressions;
    for (const Row& row : rows) {
      Table* const table = find_table(row[0], row[1]);
      if (table == nullptr) {
        continue;
      }
      const std::string& column_type = row[5];
      const std::string& extra = row[7];
      table->columns.push_back({.quoted_name = quote_identifier(row[2]),
                                .format = select_format(row[3], row[4]),
                                .charset = row[4],
                                .max_value = format_max_value(row[3], column_type),
                                .is_unsigned = absl::StrContains(column_type, " unsigned"),
                                .is_key = row[6] == "PRI",
                                .is_generated = absl::StrContains(extra, " GENERATED"),
                                .is_virtual = absl::StrContains(extra, "VIRTUAL"),
                                .updates_to_current_time = absl::StrContains(extra, "on update")});
      if (table->columns.back().is_virtual) {
        json_expressions.emplace_back(table, table->columns.size() - 1, row[9]);
      }
      if (parse_count(row[8]) > 0 && absl::StrContains(column_type, "mariadb-5.3")) {
        findings_.add_blocker(
            "table {} stores fractional seconds in the format of MariaDB 5.3, which the binlog "
            "does "
            "not describe; run ALTER TABLE ... FORCE at the source",
            table->quoted_name);
      }
    }
    for (const auto& [table, index, expression] : json_expressions) {
      table->columns[index].malformed_json_condition =
          format_malformed_json_condition(*table, expression);
    }
    for (auto& [name, table] : schema_.tables) {
      if (table.columns.empty()) {
        return make_error(ErrorCode::kNotFound, "table {} was dropped", table.quoted_name);
      }
      TDB_TRY(restore_literals(source_, table));
    }
    return {};
  }

  Result<void> read_keys() {
    TDB_ASSIGN(const auto rows,
               query_catalog("SELECT table_schema, table_name, constraint_name, column_name, "
                             "referenced_table_schema, referenced_table_name, "
                             "referenced_column_name, ordinal_position "
                             "FROM information_schema.key_column_usage WHERE table_schema = {0}"));
    boost::disjoint_sets_with_storage<> groups(schema_.tables.size());
    for (const Row& row : rows) {
      Table* const table = find_table(row[0], row[1]);
      if (table == nullptr) {
        continue;
      }
      const auto column =
          std::ranges::find(table->columns, quote_identifier(row[3]), &Column::quoted_name);
      if (row[2] == "PRIMARY" && row[7] == "1" && column != table->columns.end() &&
          column->format == ValueFormat::kInteger) {
        table->range_column = column - table->columns.begin();
      } else if (Table* const parent = find_table(row[4], row[5])) {
        mark_referential_actions(*table, row[6], *parent);
        groups.union_set(table->group, parent->group);
      } else if (!row[4].empty() && row[7] == "1" && std::ranges::count(databases_, row[4]) == 0) {
        findings_.add_blocker("table {} has a foreign key to database {}; add that to --databases",
                              table->quoted_name, quote_identifier(row[4]));
      }
    }
    for (auto& [name, table] : schema_.tables) {
      table.group = groups.find_set(table.group);
    }
    return {};
  }

  Connection& source_;
  const std::span<const std::string> databases_;
  Findings& findings_;
  Schema schema_;
};

}  // namespace

std::string ObjectName::to_quoted() const {
  return quote_identifier(database) + '.' + quote_identifier(name);
}

bool Table::has_virtual_json_column() const {
  return !std::ranges::all_of(columns, &std::string::empty, &Column::malformed_json_condition);
}

Result<Schema> read_schema(Connection& source, std::span<const std::string> databases,
                           Findings& findings) {
  return SchemaReader(source, databases, findings).read_schema();
}

Result<std::vector<Row>> query_each_database(Connection& connection, std::string_view query,
                                             std::span<const std::string> databases) {
  std::string text;
  for (const std::string& database : databases) {
    text += fmt::format(fmt::runtime(query), sql::quote_string(database)) + ';';
  }
  return connection.query_rows(text);
}

Result<std::vector<ObjectName>> list_tables(Connection& connection,
                                            std::span<const std::string> databases) {
  TDB_ASSIGN(const auto rows,
             query_each_database(connection,
                                 "SELECT table_schema, table_name FROM information_schema.tables "
                                 "WHERE table_schema = {0} AND table_type = 'BASE TABLE'",
                                 databases));
  std::vector<ObjectName> names;
  for (const Row& row : rows) {
    names.push_back({row[0], row[1]});
  }
  return names;
}

Result<std::map<ObjectName, std::uint64_t>> read_counters(Connection& connection,
                                                          std::span<const std::string> databases) {
  TDB_ASSIGN(const auto rows,
             query_each_database(
                 connection,
                 "SELECT table_schema, table_name, auto_increment FROM information_schema.tables "
                 "WHERE table_schema = {0} AND auto_increment IS NOT NULL",
                 databases));
  std::map<ObjectName, std::uint64_t> counters;
  for (const Row& row : rows) {
    counters[{row[0], row[1]}] = parse_count(row[2]);
  }
  return counters;
}

}  // namespace tenantdb::importer
