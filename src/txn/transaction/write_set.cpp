#include "txn/transaction/write_set.h"

#include <algorithm>

#include "base/probe.h"
#include "txn/transaction/transfer.pb.h"
#include "txn/transaction/transfer_format.h"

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
  view_.memtable->write(engine::hash_key(key, hash_seed_), view_.end, images_);
  update_memory_charge();
}

Result<void> WriteSet::spill() {
  TDB_PROBE("txn.write_set_spilled");
  TDB_TRY(prepare_file());
  TDB_ASSIGN(auto contents, SpillRun::write(file_, *view_.memtable));
  add_run(std::move(contents), view_.end);
  return {};
}

Result<void> WriteSet::prepare_file() {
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
  return {};
}

void WriteSet::add_run(std::shared_ptr<const SpillRun> contents, Mark end) {
  std::vector<Run> runs = is_spilled() ? *view_.runs : std::vector<Run>();
  const Run previous = runs.empty() ? Run() : runs.back();
  const std::size_t memory_bytes = previous.memory_bytes + contents->get_memory_bytes();
  runs.push_back({std::move(contents), previous.end, end, memory_bytes});
  view_ = {nullptr, std::make_shared<const std::vector<Run>>(std::move(runs)), end};
  images_ = std::string();
  update_memory_charge();
}

Result<WriteSet::LastWrite> WriteSet::find_last_write(const View& view, std::string_view key,
                                                      std::vector<char>& block) const {
  const engine::HashedKey hashed_key = engine::hash_key(key, hash_seed_);
  const Memtable::Node* node = view.memtable ? view.memtable->find_node(hashed_key) : nullptr;
  if (const Memtable::Version* version = node ? node->find_version(view.end) : nullptr) {
    return LastWrite{decode_images(*version->get_value()).after, version->get_number()};
  }
  const std::span<const Run> runs = view.get_runs();
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    TDB_ASSIGN(const auto change, run->contents->find_change(hashed_key, run->end, block));
    if (change) {
      return LastWrite{change->after, change->number};
    }
  }
  return LastWrite();
}

Result<std::optional<WriteSet::Image>> WriteSet::find_in_view(const View& view,
                                                              std::string_view key,
                                                              std::string& buffer) const {
  if (view.end == 0) {
    return std::nullopt;
  }
  std::vector<char> block;
  TDB_ASSIGN(const LastWrite last, find_last_write(view, key, block));
  if (last.mark == 0) {
    return std::nullopt;
  }
  return std::optional<Image>(std::in_place,
                              last.after ? Image(buffer.assign(*last.after)) : std::nullopt);
}

Result<bool> WriteSet::has_write_after(std::string_view key, Mark mark) const {
  std::vector<char> block;
  TDB_ASSIGN(const LastWrite last, find_last_write(view_, key, block));
  return last.mark > mark;
}

WriteSet::View WriteSet::View::get_prefix(Mark mark) const {
  if (mark == 0) {
    return {};
  }
  if (runs == nullptr || mark >= runs->back().end) {
    return {memtable, runs, mark};
  }
  std::vector<Run> earlier_runs = *runs;
  std::erase_if(earlier_runs, [&](const Run& run) { return run.begin >= mark; });
  earlier_runs.back().end = mark;
  return {nullptr, std::make_shared<const std::vector<Run>>(std::move(earlier_runs)), mark};
}

void WriteSet::roll_back_to(Mark mark) {
  view_ = view_.get_prefix(mark);
  if (mark == 0) {
    file_.reset();
  }
  if (view_.memtable != nullptr) {
    view_.memtable->truncate(mark);
  }
  update_memory_charge();
}

Result<void> WriteSet::note_obsolete_range(KeyRange range) {
  WriteSetCursor cursor;
  cursor.reset(view_, range, Direction::kForward);
  while (true) {
    TDB_ASSIGN(const bool has_change, cursor.next());
    if (!has_change) {
      return {};
    }
    const KeyChange& change = cursor.get_change();
    note_obsolete_bytes(change.engine_key.size() + change.after.value_or("").size());
    yield_if_due();
  }
}

bool WriteSet::should_compact() const {
  if (is_spilled()) {
    return obsolete_bytes_ > view_.end / 4;
  }
  return view_.memtable != nullptr &&
         view_.memtable->get_allocated_bytes() >
             std::max(2 * compacted_bytes_, environment_.limits.write_set_memory_bytes / 8);
}

Result<void> WriteSet::copy_changes(const View& source, KeyRange range,
                                    absl::FunctionRef<bool(const KeyChange&)> is_needed) {
  WriteSetCursor cursor;
  cursor.reset(source, range, Direction::kForward);
  while (true) {
    TDB_ASSIGN(const bool has_change, cursor.next());
    if (!has_change) {
      return {};
    }
    if (const KeyChange& change = cursor.get_change(); is_needed(change)) {
      add_to_memtable(change.engine_key, change.before, change.after);
      if (source.runs != nullptr && should_spill()) {
        TDB_TRY(spill());
      }
    }
    yield_if_due();
  }
}

bool WriteSet::compact(absl::FunctionRef<bool(const KeyChange&)> is_needed) {
  obsolete_bytes_ = 0;
  WriteSet copy(environment_);
  copy.set_hash_seed(hash_seed_);
  if (!copy.copy_changes(view_, {}, is_needed).ok()) {
    return false;
  }
  view_ = std::move(copy.view_);
  file_ = std::move(copy.file_);
  compacted_bytes_ = view_.memtable ? view_.memtable->get_allocated_bytes() : 0;
  update_memory_charge();
  return true;
}

Result<void> WriteSet::import_update(const transfer::Update& update) {
  if (update.has_rollback_mark()) {
    if (update.rollback_mark() > view_.end) {
      return make_malformed_transfer_error();
    }
    roll_back_to(update.rollback_mark());
  }
  if (!update.run_bytes().empty()) {
    TDB_TRY(prepare_file());
    TDB_TRY(
        environment_.runtime.run_blocking([&] { return file_->append_bytes(update.run_bytes()); }));
  }
  if (update.has_run()) {
    auto contents = file_ == nullptr ? nullptr : SpillRun::import_index(file_, update.run());
    if (contents == nullptr || view_.end != (is_spilled() ? view_.runs->back().end : 0)) {
      return make_malformed_transfer_error();
    }
    add_run(std::move(contents), update.run().end_mark());
  }
  for (ByteReader input(update.writes()); !input.empty();) {
    const std::string_view key = input.read_length_prefixed();
    const auto [before, after] = decode_images(input.read_length_prefixed());
    if (!input.ok() || key.size() < kSpacePrefixBytes) {
      return make_malformed_transfer_error();
    }
    add_to_memtable(key, before, after);
  }
  return {};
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
