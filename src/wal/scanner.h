#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "base/file_system.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/runtime.h"
#include "wal/options.h"

namespace tenantdb::wal {

using EntryVisitor = absl::FunctionRef<Result<void>(std::string_view entry)>;

// Syncs the WAL, visits its complete entries from `start` on, and returns the LSN at which writing
// continues. An invalid last group is a torn write and ends the log. An invalid group before a
// valid one had been durable: that is kCorruption, with the file and offset. An intact group of an
// unknown version is kFailedPrecondition. The scan stops at `end`, so a writer may be active
// beyond it. Blocks.
Result<Lsn> scan_entries(Runtime& runtime, FileSystem& file_system, const WalOptions& options,
                         Lsn start, EntryVisitor visitor, std::optional<Lsn> end = std::nullopt);

}  // namespace tenantdb::wal
