#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// The analysis of PCRE patterns that keeps their compilation and matching interruptible.
namespace tenantdb::sql {

// Upper bounds.
struct RegexpCost {
  std::uint64_t range_code_points = 0;  // A caseless compilation visits each.
  std::size_t max_class_bytes = 0;
};

RegexpCost estimate_regexp_cost(std::string_view pattern);

// Adds a callout at the start, and after every `interval`-th group or quantifier. With an interval
// of 1, every path of a backtracking search reaches one within a single pass over the pattern.
std::string insert_callouts(std::string_view pattern, std::size_t interval);

}  // namespace tenantdb::sql
