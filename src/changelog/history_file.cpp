#include "changelog/history_file.h"

namespace tenantdb::changelog {

Result<void> HistoryFileChecker::check_bytes(std::string_view bytes) {
  std::string_view input = unchecked_bytes_.append(bytes);
  while (input.size() >= kRecordHeaderBytes &&
         input.size() >=
             std::min<std::size_t>(load_fixed<RecordHeader>(input.data()).size, kMaxRecordBytes)) {
    const Result<Record> record = parse_record(input);
    if (!record.ok()) {
      return make_damage_error(record.error().message);
    }
    if (!is_next_record(*record)) {
      return make_damage_error("unexpected record");
    }
    checked_size_ += record->bytes.size();
    previous_ = record->header;
  }
  unchecked_bytes_.erase(0, unchecked_bytes_.size() - input.size());
  return {};
}

Result<void> HistoryFileChecker::check_end() const {
  if (checked_size_ != file_.range.size || !previous_ ||
      (!file_.range.staging && previous_->sequence != file_.last_sequence)) {
    return make_damage_error("unexpected end");
  }
  return {};
}

bool HistoryFileChecker::is_next_record(const Record& record) const {
  const RecordHeader& header = record.header;
  if (file_.range.staging) {
    return header.is_fragment() &&
           get_fragment_header(record.bytes).staging == file_.range.staging &&
           get_fragment_header(record.bytes).offset == checked_size_;
  }
  return header.database == file_.range.database &&
         (previous_ ? follows_in_log(header, *previous_) : header.position == file_.first_position);
}

Error HistoryFileChecker::make_damage_error(std::string_view reason) const {
  return make_error(ErrorCode::kCorruption, "a change log is damaged: name={} offset={}: {}",
                    file_.name, checked_size_, reason);
}

}  // namespace tenantdb::changelog
