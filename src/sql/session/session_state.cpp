#include "sql/session/session_state.h"

#include <absl/strings/ascii.h>

#include "sql/catalog/stored_form.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint64_t kFormatVersion = 1;

void read_format_version(ByteReader& input) {
  if (input.read_varint() != kFormatVersion) {
    input.mark_failed();
  }
}

std::string read_string(ByteReader& input) {
  return std::string(input.read_length_prefixed());
}

template <typename Items, typename AppendItem>
void append_list(std::string& output, const Items& items, AppendItem append_item) {
  append_varint(output, items.size());
  for (const auto& item : items) {
    append_item(item);
  }
}

template <typename ReadItem>
void read_list(ByteReader& input, ReadItem read_item) {
  for (std::uint64_t count = input.read_varint(); count > 0 && input.ok(); --count) {
    read_item();
  }
}

std::string encode_user_variable(const UserVariable& variable) {
  std::string bytes;
  append_type(bytes, variable.type);
  append_value(bytes, variable.value.get());
  return bytes;
}

UserVariable decode_user_variable(std::string_view bytes) {
  Arena arena;
  Type type = read_type(bytes);
  return {OwnedValue(read_value(bytes, arena)), std::move(type)};
}

}  // namespace

std::string fold_name(std::string_view name) {
  return absl::AsciiStrToLower({name.data(), name.size()});
}

void encode_settings(const SessionSettings& settings, std::string& output) {
  append_varint(output, kFormatVersion);
  append_length_prefixed(output, settings.database);
  append_list(output, settings.variables.assignments, [&output](const auto& assignment) {
    append_length_prefixed(output, assignment.first->name);
    append_length_prefixed(output, assignment.second);
  });
  append_list(output, settings.user_variables, [&output](const auto& entry) {
    append_length_prefixed(output, entry.first);
    append_length_prefixed(output, encode_user_variable(entry.second));
  });
  append_list(output, settings.prepared_statements, [&output](const auto& entry) {
    append_length_prefixed(output, entry.first);
    append_length_prefixed(output, entry.second.text);
    append_length_prefixed(output, entry.second.database);
    append_varint(output, entry.second.sql_mode);
    append_varint(output, entry.second.parameter_count);
  });
  append_list(output, settings.temporary_tables, [&output](const TablePtr& table) {
    append_length_prefixed(output, table->database_name);
    append_length_prefixed(output, encode_table(*table));
  });
  append_list(output, settings.table_locks, [&output](const TableLock& lock) {
    append_length_prefixed(output, lock.table.database);
    append_length_prefixed(output, lock.table.name);
    append_length_prefixed(output, lock.alias);
    append_varint(output, lock.is_write ? 1 : 0);
  });
}

void decode_settings(ByteReader& input, SessionSettings& settings) {
  read_format_version(input);
  settings.database = read_string(input);
  read_list(input, [&] {
    const VariableDefinition& definition = get_variable_definition(input.read_length_prefixed());
    assign_variable(settings.variables, definition, read_string(input));
  });
  read_list(input, [&] {
    UserVariable& variable = settings.user_variables[read_string(input)];
    variable = decode_user_variable(input.read_length_prefixed());
  });
  read_list(input, [&] {
    PreparedStatement& statement = settings.prepared_statements[read_string(input)];
    statement = {read_string(input), read_string(input), input.read_varint(),
                 static_cast<std::uint32_t>(input.read_varint())};
  });
  read_list(input, [&] {
    const Database database{read_string(input), txn::kTemporaryDatabase};
    settings.temporary_tables.push_back(
        std::make_shared<const Table>(decode_table(input.read_length_prefixed(), database)));
  });
  read_list(input, [&] {
    settings.table_locks.push_back(
        {{read_string(input), read_string(input)}, read_string(input), input.read_varint() != 0});
  });
}

void encode_progress(const SessionProgress& progress, std::string& output) {
  append_varint(output, kFormatVersion);
  append_varint(output, progress.counts.last_insert_id);
  append_varint(output, progress.counts.found_rows);
  append_varint(output, progress.counts.affected_rows + 1);
  append_list(output, progress.diagnostics.conditions(), [&output](const Condition& condition) {
    append_varint(output, static_cast<std::uint64_t>(condition.severity));
    append_varint(output, static_cast<std::uint64_t>(condition.number));
    append_length_prefixed(output, condition.message);
  });
  append_varint(output, progress.diagnostics.count());
}

void decode_progress(ByteReader& input, SessionProgress& progress) {
  read_format_version(input);
  progress.counts = {input.read_varint(), input.read_varint(),
                     static_cast<std::int64_t>(input.read_varint() - 1)};
  read_list(input, [&] {
    const auto severity = static_cast<Severity>(input.read_varint());
    const auto number = static_cast<ErrorNumber>(input.read_varint());
    progress.diagnostics.add(severity, number, read_string(input));
  });
  progress.diagnostics.set_count(input.read_varint());
}

}  // namespace tenantdb::sql
