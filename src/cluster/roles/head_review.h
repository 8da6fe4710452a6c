#pragma once

#include "cluster/directory/head_reports.h"
#include "cluster/roles/controller_table.h"

namespace tenantdb::cluster {

// Stops each account that this server serves without a reported commit, and deletes the reports
// that have become obsolete. A report stays until then, so a later call repeats what has failed.
Result<void> review_head_reports(HeadReports& reports, const NodeContext& context,
                                 const ControllerTable& controllers);

}  // namespace tenantdb::cluster
