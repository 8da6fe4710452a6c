#include "sql/executor/workspace.h"

#include <vector>

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxPooledWorkspaces = 32;
constexpr std::size_t kMaxKeptBuffers = 24;
constexpr std::size_t kMaxKeptBufferBytes = 4096;

thread_local std::vector<std::unique_ptr<Workspace>> pool;

}  // namespace

Workspace::Lease Workspace::acquire() {
  if (pool.empty()) return Lease(new Workspace());
  Lease workspace(pool.back().release());
  pool.pop_back();
  return workspace;
}

void Workspace::Releaser::operator()(Workspace* workspace) const {
  std::unique_ptr<Workspace> owner(workspace);
  workspace->reset();
  if (pool.size() < kMaxPooledWorkspaces) pool.push_back(std::move(owner));
}

std::string& Workspace::acquire_buffer() {
  if (used_buffer_count_ == buffers_.size()) buffers_.emplace_back();
  return buffers_[used_buffer_count_++];
}

void Workspace::reset() {
  statement_arena.reset();
  row_arena.reset();
  // The next statement may be another account's.
  statement_arena.set_limit({});
  row_arena.set_limit({});
  for (std::size_t index = 0; index < used_buffer_count_; ++index) {
    buffers_[index].clear();
    if (buffers_[index].capacity() > kMaxKeptBufferBytes) buffers_[index].shrink_to_fit();
  }
  if (buffers_.size() > kMaxKeptBuffers) buffers_.resize(kMaxKeptBuffers);
  used_buffer_count_ = 0;
}

}  // namespace tenantdb::sql
