#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "sql/executor/execution.h"

// Containers for operators that keep rows. Their memory counts against the statement's limit.
namespace tenantdb::sql {

class OperatorMemory {
 public:
  explicit OperatorMemory(Execution& execution)
      : execution_(execution), arena_(execution.statement().memory_limit) {}
  ~OperatorMemory() { execution_.adjust_memory(-static_cast<std::ptrdiff_t>(charged_bytes_)); }

  Arena& arena() { return arena_; }
  // Whether an operator that can continue on disk must do so: it has a quarter of the limit.
  bool is_full() const { return charged_bytes_ > execution_.get_memory_limit() / 4; }

  // Charges the statement for the arena and for `container_bytes` outside it.
  void update_charge(std::size_t container_bytes) {
    const std::size_t byte_count = arena_.allocated_bytes() + container_bytes;
    if (byte_count == charged_bytes_) return;
    execution_.adjust_memory(
        static_cast<std::ptrdiff_t>(byte_count - std::exchange(charged_bytes_, byte_count)));
  }

  Value* copy_row(std::span<const Value> row) {
    auto* copy = reinterpret_cast<Value*>(arena_.allocate(row.size_bytes()));
    for (std::size_t index = 0; index < row.size(); ++index)
      copy[index] = row[index].copy_to(arena_);
    return copy;
  }

  Value* save_slots(std::span<const Slot> slots) {
    auto* copy = reinterpret_cast<Value*>(arena_.allocate(slots.size() * sizeof(Value)));
    for (std::size_t index = 0; index < slots.size(); ++index) {
      copy[index] = execution_.slots[slots[index]].copy_to(arena_);
    }
    return copy;
  }

 private:
  Execution& execution_;
  Arena arena_;
  std::size_t charged_bytes_ = 0;
};

inline void restore_slots(Execution& execution, std::span<const Slot> slots, const Value* saved) {
  for (std::size_t index = 0; index < slots.size(); ++index) {
    execution.slots[slots[index]] = saved[index];
  }
}

inline void append_slots(std::vector<Value>& row, const Execution& execution,
                         std::span<const Slot> slots) {
  for (const Slot slot : slots) row.push_back(execution.slots[slot]);
}

inline void clear_slots(Execution& execution, std::span<const Slot> slots) {
  for (const Slot slot : slots) execution.slots[slot] = Value();
}

// Rows of equal length, in order of insertion.
class RowBuffer {
 public:
  explicit RowBuffer(Execution& execution) : memory_(execution) {}

  void append(std::span<const Value> row) {
    column_count_ = row.size();
    rows_.push_back(memory_.copy_row(row));
    memory_.update_charge(rows_.capacity() * sizeof(Value*));
  }
  void clear() {
    rows_.clear();
    memory_.arena().reset();
    memory_.update_charge(rows_.capacity() * sizeof(Value*));
  }

  std::size_t size() const { return rows_.size(); }
  std::span<const Value> operator[](std::size_t index) const {
    return {rows_[index], column_count_};
  }

 private:
  OperatorMemory memory_;
  std::vector<const Value*> rows_;
  std::size_t column_count_ = 0;
};

// A hash table that copies its keys.
template <typename Mapped>
class KeyMap {
 public:
  struct Insertion {
    std::string_view key;  // The table's copy.
    Mapped& mapped;        // Valid until the next insertion.
    bool is_new;
  };

  explicit KeyMap(Execution& execution) : memory_(execution) {}

  Insertion insert(std::string_view key) {
    bool is_new = false;
    const auto entry = entries_.lazy_emplace(key, [&](const auto& construct) {
      is_new = true;
      construct(memory_.arena().copy(key), Mapped());
    });
    memory_.update_charge(entries_.capacity() * (sizeof(*entry) + 1));
    return {entry->first, entry->second, is_new};
  }

  Mapped* find(std::string_view key) {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &entry->second;
  }

  void clear() {
    entries_ = decltype(entries_)();
    memory_.arena().reset();
    memory_.update_charge(0);
  }

  // For what the mapped values refer to.
  OperatorMemory& memory() { return memory_; }

 private:
  struct Hash {
    std::size_t operator()(std::string_view key) const { return compute_hash64(key); }
  };

  OperatorMemory memory_;
  absl::flat_hash_map<std::string_view, Mapped, Hash> entries_;
};

using KeySet = KeyMap<bool>;

// Appends the key of each expression's value. Returns false if a value is NULL.
bool append_keys(std::string& key, const ExpressionList& expressions, Execution& execution);
void append_sort_keys(std::string& key, std::span<const SortKey> keys, Execution& execution);
void append_row_key(std::string& key, std::span<const Value> row,
                    std::span<const ResultColumn> columns);

}  // namespace tenantdb::sql
