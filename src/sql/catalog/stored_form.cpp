#include "sql/catalog/stored_form.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "base/coding.h"
#include "sql/catalog/stored_form.pb.h"
#include "sql/error.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint32_t kDatabaseFormatVersion = 1;
// Version 1 is a subset, in which every table's engine is InnoDB.
constexpr std::uint32_t kTableFormatVersion = 2;
// Versions 3 and 4 have the same fields. 4 marks what an earlier reader would ignore: triggers,
// spatial types and TableDefinition::requires_current_expressions.
constexpr std::uint32_t kExtendedTableFormatVersion = 4;
// Marks a TableDefinition::division_scale_increment that release 0.4.0 would ignore.
constexpr std::uint32_t kLatestTableFormatVersion = 5;
constexpr std::uint32_t kProgramFormatVersion = 1;
constexpr std::uint32_t kMaxDivisionScaleIncrement = 38;

void require(bool condition, std::string_view subject) {
  if (!condition) {
    throw_error(ErrorNumber::kStorageError, "A catalog entry has an invalid {}", subject);
  }
}

template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  require(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "encoding");
  return message;
}

const Collation* decode_collation(std::uint32_t id) {
  const Collation* collation = find_collation(static_cast<std::uint16_t>(id));
  require(collation != nullptr, "collation");
  return collation;
}

template <typename Enumeration>
Enumeration decode_enumeration(std::uint32_t number, Enumeration last) {
  require(number <= to_number(last), "enumeration value");
  return static_cast<Enumeration>(number);
}

// A view of format version 1 has no engine.
TableEngine decode_engine(std::string_view name) {
  const std::optional<TableEngine> engine = name.empty() ? TableEngine::kInnoDb : find_engine(name);
  require(engine.has_value(), "engine");
  return *engine;
}

OwnedValue decode_value(std::string_view bytes) {
  Arena arena;
  return OwnedValue(read_value(bytes, arena));
}

void encode_column(const ColumnDefinition& column, stored::Column& message) {
  message.set_name(column.name);
  append_type(*message.mutable_type(), column.type);
  message.set_is_nullable(column.type.is_nullable);
  message.set_field_index(column.field_index);
  append_value(*message.mutable_absent_value(), column.absent_value.get());
  message.set_default_kind(to_number(column.default_kind));
  append_value(*message.mutable_default_value(), column.default_value.get());
  message.set_default_expression(column.default_expression);
  message.set_updates_to_current_timestamp(column.updates_to_current_timestamp);
  message.set_is_auto_increment(column.is_auto_increment);
  message.set_generated_expression(column.generated_expression);
  message.set_is_declared_stored(column.is_declared_stored);
  message.set_check_expression(column.check_expression);
  message.set_comment(column.comment);
  message.set_is_invisible(column.is_invisible);
}

ColumnDefinition decode_column(const stored::Column& message) {
  std::string_view type = message.type();
  return {.name = message.name(),
          .type = read_type(type).with_nullable(message.is_nullable()),
          .field_index = message.field_index(),
          .absent_value = decode_value(message.absent_value()),
          .default_kind = decode_enumeration(message.default_kind(), DefaultKind::kExpression),
          .default_value = decode_value(message.default_value()),
          .default_expression = message.default_expression(),
          .updates_to_current_timestamp = message.updates_to_current_timestamp(),
          .is_auto_increment = message.is_auto_increment(),
          .generated_expression = message.generated_expression(),
          .is_declared_stored = message.is_declared_stored(),
          .check_expression = message.check_expression(),
          .comment = message.comment(),
          .is_invisible = message.is_invisible()};
}

void encode_index(const IndexDefinition& index, stored::Index& message) {
  message.set_name(index.name);
  message.set_kind(to_number(index.kind));
  for (const KeyPart& part : index.parts) {
    stored::KeyPart& stored_part = *message.add_parts();
    stored_part.set_column_index(part.column_index);
    stored_part.set_prefix_length(part.prefix_length);
    stored_part.set_is_descending(part.is_descending);
  }
  message.set_comment(index.comment);
  message.set_is_implicit(index.is_implicit);
  message.set_write_position(index.write_position);
  message.set_is_spatial(index.is_spatial);
  message.set_is_declared_btree(index.is_declared_btree);
}

