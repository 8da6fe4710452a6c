#include "sql/ddl/indexes.h"

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/session/session_context.h"
#include "sql/types/geometry.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxIndexCount = 64;
constexpr std::size_t kMaxKeyPartCount = 32;
constexpr std::uint64_t kMaxKeyBytes = 3072;

bool starts_with_columns(const IndexDefinition& index, std::span<const std::uint32_t> columns) {
  return index.kind != IndexKind::kFulltext && index.parts.size() >= columns.size() &&
         std::equal(columns.begin(), columns.end(), index.parts.begin(),
                    [](std::uint32_t column, const KeyPart& part) {
                      return part.column_index == column && part.prefix_length == 0;
                    });
}

void validate_fulltext_index(const TableDefinition& definition, IndexDefinition& index) {
  if (definition.engine == TableEngine::kMemory) {
    throw_error(ErrorNumber::kEngineLacksFulltext,
                "The storage engine MEMORY doesn't support FULLTEXT indexes");
  }
  const Collation* collation = definition.columns[index.parts.front().column_index].type.collation;
  for (KeyPart& part : index.parts) {
    const ColumnDefinition& column = definition.columns[part.column_index];
    if (!column.type.is_string() || column.type.is_uuid() ||
        column.type.get_charset() == Charset::kBinary || column.type.collation != collation) {
      throw_error(ErrorNumber::kColumnNotFulltext, "Column '{}' cannot be part of FULLTEXT index",
                  column.name);
    }
    part = {part.column_index};
  }
}

void validate_spatial_index(const TableDefinition& definition, IndexDefinition& index) {
  constexpr std::uint32_t kPrefixBytes = 32;  // MariaDB reports this length.
  const Type& type = definition.columns[index.parts.front().column_index].type;
  if (index.parts.size() != 1 || !type.is_geometry()) {
    throw_error(ErrorNumber::kWrongArguments, "Incorrect arguments to SPATIAL INDEX");
  }
  if (type.is_nullable) {
    throw_error(ErrorNumber::kSpatialIndexNullable,
                "All parts of a SPATIAL index must be NOT NULL");
  }
  index.parts.front().prefix_length = kPrefixBytes;
}

// Returns the part's size in bytes.
std::uint64_t normalize_prefix(const Type& type, KeyPart& part) {
  if (!type.is_string() || (!type.is_large_object() && part.prefix_length >= type.length)) {
    part.prefix_length = 0;
  }
  if (part.prefix_length != 0) {
    return std::uint64_t{part.prefix_length} * get_max_character_bytes(type.get_charset());
  }
  return type.is_large_object() ? UINT32_MAX : get_stored_size(type);
}

// As in MariaDB, a unique index may be of any length, and an index on one long column gets a
// prefix.
void validate_key_length(SessionContext& context, const TableDefinition& definition,
                         IndexDefinition& index) {
  std::uint64_t key_bytes = 0;
  for (KeyPart& part : index.parts) {
    const ColumnDefinition& column = definition.columns[part.column_index];
    if (index.kind == IndexKind::kPlain && column.type.id == TypeId::kTinyText &&
        part.prefix_length == 0) {
      part.prefix_length = column.type.get_display_length();
    }
    if (column.type.geometry == GeometryKind::kPoint && part.prefix_length == 0) {
      part.prefix_length = kPointValueBytes;
    }
    key_bytes += normalize_prefix(column.type, part);
    if (index.kind == IndexKind::kPrimary && column.type.is_large_object() &&
        part.prefix_length == 0) {
      throw_error(ErrorNumber::kBlobKeyWithoutLength,
                  "BLOB/TEXT column '{}' used in key specification without a key length",
                  column.name);
    }
  }
  if (key_bytes <= kMaxKeyBytes || index.kind == IndexKind::kUnique) {
    return;
  }
  const bool can_shorten =
      index.kind == IndexKind::kPlain && index.parts.size() == 1 && !index.is_implicit;
  context.report_failure(
      can_shorten, ErrorNumber::kKeyTooLong,
      fmt::format("Specified key was too long; max key length is {} bytes", kMaxKeyBytes));
  KeyPart& part = index.parts.front();
  part.prefix_length = kMaxKeyBytes / get_max_character_bytes(
                                          definition.columns[part.column_index].type.get_charset());
}

