#include "sql/executor/sequence_node.h"

#include <array>

#include "sql/executor/open_tables.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// The session keeps its last value in a user variable, which follows it to other servers. No
// statement can write this name. It has no spaces' ids, which ALTER SEQUENCE changes.
std::string make_last_value_name(const Table& table) {
  std::string name(1, '\0');
  for (const char byte : table.definition->name)
    name += fmt::format("{:02x}", static_cast<std::uint8_t>(byte));
  return fmt::format("{}.{}.{}", name, to_number(table.database), table.creation_time);
}

std::uint64_t get_max_counter(const SequenceDefinition& sequence) {
  return sequence.find_counter(sequence.increment > 0 ? INT64_MAX : INT64_MIN, 0);
}

}  // namespace

SequenceNode::SequenceNode(Operation operation, QualifiedName name, ViewScope scope, StateId state,
                           ExpressionList arguments)
    : Expression(ExpressionKind::kOther, make_integer_type(TypeId::kBigInt).with_nullable(true),
                 std::move(arguments), Volatility::kPerCall),
      operation_(operation),
      name_(std::move(name)),
      scope_(std::move(scope)),
      state_(state) {}

const Table& SequenceNode::open_sequence(Execution& execution) const {
  const Table*& table = execution.get_state<const Table*>(state_, nullptr);
  if (table != nullptr) return *table;
  const std::string_view database = execution.resolver().resolve_database(name_.database);
  StatementHost& host = execution.get_host();
  host.check_table_access(
      database, name_.name, {},
      (operation_ == Operation::kLast ? kAccessSelect : kAccessInsert) | kAccessSequence, scope_);
  const Table* found = lock_base_table(database, name_.name, txn::SpaceLockMode::kMetadata,
                                       host.get_transaction(), execution.resolver());
  if (found == nullptr)
    throw_error(ErrorNumber::kUnknownSequence, "Unknown SEQUENCE: '{}'", name_.name);
  if (!found->definition->sequence)
    throw_error(ErrorNumber::kNotSequence, "'{}.{}' is not a SEQUENCE", database, name_.name);
  return *(table = found);
}

Value SequenceNode::evaluate(EvaluationContext& context) const {
  auto& execution = static_cast<Execution&>(context);
  const Table& table = open_sequence(execution);
  if (operation_ == Operation::kLast)
    return execution.get_host().get_user_variable(make_last_value_name(table)).value;
  if (operation_ == Operation::kSet) return set_position(table, execution);
  const SequenceDefinition& sequence = *table.definition->sequence;
  txn::Transaction& transaction = execution.get_transaction(table);
  const std::uint64_t max_counter = get_max_counter(sequence);
  const auto position = sequence.find_position(
      get_or_throw(transaction.issue_counter_values(table.get_row_space(), 1, max_counter)));
  get_or_throw(transaction.reserve_counter(table.get_row_space(), max_counter));
  if (!position)
    throw_error(ErrorNumber::kSequenceExhausted, "Sequence '{}.{}' has run out",
                table.database_name, name_.name);
  const Value value = Value::from_integer(position->value);
  execution.get_host().set_user_variable(make_last_value_name(table), value, type());
  return value;
}

// It returns NULL, and changes nothing, unless the position advances.
Value SequenceNode::set_position(const Table& table, Execution& execution) const {
  std::array<__int128, 3> numbers{0, 1, 0};  // The value, whether it is used, and its cycle.
  for (std::size_t index = 0; index < arguments().size(); ++index) {
    const Value value = arguments()[index]->evaluate(execution);
    if (value.is_null()) return {};
    numbers[index] = std::clamp<__int128>(to_integer(value, arguments()[index]->type(), execution),
                                          index == 2 ? 0 : INT64_MIN, INT64_MAX);
  }
  const SequenceDefinition& sequence = *table.definition->sequence;
  if (numbers[2] != 0 && !sequence.cycles)
    throw_error(ErrorNumber::kSequenceExhausted, "Sequence '{}.{}' has run out",
                table.database_name, name_.name);
  const __int128 next_value = numbers[0] + (numbers[1] != 0 ? sequence.increment : 0);
  const std::uint64_t counter =
      sequence.find_counter(next_value, static_cast<std::uint64_t>(numbers[2]));
  txn::Transaction& transaction = execution.get_transaction(table);
  const std::uint64_t old_counter = get_or_throw(transaction.get_counter(table.get_row_space()));
  if (counter < old_counter ||
      (counter == old_counter && next_value != sequence.get_next_position(counter).value))
    return {};
  get_or_throw(transaction.raise_counter(table.get_row_space(), counter));
  get_or_throw(transaction.reserve_counter(table.get_row_space(), get_max_counter(sequence)));
  return Value::from_integer(static_cast<std::int64_t>(numbers[0]));
}

}  // namespace tenantdb::sql
