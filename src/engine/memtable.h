#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/resources/pinned_memory.h"
#include "base/sync.h"
#include "engine/hashed_key.h"
#include "engine/key_range.h"

namespace tenantdb::engine {

// A multi-version ordered map, for one writer and any number of lock-free readers. Each key has
// one skip list node, which a hash index finds in constant time, and its versions hang off that
// node. Overwriting a key therefore never searches the list, and a scan passes a hot key in one
// step. New nodes join the list in small batches, or before the next ordered read, which then takes
// a spin lock. Memory is released only by the destructor.
class Memtable {
 public:
  class Node;

  // One write of a key.
  class Version {
   public:
    std::uint64_t get_number() const { return number_; }
    const Node& get_node() const { return *node_; }
    const Version* get_older() const { return older_; }
    const Version& get_oldest() const {
      const Version* version = this;
      while (version->older_ != nullptr) {
        version = version->jump_;
      }
      return *version;
    }
    // nullopt if the write erased the key.
    std::optional<std::string_view> get_value() const {
      if (size_ == kErased) {
        return std::nullopt;
      }
      return std::string_view(reinterpret_cast<const char*>(this + 1), size_);
    }

   private:
    friend class Memtable;
    static constexpr std::uint32_t kErased = ~std::uint32_t{0};

    std::uint64_t number_;
    Node* node_;
    const Version* older_;
    // Skew-binary jump pointer: an old reader finds its version in O(log depth_) steps.
    const Version* jump_;
    const Version* previous_write_;  // Of any key.
    std::uint32_t depth_;
    std::uint32_t size_;
  };

  class Node {
   public:
    std::string_view get_key() const {
      return {reinterpret_cast<const char*>(get_links() + height_), key_size_};
    }
    HashedKey get_hashed_key() const { return {get_key(), hash_}; }
    // The newest version numbered `max_number` or lower, if there is one.
    const Version* find_version(std::uint64_t max_number) const {
      const Version* version = newest_.load(std::memory_order_acquire);
      while (version != nullptr && version->number_ > max_number) {
        version = version->jump_->number_ > max_number && version->jump_ != version
                      ? version->jump_
                      : version->older_;
      }
      return version;
    }
    const Node* get_neighbor(Direction direction) const {
      return (direction == Direction::kForward ? get_links()[0] : previous_)
          .load(std::memory_order_acquire);
    }

   private:
    friend class Memtable;
    using Link = std::atomic<Node*>;

    // The links and then the key follow the node in memory.
    Link* get_links() const { return reinterpret_cast<Link*>(const_cast<Node*>(this) + 1); }

    std::atomic<const Version*> newest_ = nullptr;
    Link previous_ = nullptr;
    std::uint64_t hash_ = 0;
    std::uint32_t key_size_ = 0;
    std::uint32_t height_ = 0;
  };

  // Hides the versions in `range` that have lower numbers.
  struct RangeTombstone {
    KeyRange range;
    std::uint64_t number;
    const RangeTombstone* older;
  };

  static constexpr std::uint64_t kNewest = ~std::uint64_t{0};

  Memtable();

  // For the writer. Numbers must not decrease.

  void write(HashedKey key, std::uint64_t number, std::optional<std::string_view> value);
  void erase_range(KeyRange range, std::uint64_t number);
  // Removes the writes numbered above `number`.
  void truncate(std::uint64_t number);
  // Includes keys whose writes have all been removed.
  std::size_t get_key_count() const { return node_count_; }

  // For readers.

  const Node* find_node(HashedKey key) const;
  // The first node at or after the start of `range` in `direction`. It may lie past the range's
  // end.
  const Node* seek(KeyRange range, Direction direction) const;
  const RangeTombstone* get_newest_tombstone() const {
    return tombstones_.load(std::memory_order_acquire);
  }
  // The number of the newest range tombstone at or below `max_number` that covers `key`, or 0.
  std::uint64_t find_tombstone(std::string_view key, std::uint64_t max_number) const;
  // Visits the writes of keys numbered in (`after`, `through`], in order.
  void visit_writes(std::uint64_t after, std::uint64_t through,
                    absl::FunctionRef<void(const Version&)> visitor) const;
  // Repeats the writes numbered in (`after`, `through`] in `destination`.
  void copy_writes(std::uint64_t after, std::uint64_t through, Memtable& destination) const;
  std::uint64_t estimate_key_count(KeyRange range) const;
  std::size_t get_allocated_bytes() const {
    return allocated_bytes_.load(std::memory_order_relaxed);
  }
  const PinnableMemory& get_pinnable_memory() const { return pinnable_memory_; }

 private:
  static constexpr int kMaxHeight = 12;
  static constexpr std::size_t kLinkBatchSize = 32;
  using Path = std::array<Node*, kMaxHeight>;
  // Open addressing. A slot holds a node's address, and 16 bits of its hash above that.
  struct HashIndex {
    const Node* find_node(HashedKey key) const;
    void add_node(const Node& node);

    std::span<std::atomic<std::uint64_t>> slots;
    // The previous index, until all its nodes have been copied to this one.
    std::atomic<const HashIndex*> source = nullptr;
    std::size_t copied_slot_count = 0;
  };

  char* allocate(std::size_t byte_count);
  std::string_view copy_bytes(std::string_view bytes);
  Node* create_node(HashedKey key, int height);
  Node* insert_node(HashedKey key);
  // Adds the nodes that only the hash index has so far to the skip list.
  void link_nodes() const;
  void link_batch(std::span<Node* const> nodes) const;
  // `path` holds a node before `node` for each level.
  void link_node(Node* node, Path& path) const;
  // For each level, the last node before `key`; nullopt stands for a key after all others.
  void find_predecessors(std::optional<std::string_view> key, Path& path) const;
  // Clears the next `step_slot_count` slots of the next index, which has `slot_count` in all.
  void prepare_index(std::size_t slot_count, std::size_t step_slot_count);
  void switch_index();
  void copy_index_slots();

  PinnableMemory pinnable_memory_;  // First, so that it counts `blocks_` until they are freed.
  std::vector<std::unique_ptr<char[]>> blocks_;
  std::span<char> free_bytes_;
  std::atomic<std::size_t> allocated_bytes_ = 0;
  std::atomic<const Version*> last_write_ = nullptr;
  std::size_t node_count_ = 0;
  std::span<std::atomic<std::uint64_t>> cleared_slots_;  // Of the next index.

  Node* head_;
  mutable std::atomic<int> height_ = 1;
  std::atomic<HashIndex*> index_ = nullptr;
  std::atomic<const RangeTombstone*> tombstones_ = nullptr;

  mutable SpinLock link_lock_;  // Held to change the skip list or the unlinked nodes.
  mutable std::atomic<std::size_t> unlinked_count_ = 0;
  std::array<Node*, kLinkBatchSize> unlinked_nodes_;
};

// Visits, for each key in a range, the newest version at or below a number.
class MemtableIterator {
 public:
  // `memtable` may be null. It and the range's bounds must outlive the iteration.
  void seek(const Memtable* memtable, KeyRange range, Direction direction,
            std::uint64_t max_number);
  void advance() { skip_to_visible(version_->get_node().get_neighbor(direction_)); }

  // Null at the end.
  const Memtable::Version* get_version() const { return version_; }
  std::string_view get_key() const { return key_; }

 private:
  void skip_to_visible(const Memtable::Node* node);

  KeyRange range_;
  Direction direction_ = Direction::kForward;
  std::uint64_t max_number_ = 0;
  const Memtable::Version* version_ = nullptr;
  std::string_view key_;
};

}  // namespace tenantdb::engine
