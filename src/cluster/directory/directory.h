#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace tenantdb::cluster {

// Rises with each rebuild of the directory, from 0.
enum class Generation : std::uint32_t {};

// The directory-wide counter value at which a key was last written. Its low bits are the store's
// revision (etcd's mod_revision), and CheckedDirectory puts the generation above them.
enum class Revision : std::int64_t {};
// The revision of a key that does not exist.
inline constexpr Revision kAbsent{0};
inline constexpr int kStoreRevisionBits = 47;

constexpr Revision make_revision(Generation generation, Revision store_revision) {
  return Revision{std::int64_t{to_number(generation)} << kStoreRevisionBits |
                  to_number(store_revision)};
}
constexpr Generation get_generation(Revision revision) {
  return static_cast<Generation>(to_number(revision) >> kStoreRevisionBits);
}
constexpr Revision get_store_revision(Revision revision) {
  return Revision{to_number(revision) & ((std::int64_t{1} << kStoreRevisionBits) - 1)};
}

// The most keys in one get_entries() call of a store, and the most conditions or writes in one
// transaction.
inline constexpr std::size_t kMaxStoreOperations = 128;
// The same for the callers of CheckedDirectory, which adds one key to each request.
inline constexpr std::size_t kMaxDirectoryOperations = kMaxStoreOperations - 1;

enum class Priority : std::uint8_t {
  kNormal,  // Waits while the directory is slow.
  kUrgent,  // Clients wait for it.
};

struct DirectoryEntry {
  std::string key;
  std::string value;
  Revision revision = kAbsent;
  Revision read_revision = kAbsent;  // Of the whole directory, when the entry was read.
};

struct DirectoryPage {
  std::vector<DirectoryEntry> entries;  // In key order.
  bool has_more = false;
  Revision read_revision = kAbsent;  // Of the whole directory, when the page was read.
};

// Holds unless the store has restarted, or held an election, since `key` was written in `term`. A
// start from older files may reach the same term again, but then lacks that write.
struct TermCondition {
  Revision min_revision = kAbsent;  // Of `key`.
  std::uint64_t term = 0;
  std::string key;

  auto operator<=>(const TermCondition&) const = default;
};

// Applies all writes if each condition's key is at its revision, and otherwise none.
struct DirectoryTransaction {
  struct Condition {
    std::string key;
    Revision revision = kAbsent;
    std::string value;  // If it is not empty, the key must have this value, at any revision.
  };
  struct Write {
    std::string key;                   // At most one write per key.
    std::optional<std::string> value;  // Empty deletes the key.
  };

  std::vector<Condition> conditions;
  std::vector<Write> writes;
  Priority priority = Priority::kNormal;
  // If set, the transaction is not sent to a store that shows a restore from a backup since the
  // first transaction with this key, which the store may write. Not every restore shows.
  std::string restore_check_key;
  // The transaction is not sent to a store process for which this has never held.
  std::optional<TermCondition> term_condition;
};

struct DirectoryOutcome {
  bool applied = false;
  // If applied: the revision of every key that was put.
  Revision revision = kAbsent;
  // If not applied: the entry of each condition's key, in order, read by the same transaction.
  std::vector<DirectoryEntry> current_entries;
  // The check of `restore_check_key` failed, and no other member is set. An attempt from before
  // the restore may have applied.
  bool is_store_restored = false;
};

// A linearizable key-value store. Thread-safe. Every call returns by its deadline.
class Directory {
 public:
  virtual ~Directory() = default;

  // Returns one entry per key, in order, from one point in time. A missing key has the revision
  // kAbsent. Fails with kUnavailable or kTimeout.
  virtual Result<std::vector<DirectoryEntry>> get_entries(const std::vector<std::string>& keys,
                                                          TimePoint deadline) = 0;
  // The same for a read that a client waits for. It does not queue behind get_entries().
  virtual Result<std::vector<DirectoryEntry>> get_urgent_entries(
      const std::vector<std::string>& keys, TimePoint deadline) {
    return get_entries(keys, deadline);
  }
  // Returns at most `limit` entries with `begin_key` <= key < `end_key`. Separate pages are read at
  // separate points in time. Fails with kUnavailable or kTimeout.
  virtual Result<DirectoryPage> get_range(const std::string& begin_key, const std::string& end_key,
                                          std::size_t limit, TimePoint deadline) = 0;
  // After kOutcomeUnknown the transaction may have applied, or may apply at any later time while
  // its conditions hold. Any other error means that it never applies. An implementation may resend
  // the request, so `applied == false` can also be the result of the transaction's own writes.
  virtual Result<DirectoryOutcome> commit(const DirectoryTransaction& transaction,
                                          TimePoint deadline) = 0;

  // The store's Raft term at the latest get_entries(), or 0 if it has none. It rises with each
  // election, and so with each restart of the whole store.
  virtual std::uint64_t get_term() const { return 0; }

  // The timeout for a request that is repeated on failure: `minimum`, or more while the directory
  // answers slowly. With a fixed timeout, an overloaded directory would complete none of them.
  virtual Duration get_timeout(Duration minimum) const { return minimum; }
  // How much longer than usual the latest commit() took, which estimates the store's queue.
  virtual Duration get_queueing_delay() const { return Duration::zero(); }
};

}  // namespace tenantdb::cluster
