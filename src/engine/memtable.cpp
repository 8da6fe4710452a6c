#include "engine/memtable.h"

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "base/check.h"
#include "base/coding.h"

namespace tenantdb::engine {
namespace {

constexpr std::size_t kMinBlockBytes = 2048;
constexpr std::size_t kMaxBlockBytes = std::size_t{256} << 10;
constexpr std::size_t kInitialSlotCount = 16;
constexpr std::size_t kMaxSerialLinkCount = 12;
constexpr std::size_t kCopiedSlotsPerWrite = 32;
constexpr std::size_t kClearedSlotsPerInsertion = 4 * kInitialSlotCount;
constexpr std::uint64_t kAddressMask = (std::uint64_t{1} << 48) - 1;
// Readers scan the tombstones linearly. This charge makes a few hundred of them cause a flush.
constexpr std::size_t kTombstoneChargeBytes = std::size_t{256} << 10;

const Memtable::Node* get_slot_node(std::uint64_t entry) {
  return reinterpret_cast<const Memtable::Node*>(entry & kAddressMask);
}

// Most keys differ in their first words, which saves the call of memcmp.
bool is_before(std::string_view left, std::string_view right) {
  constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  for (; std::min(left.size(), right.size()) >= kWordBytes;
       left.remove_prefix(kWordBytes), right.remove_prefix(kWordBytes)) {
    const auto left_word = load_big_endian<std::uint64_t>(left.data());
    const auto right_word = load_big_endian<std::uint64_t>(right.data());
    if (left_word != right_word) {
      return left_word < right_word;
    }
  }
  return left < right;
}

}  // namespace

Memtable::Memtable() : head_(create_node({}, kMaxHeight)) {
  prepare_index(kInitialSlotCount, kInitialSlotCount);
  switch_index();
}

char* Memtable::allocate(std::size_t byte_count) {
  byte_count = (byte_count + 7) & ~std::size_t{7};
  if (byte_count > free_bytes_.size()) [[unlikely]] {
    const std::size_t regular_bytes =
        std::clamp(std::bit_floor(get_allocated_bytes()), kMinBlockBytes, kMaxBlockBytes);
    const bool needs_own_block = byte_count > regular_bytes / 2;
    const std::size_t block_bytes = needs_own_block ? byte_count : regular_bytes;
    char* block = blocks_.emplace_back(new char[block_bytes]).get();
    allocated_bytes_.fetch_add(block_bytes, std::memory_order_relaxed);
    if (needs_own_block) {
      return block;
    }
    free_bytes_ = {block, block_bytes};
  }
  char* memory = free_bytes_.data();
  free_bytes_ = free_bytes_.subspan(byte_count);
  return memory;
}

std::string_view Memtable::copy_bytes(std::string_view bytes) {
  char* copy = allocate(bytes.size());
  std::ranges::copy(bytes, copy);
  return {copy, bytes.size()};
}

Memtable::Node* Memtable::create_node(HashedKey key, int height) {
  auto* node = new (allocate(sizeof(Node) + height * sizeof(Node::Link) + key.bytes.size())) Node;
  node->hash_ = key.hash;
  node->key_size_ = key.bytes.size();
  node->height_ = height;
  std::uninitialized_value_construct_n(node->get_links(), height);
  std::ranges::copy(key.bytes, reinterpret_cast<char*>(node->get_links() + height));
  return node;
}

void Memtable::find_predecessors(std::optional<std::string_view> key, Path& path) const {
  link_nodes();
  path.fill(head_);
  Node* node = head_;
  const Node* known_successor = nullptr;
  for (int level = height_.load(std::memory_order_relaxed) - 1; level >= 0; --level) {
    Node* next = node->get_links()[level].load(std::memory_order_acquire);
    while (next != nullptr && next != known_successor &&
           (!key || is_before(next->get_key(), *key))) {
      node = next;
      next = node->get_links()[level].load(std::memory_order_acquire);
    }
    known_successor = next;
    path[level] = node;
  }
}

Memtable::Node* Memtable::insert_node(HashedKey key) {
  // One node in four reaches the next level.
  Node* node = create_node(key, std::min(1 + std::countr_zero(key.hash >> 26) / 2, kMaxHeight));
  if (unlinked_count_.load(std::memory_order_relaxed) == kLinkBatchSize) {
    link_nodes();
  }
  {
    const std::lock_guard guard(link_lock_);
    const std::size_t count = unlinked_count_.load(std::memory_order_relaxed);
    unlinked_nodes_[count] = node;
    unlinked_count_.store(count + 1, std::memory_order_relaxed);
  }

  const std::size_t slot_count = index_.load(std::memory_order_relaxed)->slots.size();
  // The insertions before a resize share the page faults of the next index, which can take 40 ms.
  const std::size_t next_slot_count = slot_count * 4;
  if (++node_count_ > slot_count / 2) {
    switch_index();
  } else if (node_count_ + next_slot_count / kClearedSlotsPerInsertion > slot_count / 2) {
    prepare_index(next_slot_count, kClearedSlotsPerInsertion);
  }
  index_.load(std::memory_order_relaxed)->add_node(*node);
  return node;
}

void Memtable::link_nodes() const {
  if (unlinked_count_.load(std::memory_order_acquire) == 0) {
    return;
  }
  const std::lock_guard guard(link_lock_);
  const auto nodes =
      std::span(unlinked_nodes_).first(unlinked_count_.load(std::memory_order_relaxed));
  if (nodes.size() <= kMaxSerialLinkCount && head_->get_neighbor(Direction::kForward) == nullptr) {
    // A typical write set, which needs no search.
    for (Node* node : nodes) {
      Path path;
      path.fill(head_);
      link_node(node, path);
    }
  } else {
    link_batch(nodes);
  }
  unlinked_count_.store(0, std::memory_order_release);
}

// A search is a chain of cache misses. The searches advance in turn, each prefetching its next
// node, so that their misses overlap. Not inlined, because its frame is larger than a page.
[[gnu::noinline]] void Memtable::link_batch(std::span<Node* const> nodes) const {
  struct Search {
    std::string_view key;
    Node* position;
    Node* next;
    int level;
    Path path;
  };
  const std::size_t count = nodes.size();
  const int top_level = height_.load(std::memory_order_relaxed) - 1;
  std::array<Search, kLinkBatchSize> searches;
  std::array<Search*, kLinkBatchSize> running;
  for (std::size_t index = 0; index < count; ++index) {
    Search& search = *(running[index] = &searches[index]);
    search.key = nodes[index]->get_key();
    search.position = head_;
    search.next = head_->get_links()[top_level].load(std::memory_order_relaxed);
    search.level = top_level;
    search.path.fill(head_);
  }
  for (std::size_t running_count = count; running_count > 0;) {
    for (std::size_t index = 0; index < running_count; ++index) {
      Search& search = *running[index];
      if (search.next != nullptr && is_before(search.next->get_key(), search.key)) {
        search.position = search.next;
      } else if (search.path[search.level] = search.position; --search.level < 0) {
        running[index] = running[--running_count];
        continue;
      }
      search.next = search.position->get_links()[search.level].load(std::memory_order_relaxed);
      if (search.next != nullptr) {
        __builtin_prefetch(search.next);
        __builtin_prefetch(search.next + 2);  // The key, which is usually on the next cache line.
      }
    }
  }
  for (std::size_t index = 0; index < count; ++index) {
    link_node(nodes[index], searches[index].path);
  }
}

void Memtable::link_node(Node* node, Path& path) const {
  const auto height = static_cast<int>(node->height_);
  for (int level = 0; level < height; ++level) {
    // Earlier nodes of the same batch may have come in between.
    Node* next = path[level]->get_links()[level].load(std::memory_order_relaxed);
    while (next != nullptr && is_before(next->get_key(), node->get_key())) {
      path[level] = std::exchange(next, next->get_links()[level].load(std::memory_order_relaxed));
    }
    node->get_links()[level].store(next, std::memory_order_relaxed);
  }
  node->previous_.store(path[0] == head_ ? nullptr : path[0], std::memory_order_relaxed);
  for (int level = 0; level < height; ++level) {
    path[level]->get_links()[level].store(node, std::memory_order_release);
  }
  if (Node* successor = node->get_links()[0].load(std::memory_order_relaxed)) {
    successor->previous_.store(node, std::memory_order_release);
  }
  if (height > height_.load(std::memory_order_relaxed)) {
    height_.store(height, std::memory_order_relaxed);
  }
}

void Memtable::HashIndex::add_node(const Node& node) {
  std::size_t position = node.hash_ & (slots.size() - 1);
  while (slots[position].load(std::memory_order_relaxed) != 0) {
    position = (position + 1) & (slots.size() - 1);
  }
  slots[position].store((node.hash_ & ~kAddressMask) | reinterpret_cast<std::uintptr_t>(&node),
                        std::memory_order_release);
}

const Memtable::Node* Memtable::HashIndex::find_node(HashedKey key) const {
  for (std::size_t position = key.hash;; ++position) {
    const std::uint64_t entry =
        slots[position & (slots.size() - 1)].load(std::memory_order_acquire);
    if (entry == 0) {
      return nullptr;
    }
    const Node* node = get_slot_node(entry);
    if (((entry ^ key.hash) & ~kAddressMask) == 0 && node->get_key() == key.bytes) {
      return node;
    }
  }
}

void Memtable::prepare_index(std::size_t slot_count, std::size_t step_slot_count) {
  using Slot = std::atomic<std::uint64_t>;
  Slot* const slots = cleared_slots_.empty()
                          ? reinterpret_cast<Slot*>(allocate(slot_count * sizeof(Slot)))
                          : cleared_slots_.data();
  std::uninitialized_value_construct_n(slots + cleared_slots_.size(), step_slot_count);
  cleared_slots_ = {slots, cleared_slots_.size() + step_slot_count};
}

// Later writes copy the old index in steps. It stays allocated, because readers may be using it.
void Memtable::switch_index() {
  index_.store(new (allocate(sizeof(HashIndex))) HashIndex{std::exchange(cleared_slots_, {}),
                                                           index_.load(std::memory_order_relaxed)},
               std::memory_order_release);
}

// One step for each write ends long before the next resize.
void Memtable::copy_index_slots() {
  HashIndex& index = *index_.load(std::memory_order_relaxed);
  const HashIndex* source = index.source.load(std::memory_order_relaxed);
  if (source == nullptr) {
    return;
  }
  std::array<const Node*, kCopiedSlotsPerWrite> nodes;
  std::size_t node_count = 0;
  const std::size_t end =
      std::min(index.copied_slot_count + kCopiedSlotsPerWrite, source->slots.size());
  for (; index.copied_slot_count < end; ++index.copied_slot_count) {
    if (const auto entry = source->slots[index.copied_slot_count].load(std::memory_order_relaxed)) {
      __builtin_prefetch(nodes[node_count++] = get_slot_node(entry));
    }
  }
  for (const Node* node : std::span(nodes).first(node_count)) {
    index.add_node(*node);
  }
  if (end == source->slots.size()) {
    index.source.store(nullptr, std::memory_order_release);
  }
}

void Memtable::prefetch_slot(HashedKey key) const {
  const HashIndex& index = *index_.load(std::memory_order_acquire);
  __builtin_prefetch(&index.slots[key.hash & (index.slots.size() - 1)]);
}

const Memtable::Node* Memtable::find_node(HashedKey key) const {
  const HashIndex& index = *index_.load(std::memory_order_acquire);
  // Loaded first: if it is null, the search below sees every copied node.
  const HashIndex* source = index.source.load(std::memory_order_acquire);
  const Node* node = index.find_node(key);
  return node != nullptr || source == nullptr ? node : source->find_node(key);
}

Memtable::Node* Memtable::find_or_insert_node(HashedKey key) {
  auto* node = const_cast<Node*>(find_node(key));
  if (node == nullptr) {
    node = insert_node(key);
  }
  copy_index_slots();
  return node;
}

void Memtable::write(HashedKey key, std::uint64_t number, std::optional<std::string_view> value) {
  const std::string_view bytes = value.value_or(std::string_view());
  TDB_CHECK(bytes.size() < Version::kErased, "value is too large: size={}", bytes.size());
  Node* node = find_or_insert_node(key);
  auto* version = new (allocate(sizeof(Version) + bytes.size())) Version;
  const Version* older = node->newest_.load(std::memory_order_relaxed);
  version->number_ = number;
  version->node_ = node;
  version->older_ = older;
  if (older == nullptr) {
    version->depth_ = 0;
    version->jump_ = version;
  } else {
    const Version* jump = older->jump_;
    const bool has_equal_spans = older->depth_ - jump->depth_ == jump->depth_ - jump->jump_->depth_;
    version->depth_ = older->depth_ + 1;
    version->jump_ = has_equal_spans ? jump->jump_ : older;
  }
  version->previous_write_ = last_write_.load(std::memory_order_relaxed);
  version->size_ = value ? bytes.size() : Version::kErased;
  std::ranges::copy(bytes, reinterpret_cast<char*>(version + 1));
  node->newest_.store(version, std::memory_order_release);
  last_write_.store(version, std::memory_order_release);
}

void Memtable::erase_range(KeyRange range, std::uint64_t number) {
  const KeyRange copy{copy_bytes(range.lower), copy_bytes(range.upper)};
  tombstones_.store(new (allocate(sizeof(RangeTombstone)))
                        RangeTombstone{copy, number, get_newest_tombstone()},
                    std::memory_order_release);
  allocated_bytes_.fetch_add(kTombstoneChargeBytes, std::memory_order_relaxed);
}

void Memtable::truncate(std::uint64_t number) {
  const Version* version = last_write_.load(std::memory_order_relaxed);
  for (; version != nullptr && version->number_ > number; version = version->previous_write_) {
    version->node_->newest_.store(version->older_, std::memory_order_release);
  }
  last_write_.store(version, std::memory_order_release);
  const RangeTombstone* tombstone = get_newest_tombstone();
  while (tombstone != nullptr && tombstone->number > number) {
    tombstone = tombstone->older;
  }
  tombstones_.store(tombstone, std::memory_order_release);
}

void Memtable::visit_writes(std::uint64_t after, std::uint64_t through,
                            absl::FunctionRef<void(const Version&)> visitor) const {
  std::vector<const Version*> versions;
  for (const Version* version = last_write_.load(std::memory_order_acquire);
       version != nullptr && version->number_ > after; version = version->previous_write_) {
    if (version->number_ <= through) {
      versions.push_back(version);
    }
  }
  std::for_each(versions.rbegin(), versions.rend(),
                [&](const Version* version) { visitor(*version); });
}

void Memtable::copy_writes(std::uint64_t after, std::uint64_t through,
                           Memtable& destination) const {
  visit_writes(after, through, [&](const Version& version) {
    destination.write(version.node_->get_hashed_key(), version.number_, version.get_value());
  });
  std::vector<const RangeTombstone*> tombstones;
  for (const RangeTombstone* tombstone = get_newest_tombstone();
       tombstone != nullptr && tombstone->number > after; tombstone = tombstone->older) {
    if (tombstone->number <= through) {
      tombstones.push_back(tombstone);
    }
  }
  std::for_each(tombstones.rbegin(), tombstones.rend(), [&](const RangeTombstone* tombstone) {
    destination.erase_range(tombstone->range, tombstone->number);
  });
}

const Memtable::Node* Memtable::seek(KeyRange range, Direction direction) const {
  Path path;
  if (direction == Direction::kReverse) {
    find_predecessors(range.upper.empty() ? std::nullopt : std::optional(range.upper), path);
    return path[0] == head_ ? nullptr : path[0];
  }
  find_predecessors(range.lower, path);
  // The writer may meanwhile have inserted lower keys after the predecessor.
  const Node* node = path[0]->get_neighbor(direction);
  while (node != nullptr && node->get_key() < range.lower) {
    node = node->get_neighbor(direction);
  }
  return node;
}

std::uint64_t Memtable::find_tombstone(std::string_view key, std::uint64_t max_number) const {
  for (const RangeTombstone* tombstone = get_newest_tombstone(); tombstone != nullptr;
       tombstone = tombstone->older) {
    if (tombstone->number <= max_number && tombstone->range.contains(key)) {
      return tombstone->number;
    }
  }
  return 0;
}

// Counts on the highest level that holds a large enough sample of the range.
std::uint64_t Memtable::estimate_key_count(KeyRange range) const {
  constexpr std::uint64_t kMinSampleCount = 16;
  Path path;
  find_predecessors(range.lower, path);
  for (int level = kMaxHeight - 1;; --level) {
    std::uint64_t count = 0;
    for (const Node* node = path[level]->get_links()[level].load(std::memory_order_acquire);
         node != nullptr && range.is_below_upper(node->get_key());
         node = node->get_links()[level].load(std::memory_order_acquire)) {
      ++count;
    }
    if (count >= kMinSampleCount || level == 0) {
      return count << (2 * level);
    }
  }
}

void MemtableIterator::seek(const Memtable* memtable, KeyRange range, Direction direction,
                            std::uint64_t max_number) {
  range_ = range;
  direction_ = direction;
  max_number_ = max_number;
  skip_to_visible(memtable == nullptr ? nullptr : memtable->seek(range, direction));
}

void MemtableIterator::skip_to_visible(const Memtable::Node* node) {
  for (; node != nullptr; node = node->get_neighbor(direction_)) {
    key_ = node->get_key();
    if (direction_ == Direction::kForward ? !range_.is_below_upper(key_) : key_ < range_.lower) {
      break;
    }
    version_ = node->find_version(max_number_);
    if (version_ != nullptr) {
      // Nodes and versions are scattered over the arena, so the next ones are cache misses.
      __builtin_prefetch(node->get_neighbor(direction_));
      return;
    }
  }
  version_ = nullptr;
}

}  // namespace tenantdb::engine
