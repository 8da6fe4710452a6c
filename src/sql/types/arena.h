#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <new>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>

namespace tenantdb::sql {

// The bytes that all sessions of one account hold in large arena blocks and user variables.
using AccountMemory = std::atomic<std::size_t>;

struct MemoryLimit {
  // An account's statements together may hold this many times `byte_count`.
  static constexpr std::size_t kAccountFactor = 8;

  std::size_t byte_count = std::size_t{1} << 30;
  AccountMemory* account_memory = nullptr;  // If set, it must outlive the allocations.
};

// Adds `byte_count` to limit.account_memory, or throws error 1037 if that has no room.
void charge_account_memory(const MemoryLimit& limit, std::size_t byte_count);

// A bump allocator. Not thread-safe. Allocates nothing until first used. Throws error 1037 when it
// would exceed its limit, or its account's.
class Arena {
  struct Block;
  struct Finalizer;

 public:
  struct Mark {
    Block* block = nullptr;
    char* cursor = nullptr;
    Finalizer* finalizer = nullptr;
  };

  explicit Arena(MemoryLimit limit = {}) : limit_(limit) {}
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  // The memory is aligned to 8 bytes.
  char* allocate(std::size_t size) {
    const std::size_t padded_size = (size + 7) & ~std::size_t{7};
    if (padded_size > static_cast<std::size_t>(end_ - cursor_)) [[unlikely]] {
      add_block(padded_size);
    }
    return std::exchange(cursor_, cursor_ + padded_size);
  }

  std::string_view copy(std::string_view bytes) {
    if (bytes.empty()) return "";
    return {static_cast<char*>(std::memcpy(allocate(bytes.size()), bytes.data(), bytes.size())),
            bytes.size()};
  }

  // The object's destructor runs when its memory is released.
  template <typename T, typename... Arguments>
  T* create(Arguments&&... arguments) {
    static_assert(alignof(T) <= 8);
    if constexpr (std::is_trivially_destructible_v<T>) {
      return new (allocate(sizeof(T))) T(std::forward<Arguments>(arguments)...);
    } else {
      char* memory = allocate(sizeof(Finalizer) + sizeof(T));
      T* object = new (memory + sizeof(Finalizer)) T(std::forward<Arguments>(arguments)...);
      finalizers_ = new (memory)
          Finalizer{finalizers_, object, [](void* target) { static_cast<T*>(target)->~T(); }};
      return object;
    }
  }

  // The elements are value-initialized.
  template <typename T>
  std::span<T> create_array(std::size_t count) {
    static_assert(std::is_trivially_destructible_v<T> && alignof(T) <= 8);
    T* elements = reinterpret_cast<T*>(allocate(count * sizeof(T)));
    std::uninitialized_value_construct_n(elements, count);
    return {elements, count};
  }

  Mark get_mark() const { return {block_, cursor_, finalizers_}; }
  // Releases everything allocated since `mark`. One small block is kept for reuse.
  void rewind(const Mark& mark) {
    if (mark.block != block_ || mark.finalizer != finalizers_) release_after(mark);
    cursor_ = mark.cursor;
  }
  void reset() { rewind({}); }

  std::size_t allocated_bytes() const { return allocated_bytes_; }
  void set_limit(MemoryLimit limit) { limit_ = limit; }

 private:
  struct Finalizer {
    Finalizer* previous;
    void* object;
    void (*destroy)(void*);
  };

  void add_block(std::size_t minimum_size);
  Block* allocate_block(std::size_t size) const;
  void release_after(const Mark& mark);

  char* cursor_ = nullptr;
  char* end_ = nullptr;
  Block* block_ = nullptr;
  Block* spare_block_ = nullptr;
  Finalizer* finalizers_ = nullptr;
  std::size_t allocated_bytes_ = 0;
  MemoryLimit limit_;
};

}  // namespace tenantdb::sql
