#pragma once

#include <cstdint>

#include "base/ids.h"
#include "txn/account.h"

namespace tenantdb::txn {

enum class EntryType : std::uint8_t {
  kRecords = 1,  // The body is change records.
  kCreation,     // The body is a flag (1: a snapshot is awaited), the first Head, and metadata.
  kMetadata,     // The body is the cluster layer's metadata.
  kInstallation,
  kDiscard,  // The body is the Head at which the log now ends.
  kDeletion,
};

// The start of each WAL entry, as stored.
struct [[gnu::packed]] EntryHeader {
  EntryType type{};
  AccountId account{};
  CopyId copy{};
  // Counts the copy's entries, so that recovery can skip those that a checkpoint reflects.
  std::uint64_t number = 0;
  Sequence decided{};  // CopyImage::decided after this entry.
};
static_assert(sizeof(EntryHeader) == 33);

}  // namespace tenantdb::txn
