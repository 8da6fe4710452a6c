#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "importer/source/stored_objects.h"
#include "sql/types/charset.h"

// SHOW CREATE writes a definition in its client character set, except for these parts in UTF-8:
//
//   Event     Everything before the body
//   Routine   Everything between the parameters and the body
//   Trigger   The definer, and the name of a renamed table
namespace tenantdb::importer {

sql::Charset get_client_charset(const StoredObject& object);
sql::Charset get_definer_charset(const StoredObject& object);

// Returns nothing if `charset` lacks a character of the UTF-8 `text`.
std::optional<std::string> encode_text(std::string_view text, sql::Charset charset);

// Converts the UTF-8 parts of object.definition to its client character set.
Result<void> encode_definition(Connection& source, StoredObject& object, Findings& findings);

// SHOW CREATE writes a COMMENT with backslash escapes even if the object's sql_mode has
// NO_BACKSLASH_ESCAPES. Requires: encode_definition() has not run.
Result<void> unescape_comment(Connection& source, StoredObject& object);

}  // namespace tenantdb::importer
