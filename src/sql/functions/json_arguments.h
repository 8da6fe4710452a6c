#pragma once

#include "sql/expression/call.h"
#include "sql/functions/json.h"

// What the JSON functions share. They handle NULL arguments themselves and work in utf8mb4.
namespace tenantdb::sql {

inline const FunctionOptions kJsonOptions = {.accepts_null = true, .charset = Charset::kUtf8mb4};

// A document or plain text, with the collation of the least coercible of the first
// `argument_count` arguments. A function that reads or edits one document counts only that.
ExpressionType get_json_result(const Call& call, std::size_t argument_count = 1,
                               TypeId id = TypeId::kJson);
// Returns a collation of utf8mb4 that is case sensitive if `collation` is.
const Collation& get_utf8mb4_collation(const Collation& collation);

// Converts `result` from utf8mb4 to `type`. A character that its character set lacks becomes an
// escape in a document, and makes plain text NULL.
Value convert_json_result(Value result, const ExpressionType& type, EvaluationContext& context);
// As Call::build, for an `implementation` that returns utf8mb4.
ExpressionPtr build_json_function(const Call& call, ExpressionType type,
                                  Implementation implementation,
                                  const FunctionOptions& options = kJsonOptions);

// Both return nothing for NULL, and warn about malformed text.
JsonNode* read_document(const Arguments& arguments, std::size_t index);
std::optional<JsonPath> read_path(const Arguments& arguments, std::size_t index,
                                  bool allows_wildcard);

Value make_json_value(const Arguments& arguments, const JsonNode& node, bool is_compact = false);

}  // namespace tenantdb::sql