void validate_parts(TableDefinition& definition, const IndexDefinition& index) {
  if (index.parts.size() > kMaxKeyPartCount) {
    throw_error(ErrorNumber::kTooManyKeyParts, "Too many key parts specified; max {} parts allowed",
                kMaxKeyPartCount);
  }
  for (const KeyPart& part : index.parts) {
    ColumnDefinition& column = definition.columns[part.column_index];
    if (std::ranges::count(index.parts, part.column_index, &KeyPart::column_index) > 1) {
      throw_error(ErrorNumber::kDuplicateColumnName, "Duplicate column name '{}'", column.name);
    }
    if (index.kind == IndexKind::kPrimary) {
      column.type.is_nullable = false;
    }
  }
}

void validate_index_names(const TableDefinition& definition) {
  for (const IndexDefinition& index : definition.indexes) {
    if (&definition.indexes[*definition.find_index(index.name)] == &index) {
      continue;
    }
    if (index.kind == IndexKind::kPrimary) {
      throw_error(ErrorNumber::kMultiplePrimaryKeys, "Multiple primary key defined");
    }
    throw_error(ErrorNumber::kDuplicateKeyName, "Duplicate key name '{}'", index.name);
  }
}

int get_sort_rank(const TableDefinition& definition, const IndexDefinition& index) {
  int rank = 4 * static_cast<int>(index.kind);
  if (index.kind == IndexKind::kUnique) {
    for (const KeyPart& part : index.parts) {
      rank |= (definition.columns[part.column_index].type.is_nullable ? 2 : 0) |
              (part.prefix_length != 0 ? 1 : 0);
    }
  }
  return rank;
}

void validate_auto_increment(const TableDefinition& definition) {
  const std::optional<std::uint32_t> column = definition.find_auto_increment_column();
  if (column &&
      ((find_index_on(definition, {&*column, 1}) == nullptr &&
        !definition.find_numbering_index()) ||
       std::ranges::count(definition.columns, true, &ColumnDefinition::is_auto_increment) > 1)) {
    throw_error(ErrorNumber::kWrongAutoIncrementKey,
                "Incorrect table definition; there can be only one auto column and it must be "
                "defined as a key");
  }
}

}  // namespace

const IndexDefinition* find_index_on(const TableDefinition& definition,
                                     std::span<const std::uint32_t> column_indexes) {
  const auto match = std::ranges::find_if(definition.indexes, [&](const IndexDefinition& index) {
    return starts_with_columns(index, column_indexes);
  });
  return match != definition.indexes.end() ? &*match : nullptr;
}

bool has_clustered_index(const TableDefinition& definition) {
  return definition.has_primary_key() ||
         (!definition.indexes.empty() &&
          get_sort_rank(definition, definition.indexes.front()) == 4);
}

std::string choose_index_name(const TableDefinition& definition, const std::string& base) {
  std::string name = base;
  for (int suffix = 2; definition.find_index(name) || are_names_equal(name, "PRIMARY"); ++suffix) {
    name = fmt::format("{}_{}", base, suffix);
  }
  return name;
}

void remove_redundant_indexes(std::vector<IndexDefinition>& indexes) {
  for (std::size_t position = indexes.size(); position-- > 0;) {
    const IndexDefinition& candidate = indexes[position];
    std::vector<std::uint32_t> columns(candidate.parts.size());
    std::ranges::transform(candidate.parts, columns.begin(), &KeyPart::column_index);
    if (candidate.is_implicit && std::ranges::any_of(indexes, [&](const IndexDefinition& other) {
          return &other != &candidate && starts_with_columns(other, columns);
        })) {
      indexes.erase(indexes.begin() + static_cast<std::ptrdiff_t>(position));
    }
  }
}

void sort_indexes(TableDefinition& definition) {
  std::ranges::stable_sort(definition.indexes, {}, [&definition](const IndexDefinition& index) {
    return get_sort_rank(definition, index);
  });
}

void normalize_indexes(SessionContext& context, TableDefinition& definition,
                       bool has_lost_clustered_index) {
  for (IndexDefinition& index : definition.indexes) {
    validate_parts(definition, index);
    if (index.kind == IndexKind::kFulltext) {
      validate_fulltext_index(definition, index);
    } else if (index.is_spatial) {
      validate_spatial_index(definition, index);
    } else {
      validate_key_length(context, definition, index);
    }
  }
  remove_redundant_indexes(definition.indexes);
  if (definition.indexes.size() > kMaxIndexCount) {
    throw_error(ErrorNumber::kTooManyKeys, "Too many keys specified; max {} keys allowed",
                kMaxIndexCount);
  }
  validate_index_names(definition);
  if (has_lost_clustered_index ||
      std::ranges::count(definition.indexes, IndexDefinition::kNewWritePosition,
                         &IndexDefinition::write_position) != 0) {
    sort_indexes(definition);
  }
  validate_auto_increment(definition);
}

}  // namespace tenantdb::sql
