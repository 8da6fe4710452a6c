// The functions of sql/inspect.h that read a snapshot.

#include <absl/strings/escaping.h>
#include <cfloat>

#include <algorithm>
#include <map>
#include <set>

#include "base/task.h"
#include "sql/access/logins.h"
#include "sql/catalog/row_codec.h"
#include "sql/catalog/stored_form.h"
#include "sql/inspect.h"
#include "sql/inspect/catch_errors.h"
#include "sql/inspect/table_check.h"
#include "sql/types/format.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

void scan_prefix(const engine::Snapshot& snapshot, txn::Space space, std::string_view prefix,
                 EntryVisitor visit) {
  std::string lower;
  txn::append_engine_key(lower, space, prefix);
  const std::string upper = engine::get_prefix_end(lower);
  const std::unique_ptr<engine::Cursor> cursor = snapshot.open_cursor({lower, upper});
  for (std::uint64_t count = 1; get_or_throw(cursor->next()); ++count) {
    visit(cursor->key().substr(txn::kSpacePrefixBytes), cursor->value());
    if (count % 256 == 0) {
      yield_if_due();
    }
  }
}

std::vector<Table> read_tables(const engine::Snapshot& snapshot, DatabaseId database,
                               std::string_view key_prefix) {
  std::vector<Table> tables;
  scan_prefix(snapshot, {database, txn::kCatalogSpace}, key_prefix,
              [&](std::string_view, std::string_view value) {
                tables.push_back(decode_table(value, {.id = database}));
              });
  return tables;
}

class TableChangeDecoder final : public ChangeDecoder {
 public:
  TableChangeDecoder(engine::Snapshot snapshot, DatabaseId database)
      : snapshot_(std::move(snapshot)), database_(database) {}
  TableChangeDecoder(const std::vector<std::string>& table_versions, DatabaseId database)
      : database_(database) {
    for (const std::string& bytes : table_versions) {
      add_version(bytes);
      yield_if_due();
    }
  }

  Result<bool> needs_catalog_images(Sequence sequence) override {
    if (!snapshot_) {
      return true;
    }
    std::string key;
    std::string buffer;
    txn::append_engine_key(key, {database_, txn::kCatalogSpace}, kPrunedSequenceKey);
    TDB_ASSIGN(const auto lookup, snapshot_->get(key, buffer, txn::kSpacePrefixBytes));
    return lookup.value && sequence <= ByteReader(*lookup.value).read_fixed<Sequence>();
  }

  Result<void> add_catalog_image(std::string_view key, std::string_view value) override {
    return catch_errors([&] {
      if (key.starts_with(kTableVersionKeyPrefix)) {
        add_version(value);
      }
    });
  }

  Result<void> release_snapshot() override {
    return catch_errors([&] {
      if (const std::optional<engine::Snapshot> snapshot = std::exchange(snapshot_, {})) {
        scan_prefix(*snapshot, {database_, txn::kCatalogSpace}, kTableVersionKeyPrefix,
                    [this](std::string_view, std::string_view value) { add_version(value); });
      }
    });
  }

  Result<const Table*> find_table(Sequence sequence, SpaceId space) override {
    return catch_errors([&] { return find_version(sequence, space); });
  }

  Result<std::optional<RowChange>> decode_mutation(Sequence sequence, SpaceId space,
                                                   std::optional<std::string_view> before,
                                                   std::optional<std::string_view> after) override {
    return catch_errors([&]() -> std::optional<RowChange> {
      const Table* table = find_version(sequence, space);
      if (table == nullptr || (!before && !after)) {
        return std::nullopt;
      }
      const TableDefinition& definition = *table->definition;
      return RowChange{definition.name, decode_image(definition, before),
                       decode_image(definition, after)};
    });
  }

 private:
  const Table* find_version(Sequence sequence, SpaceId space) {
    const std::vector<Table>& versions = get_versions(space);
    const auto later = std::ranges::lower_bound(versions, sequence, {}, &Table::valid_after);
    return later == versions.begin() ? nullptr : &*std::prev(later);
  }

  void add_version(std::string_view bytes) {
    Table table = decode_table(bytes, {.id = database_});
    std::vector<Table>& versions = get_versions(table.row_space);
    const auto position = std::ranges::lower_bound(versions, table.version, {}, &Table::version);
    if (position == versions.end() || position->version != table.version) {
      versions.insert(position, std::move(table));
    }
  }

  // Empty for a space that holds no rows.
  std::vector<Table>& get_versions(SpaceId space) {
    auto entry = versions_.find(space);
    if (entry == versions_.end()) {
      std::vector<Table> versions;
      if (snapshot_) {
        versions = read_tables(*snapshot_, database_, make_table_versions_prefix(space));
      }
      entry = versions_.emplace(space, std::move(versions)).first;
    }
    return entry->second;
  }

