#pragma once

#include <set>

#include "base/task_group.h"
#include "simulator/world.h"

namespace tenantdb::simulator {

// Adds one change record to the commit that it belongs to.
Result<void> add_record(const changelog::Record& record, LoggedCommit& commit);

// Extends each account's archive with the commits that its copy on `server` has applied. Under
// Scenario::has_archive_pins, it pins the later ones. While an account needs recovery, it only
// checks and pins them.
void update_archives(World& world, Server& server);

// Under Scenario::has_retention, keeps calling update_archives() on every server.
class Archiver {
 public:
  explicit Archiver(World& world);
  ~Archiver() { is_stopped_ = true; }

 private:
  bool is_stopped_ = false;
  std::set<std::string> busy_machines_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::simulator
