#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/types/arena.h"
#include "sql/types/value.h"

// COM_STMT_EXECUTE depends on earlier commands for its types and long data. A *parameter block*
// does not, and so can be executed on any server: for each parameter it holds the two type bytes
// and then the value as on the wire, with NULL as a type.
namespace tenantdb::mysql {

// What earlier commands have established for one prepared statement.
struct ParameterBindings {
  std::string types;  // Two bytes per parameter; empty before the first execution.
  std::map<std::uint16_t, std::string> long_data;
};

// `arguments` are those of COM_STMT_EXECUTE after the statement id. Updates `bindings.types` and
// replaces `block`. Fails with kInvalidArgument.
Result<void> build_parameter_block(std::string_view arguments, std::size_t parameter_count,
                                   ParameterBindings& bindings, std::string& block);

// Replaces `values`, which then refer to `block` and `arena`. Fails with kInvalidArgument.
Result<void> decode_parameter_block(std::string_view block, sql::Arena& arena,
                                    std::vector<sql::Value>& values);

}  // namespace tenantdb::mysql
