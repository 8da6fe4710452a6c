#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <string>

#include "sql/types/arena.h"

namespace tenantdb::sql {

// The memory of one running statement. Workspaces are pooled per thread, so a statement finds warm
// buffers even on a new connection, and an idle connection holds none.
class Workspace {
 public:
  struct Releaser {
    void operator()(Workspace* workspace) const;
  };
  using Lease = std::unique_ptr<Workspace, Releaser>;

  static Lease acquire();

  // Returns an empty string that stays valid until the lease ends.
  std::string& acquire_buffer();

  Arena statement_arena;
  Arena row_arena;  // Rewound after each row.

 private:
  void reset();

  std::deque<std::string> buffers_;
  std::size_t used_buffer_count_ = 0;
};

}  // namespace tenantdb::sql
