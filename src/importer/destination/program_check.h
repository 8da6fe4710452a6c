#pragma once

#include "importer/source/account.h"

namespace tenantdb::importer {

// A program's functions and tables are resolved only when it runs. This adds a finding for each
// that tenantdb would lack, and for each event whose variables the fence would change.
void check_program_bodies(SourceAccount& account);

}  // namespace tenantdb::importer