IndexDefinition decode_index(const stored::Index& message, std::size_t column_count) {
  IndexDefinition index{.name = message.name(),
                        .kind = decode_enumeration(message.kind(), IndexKind::kFulltext),
                        .comment = message.comment(),
                        .is_implicit = message.is_implicit(),
                        .write_position = message.write_position(),
                        .is_spatial = message.is_spatial(),
                        .is_declared_btree = message.is_declared_btree()};
  for (const stored::KeyPart& part : message.parts()) {
    require(part.column_index() < column_count, "key column");
    index.parts.push_back({part.column_index(), part.prefix_length(), part.is_descending()});
  }
  return index;
}

void encode_foreign_key(const ForeignKeyDefinition& foreign_key, stored::ForeignKey& message) {
  message.set_name(foreign_key.name);
  message.mutable_column_indexes()->Assign(foreign_key.column_indexes.begin(),
                                           foreign_key.column_indexes.end());
  message.set_parent_database(foreign_key.parent_database);
  message.set_parent_table(foreign_key.parent_table);
  message.mutable_parent_columns()->Assign(foreign_key.parent_columns.begin(),
                                           foreign_key.parent_columns.end());
  message.set_on_delete(to_number(foreign_key.on_delete));
  message.set_on_update(to_number(foreign_key.on_update));
}

ForeignKeyDefinition decode_foreign_key(const stored::ForeignKey& message,
                                        std::size_t column_count) {
  for (const std::uint32_t column_index : message.column_indexes()) {
    require(column_index < column_count, "foreign key column");
  }
  return {.name = message.name(),
          .column_indexes = {message.column_indexes().begin(), message.column_indexes().end()},
          .parent_database = message.parent_database(),
          .parent_table = message.parent_table(),
          .parent_columns = {message.parent_columns().begin(), message.parent_columns().end()},
          .on_delete = decode_enumeration(message.on_delete(), ReferentialAction::kSetNull),
          .on_update = decode_enumeration(message.on_update(), ReferentialAction::kSetNull)};
}

std::string encode_definition(const TableDefinition& definition) {
  stored::Definition message;
  message.set_name(definition.name);
  message.set_kind(to_number(definition.kind));
  for (const ColumnDefinition& column : definition.columns) {
    encode_column(column, *message.add_columns());
  }
  message.set_field_count(definition.field_count);
  for (const IndexDefinition& index : definition.indexes) {
    encode_index(index, *message.add_indexes());
  }
  for (const ForeignKeyDefinition& foreign_key : definition.foreign_keys) {
    encode_foreign_key(foreign_key, *message.add_foreign_keys());
  }
  for (const CheckDefinition& check : definition.checks) {
    stored::Check& stored_check = *message.add_checks();
    stored_check.set_name(check.name);
    stored_check.set_expression(check.expression);
  }
  message.set_collation_id(definition.collation->id);
  message.set_engine(std::string(get_engine_name(definition.engine)));
  message.set_row_format(definition.row_format);
  message.set_comment(definition.comment);
  message.set_has_current_expressions(!definition.has_legacy_expressions);
  message.set_requires_current_expressions(definition.requires_current_expressions);
  if (definition.division_scale_increment != TableDefinition::kDefaultDivisionScaleIncrement)
    message.set_division_scale_increment(definition.division_scale_increment);
  message.set_view_query_text(definition.view.query_text);
  message.set_view_has_qualified_columns(definition.view.has_qualified_columns);
  message.set_view_is_materialized(definition.view.is_materialized);
  message.set_view_definer(definition.view.definer);
  message.set_view_has_invoker_rights(definition.view.has_invoker_rights);
  message.set_view_allows_missing_definer(definition.view.allows_missing_definer);
  message.set_view_check_option(to_number(definition.view.check_option));
  return message.SerializeAsString();
}

