#include "txn/transaction/write_set.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::txn {

using engine::Memtable;

Result<void> WriteSet::write(std::string_view key, Image before, Image after) {
  const TransactionLimits& limits = environment_.limits;
  TDB_TRY(memory_charge_.check_growth());
  add_to_memtable(key, before, after);
  if (view_.end > limits.max_write_set_bytes) {
    return make_error(ErrorCode::kResourceExhausted, "transaction is too large: limit_bytes={}",
                      limits.max_write_set_bytes);
  }
  return should_spill() ? spill() : Result<void>();
}

bool WriteSet::should_spill() const {
  const std::size_t byte_count = view_.memtable->get_allocated_bytes();
  const std::size_t limit_bytes = environment_.limits.write_set_memory_bytes;
  return byte_count >= limit_bytes ||
         (byte_count >= limit_bytes / 16 && environment_.memory_budget.should_spill_early());
}

void WriteSet::update_memory_charge() {
  memory_charge_.set_bytes(environment_.memory_budget,
                           (view_.memtable ? view_.memtable->get_allocated_bytes() : 0) +
                               (is_spilled() ? view_.runs->back().memory_bytes : 0));
}

void WriteSet::add_to_memtable(std::string_view key, Image before, Image after) {
  if (view_.memtable == nullptr) {
    view_.memtable = std::make_shared<Memtable>();
  }
  images_.clear();
  append_images(images_, {before, after});
  view_.end += key.size() + images_.size();
  view_.memtable->write(engine::hash_key(key, environment_.hash_seed), view_.end, images_);
  update_memory_charge();
}

Result<void> WriteSet::spill() {
  TDB_PROBE("txn.write_set_spilled");
  // Each connection can have a transaction, so their own limit would not protect the disk.
  if (const std::uint64_t total_bytes = *environment_.spilled_bytes;
      total_bytes / 2 > environment_.limits.max_write_set_bytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the account's open transactions and sorts are too large together: "
                      "spilled_bytes={} limit_bytes={}",
                      total_bytes, 2 * environment_.limits.max_write_set_bytes);
  }
  if (file_ == nullptr) {
    TDB_ASSIGN(file_, SpillFile::create(environment_.runtime, environment_.file_system,
                                        environment_.spill_directory, environment_.spilled_bytes));
  }
  TDB_ASSIGN(auto contents, SpillRun::write(file_, *view_.memtable));
  std::vector<Run> runs = is_spilled() ? *view_.runs : std::vector<Run>();
  const Run previous = runs.empty() ? Run() : runs.back();
  runs.push_back(
      {contents, previous.end, view_.end, previous.memory_bytes + contents->get_memory_bytes()});
  view_.runs = std::make_shared<const std::vector<Run>>(std::move(runs));
  view_.memtable.reset();
  images_ = std::string();
  update_memory_charge();
  return {};
}

Result<std::optional<WriteSet::Image>> WriteSet::find(std::string_view key,
                                                      std::string& buffer) const {
  const auto copy_image = [&](Image image) {
    return std::optional(image ? Image(buffer.assign(*image)) : std::nullopt);
  };
  if (view_.end == 0) {
    return std::nullopt;
  }
  const engine::HashedKey hashed_key = engine::hash_key(key, environment_.hash_seed);
  const Memtable::Node* node = view_.memtable ? view_.memtable->find_node(hashed_key) : nullptr;
  if (const Memtable::Version* version = node ? node->find_version(view_.end) : nullptr) {
    return copy_image(decode_images(*version->get_value()).after);
  }
  if (!is_spilled()) {
    return std::nullopt;
  }
  const std::string next_key = std::string(key) + '\0';
  for (auto run = view_.runs->rbegin(); run != view_.runs->rend(); ++run) {
    if (run->contents->may_contain(hashed_key.hash)) {
      SpillRunIterator iterator(*run->contents, run->end, {key, next_key}, Direction::kForward);
      TDB_ASSIGN(const bool is_found, iterator.next());
      if (is_found) {
        return copy_image(iterator.get_change().after);
      }
    }
  }
  return std::nullopt;
}

