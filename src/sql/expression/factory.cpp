#include "sql/expression/factory.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include "sql/expression/function_tables.h"
#include "sql/preemption.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

class LiteralExpression final : public Expression {
 public:
  LiteralExpression(Value value, ExpressionType type)
      : Expression(ExpressionKind::kLiteral, std::move(type)),
        storage_(value),
        value_(storage_.get()) {}

  Value evaluate(EvaluationContext& context) const override {
    context.poll_tick();
    return value_;
  }
  std::optional<Value> inspect_constant() const override { return value_; }

 private:
  OwnedValue storage_;
  Value value_;
};

// Built-in functions of MariaDB or MySQL that are error 1235, where an unknown name is 1305.
constexpr std::string_view kUnsupportedFunctions =
    " add_months benchmark chr compress crc32c decode des_decrypt des_encrypt"
    " encode encrypt extractvalue is_ipv4_compat is_ipv4_mapped json_normalize"
    " lastval load_file name_const natural_sort_key nextval old_password setval"
    " sformat sys_guid to_char uncompress uncompressed_length updatexml uuid_short"
    " weight_string ";

[[noreturn]] void throw_unknown_function(const std::string& name) {
  if (is_unsupported_function(name)) {
    throw_not_supported("function " + name);
  }
  throw_error(ErrorNumber::kRoutineOrSavepointMissing, "FUNCTION {} does not exist", name);
}

using FunctionIndex = absl::flat_hash_map<std::string, const FunctionDefinition*>;

FunctionIndex build_function_index() {
  FunctionIndex index;
  for (const FunctionTable table :
       {get_arithmetic_operators(),    get_comparison_operators(),
        get_logical_operators(),       get_control_flow_functions(),
        get_numeric_functions(),       get_string_functions(),
        get_string_search_functions(), get_encoding_functions(),
        get_hash_functions(),          get_regexp_functions(),
        get_date_part_functions(),     get_date_arithmetic_functions(),
        get_date_format_functions(),   get_clock_functions(),
        get_json_query_functions(),    get_json_update_functions(),
        get_json_format_functions(),   get_session_functions(),
        get_spatial_functions(),       get_spatial_measure_functions()}) {
    for (const FunctionDefinition& definition : table) {
      const std::vector<std::string> names = absl::StrSplit(std::string(definition.names), ',');
      for (const std::string& name : names) index.emplace(name, &definition);
    }
  }
  return index;
}

const FunctionIndex& get_function_index() {
  static const FunctionIndex index = build_function_index();
  return index;
}

}  // namespace

ExpressionPtr ExpressionFactory::make_literal(Value value) const {
  return make_literal(value, get_literal_type(value, *options_.connection_collation));
}

ExpressionPtr ExpressionFactory::make_literal(Value value, ExpressionType type) const {
  admit_input(value.get_external_bytes().size());
  return std::make_shared<LiteralExpression>(value, std::move(type));
}

ExpressionPtr ExpressionFactory::make_temporal_literal(TypeId id, std::string_view text) const {
  const auto parsed = id == TypeId::kTime ? parse_time(text) : parse_datetime(text);
  if (!parsed || parsed->id != id || parsed->has_trailing_text || parsed->is_clamped ||
      (id != TypeId::kTime &&
       (parsed->time.day > get_days_in_month(parsed->time.year, parsed->time.month) ||
        is_forbidden_date(parsed->time, options_.sql_mode)))) {
    throw_error(ErrorNumber::kWrongValue, "Incorrect {} value: '{}'",
                get_type_name(make_temporal_type(id)), text.substr(0, 128));
  }
  return make_literal(id == TypeId::kTime ? Value::from_time(pack_time(parsed->time))
                                          : Value::from_datetime(pack_datetime(parsed->time)),
                      get_temporal_result(id, parsed->scale));
}

bool is_unsupported_function(const std::string& name) {
  return name.starts_with("st_") || name.starts_with("mbr") || name.starts_with("column_") ||
         kUnsupportedFunctions.find(" " + name + " ") != std::string_view::npos;
}

bool is_builtin_function(std::string_view name) {
  const std::string key(name);
  return get_function_index().contains(key) ||
         kUnsupportedFunctions.find(" " + key + " ") != std::string_view::npos;
}

ExpressionPtr ExpressionFactory::make_call(std::string_view name, ExpressionList arguments) const {
  const FunctionIndex& index = get_function_index();
  const auto entry = index.find(ascii::to_lower(name));
  if (entry == index.end()) throw_unknown_function(ascii::to_lower(name));
  const FunctionDefinition& definition = *entry->second;
  if (arguments.size() < definition.min_argument_count ||
      arguments.size() > definition.max_argument_count) {
    throw_wrong_argument_count(name);
  }
  return definition.build({*this, entry->first, std::move(arguments)});
}

}  // namespace tenantdb::sql
