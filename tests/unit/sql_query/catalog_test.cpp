#include <gmock/gmock.h>

#include <map>

#include "sql/catalog/row_codec.h"
#include "sql/catalog/stored_form.h"
#include "sql/catalog/words.h"
#include "sql/error.h"
#include "sql/inspect/table_check.h"

namespace tenantdb::sql {
namespace {

using testing::ElementsAre;

const Database kDatabase{"shop", DatabaseId{3}};

// (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE, price INT)
TableDefinition make_definition() {
  const Type integer = make_integer_type(TypeId::kInt);
  const Type text =
      make_string_type(TypeId::kVarchar, get_default_collation(Charset::kUtf8mb4), 20);
  TableDefinition definition{
      .name = "item",
      .columns = {{"id", integer.with_nullable(false)}, {"name", text}, {"price", integer}},
      .indexes = {{"PRIMARY", IndexKind::kPrimary, {{0}}}, {"name", IndexKind::kUnique, {{1}}}}};
  definition.reset_fields();
  return definition;
}

Table make_table(const TableDefinition& definition) {
  return {.definition = intern_definition(definition),
          .row_space = SpaceId{16},
          .index_spaces = {SpaceId{16}, SpaceId{17}},
          .version = 7};
}

std::vector<Value> make_row(std::int64_t id, Value name) {
  return {Value::from_integer(id), name, Value::from_integer(250)};
}

std::string make_entry_key(const TableDefinition& definition, std::int64_t id, Value name) {
  const std::vector<Value> row = make_row(id, name);
  std::string row_key;
  std::string key;
  std::string value;
  append_index_key(row_key, definition, definition.indexes[0], row);
  visit_index_entries(definition, definition.indexes[1], row, row_key, key, value,
                      [&](std::string_view, std::string_view entry) {
                        EXPECT_EQ(get_entry_row_key(entry), row_key);
                      });
  return key;
}

TEST(StoredFormTest, EqualDefinitionsAreOneObject) {
  const Table table = make_table(make_definition());
  const Table decoded = decode_table(encode_table(table), kDatabase);
  EXPECT_EQ(decoded.definition, table.definition);
  EXPECT_EQ(decoded.index_spaces, table.index_spaces);
  EXPECT_EQ(decoded.version, table.version);

  TableDefinition other = make_definition();
  other.columns[2].type.is_nullable = false;
  EXPECT_NE(intern_definition(other), table.definition);
}

TEST(TableCheckTest, FindsMissingAndExtraEntries) {
  const TableDefinition definition = make_definition();
  const Table table = make_table(definition);
  const std::vector<Value> row = make_row(1, Value::from_string("pen"));
  std::map<SpaceId, std::map<std::string, std::string>> spaces;
  const auto find_defect = [&] {
    return find_inconsistent_index(table, [&](txn::Space space, EntryVisitor visit) {
      for (const auto& [key, value] : spaces[space.id]) {
        visit(key, value);
      }
    });
  };
  std::string row_key;
  append_index_key(row_key, definition, definition.indexes[0], row);
  append_row(spaces[table.row_space][row_key], table, row);
  EXPECT_EQ(find_defect(), "name");

  auto& entries = spaces[table.index_spaces[1]];
  std::string key_buffer;
  std::string value_buffer;
  visit_index_entries(
      definition, definition.indexes[1], row, row_key, key_buffer, value_buffer,
      [&](std::string_view key, std::string_view value) { entries.emplace(key, value); });
  EXPECT_EQ(find_defect(), std::nullopt);
  entries.emplace("extra", "");
  EXPECT_EQ(find_defect(), "name");
  append_row(spaces[table.row_space]["wrong key"], table, row);
  EXPECT_EQ(find_defect(), "PRIMARY");
}

TEST(StoredFormTest, RejectsMalformedEntries) {
  const std::string bytes = encode_table(make_table(make_definition()));
  EXPECT_THROW(decode_table(bytes.substr(0, bytes.size() / 2), kDatabase), SqlError);
  EXPECT_THROW(decode_database(""), SqlError);
}

TEST(RowCodecTest, OldRowsDecodeAfterColumnsAreAddedAndDropped) {
  TableDefinition definition = make_definition();
  std::string bytes;
  append_row(bytes, make_table(definition), make_row(1, Value::from_string("pen")));

  definition.columns.erase(definition.columns.begin() + 1);
  definition.columns.insert(definition.columns.begin(),
                            {.name = "stock",
                             .type = make_integer_type(TypeId::kInt),
                             .field_index = definition.field_count++,
                             .absent_value = OwnedValue(Value::from_integer(9))});
  Arena arena;
  std::vector<Value> row(3);
  decode_row(bytes, definition, row, arena);
  EXPECT_EQ(row[0].as_integer(), 9);
  EXPECT_EQ(row[1].as_integer(), 1);
  EXPECT_EQ(row[2].as_integer(), 250);
}

TEST(RowCodecTest, UniqueKeysCollideUnlessTheyHoldNull) {
  const TableDefinition definition = make_definition();
  EXPECT_EQ(make_entry_key(definition, 1, Value::from_string("pen")),
            make_entry_key(definition, 2, Value::from_string("PEN ")));
  EXPECT_NE(make_entry_key(definition, 1, Value()), make_entry_key(definition, 2, Value()));
}

TEST(RowCodecTest, IndexCoversItsWholeColumnsAndThePrimaryKey) {
  TableDefinition definition = make_definition();
  EXPECT_THAT(find_covered_columns(definition, definition.indexes[1]),
              ElementsAre(true, true, false));
  definition.indexes[1].parts[0].prefix_length = 5;
  EXPECT_THAT(find_covered_columns(definition, definition.indexes[1]),
              ElementsAre(true, false, false));
}

TEST(WordsTest, SplitsAtPunctuationAndOmitsShortAndStopWords) {
  std::vector<std::string_view> words;
  visit_words("The café—a snake_case x86 it's", Charset::kUtf8mb4, [&](std::string_view word) {
    if (is_indexed_word(word, Charset::kUtf8mb4, TableEngine::kInnoDb)) words.push_back(word);
  });
  EXPECT_THAT(words, ElementsAre("café", "snake_case", "x86"));
}

}  // namespace
}  // namespace tenantdb::sql
