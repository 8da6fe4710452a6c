#pragma once

#include <deque>

#include "cluster/directory/rebuild_plan.h"
#include "simulator/machine.h"

namespace tenantdb::simulator {

// What `directory rebuild` does, for an operator who reaches the same servers as the directory.
Result<cluster::RebuildPlan> rebuild_directory(Process& root, Fabric& fabric,
                                               DirectoryService& directory,
                                               std::deque<Machine>& machines);

}  // namespace tenantdb::simulator
