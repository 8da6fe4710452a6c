#include "sql/types/case_mapping.h"

#include "sql/types/weight_table.h"

namespace tenantdb::sql {
namespace {

#include "sql/types/case_mappings.inc"

}  // namespace

CaseMapping::CaseMapping(const Collation& collation, bool is_to_upper)
    : base_(is_to_upper ? kUpperCase : kLowerCase) {
  using Overrides = std::span<const Override>;
  if (collation.name.find("_520_") != std::string_view::npos) {
    overrides_ = is_to_upper ? Overrides(kUpper520) : Overrides(kLower520);
  } else if (collation.name.find("_uca1400_") != std::string_view::npos) {
    overrides_ = is_to_upper ? Overrides(kUpper1400) : Overrides(kLower1400);
  }
}

char32_t CaseMapping::map_character(char32_t code_point) const {
  const auto entry = std::ranges::lower_bound(overrides_, code_point, {}, &Override::source);
  if (entry != overrides_.end() && entry->source == code_point) return entry->target;
  return code_point > 0xFFFF ? code_point : base_.get_weights(code_point).last_weight;
}

}  // namespace tenantdb::sql
