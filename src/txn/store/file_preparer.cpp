#include "txn/store/file_preparer.h"

#include <algorithm>

#include "base/probe.h"
#include "changelog/staged_readers.h"
#include "txn/space.h"

namespace tenantdb::txn {
namespace {

using changelog::StagingId;

// The key ranges of batches overlap, and each overlapping file slows reads until it is compacted.
// So batches are merged in groups, which grow from the size of a flush to this multiple of it.
constexpr std::uint64_t kMaxGroupGrowth = 4;
constexpr std::size_t kWritesPerStep = 16384;

// Returns false once `merger` has no further write.
Result<bool> copy_writes(changelog::BatchMerger& merger, PreparedWrites& output) {
  std::string key;
  for (std::size_t count = 0; count < kWritesPerStep; ++count) {
    TDB_ASSIGN(const bool has_write, merger.read_next_write());
    if (!has_write) {
      return false;
    }
    const changelog::Mutation& write = merger.get_write();
    key.clear();
    append_engine_key(key, {merger.get_database(), write.space}, write.key);
    output.write(key, write.after);
  }
  return true;
}

}  // namespace

void PreparedWrites::write(std::string_view key, std::optional<std::string_view> value) {
  if (files != nullptr) {
    return files->write(key, value);
  }
  changelog::append_mutation(buffer, {.key = key, .after = value});
}

void PreparedWrites::copy_buffer(engine::Writer& output) const {
  for (ByteReader reader(buffer); !reader.empty();) {
    const changelog::Mutation mutation = changelog::read_mutation(reader);
    output.write(mutation.key, mutation.after);
  }
}

struct FilePreparer::Preparation {
  explicit Preparation(StagingId staging) : staging(staging) {}

  const StagingId staging;
  Mutex mutex;  // Guards the members below.
  std::optional<PreparedWrites> writes;
  std::optional<changelog::BatchMerger> group;
  std::size_t next_batch_index = 0;  // Of the first batch after `group`.
  bool is_finished = false;
};

std::shared_ptr<FilePreparer::Preparation> FilePreparer::open_preparation(StagingId staging) {
  const std::lock_guard guard(mutex_);
  if (!fragments_.find_uncommitted(staging)) {
    return nullptr;
  }
  return preparations_.try_emplace(staging, std::make_shared<Preparation>(staging)).first->second;
}

Result<void> FilePreparer::advance_all() {
  std::unique_lock lock(mutex_);
  auto previous = preparations_;
  std::erase_if(preparations_,
                [this](const auto& entry) { return !fragments_.find_uncommitted(entry.first); });
  lock.unlock();
  previous.clear();  // Removing files takes long, so it happens outside the mutex.
  for (const StagingId staging : fragments_.list_uncommitted()) {
    TDB_TRY(advance_transaction(staging));
  }
  return {};
}

Result<void> FilePreparer::advance_committing() {
  for (const StagingId staging : fragments_.list_uncommitted()) {
    if (const auto extent = fragments_.find_uncommitted(staging);
        extent && extent->has_final_batch()) {
      TDB_TRY(advance_transaction(staging));
    }
  }
  return {};
}

Result<void> FilePreparer::advance_transaction(StagingId staging) {
  const std::shared_ptr<Preparation> preparation = open_preparation(staging);
  if (preparation == nullptr) {
    return {};
  }
  const std::lock_guard guard(preparation->mutex);
  return advance_preparation(*preparation);
}

Result<PreparedWrites> FilePreparer::take_writes(StagingId staging) {
  if (const std::shared_ptr<Preparation> preparation = open_preparation(staging)) {
    const std::lock_guard guard(preparation->mutex);
    TDB_TRY(advance_preparation(*preparation));
    if (preparation->is_finished && preparation->writes) {
      return *std::exchange(preparation->writes, std::nullopt);
    }
  }
  return make_error(ErrorCode::kCorruption, "a staged commit lacks fragments: staging_id={}",
                    to_number(staging));
}

Result<void> FilePreparer::advance_preparation(Preparation& preparation) {
  if (preparation.is_finished) {
    return {};
  }
  Result<void> result = context_.runtime.run_blocking([&] { return merge_batches(preparation); });
  if (!result.ok()) {
    preparation.group.reset();
    preparation.writes.reset();
  }
  return result;
}

Result<void> FilePreparer::merge_batches(Preparation& preparation) {
  while (const auto extent = fragments_.find_uncommitted(preparation.staging)) {
    if (context_.is_stopping) {
      return Error{ErrorCode::kNotOwner, "the server is stopping"};
    }
    if (!preparation.writes) {
      preparation.next_batch_index = 0;
      PreparedWrites& writes = preparation.writes.emplace();
      if (extent->is_unspilled()) {
        writes.buffer.reserve(context_.options.transactions.write_set_memory_bytes);
      } else {
        writes.files = std::make_unique<engine::PreparedFiles>(
            context_.engine_environment, context_.scratch.get_directory(), kSpacePrefixBytes);
      }
    }
    if (!preparation.group && !begin_group(preparation, *extent)) {
      preparation.is_finished = extent->is_complete;
      break;
    }
    const bool has_next_batch = preparation.next_batch_index < extent->batch_offsets.size();
    preparation.group->set_last_end_offset(
        has_next_batch ? extent->batch_offsets[preparation.next_batch_index] : extent->size,
        !has_next_batch && !extent->is_complete);
    TDB_ASSIGN(const bool may_continue, copy_writes(*preparation.group, *preparation.writes));
    if (preparation.group->is_at_end()) {
      preparation.group.reset();
      if (preparation.writes->files != nullptr) {
        TDB_TRY(preparation.writes->files->finish_files());
      }
    } else if (!may_continue) {
      break;
    }
  }
  return {};
}

bool FilePreparer::begin_group(Preparation& preparation,
                               const changelog::FragmentStore::Extent& extent) const {
  const auto offsets = std::span(extent.batch_offsets).subspan(preparation.next_batch_index);
  if (offsets.empty()) {
    return false;
  }
  const std::uint64_t min_bytes = context_.options.account_flush_bytes;
  const std::uint64_t min_end_offset =
      offsets[0] + std::clamp(offsets[0] / kMaxGroupGrowth, min_bytes, kMaxGroupGrowth * min_bytes);
  if (extent.size < min_end_offset && !extent.has_final_batch()) {
    return false;
  }
  if (preparation.next_batch_index > 0) {
    TDB_PROBE("store.staged_files_overlap");
  }
  std::vector<changelog::FragmentRange> batches;
  for (std::size_t index = 0; index < offsets.size() && offsets[index] < min_end_offset; ++index) {
    batches.push_back(
        {offsets[index], index + 1 < offsets.size() ? offsets[index + 1] : extent.size});
  }
  preparation.next_batch_index += batches.size();
  preparation.group.emplace(fragments_, preparation.staging, batches);
  return true;
}

}  // namespace tenantdb::txn
