#include "sql/types/arena.h"

#include <algorithm>

#include "sql/error.h"
#include "sql/preemption.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMinBlockSize = 4096;
constexpr std::size_t kMaxGrowthSize = std::size_t{1} << 20;
constexpr std::size_t kMaxSpareSize = 16384;

}  // namespace

void charge_account_memory(const MemoryLimit& limit, std::size_t byte_count) {
  if ((*limit.account_memory += byte_count) / MemoryLimit::kAccountFactor > limit.byte_count) {
    *limit.account_memory -= byte_count;
    throw_error(ErrorNumber::kOutOfMemory,
                "Out of memory: the account's sessions together need more than {} bytes",
                MemoryLimit::kAccountFactor * limit.byte_count);
  }
}

struct Arena::Block {
  Block* previous;
  std::size_t size;               // Includes this header.
  AccountMemory* account_memory;  // Where it is counted, if anywhere.

  char* get_end() { return reinterpret_cast<char*>(this) + size; }
};

Arena::~Arena() {
  reset();
  ::operator delete(spare_block_);
}

void Arena::add_block(std::size_t minimum_size) {
  if (minimum_size > limit_.byte_count - std::min(allocated_bytes_, limit_.byte_count)) {
    throw_error(ErrorNumber::kOutOfMemory,
                "Out of memory: the statement needs more than its limit of {} bytes",
                limit_.byte_count);
  }
  admit_input(std::max(minimum_size, kMinBlockSize));
  const std::size_t required_size = minimum_size + sizeof(Block);
  Block* block = nullptr;
  if (spare_block_ != nullptr && spare_block_->size >= required_size) {
    block = std::exchange(spare_block_, nullptr);
  } else {
    const std::size_t size =
        std::max(required_size, std::clamp(allocated_bytes_, kMinBlockSize, kMaxGrowthSize));
    block = allocate_block(size);
  }
  block->previous = std::exchange(block_, block);
  allocated_bytes_ += block->size;
  cursor_ = reinterpret_cast<char*>(block + 1);
  end_ = block->get_end();
}

// Small blocks are not counted, so ordinary statements are never refused and share no state.
Arena::Block* Arena::allocate_block(std::size_t size) const {
  AccountMemory* account_memory = size > kMaxSpareSize ? limit_.account_memory : nullptr;
  const auto release = [](void* memory) { ::operator delete(memory); };
  std::unique_ptr<void, decltype(release)> memory(::operator new(size));
  if (account_memory != nullptr) charge_account_memory(limit_, size);
  return new (memory.release()) Block{nullptr, size, account_memory};
}

void Arena::release_after(const Mark& mark) {
  while (finalizers_ != mark.finalizer) {
    const Finalizer* finalizer = std::exchange(finalizers_, finalizers_->previous);
    finalizer->destroy(finalizer->object);
  }
  while (block_ != mark.block) {
    Block* block = std::exchange(block_, block_->previous);
    allocated_bytes_ -= block->size;
    if (block->account_memory != nullptr) *block->account_memory -= block->size;
    if (block->size <= kMaxSpareSize && (!spare_block_ || block->size > spare_block_->size)) {
      std::swap(block, spare_block_);
    }
    ::operator delete(block);
  }
  end_ = block_ != nullptr ? block_->get_end() : nullptr;
}

}  // namespace tenantdb::sql
