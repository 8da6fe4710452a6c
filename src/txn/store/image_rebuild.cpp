#include "txn/store/image_rebuild.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/coding.h"
#include "txn/store/recovery.h"

namespace tenantdb::txn {
namespace {

// Requires: the chunks in memory follow those on disk.
Result<void> move_chunks_to_backlog(StoreContext& context, std::vector<Chunk>& chunks) {
  const auto first_in_memory =
      std::ranges::find_if(chunks, [](const Chunk& chunk) { return chunk.bytes != nullptr; });
  if (first_in_memory == chunks.end()) {
    return {};
  }
  TDB_ASSIGN(
      const std::vector<Chunk> backlog,
      write_backlog_file(context.file_system, context.scratch, {first_in_memory, chunks.end()}));
  chunks.erase(first_in_memory, chunks.end());
  chunks.insert(chunks.end(), backlog.begin(), backlog.end());
  return {};
}

}  // namespace

Result<std::vector<CopyImage>> rebuild_images(StoreContext& context, const Checkpoint& durable,
                                              Lsn lsn, std::span<AccountCopy* const> copies) {
  std::vector<CopyImage> images;
  absl::flat_hash_set<CopyKey> changed_keys;
  for (AccountCopy* copy : copies) {
    const auto image = std::ranges::find(durable.copies, copy->get_key(), &CopyImage::key);
    if (image != durable.copies.end()) {
      images.push_back(*image);
    }
    if (image == durable.copies.end() ||
        image->entry_number != copy->get_log().get_entry_number()) {
      changed_keys.insert(copy->get_key());
    }
  }
  if (changed_keys.empty()) {
    return images;
  }

  Recovery recovery(std::exchange(images, {}));
  TDB_TRY(
      context.wal.visit_entries(context.file_system, durable.lsn, lsn, [&](std::string_view entry) {
        const auto header = ByteReader(entry).read_fixed<EntryHeader>();
        return changed_keys.contains(CopyKey{header.account, header.copy})
                   ? recovery.apply_entry(entry)
                   : Result<void>();
      }));
  for (RecoveredCopy& copy : recovery.take_copies()) {
    TDB_TRY(copy.damage);
    TDB_TRY(move_chunks_to_backlog(context, copy.image.chunks));
    images.push_back(std::move(copy.image));
  }
  return images;
}

}  // namespace tenantdb::txn
