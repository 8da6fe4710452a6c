#include "sql/session/settings_store.h"

#include <algorithm>

#include "sql/catalog/definition_size.h"
#include "sql/preemption.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxUserVariableCount = 10'000;
constexpr std::size_t kMaxUserVariableNameBytes = 256;
constexpr std::size_t kMaxSettingsBytes = std::size_t{32} << 20;
constexpr std::size_t kSmallValueBytes = 512;

// As in MySQL, a variable keeps only the class of its value's type.
ExpressionType widen_variable_type(Value value, const ExpressionType& type) {
  const ValueKind kind =
      value.is_null() && type.is_numeric() ? type.get_value_kind() : value.kind();
  switch (kind) {
    case ValueKind::kInteger:
    case ValueKind::kUnsigned:
      return make_integer_type(TypeId::kBigInt, kind == ValueKind::kUnsigned);
    case ValueKind::kDouble:
      return make_floating_type();
    case ValueKind::kDecimal:
      return make_decimal_type(Decimal::kMaxPrecision,
                               std::min(value.as_decimal().scale(), Decimal::kMaxScale));
    default:
      return make_string_type(TypeId::kLongText, type.collation != nullptr
                                                     ? *type.collation
                                                     : get_default_collation(Charset::kBinary));
  }
}

}  // namespace

void SettingsStore::clear_settings() {
  change_settings() = {};
  set_settings_charge(0);
}

std::size_t SettingsStore::count_settings_bytes() const {
  std::size_t byte_count = 0;
  for (const auto& entry : settings_.user_variables) {
    byte_count += entry.second.value.get().get_external_bytes().size();
  }
  for (const auto& entry : settings_.prepared_statements) {
    byte_count += entry.second.text.size();
  }
  for (const TablePtr& table : settings_.temporary_tables) {
    byte_count += estimate_definition_bytes(*table->definition);
  }
  return byte_count;
}

void SettingsStore::set_settings_charge(std::size_t byte_count) {
  if (byte_count != settings_charge_) {
    login_.get_catalog().get_account_memory() +=
        byte_count - std::exchange(settings_charge_, byte_count);
  }
}

// Small values are bounded by their number, which spares most assignments the sum.
void SettingsStore::require_settings_space(std::size_t byte_count) {
  if (byte_count <= kSmallValueBytes) {
    return;
  }
  if (!cached_settings_bytes_) {
    cached_settings_bytes_ = count_settings_bytes();
  }
  const std::size_t total_bytes = *cached_settings_bytes_ + byte_count;
  if (total_bytes > kMaxSettingsBytes) {
    throw_error(ErrorNumber::kUserLimitReached,
                "A session's user variables, named prepared statements and temporary table "
                "definitions can hold {} bytes",
                kMaxSettingsBytes);
  }
  charge_account_memory(memory_.get_memory_limit(), byte_count);
  settings_charge_ += byte_count;
  set_settings_charge(total_bytes);
}

TypedValue SettingsStore::get_user_variable(std::string_view name) const {
  const auto entry = settings_.user_variables.find(fold_name(name));
  if (entry == settings_.user_variables.end()) {
    return {Value(), widen_variable_type(Value(), ExpressionType())};
  }
  admit_input(entry->second.value.get().get_external_bytes().size());
  return {entry->second.value.get(), entry->second.type};
}

void SettingsStore::set_user_variable(std::string_view name, Value value,
                                      const ExpressionType& type,
                                      const ConversionContext& context) {
  require_settings_space(value.get_external_bytes().size());
  UserVariable variable{OwnedValue(value), widen_variable_type(value, type)};
  if (!value.is_null() && (type.is_temporal() || type.has_members())) {
    variable.value.assign(Value::from_string(to_text(value, type, context)));
    variable.type = make_string_type(
        TypeId::kLongText,
        type.has_members() ? *type.collation : *settings_.variables.connection_collation);
  }
  auto& variables = change_settings().user_variables;
  std::string key = fold_name(name);
  const auto entry = variables.find(key);
  std::size_t replaced_bytes = 0;
  if (entry != variables.end()) {
    replaced_bytes = entry->second.value.get().get_external_bytes().size();
    if (type.id == TypeId::kNull && entry->second.type.is_numeric()) {
      variable.type = entry->second.type;
    }
    replaced_user_variables_.try_emplace(key, std::move(entry->second));
  } else if (variables.size() < kMaxUserVariableCount && key.size() <= kMaxUserVariableNameBytes) {
    replaced_user_variables_.try_emplace(key);
  } else {
    throw_error(ErrorNumber::kUserLimitReached,
                "A session can have {} user variables, with names of up to {} bytes",
                kMaxUserVariableCount, kMaxUserVariableNameBytes);
  }
  if (cached_settings_bytes_) {
    *cached_settings_bytes_ += variable.value.get().get_external_bytes().size() - replaced_bytes;
  }
  variables[std::move(key)] = std::move(variable);
}

void SettingsStore::visit_assigned_variables(
    absl::FunctionRef<void(const std::string&, const UserVariable&)> visitor) const {
  for (const auto& [name, replaced] : replaced_user_variables_) {
    visitor(name, settings_.user_variables.at(name));
  }
}

void SettingsStore::save_nested_settings() {
  if (!saved_settings_) {
    saved_settings_ = std::make_unique<SessionSettings>(SessionSettings{
        .variables = settings_.variables, .temporary_tables = settings_.temporary_tables});
  }
}

std::vector<std::pair<const VariableDefinition*, std::string>>
SettingsStore::list_nested_assignments() const {
  std::vector<std::pair<const VariableDefinition*, std::string>> assignments;
  if (saved_settings_) [[unlikely]] {
    std::ranges::copy_if(settings_.variables.assignments, std::back_inserter(assignments),
                         [this](const auto& assignment) {
                           return std::ranges::count(saved_settings_->variables.assignments,
                                                     assignment) == 0;
                         });
  }
  return assignments;
}

void SettingsStore::restore_temporary_tables() {
  if (saved_settings_) {
    change_settings().temporary_tables = saved_settings_->temporary_tables;
  }
}

void SettingsStore::undo_assignments() {
  if (saved_settings_) {
    restore_temporary_tables();
    settings_.variables = saved_settings_->variables;
  }
  for (auto& [name, variable] : replaced_user_variables_) {
    if (variable) {
      settings_.user_variables[name] = std::move(*variable);
    } else {
      settings_.user_variables.erase(name);
    }
  }
}

void SettingsStore::end_statement() {
  if (settings_charge_ != 0 &&
      std::exchange(charged_version_, settings_version_) != settings_version_) {
    set_settings_charge(count_settings_bytes());
  }
  saved_settings_.reset();
  replaced_user_variables_.clear();
  cached_settings_bytes_.reset();
}

}  // namespace tenantdb::sql
