#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "mysql/gateway/buffer_budget.h"
#include "mysql/protocol/parameters.h"
#include "sql/session.h"

namespace tenantdb::mysql {

// A connection's prepared statements. They live at the gateway and an owner keeps nothing about
// them, so they survive any change of owner.
class StatementTable {
 public:
  // `max_bytes` limits the statements' text and, separately, their pending long data. Ids follow
  // `last_id`, so that the handles of a connection's earlier table stay invalid.
  StatementTable(std::size_t max_count, std::size_t max_bytes, BufferBudget& budget,
                 AccountId account, std::uint32_t last_id = 0)
      : max_count_(max_count),
        max_bytes_(max_bytes),
        reservation_(budget, account),
        last_id_(last_id) {}

  std::uint32_t get_last_id() const { return last_id_; }
  // Returns the id for a statement of `text_bytes`, or kResourceExhausted.
  Result<std::uint32_t> allocate_id(std::size_t text_bytes);
  void add_statement(std::uint32_t id, sql::PreparedStatement statement);
  // Valid until the next add_statement() or remove_statement(). Null for an unknown id.
  sql::PreparedStatement* find_statement(std::uint32_t id);
  void remove_statement(std::uint32_t id);
  void clear();

  // COM_STMT_SEND_LONG_DATA has no reply, so the next bind_parameters() reports its errors.
  void append_long_data(std::uint32_t id, std::uint16_t parameter_index, std::string_view data);
  // The remaining functions require that the statement exists.
  void discard_long_data(std::uint32_t id);
  // As build_parameter_block(). Consumes the long data.
  Result<void> bind_parameters(std::uint32_t id, std::string_view arguments, std::string& block);

 private:
  struct Entry {
    sql::PreparedStatement statement;
    ParameterBindings bindings;
    Result<void> long_data_result;
  };

  void discard_long_data(Entry& entry);
  // Makes the reservation fit the contents and `added_bytes` more.
  bool update_reservation(std::size_t added_bytes = 0);

  const std::size_t max_count_;
  const std::size_t max_bytes_;
  BufferReservation reservation_;
  absl::flat_hash_map<std::uint32_t, Entry> entries_;
  std::uint32_t last_id_;
  std::size_t text_bytes_ = 0;
  std::size_t long_data_bytes_ = 0;
};

}  // namespace tenantdb::mysql
