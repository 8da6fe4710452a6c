#pragma once

#include "base/hash.h"
#include "txn/transaction.h"

namespace tenantdb::txn {

// What one statement has locked and written, for the validation of its replay. The hashes do not
// depend on the order of the rows.
class RowEvidence {
 public:
  using OptionalValue = Transaction::OptionalValue;

  void note_locking_read() { has_locking_reads_ = true; }
  void add_locked_entry(Space space, std::string_view key, std::string_view value) {
    locked_hash_ += hash_image(value, hash_key(space, key));
  }
  void add_written_row(Space space, std::string_view key, OptionalValue before,
                       OptionalValue after) {
    written_hash_ += hash_image(after, hash_image(before, hash_key(space, key)));
  }

  // A statement that has failed has given the client no row.
  void store_results(bool has_succeeded, StatementInputs& inputs) const {
    const bool keeps_writes = has_succeeded && written_hash_ != 0;
    inputs.needs_continuous_locks |= has_locking_reads_ && !keeps_writes;
    if (has_succeeded) {
      inputs.row_hash += written_hash_ + locked_hash_;
    }
  }

  static std::uint64_t hash_key(Space space, std::string_view key) {
    // XXH3 combines a short key with the seed by XOR, so seeds that differ in a few bits collide.
    const std::uint64_t packed = pack_space(space);
    return compute_hash64(key,
                          compute_hash64({reinterpret_cast<const char*>(&packed), sizeof packed}));
  }

 private:
  static std::uint64_t hash_image(OptionalValue image, std::uint64_t seed) {
    return compute_hash64(image.value_or(""), image ? seed : ~seed);
  }

  bool has_locking_reads_ = false;
  std::uint64_t locked_hash_ = 0;
  std::uint64_t written_hash_ = 0;
};

}  // namespace tenantdb::txn
