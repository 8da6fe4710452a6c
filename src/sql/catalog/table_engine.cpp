#include "sql/catalog/table_engine.h"

#include "sql/error.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {

std::optional<TableEngine> find_engine(std::string_view name) {
  constexpr decltype(kEngineNames) kSynonyms{"Innobase", "MyISAM", "Maria", "HEAP"};
  for (std::size_t index = 0; index < kEngineNames.size(); ++index) {
    if (ascii::equals_ignoring_case(name, kEngineNames[index]) ||
        ascii::equals_ignoring_case(name, kSynonyms[index])) {
      return static_cast<TableEngine>(index);
    }
  }
  return std::nullopt;
}

TableEngine get_engine(std::string_view name) {
  const std::optional<TableEngine> engine = find_engine(name);
  if (!engine) throw_error(ErrorNumber::kUnknownStorageEngine, "Unknown storage engine '{}'", name);
  return *engine;
}

}  // namespace tenantdb::sql
