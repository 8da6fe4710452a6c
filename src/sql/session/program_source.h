#pragma once

#include <string>
#include <vector>

#include "sql/catalog/program_definition.h"

namespace tenantdb::sql {

// Everything from which a program is compiled.
struct ProgramSource {
  ProgramDefinitionPtr definition;
  std::string database;
  // The types of its first variables, which are not derived from their declarations. It covers at
  // least the `?` markers.
  std::vector<ExpressionType> variable_types;
  // One entry for each marker: the user variable that EXECUTE has passed for it, or else empty.
  std::vector<std::string> marker_variables;
  // The client has bound the markers, and so gets those that are OUT parameters as a result set.
  bool sends_out_parameters = false;
};

// An anonymous program that the Dispatcher leaves to its caller.
struct ProgramRequest {
  ProgramSource source;
  std::vector<OwnedValue> marker_values;
};

}  // namespace tenantdb::sql
