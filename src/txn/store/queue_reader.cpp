#include "txn/store/queue_reader.h"

namespace tenantdb::txn {

Result<std::optional<changelog::Record>> QueueReader::read_next(Sequence last) {
  while (true) {
    while (!records_.empty() && next_index_ < chunks_[begun_count_ - 1].end) {
      const changelog::Record record = changelog::take_record(records_);
      if (record.header.get_index() >= next_index_) {
        next_index_ = record.header.get_next_index();
        return record;
      }
    }
    records_ = {};
    if (begun_count_ == chunks_.size()) {
      chunks_.erase(chunks_.begin(), chunks_.end());
      begun_count_ = 0;
      if (next_index_.sequence <= last && !log_.copy_chunks(next_index_, last, chunks_)) {
        return make_error(ErrorCode::kNotFound, "the record is not queued: sequence={}",
                          to_number(next_index_.sequence));
      }
      if (chunks_.empty()) {
        return std::nullopt;
      }
    }
    if (begun_count_ > 0) {
      chunks_[begun_count_ - 1].bytes = nullptr;
    }
    Chunk& chunk = chunks_[begun_count_];
    if (chunk.bytes == nullptr) {
      TDB_ASSIGN(chunk.bytes, context_.runtime.run_blocking(
                                  [&] { return read_backlog_chunk(context_.file_system, chunk); }));
    }
    records_ = *chunk.bytes;
    ++begun_count_;
  }
}

void QueueReader::skip_to(RecordIndex index) {
  next_index_ = index;
  chunks_.clear();
  begun_count_ = 0;
}

}  // namespace tenantdb::txn
