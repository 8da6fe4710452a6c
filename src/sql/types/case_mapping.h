#pragma once

#include <span>

#include "sql/types/collation.h"

namespace tenantdb::sql {

// The simple case mapping of the Unicode version that a collation is based on.
class CaseMapping {
 public:
  struct Override {
    char32_t source;
    char32_t target;
  };

  CaseMapping(const Collation& collation, bool is_to_upper);

  char32_t map_character(char32_t code_point) const;

 private:
  const WeightTable& base_;
  std::span<const Override> overrides_;  // Sorted by source.
};

}  // namespace tenantdb::sql