  std::optional<std::string> format_column(Value value, const Type& type) {
    if (value.is_null()) {
      return std::nullopt;
    }
    std::string text = format_value(value, ExpressionType(type));
    // The text form of a FLOAT has six digits, and up to nine are needed to identify it.
    const auto is_rounded = [&] {
      return type.id == TypeId::kFloat &&
             static_cast<float>(parse_double(text).number) != value.as_double();
    };
    for (int digit_count = FLT_DIG + 1; digit_count <= FLT_DECIMAL_DIG && is_rounded();
         ++digit_count) {
      text = format_double(value.as_double(), digit_count);
    }
    if (type.id == TypeId::kBit ||
        (type.has_collation() && type.get_charset() == Charset::kBinary)) {
      return "0x" + absl::BytesToHexString(text);
    }
    return std::string(convert_charset(text, type.get_charset(), Charset::kUtf8mb4, arena_).text);
  }

  std::optional<RowChange::Image> decode_image(const TableDefinition& definition,
                                               std::optional<std::string_view> bytes) {
    if (!bytes) {
      return std::nullopt;
    }
    arena_.reset();
    std::vector<Value> row(definition.columns.size());
    decode_row(*bytes, definition, row, arena_);
    RowChange::Image image;
    for (std::size_t index = 0; index < row.size(); ++index) {
      const ColumnDefinition& column = definition.columns[index];
      image.emplace_back(column.name, format_column(row[index], column.type));
    }
    return image;
  }

  std::optional<engine::Snapshot> snapshot_;  // Without one, `versions_` is complete.
  const DatabaseId database_;
  std::map<SpaceId, std::vector<Table>> versions_;
  Arena arena_;
};

}  // namespace

std::unique_ptr<ChangeDecoder> ChangeDecoder::create(engine::Snapshot snapshot,
                                                     DatabaseId database) {
  return std::make_unique<TableChangeDecoder>(std::move(snapshot), database);
}

Result<std::unique_ptr<ChangeDecoder>> ChangeDecoder::create(const DroppedDatabase& dropped,
                                                             DatabaseId database) {
  return catch_errors([&]() -> std::unique_ptr<ChangeDecoder> {
    return std::make_unique<TableChangeDecoder>(
        dropped.table_versions.value_or(std::vector<std::string>()), database);
  });
}

Result<std::vector<std::string>> list_login_names(const engine::Snapshot& snapshot) {
  return catch_errors([&] {
    std::vector<std::string> names;
    scan_prefix(snapshot, {kSystemDatabase, txn::kCatalogSpace}, kLoginKeyPrefix,
                [&names](std::string_view key, std::string_view) {
                  names.emplace_back(key.substr(kLoginKeyPrefix.size()));
                });
    return names;
  });
}

Result<std::vector<PendingTable>> list_pending_tables(const engine::Snapshot& snapshot) {
  return catch_errors([&] {
    std::vector<PendingTable> tables;
    for (const DatabaseName& database : get_or_throw(list_databases(snapshot))) {
      std::set<std::string> keys;
      scan_prefix(snapshot, {database.id, txn::kCatalogSpace}, kPendingSpacesKeyPrefix,
                  [&](std::string_view key, std::string_view) { keys.emplace(key); });
      yield_if_due();
      if (keys.empty()) {
        continue;
      }
      for (const Table& table : read_tables(snapshot, database.id, kTableKeyPrefix)) {
        if (keys.contains(make_pending_spaces_key(table.row_space))) {
          tables.push_back({database.name, table.definition->name});
        }
      }
    }
    return tables;
  });
}

Result<std::vector<DatabaseName>> list_databases(const engine::Snapshot& snapshot) {
  return catch_errors([&] {
    std::vector<DatabaseName> names;
    scan_prefix(snapshot, {kSystemDatabase, txn::kCatalogSpace}, kDatabaseKeyPrefix,
                [&names](std::string_view, std::string_view value) {
                  Database database = decode_database(value);
                  names.push_back({database.id, std::move(database.name)});
                });
    return names;
  });
}

Result<void> check_indexes(const engine::Snapshot& snapshot, DatabaseId database) {
  const auto scan = [&snapshot](txn::Space space, EntryVisitor visit) {
    scan_prefix(snapshot, space, {}, visit);
  };
  return catch_errors([&] {
    for (const Table& table : read_tables(snapshot, database, kTableKeyPrefix)) {
      const bool is_base_table = table.definition->kind == TableKind::kBase;
      if (const auto index = is_base_table ? find_inconsistent_index(table, scan) : std::nullopt) {
        throw_error(ErrorNumber::kStorageError,
                    "index does not match the rows: database_id={} table={} index={}",
                    to_number(database), table.definition->name, *index);
      }
    }
  });
}

}  // namespace tenantdb::sql
