#pragma once

#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"

namespace tenantdb::sql {

inline constexpr std::string_view kInformationSchema = "information_schema";

inline bool is_information_schema(std::string_view database) {
  return database.size() == kInformationSchema.size() &&
         are_names_equal(database, kInformationSchema);
}

// A value of a virtual table or of a SHOW result. Text is UTF-8.
class Cell {
 public:
  Cell() = default;
  Cell(std::string_view text) : value_(Value::from_string(text)) {}
  Cell(const std::string& text) : Cell(std::string_view(text)) {}
  Cell(const char* text) : Cell(std::string_view(text)) {}
  template <std::integral Number>
  Cell(Number number) : value_(Value::from_unsigned(static_cast<std::uint64_t>(number))) {}
  template <typename T>
  Cell(const std::optional<T>& value) : Cell(value ? Cell(*value) : Cell()) {}
  explicit Cell(Value value) : value_(value) {}

  Value get() const { return value_.get(); }

 private:
  OwnedValue value_;
};

}  // namespace tenantdb::sql