TableDefinition decode_definition(std::string_view bytes) {
  const auto message = parse_message<stored::Definition>(bytes);
  TableDefinition definition{
      .name = message.name(),
      .kind = decode_enumeration(message.kind(), TableKind::kVirtual),
      .field_count = message.field_count(),
      .collation = decode_collation(message.collation_id()),
      .engine = decode_engine(message.engine()),
      .row_format = message.row_format(),
      .comment = message.comment(),
      .view = {message.view_query_text(), message.view_definer(), message.view_has_invoker_rights(),
               message.view_allows_missing_definer(),
               decode_enumeration(message.view_check_option(), CheckOption::kCascaded),
               message.view_has_qualified_columns(), message.view_is_materialized()},
      .has_legacy_expressions = !message.has_current_expressions(),
      .requires_current_expressions = message.requires_current_expressions()};
  if (message.has_division_scale_increment()) {
    require(message.division_scale_increment() <= kMaxDivisionScaleIncrement, "division scale");
    definition.division_scale_increment = static_cast<int>(message.division_scale_increment());
  }
  for (const stored::Column& column : message.columns()) {
    require(definition.kind != TableKind::kBase || column.field_index() < message.field_count(),
            "field index");
    definition.columns.push_back(decode_column(column));
  }
  for (const stored::Index& index : message.indexes()) {
    definition.indexes.push_back(decode_index(index, definition.columns.size()));
  }
  for (const stored::ForeignKey& foreign_key : message.foreign_keys()) {
    definition.foreign_keys.push_back(decode_foreign_key(foreign_key, definition.columns.size()));
  }
  for (const stored::Check& check : message.checks()) {
    definition.checks.push_back({check.name(), check.expression()});
  }
  return definition;
}

// The definitions in use, by their encoding.
class DefinitionPool {
 public:
  TableDefinitionPtr intern(const std::string& bytes) {
    if (TableDefinitionPtr definition = find_definition(bytes)) return definition;
    // Decoding has preemption points, so no lock is held. Not make_shared, with which the weak
    // reference would keep the object's memory.
    TableDefinitionPtr decoded = std::make_unique<const TableDefinition>(decode_definition(bytes));
    const std::lock_guard lock(mutex_);
    std::weak_ptr<const TableDefinition>& entry = definitions_[bytes];
    if (TableDefinitionPtr definition = entry.lock()) return definition;
    entry = decoded;
    key_bytes_ += bytes.size();
    remove_expired_entries();
    return decoded;
  }

 private:
  static constexpr std::size_t kMinimumSweepBytes = 256 << 10;

  TableDefinitionPtr find_definition(const std::string& bytes) {
    const std::lock_guard lock(mutex_);
    const auto entry = definitions_.find(bytes);
    return entry != definitions_.end() ? entry->second.lock() : nullptr;
  }

  void remove_expired_entries() {
    if (key_bytes_ < sweep_bytes_) return;
    absl::erase_if(definitions_, [](const auto& entry) { return entry.second.expired(); });
    key_bytes_ = 0;
    for (const auto& entry : definitions_) key_bytes_ += entry.first.size();
    sweep_bytes_ = kMinimumSweepBytes + key_bytes_ + key_bytes_ / 4;
  }

  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::weak_ptr<const TableDefinition>> definitions_;
  std::size_t key_bytes_ = 0;  // An upper bound.
  std::size_t sweep_bytes_ = kMinimumSweepBytes;
};

DefinitionPool& get_definition_pool() {
  static DefinitionPool pool;
  return pool;
}

std::uint32_t select_format_version(const Table& table) {
  if (table.definition->division_scale_increment != TableDefinition::kDefaultDivisionScaleIncrement)
    return kLatestTableFormatVersion;
  const auto is_spatial = [](const ColumnDefinition& column) { return column.type.is_geometry(); };
  return table.definition->requires_current_expressions || !table.triggers.empty() ||
                 std::ranges::any_of(table.definition->columns, is_spatial)
             ? kExtendedTableFormatVersion
             : kTableFormatVersion;
}

}  // namespace

