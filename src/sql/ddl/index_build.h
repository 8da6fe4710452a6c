#pragma once

#include <cstdint>
#include <span>

#include "sql/ddl/space_builder.h"

namespace tenantdb::sql {

enum class WriterPolicy : std::uint8_t {
  kExclude,
  kAdmitIfPossible,  // If their changes outrun the build, it starts again without them.
  kAdmit,            // If they do, it fails.
};

// Creates and fills the spaces of the secondary `indexes` of `table`, which has its old row space.
// Writers are excluded when it returns. Requires: kExclude if an index is unique. Throws SqlError.
void build_indexes(SchemaChange& change, SpaceBuilder& builder, Table& table,
                   std::span<const std::uint32_t> indexes, WriterPolicy policy);

}  // namespace tenantdb::sql
