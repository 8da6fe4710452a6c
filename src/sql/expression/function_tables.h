#pragma once

#include "sql/expression/call.h"

// Each table is defined in the file that it is named after, in expression/ or functions/.
namespace tenantdb::sql {

FunctionTable get_arithmetic_operators();
FunctionTable get_comparison_operators();
FunctionTable get_logical_operators();
FunctionTable get_control_flow_functions();
FunctionTable get_numeric_functions();
FunctionTable get_string_functions();
FunctionTable get_string_search_functions();
FunctionTable get_encoding_functions();
FunctionTable get_hash_functions();
FunctionTable get_regexp_functions();
FunctionTable get_date_part_functions();
FunctionTable get_date_arithmetic_functions();
FunctionTable get_date_format_functions();
FunctionTable get_clock_functions();
FunctionTable get_json_format_functions();
FunctionTable get_json_query_functions();
FunctionTable get_json_update_functions();
FunctionTable get_session_functions();
FunctionTable get_spatial_functions();
FunctionTable get_spatial_measure_functions();

}  // namespace tenantdb::sql
