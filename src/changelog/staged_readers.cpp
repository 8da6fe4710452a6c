#include "changelog/staged_readers.h"

#include <algorithm>

#include "base/task.h"

namespace tenantdb::changelog {

BatchMerger::BatchMerger(const FragmentStore& fragments, StagingId staging,
                         std::span<const FragmentRange> batches)
    : fragments_(fragments), staging_(staging) {
  batches_.reserve(batches.size());
  for (const FragmentRange& range : batches) {
    consumed_batches_.push_back(&batches_.emplace_back(Batch{.unread_range = range}));
  }
}

void BatchMerger::set_last_end_offset(std::uint64_t end_offset, bool is_open) {
  batches_.back().unread_range.end_offset = end_offset;
  is_last_batch_open_ = is_open;
}

Result<bool> BatchMerger::read_next_write() {
  do {
    TDB_ASSIGN(const bool is_filled, refill_heap());
    if (!is_filled || heap_.empty()) {
      return false;
    }
    const Batch& oldest = *heap_.front();
    database_ = oldest.database;
    write_ = oldest.write;
    while (!heap_.empty() && heap_.front()->get_key() == oldest.get_key()) {
      write_.after = heap_.front()->write.after;
      std::ranges::pop_heap(heap_, is_later);
      consumed_batches_.push_back(heap_.back());
      heap_.pop_back();
    }
  } while (consumed_batches_.size() > 1 && write_.before == write_.after);
  return true;
}

bool BatchMerger::is_later(const Batch* left, const Batch* right) {
  const auto order = left->get_key() <=> right->get_key();
  return std::is_neq(order) ? std::is_gt(order) : left > right;
}

Result<bool> BatchMerger::read_part(Batch& batch) {
  batch.payloads.erase(0, std::exchange(batch.part_bytes, 0));
  while (true) {
    const std::size_t part_bytes = std::max<std::size_t>(
        kRecordHeaderBytes, ByteReader(batch.payloads).read_fixed<RecordHeader>().size);
    if (std::string_view unread = batch.payloads; unread.size() >= part_bytes) {
      const Record part = take_record(unread);
      batch.part_bytes = part_bytes;
      batch.database = part.header.database;
      batch.unread_writes = part.bytes.substr(kRecordHeaderBytes);
      return true;
    }
    FragmentRange& range = batch.unread_range;
    if (range.begin_offset >= range.end_offset) {
      return false;
    }
    TDB_ASSIGN(const auto fragment, fragments_.read_fragment(staging_, range.begin_offset));
    range.begin_offset += fragment->size();
    batch.payloads.reserve(part_bytes);
    batch.payloads.append(*fragment, kFragmentStubBytes);
    yield_if_due();
  }
}

Result<bool> BatchMerger::read_write(Batch& batch) {
  while (batch.unread_writes.empty()) {
    TDB_ASSIGN(const bool has_part, read_part(batch));
    if (!has_part) {
      return false;
    }
  }
  ByteReader reader(batch.unread_writes);
  batch.write = read_mutation(reader);
  if (!reader.ok()) {
    return make_error(ErrorCode::kCorruption, "malformed staged write: staging_id={}",
                      to_number(staging_));
  }
  batch.unread_writes = reader.get_remaining();
  return true;
}

Result<bool> BatchMerger::refill_heap() {
  for (; !consumed_batches_.empty(); consumed_batches_.pop_back()) {
    Batch& batch = *consumed_batches_.back();
    TDB_ASSIGN(const bool has_write, read_write(batch));
    if (has_write) {
      heap_.push_back(&batch);
      std::ranges::push_heap(heap_, is_later);
    } else if (is_last_batch_open_ && &batch == &batches_.back()) {
      return false;
    } else {
      batch.payloads.shrink_to_fit();
    }
  }
  return true;
}

StagedCommitReader::StagedCommitReader(const FragmentStore& fragments, const Record& record,
                                       const StagedWrites& writes)
    : record_(record),
      merger_(fragments, writes.staging, writes.ranges),
      checksum_(record.header.checksum) {
  checksum_ -= writes.sum_checksums();
}

Result<std::optional<Record>> StagedCommitReader::read_next() {
  Record next = record_;
  if (!has_write_) {
    has_write_ = merger_.read_next_write();
  } else if (has_write_->ok()) {
    if (!**has_write_) {
      return std::nullopt;
    }
    fill_part();
    next.bytes = part_;
  }
  if (!has_write_->ok()) {
    return has_write_->error();
  }
  if (**has_write_ ? merger_.get_database() != record_.header.database
                   : checksum_ != record_.header.checksum) {
    has_write_ =
        make_error(ErrorCode::kCorruption,
                   "a staged commit differs from its fragments: database_id={} position={}",
                   to_number(record_.header.database), to_number(record_.header.position));
    return has_write_->error();
  }
  next.header.checksum = checksum_;
  next.header.flags &= **has_write_ ? 0 : RecordHeader::kLastPart;
  return next;
}

void StagedCommitReader::fill_part() {
  part_.clear();
  begin_record(part_, record_.get_databases());
  SpaceTotals change;
  do {
    const Mutation& write = merger_.get_write();
    append_mutation(part_, write);
    change.apply_write(write.space, write.key, write.before, write.after);
    has_write_ = merger_.read_next_write();
  } while (has_write_->ok() && **has_write_ && part_.size() < kPartBytes);
  checksum_ += change.checksum;
}

Result<void> visit_expanded(const FragmentStore& fragments, const Record& record,
                            RecordVisitor visitor) {
  if (!record.header.is_staged()) {
    return visitor(record);
  }
  TDB_ASSIGN(const StagedWrites writes, decode_staged_writes(record));
  StagedCommitReader reader(fragments, record, writes);
  while (true) {
    TDB_ASSIGN(const std::optional<Record> part, reader.read_next());
    if (!part) {
      return {};
    }
    TDB_TRY(visitor(*part));
  }
}

}  // namespace tenantdb::changelog