TableDefinitionPtr intern_definition(const TableDefinition& definition) {
  return get_definition_pool().intern(encode_definition(definition));
}

std::string make_table_versions_prefix(SpaceId row_space) {
  std::string key(kTableVersionKeyPrefix);
  append_big_endian(key, to_number(row_space));
  return key;
}

std::string make_pending_spaces_key(SpaceId row_space) {
  std::string key(kPendingSpacesKeyPrefix);
  append_big_endian(key, to_number(row_space));
  return key;
}

std::string make_table_version_key(SpaceId row_space, std::uint32_t version) {
  std::string key = make_table_versions_prefix(row_space);
  append_big_endian(key, version);
  return key;
}

std::string make_child_tables_prefix(std::string_view parent_table) {
  std::string key(kChildKeyPrefix);
  append_length_prefixed(key, parent_table);
  return key;
}

std::string make_child_table_key(std::string_view parent_table, const QualifiedName& child) {
  std::string key = make_child_tables_prefix(parent_table);
  append_length_prefixed(key, child.database);
  return key + child.name;
}

std::string make_missing_database_prefix(std::string_view database) {
  std::string key(kChildKeyPrefix);
  append_length_prefixed(key, database);
  return key;
}

QualifiedName decode_child_table_key(std::string_view key) {
  ByteReader reader(key);
  reader.read_bytes(1);
  reader.read_length_prefixed();
  const std::string_view database = reader.read_length_prefixed();
  require(reader.ok(), "child table key");
  return {std::string(database), std::string(reader.get_remaining())};
}

std::string encode_database(const Database& database) {
  stored::Database message;
  message.set_format_version(kDatabaseFormatVersion);
  message.set_name(database.name);
  message.set_id(to_number(database.id));
  message.set_collation_id(database.collation->id);
  return message.SerializeAsString();
}

Database decode_database(std::string_view bytes) {
  const auto message = parse_message<stored::Database>(bytes);
  require(message.format_version() == kDatabaseFormatVersion, "format version");
  return {message.name(), DatabaseId{message.id()}, decode_collation(message.collation_id())};
}

std::string encode_table(const Table& table) {
  stored::Table message;
  message.set_format_version(select_format_version(table));
  message.set_definition(encode_definition(*table.definition));
  message.set_row_space(to_number(table.row_space));
  for (const SpaceId space : table.index_spaces) message.add_index_spaces(to_number(space));
  message.set_version(table.version);
  message.set_creation_time(table.creation_time);
  message.set_valid_after(to_number(table.valid_after));
  for (const auto& trigger : table.triggers) message.add_triggers(encode_program(*trigger));
  return message.SerializeAsString();
}

Table decode_table(std::string_view bytes, const Database& database) {
  const auto message = parse_message<stored::Table>(bytes);
  require(message.format_version() >= 1 && message.format_version() <= kLatestTableFormatVersion,
          "format version");
  Table table{.definition = get_definition_pool().intern(message.definition()),
              .database_name = database.name,
              .database = database.id,
              .row_space = SpaceId{message.row_space()},
              .version = message.version(),
              .creation_time = message.creation_time(),
              .valid_after = Sequence{message.valid_after()}};
  for (const std::uint32_t space : message.index_spaces()) {
    table.index_spaces.push_back(SpaceId{space});
  }
  require(table.index_spaces.size() == table.definition->indexes.size(), "index space count");
  for (const std::string& trigger : message.triggers()) {
    table.triggers.push_back(decode_program(trigger));
  }
  return table;
}

std::string make_program_prefix(ProgramKind kind) {
  return std::string(kProgramKeyPrefix) + static_cast<char>(kind);
}

std::string make_program_key(ProgramKind kind, std::string_view name) {
  return make_program_prefix(kind) + make_name_key(name);
}

