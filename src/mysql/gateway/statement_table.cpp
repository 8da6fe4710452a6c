#include "mysql/gateway/statement_table.h"

#include <limits>

namespace tenantdb::mysql {
namespace {

// Charged for each parameter with long data, so that empty values count against the limit too.
constexpr std::size_t kLongDataOverheadBytes = 128;

Error make_budget_error() {
  return {ErrorCode::kResourceExhausted,
          "the account's connections hold too much prepared text and long data"};
}

}  // namespace

Result<std::uint32_t> StatementTable::allocate_id(std::size_t text_bytes) {
  if (entries_.size() >= max_count_ || text_bytes_ + text_bytes > max_bytes_) {
    return make_error(ErrorCode::kResourceExhausted,
                      "Can't create more than max_prepared_stmt_count statements: max_count={} "
                      "max_total_bytes={}",
                      max_count_, max_bytes_);
  }
  if (!update_reservation(text_bytes + sizeof(Entry))) {
    return make_budget_error();
  }
  do {
    last_id_ = last_id_ % std::numeric_limits<std::int32_t>::max() + 1;
  } while (entries_.contains(last_id_));
  return last_id_;
}

void StatementTable::add_statement(std::uint32_t id, sql::PreparedStatement statement) {
  text_bytes_ += statement.text.size();
  entries_[id].statement = std::move(statement);
}

sql::PreparedStatement* StatementTable::find_statement(std::uint32_t id) {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second.statement;
}

void StatementTable::remove_statement(std::uint32_t id) {
  if (const auto entry = entries_.find(id); entry != entries_.end()) {
    discard_long_data(entry->second);
    text_bytes_ -= entry->second.statement.text.size();
    entries_.erase(entry);
    update_reservation();
  }
}

void StatementTable::clear() {
  entries_.clear();
  text_bytes_ = long_data_bytes_ = 0;
  update_reservation();
}

void StatementTable::append_long_data(std::uint32_t id, std::uint16_t parameter_index,
                                      std::string_view data) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) {
    return;
  }
  Entry& entry = found->second;
  const bool is_first = !entry.bindings.long_data.contains(parameter_index);
  const std::size_t added_bytes = data.size() + (is_first ? kLongDataOverheadBytes : 0);
  if (parameter_index >= entry.statement.parameter_count) {
    entry.long_data_result =
        make_error(ErrorCode::kInvalidArgument,
                   "long data for a missing parameter: parameter_index={}", parameter_index);
  } else if (long_data_bytes_ + added_bytes > max_bytes_) {
    entry.long_data_result =
        make_error(ErrorCode::kResourceExhausted,
                   "long data exceeds max_allowed_packet: max_bytes={}", max_bytes_);
  } else if (!update_reservation(added_bytes)) {
    entry.long_data_result = make_budget_error();
  } else {
    entry.bindings.long_data[parameter_index].append(data);
    long_data_bytes_ += added_bytes;
  }
}

void StatementTable::discard_long_data(std::uint32_t id) {
  discard_long_data(entries_.at(id));
}

Result<void> StatementTable::bind_parameters(std::uint32_t id, std::string_view arguments,
                                             std::string& block) {
  Entry& entry = entries_.at(id);
  // The block is built even after an error, because the client sends new types only once.
  Result<void> result =
      build_parameter_block(arguments, entry.statement.parameter_count, entry.bindings, block);
  if (!entry.long_data_result) {
    result = entry.long_data_result;
  }
  discard_long_data(entry);
  return result;
}

void StatementTable::discard_long_data(Entry& entry) {
  for (const auto& [parameter_index, data] : entry.bindings.long_data) {
    long_data_bytes_ -= data.size() + kLongDataOverheadBytes;
  }
  entry.bindings.long_data.clear();
  entry.long_data_result = {};
  update_reservation();
}

bool StatementTable::update_reservation(std::size_t added_bytes) {
  return reservation_.try_resize(entries_.size() * sizeof(Entry) + text_bytes_ + long_data_bytes_ +
                                 added_bytes);
}

}  // namespace tenantdb::mysql