void WriteSet::roll_back_to(Mark mark) {
  view_.end = mark;
  if (mark == 0) {
    view_ = {};
    file_.reset();
  }
  if (is_spilled() && mark < view_.runs->back().end) {
    std::vector<Run> runs = *view_.runs;
    std::erase_if(runs, [&](const Run& run) { return run.begin >= mark; });
    runs.back().end = mark;
    view_ = {nullptr, std::make_shared<const std::vector<Run>>(std::move(runs)), mark};
  }
  if (view_.memtable != nullptr) {
    view_.memtable->truncate(mark);
  }
  update_memory_charge();
}

bool WriteSet::should_compact() const {
  return !is_spilled() && view_.memtable != nullptr &&
         view_.memtable->get_allocated_bytes() >
             std::max(2 * compacted_bytes_, environment_.limits.write_set_memory_bytes / 8);
}

void WriteSet::compact(absl::FunctionRef<bool(const KeyChange&)> is_needed) {
  WriteSetCursor cursor;
  cursor.reset(std::exchange(view_, {}), {}, Direction::kForward);
  while (cursor.next().value()) {
    if (const KeyChange& change = cursor.get_change(); is_needed(change)) {
      add_to_memtable(change.engine_key, change.before, change.after);
    }
  }
  compacted_bytes_ = view_.memtable ? view_.memtable->get_allocated_bytes() : 0;
  update_memory_charge();
}

bool WriteSet::export_writes(Mark mark, std::string& output) const {
  if (mark > 0 && is_spilled()) {
    return false;
  }
  if (view_.memtable != nullptr) {
    view_.memtable->visit_writes(0, mark, [&](const Memtable::Version& version) {
      append_length_prefixed(output, version.get_node().get_key());
      append_length_prefixed(output, *version.get_value());
    });
  }
  append_length_prefixed(output, {});
  return true;
}

void WriteSet::import_writes(ByteReader& input) {
  for (std::string_view key; !(key = input.read_length_prefixed()).empty();) {
    const auto [before, after] = decode_images(input.read_length_prefixed());
    if (key.size() < kSpacePrefixBytes) {
      return input.mark_failed();
    }
    add_to_memtable(key, before, after);
  }
}

void WriteSetCursor::reset(WriteSet::View view, KeyRange range, Direction direction) {
  runs_.clear();
  heap_.clear();
  consumed_.clear();
  view_ = std::move(view);
  direction_ = direction;
  memtable_.seek(view_.memtable.get(), range, direction, view_.end);
  if (view_.runs != nullptr) {
    for (const WriteSet::Run& run : *view_.runs) {
      consumed_.push_back(runs_.size());
      runs_.emplace_back(*run.contents, run.end, range, direction);
    }
  }
}

Result<bool> WriteSetCursor::next() {
  for (; !consumed_.empty(); consumed_.pop_back()) {
    TDB_ASSIGN(const bool has_key, runs_[consumed_.back()].next());
    if (has_key) {
      heap_.push_back(consumed_.back());
      std::ranges::push_heap(heap_, get_heap_order());
    }
  }
  if (memtable_.get_version() != nullptr &&
      (heap_.empty() || compare(memtable_.get_key(), get_run_key(heap_.front())) <= 0)) {
    change_ = get_net_change(*memtable_.get_version());
    memtable_.advance();
  } else if (!heap_.empty()) {
    change_ = runs_[heap_.front()].get_change();
  } else {
    return false;
  }
  while (!heap_.empty() && get_run_key(heap_.front()) == change_.engine_key) {
    change_.before = runs_[heap_.front()].get_change().before;
    consumed_.push_back(heap_.front());
    std::ranges::pop_heap(heap_, get_heap_order());
    heap_.pop_back();
  }
  return true;
}

}  // namespace tenantdb::txn