std::string encode_program(const ProgramDefinition& program) {
  stored::Program message;
  message.set_format_version(kProgramFormatVersion);
  message.set_kind(static_cast<std::uint32_t>(program.kind));
  message.set_data_access(static_cast<std::uint32_t>(program.data_access));
  message.set_timing(static_cast<std::uint32_t>(program.timing));
  message.set_event(static_cast<std::uint32_t>(program.event));
  message.set_name(program.name);
  message.set_parameters(program.parameters);
  message.set_body(program.body);
  message.set_definer(program.definer);
  message.set_has_invoker_rights(program.has_invoker_rights);
  message.set_allows_missing_definer(program.allows_missing_definer);
  message.set_comment(program.comment);
  message.set_creation_time(program.creation_time);
  message.set_modification_time(program.modification_time);
  message.set_is_deterministic(program.is_deterministic);
  message.set_sql_mode(program.sql_mode.flags);
  message.set_client_collation_id(get_default_collation(program.client_charset).id);
  message.set_connection_collation_id(program.connection_collation->id);
  message.set_database_collation_id(program.database_collation->id);
  if (program.kind == ProgramKind::kFunction) {
    append_type(*message.mutable_return_type(), program.return_type);
  }
  if (program.kind == ProgramKind::kEvent) {
    stored::Schedule& schedule = *message.mutable_schedule();
    schedule.set_time_zone(program.schedule.time_zone);
    schedule.set_start_time(program.schedule.start_time);
    schedule.set_interval_seconds(program.schedule.interval_seconds);
    schedule.set_interval_months(program.schedule.interval_months);
    schedule.set_interval_unit(program.schedule.interval_unit);
    schedule.set_is_preserved(program.schedule.is_preserved);
    schedule.set_last_execution_time(program.schedule.last_execution_time);
    if (program.schedule.end_time) schedule.set_end_time(*program.schedule.end_time);
    schedule.set_status(static_cast<std::uint32_t>(program.schedule.status));
  }
  return message.SerializeAsString();
}

ProgramDefinitionPtr decode_program(std::string_view bytes) {
  const auto message = parse_message<stored::Program>(bytes);
  require(message.format_version() == kProgramFormatVersion, "format version");
  ProgramDefinition program;
  program.kind = decode_enumeration(message.kind(), ProgramKind::kAnonymous);
  program.data_access = decode_enumeration(message.data_access(), DataAccess::kModifiesData);
  program.timing = decode_enumeration(message.timing(), TriggerTiming::kAfter);
  program.event = decode_enumeration(message.event(), TriggerEvent::kDelete);
  program.name = message.name();
  program.parameters = message.parameters();
  program.body = message.body();
  program.definer = message.definer();
  program.has_invoker_rights = message.has_invoker_rights();
  program.allows_missing_definer = message.allows_missing_definer();
  program.comment = message.comment();
  program.creation_time = message.creation_time();
  program.modification_time = message.modification_time();
  program.is_deterministic = message.is_deterministic();
  program.sql_mode = {message.sql_mode()};
  program.client_charset = decode_collation(message.client_collation_id())->charset;
  program.connection_collation = decode_collation(message.connection_collation_id());
  program.database_collation = decode_collation(message.database_collation_id());
  if (std::string_view type = message.return_type(); program.kind == ProgramKind::kFunction) {
    program.return_type = read_type(type).with_nullable(true);
  }
  const stored::Schedule& schedule = message.schedule();
  program.schedule.time_zone = schedule.time_zone();
  program.schedule.start_time = schedule.start_time();
  program.schedule.interval_seconds = schedule.interval_seconds();
  program.schedule.interval_months = schedule.interval_months();
  program.schedule.interval_unit = schedule.interval_unit();
  program.schedule.is_preserved = schedule.is_preserved();
  program.schedule.last_execution_time = schedule.last_execution_time();
  if (schedule.has_end_time()) program.schedule.end_time = schedule.end_time();
  program.schedule.status = decode_enumeration(schedule.status(), EventStatus::kDisabledOnReplica);
  return std::make_shared<const ProgramDefinition>(std::move(program));
}

}  // namespace tenantdb::sql
