#include "mysql/gateway/statement_table.h"

#include <gtest/gtest.h>

namespace tenantdb::mysql {
namespace {

using namespace std::string_literals;

// No cursor, and one iteration.
const std::string kExecuteOptions = "\0\1\0\0\0"s;

std::vector<sql::Value> decode_block(const std::string& block) {
  sql::Arena arena;
  std::vector<sql::Value> values;
  decode_parameter_block(block, arena, values).value();
  return values;
}

TEST(StatementTable, BlocksIncludeEarlierTypesAndLongData) {
  BufferBudget budget(0);
  StatementTable table(1, 1000, budget, AccountId{1});
  table.add_statement(1, {.parameter_count = 3});
  std::string block;
  // A signed TINYINT, a BLOB that is NULL, and an unsigned SMALLINT.
  table.bind_parameters(1, kExecuteOptions + "\2\1\1\0\xfc\0\2\x80\xff\xff\xff"s, block).value();
  std::vector<sql::Value> values = decode_block(block);
  EXPECT_EQ(values.at(0).as_integer(), -1);
  EXPECT_TRUE(values.at(1).is_null());
  EXPECT_EQ(values.at(2).as_unsigned(), 65535);

  table.append_long_data(1, 1, "long ");
  table.append_long_data(1, 1, "data");
  table.bind_parameters(1, kExecuteOptions + "\0\0\5\6\0"s, block).value();
  values = decode_block(block);
  EXPECT_EQ(values.at(1).as_string(), "long data");
  EXPECT_EQ(values.at(2).as_unsigned(), 6);
}

TEST(StatementTable, LimitsAreReleasedWithTheStatement) {
  BufferBudget budget(0);
  StatementTable table(2, 1000, budget, AccountId{1});
  for (int round = 0; round < 3; ++round) {
    const std::uint32_t id = *table.allocate_id(600);
    table.add_statement(id, {.text = std::string(600, ' '), .parameter_count = 1});
    EXPECT_FALSE(table.allocate_id(600));
    std::string block;
    for (const int chunk_count : {1, 2}) {
      for (int index = 0; index < chunk_count; ++index) {
        table.append_long_data(id, 0, std::string(600, 'x'));
      }
      EXPECT_EQ(table.bind_parameters(id, kExecuteOptions + "\0\1\xfc\0"s, block).ok(),
                chunk_count == 1);
    }
    table.append_long_data(id, 0, std::string(600, 'x'));
    table.remove_statement(id);
    EXPECT_EQ(table.find_statement(id), nullptr);
  }
  table.add_statement(*table.allocate_id(0), {});
  table.add_statement(*table.allocate_id(0), {});
  EXPECT_FALSE(table.allocate_id(0));
}

TEST(StatementTable, ConnectionsOfOneAccountShareABudget) {
  constexpr std::size_t kTextBytes = 1 << 20;
  BufferBudget budget(kTextBytes);
  StatementTable first(10, kTextBytes, budget, AccountId{1});
  StatementTable second(10, kTextBytes, budget, AccountId{1});
  StatementTable neighbour(10, kTextBytes, budget, AccountId{2});
  first.add_statement(*first.allocate_id(kTextBytes), {.text = std::string(kTextBytes, ' ')});
  EXPECT_FALSE(second.allocate_id(kTextBytes));
  EXPECT_TRUE(second.allocate_id(100));
  EXPECT_TRUE(neighbour.allocate_id(kTextBytes));
  first.clear();
  EXPECT_TRUE(second.allocate_id(kTextBytes));
}

}  // namespace
}  // namespace tenantdb::mysql
