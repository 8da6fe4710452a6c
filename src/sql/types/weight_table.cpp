#include "sql/types/weight_table.h"

namespace tenantdb::sql {

#include "sql/types/collation_weights.inc"

char32_t to_upper_case(char32_t code_point) {
  return code_point > 0xFFFF ? code_point : kUpperCase.get_weights(code_point).last_weight;
}

char32_t to_lower_case(char32_t code_point) {
  return code_point > 0xFFFF ? code_point : kLowerCase.get_weights(code_point).last_weight;
}

}  // namespace tenantdb::sql
